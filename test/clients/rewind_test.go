//go:build clients

package clients

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// printOffsetsProgram prints the offsets of two records, and that of a third if it arrives within 3 s.
const printOffsetsProgram = `
import sys
from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "unused", "enable.auto.commit": False, "topic.metadata.refresh.interval.ms": 100})
consumer.assign([TopicPartition("events", 0, OFFSET_BEGINNING), TopicPartition("idle", 0, 0)])
for timeout in 60, 60, 3:
    if (message := consumer.poll(timeout)) is not None:
        print(message.offset(), flush=True)
`

// The broker is franz-go's fake, which shows that the defect needs no behavior of churnlog.
func TestClientsOfLibrdkafkaIgnoreALateOffsetLookup(t *testing.T) {
	t.Parallel()
	cluster, err := kfake.NewCluster(kfake.NumBrokers(3), kfake.SeedTopics(1, "events", "idle"))
	require.NoError(t, err)
	defer cluster.Close()
	require.NoError(t, cluster.MoveTopicPartition("events", 0, 1))
	require.NoError(t, cluster.MoveTopicPartition("idle", 0, 0)) // librdkafka refreshes its metadata on a recently used connection
	lookedUp, released := make(chan struct{}), make(chan struct{})
	holdLookup, release := sync.OnceFunc(func() { close(lookedUp) }), sync.OnceFunc(func() { close(released) })
	defer release()
	cluster.ControlKey(kmsg.ListOffsets.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		if cluster.CurrentNode() == 1 {
			holdLookup()
			cluster.SleepControl(func() { <-released })
		}
		return nil, nil, false
	})
	consumer := exec.CommandContext(t.Context(), filepath.Join(*driverDirectory, "conda/bin/python"), "-c", printOffsetsProgram, cluster.ListenAddrs()[0])
	consumer.Stderr = t.Output()
	output, err := consumer.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, consumer.Start())
	lines := bufio.NewScanner(output)

	// The first leader answers the lookup only after its successor has delivered two records and deleted one.
	producer, err := kgo.NewClient(kgo.SeedBrokers(cluster.ListenAddrs()[0]), kgo.DefaultProduceTopic("events"))
	require.NoError(t, err)
	defer producer.Close()
	select {
	case <-lookedUp:
	case <-time.After(time.Minute):
		t.Fatal("the consumer has sent no ListOffsets within 1 minute")
	}
	require.NoError(t, cluster.MoveTopicPartition("events", 0, 2))
	for offset := range 2 {
		require.NoError(t, producer.ProduceSync(t.Context(), kgo.StringRecord("value")).FirstErr())
		require.True(t, lines.Scan())
		require.Equal(t, strconv.Itoa(offset), lines.Text())
	}
	require.NoError(t, cluster.DeleteRecords("events", 0, 1))
	release()
	lines.Scan()
	require.NoError(t, consumer.Wait())

	knownbug.ExpectFailure(t, "librdkafka-repeats-first-records", `Should be empty, but was 1`, func(t require.TestingT) {
		require.Empty(t, lines.Text())
	})
}
