package e2e

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

// startDev runs `churnlog dev` until the test ends, and returns a Kafka address.
func startDev(ctx context.Context, t *testing.T) string {
	command := exec.CommandContext(ctx, binaryPath, "dev", "--base-port", "0")
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		// Wait reports the context's error only if the exit status is 0.
		require.ErrorIs(t, command.Wait(), context.Canceled)
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if columns := strings.Fields(lines.Text()); len(columns) > 2 && columns[0] == "host-1" {
			return columns[2]
		}
	}
	t.Fatal("dev printed no address")
	return ""
}

// newCompressibleValues returns distinct values that every codec makes smaller.
func newCompressibleValues(prefix string) []string {
	values := make([]string, 200)
	for index := range values {
		values[index] = fmt.Sprintf("%s-%0200d", prefix, index)
	}
	return values
}

func TestFranzGoAppendsToAndReadsFromDev(t *testing.T) {
	ctx := newTestContext(t)
	brokers := kgo.SeedBrokers(startDev(ctx, t))
	describeRecord := func(record *kgo.Record) string {
		return fmt.Sprintf("%d/%d: %s", record.Partition, record.Offset, record.Value)
	}
	var expected, actual []string
	for index, codec := range []kgo.CompressionCodec{
		kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression(),
	} {
		producer, err := kgo.NewClient(brokers, kgo.DefaultProduceTopic(topicName), kgo.ProducerBatchCompression(codec))
		require.NoError(t, err)
		t.Cleanup(producer.Close)
		var records []*kgo.Record
		for _, value := range newCompressibleValues(fmt.Sprint(index)) {
			records = append(records, kgo.KeyStringRecord(value, value))
		}
		require.NoError(t, producer.ProduceSync(ctx, records...).FirstErr())
		for _, record := range records {
			expected = append(expected, describeRecord(record))
		}
	}

	consumer, err := kgo.NewClient(brokers, kgo.ConsumeTopics(topicName))
	require.NoError(t, err)
	t.Cleanup(consumer.Close)
	for len(actual) < len(expected) {
		fetches := consumer.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		fetches.EachRecord(func(record *kgo.Record) { actual = append(actual, describeRecord(record)) })
	}
	require.ElementsMatch(t, expected, actual)
}
