package cli

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestReadPrintsLargeTimestampExactly(t *testing.T) {
	t.Parallel()
	shell, nodes := startTopic(t, 1)
	shell.requireAppend(exitSuccess, "", "a\n") // waits for the leader
	client, err := kgo.NewClient(kgo.SeedBrokers(nodes[0].KafkaListenAddress))
	require.NoError(t, err)
	defer client.Close()
	for _, timestampMillis := range []int64{253402300799000, 1 << 62, math.MaxInt64, 1799390000000} {
		batch := (&kmsg.RecordBatch{
			Magic: 2, FirstTimestamp: timestampMillis, MaxTimestamp: timestampMillis, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
			NumRecords: 1, Records: (&kmsg.Record{Length: 6}).AppendTo(nil),
		}).AppendTo(nil)
		binary.BigEndian.PutUint32(batch[8:], uint32(len(batch)-12))
		binary.BigEndian.PutUint32(batch[17:], crc32.Checksum(batch[21:], crc32.MakeTable(crc32.Castagnoli)))
		request := &kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 30_000, Topics: []kmsg.ProduceRequestTopic{
			{Topic: "events", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}},
		}}
		response, err := request.RequestWith(nodetest.NewContext(t), client.SeedBrokers()[0])
		require.NoError(t, err)
		require.Zero(t, response.Topics[0].Partitions[0].ErrorCode)
		output := shell.requireExit(exitSuccess, "read events --json").stdout
		require.Contains(t, output, fmt.Sprintf(`"timestamp_ms":%d`, timestampMillis))
	}
}
