package bench_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

func TestRunChecksManyTopicsWithSeveralConsumersPerReader(t *testing.T) {
	for _, usesGroups := range []bool{false, true} {
		_, config := startCluster(t)
		config.Topic, config.CreatesTopic, config.TopicCount, config.PartitionCount = "many", true, 6, 2
		config.TopicsPerProducer, config.ReaderCount, config.ConsumerCount, config.UsesGroups = 2, 2, 5, usesGroups
		config.Rereads, config.HasBacklogReader = true, true

		report, err := bench.Run(t.Context(), config)
		require.NoError(t, err)
		require.EqualValues(t, 3*recordCount, report.Check.ReadCount)
		require.EqualValues(t, recordCount, report.Check.RereadCount)
		require.Len(t, report.Partitions, 12)
		for _, partition := range report.Partitions {
			require.Positive(t, partition.RecordCount, "partition %d", partition.Partition)
		}
		require.Regexp(t, `topics "many-0" to "many-5", 12 partitions(?s).*on partition [01] of "many-[0-5]"`, report.FormatText())
	}
}

func TestRunRefusesTopicsWithUnequalPartitionCounts(t *testing.T) {
	_, config := startCluster(t)
	cluster, err := kfake.NewCluster(kfake.SeedTopics(2, "bench-0"), kfake.SeedTopics(3, "bench-1"))
	require.NoError(t, err)
	defer cluster.Close()
	config.Brokers, config.TopicCount = cluster.ListenAddrs(), 2
	_, err = bench.Run(t.Context(), config)
	require.ErrorIs(t, err, kerr.InvalidPartitions)
	require.ErrorContains(t, err, `topic "bench-1" has 3 partitions, expected 2`)
}

func TestProducersCompressLingerAndSendInBursts(t *testing.T) {
	cluster, config := startCluster(t)
	config.Compression, config.CompressiblePercent, config.Linger = "zstd", 90, new(20*time.Millisecond)
	config.BurstInterval = 100 * time.Millisecond
	var zstdBytes, otherBytes atomic.Int64
	cluster.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		for _, partition := range request.(*kmsg.ProduceRequest).Topics[0].Partitions {
			var batch kmsg.RecordBatch
			if err := batch.ReadFrom(partition.Records); err == nil && batch.Attributes&7 == 4 {
				zstdBytes.Add(int64(len(partition.Records)))
			} else {
				otherBytes.Add(int64(len(partition.Records)))
			}
		}
		return nil, nil, false
	})

	report, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, measuredCount, report.AppendLatency.SampleCount)
	require.Zero(t, otherBytes.Load())
	require.Less(t, zstdBytes.Load(), int64(recordCount*config.ValueBytes/2))
	require.Contains(t, report.FormatText(), "linger 20ms, compression zstd, 90% compressible, a burst of 0s every 100ms")
}

func TestValidateNamesInvalidOptions(t *testing.T) {
	config := bench.DefaultConfig()
	config.Compression, config.BurstLength, config.TopicsPerProducer, config.Linger = "brotli", time.Second, 2, new(time.Hour)
	config.UsesGroups, config.Share = true, bench.Share{Number: 1, Count: 2}
	err := config.Validate()
	require.ErrorIs(t, err, errcode.ErrInvalidArgument)
	for _, expected := range []string{`compression is "brotli"`, "burst length", "topics per producer is 2", "linger is 1h", "a consumer group reads all"} {
		require.ErrorContains(t, err, expected)
	}
}
