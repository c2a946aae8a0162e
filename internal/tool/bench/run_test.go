package bench_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

// The shape of the run that startCluster configures.
const (
	partitionCount = 6
	warmUpCount    = 100
	measuredCount  = 300
	recordCount    = warmUpCount + measuredCount
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startCluster(t *testing.T) (*kfake.Cluster, bench.Config) {
	config := bench.DefaultConfig()
	cluster, err := kfake.NewCluster(kfake.NumBrokers(3), kfake.SeedTopics(partitionCount, config.Topic))
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	config.Brokers = cluster.ListenAddrs()
	config.RecordsPerSecond = 1000
	config.ProducerCount = 4
	config.WarmUp = warmUpCount * time.Millisecond
	config.Duration = measuredCount * time.Millisecond
	return cluster, config
}

// stallRequests holds the requests with key for which isStalled is true, until resumed is closed.
func stallRequests(cluster *kfake.Cluster, key kmsg.Key, resumed <-chan struct{}, isStalled func() bool) {
	cluster.ControlKey(key.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		select {
		case <-resumed:
		default:
			if isStalled() {
				cluster.SleepControl(func() { <-resumed })
			}
		}
		return nil, nil, false
	})
}

// stallProduce holds Produce requests from the start of the run until the given time.
func stallProduce(cluster *kfake.Cluster, config *bench.Config, until time.Duration, isStalled func() bool) {
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	stallRequests(cluster, kmsg.Produce, resumed, isStalled)
	config.OnProgress = func(progress bench.Progress) {
		if progress.Elapsed >= until {
			resume()
		}
	}
}

// answerProduce answers every Produce request with errorCode and increasing offsets, and stores nothing.
func answerProduce(cluster *kfake.Cluster, errorCode int16) {
	var baseOffset int64
	cluster.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		cluster.KeepControl()
		baseOffset += recordCount
		topic := request.(*kmsg.ProduceRequest).Topics[0]
		result := kmsg.ProduceResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID}
		for _, partition := range topic.Partitions {
			result.Partitions = append(result.Partitions,
				kmsg.ProduceResponseTopicPartition{Partition: partition.Partition, ErrorCode: errorCode, BaseOffset: baseOffset})
		}
		response := request.ResponseKind().(*kmsg.ProduceResponse)
		response.Topics = append(response.Topics, result)
		return response, nil, true
	})
}

func TestRunChecksAllRecordsAndExcludesWarmUpFromMeasurements(t *testing.T) {
	for _, usesClientDefaults := range []bool{false, true} {
		_, config := startCluster(t)
		config.UsesClientDefaults = usesClientDefaults
		var phases []bench.Phase
		config.OnProgress = func(progress bench.Progress) { phases = append(phases, progress.Phase) }

		report, err := bench.Run(t.Context(), config)
		require.NoError(t, err)
		require.True(t, report.Check.HasPassed)
		require.EqualValues(t, recordCount, report.Check.AcknowledgedCount)
		require.EqualValues(t, 3*recordCount, report.Check.ReadCount)
		require.EqualValues(t, measuredCount, report.AppendLatency.SampleCount)
		require.EqualValues(t, measuredCount, report.SendLag.SampleCount)
		require.EqualValues(t, 3*measuredCount, report.AppendToReaderLatency.SampleCount)
		require.Equal(t, config.Duration.Milliseconds(), report.DurationMillis)
		require.Len(t, report.Partitions, partitionCount)
		require.Equal(t, []bench.Phase{bench.PhaseWarmUp, bench.PhaseMeasuring, bench.PhaseChecking}, slices.Compact(phases))
	}
}

func TestRunsWithEqualSeedsCreateAndShareTopic(t *testing.T) {
	cluster, config := startCluster(t)
	config.Topic, config.CreatesTopic, config.PartitionCount, config.RetentionTime = "created", true, 4, time.Hour
	var concurrentRuns errgroup.Group
	for range 2 {
		concurrentRuns.Go(func() error {
			_, err := bench.Run(t.Context(), config)
			return err
		})
	}
	require.NoError(t, concurrentRuns.Wait())
	require.Equal(t, "3600000", *cluster.TopicInfo("created").Configs["retention.ms"])

	config.HasBacklogReader = true
	report, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	require.Len(t, report.Partitions, 4)
	require.EqualValues(t, 2*recordCount, report.Check.ForeignReadCount)
	require.EqualValues(t, 4*recordCount, report.Check.ReadCount)
	require.EqualValues(t, 3*measuredCount, report.AppendToReaderLatency.SampleCount)
}

func TestBacklogReaderContinuesAfterRetentionOvertakesIt(t *testing.T) {
	cluster, config := startCluster(t)
	config.ReaderCount = 0
	_, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	earlierRun := cluster.PartitionInfos(config.Topic)

	deleted := make(chan struct{})
	var retention errgroup.Group
	stallRequests(cluster, kmsg.Fetch, deleted, sync.OnceValue(func() bool {
		retention.Go(func() error {
			defer close(deleted)
			return cluster.DeleteRecords(config.Topic, earlierRun[0].Partition, earlierRun[0].HighWatermark)
		})
		return true
	}))
	config.HasBacklogReader = true
	report, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	<-deleted
	require.NoError(t, retention.Wait())
	require.Positive(t, earlierRun[0].HighWatermark)
	require.Equal(t, recordCount-earlierRun[0].HighWatermark, report.Check.ForeignReadCount)
}

func TestRunFollowsLeaderChangesUntilStopped(t *testing.T) {
	cluster, config := startCluster(t)
	stop := make(chan struct{})
	config.Duration, config.Stop = 0, stop
	shuffleCount := 0
	config.OnProgress = func(progress bench.Progress) {
		if progress.ReadCount > warmUpCount && shuffleCount < 3 {
			cluster.ShufflePartitionLeaders()
			if shuffleCount++; shuffleCount == 3 {
				close(stop)
			}
		}
	}
	report, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, 3, shuffleCount)
	require.GreaterOrEqual(t, report.AppendLatency.SampleCount, report.DurationMillis, "one record is due per millisecond")
}

func TestStallCountsAsLatencyWhileClientBufferBlocks(t *testing.T) {
	cluster, config := startCluster(t)
	config.ProducerBufferBytes = 2 * config.ValueBytes
	stallProduce(cluster, &config, 600*time.Millisecond, func() bool { return true })

	report, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	// The measured records are due from 100 to 399 ms, and none reaches a client before 600 ms.
	for _, latency := range []bench.Latency{report.SendLag, report.AppendLatency, report.AppendToReaderLatency} {
		require.GreaterOrEqual(t, latency.P50Micros, int64(350_000))
		require.GreaterOrEqual(t, latency.MaxMicros, int64(500_000))
	}
	require.EqualValues(t, measuredCount, report.AppendLatency.SampleCount)
	require.LessOrEqual(t, report.AchievedRecordsPerSecond, int64(800))
}

func TestStalledBrokerDeterminesWorstPartition(t *testing.T) {
	const stalledPartition, stalledBroker = 4, 1
	cluster, config := startCluster(t)
	for partition := range int32(partitionCount) {
		require.NoError(t, cluster.MoveTopicPartition(config.Topic, partition, 0))
	}
	require.NoError(t, cluster.MoveTopicPartition(config.Topic, stalledPartition, stalledBroker))
	stallProduce(cluster, &config, 2100*time.Millisecond, func() bool { return cluster.CurrentNode() == stalledBroker })

	report, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, stalledPartition, report.WorstPartition.Partition)
	require.GreaterOrEqual(t, report.WorstPartition.MaxLatencyMicros, int64(1_700_000))
	require.Equal(t, report.AppendLatency.MaxMicros, report.WorstPartition.MaxLatencyMicros)
	require.GreaterOrEqual(t, len(report.Timeline), 3)
}

func TestRunFailsIfBrokerLosesAcknowledgedRecords(t *testing.T) {
	cluster, config := startCluster(t)
	answerProduce(cluster, 0)
	report, err := bench.Run(t.Context(), config)
	require.ErrorIs(t, err, bench.ErrCheckFailed)
	expected := map[bench.ViolationKind]int64{bench.MissingRecord: 3 * recordCount, bench.StaleEndOffset: partitionCount}
	require.Equal(t, expected, report.Check.ViolationCounts)
}

func TestRunFailsIfBrokerRefusesRecords(t *testing.T) {
	cluster, config := startCluster(t)
	answerProduce(cluster, kerr.InvalidRecord.Code)
	report, err := bench.Run(t.Context(), config)
	require.ErrorIs(t, err, bench.ErrCheckFailed)
	require.ErrorContains(t, err, "INVALID_RECORD")
	require.EqualValues(t, recordCount, report.Check.FailedSendCount)
}

func TestRunFailsIfFetchIsOutOfRange(t *testing.T) {
	cluster, config := startCluster(t)
	config.Timeout = time.Second
	cluster.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Fetch}, Err: kerr.OffsetOutOfRange})
	report, err := bench.Run(t.Context(), config)
	require.ErrorIs(t, err, bench.ErrCheckFailed)
	require.Positive(t, report.Check.FetchErrorCount)
}

func TestRunFailsAfterTimeoutWithoutProgress(t *testing.T) {
	for key, expected := range map[kmsg.Key]map[bench.ViolationKind]int64{
		kmsg.Produce: {bench.FailedSend: recordCount},
		kmsg.Fetch:   {bench.MissingRecord: 3 * recordCount},
	} {
		t.Run(key.Name(), func(t *testing.T) {
			t.Parallel()
			cluster, config := startCluster(t)
			config.Timeout, config.ProducerBufferBytes = 2*time.Second, 10*config.ValueBytes
			cluster.ControlKey(key.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
				cluster.KeepControl()
				return nil, nil, true // no response
			})
			report, err := bench.Run(t.Context(), config)
			require.ErrorIs(t, err, bench.ErrCheckFailed)
			require.Equal(t, expected, report.Check.ViolationCounts)
		})
	}
}

func TestRunEndsWithContext(t *testing.T) {
	_, config := startCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config.Duration = time.Hour
	config.OnProgress = func(progress bench.Progress) {
		if progress.AcknowledgedCount > 0 {
			cancel()
		}
	}
	_, err := bench.Run(ctx, config)
	require.ErrorIs(t, err, context.Canceled)
}

func TestRunNamesMissingTopic(t *testing.T) {
	_, config := startCluster(t)
	config.Topic, config.Timeout = "absent", time.Hour
	_, err := bench.Run(t.Context(), config)
	require.ErrorIs(t, err, kerr.UnknownTopicOrPartition)
	require.ErrorContains(t, err, `topic "absent"`)
}

func TestRunNamesEveryInvalidField(t *testing.T) {
	_, config := startCluster(t)
	config.ValueBytes, config.RecordsPerSecond, config.Duration = 23, 0, 0
	_, err := bench.Run(t.Context(), config)
	require.ErrorIs(t, err, errcode.ErrInvalidArgument)
	require.ErrorContains(t, err, "value bytes is 23, expected 24 to")
	require.ErrorContains(t, err, "records per second is 0")
	require.ErrorContains(t, err, "duration is 0s")
}

func TestRereadFindsRecordsThatAreLostAfterTheirAcknowledgement(t *testing.T) {
	cluster, config := startCluster(t)
	config.Rereads, config.RetentionTime = true, time.Hour
	report, err := bench.Run(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, recordCount, report.Check.RereadCount)

	config.ReaderCount, config.Timeout = 0, 2*time.Second
	cluster.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Fetch}, Err: kerr.OffsetOutOfRange, Count: -1})
	report, err = bench.Run(t.Context(), config)
	require.ErrorIs(t, err, bench.ErrCheckFailed)
	require.EqualValues(t, recordCount, report.Check.ViolationCounts[bench.MissingRecord])
}

// Without RequestTimeout, franz-go would wait for longer than config.Timeout.
func TestRequestTimeoutRepeatsAnUnansweredRequest(t *testing.T) {
	for _, key := range []kmsg.Key{kmsg.Produce, kmsg.Fetch} {
		t.Run(key.Name(), func(t *testing.T) {
			t.Parallel()
			cluster, config := startCluster(t)
			config.RequestTimeout, config.DialTimeout, config.Timeout = time.Second, time.Second, 10*time.Second
			var hasDropped atomic.Bool
			cluster.ControlKey(key.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
				hasDropped.Store(true)
				return nil, nil, true // no response, once
			})
			_, err := bench.Run(t.Context(), config)
			require.NoError(t, err)
			require.True(t, hasDropped.Load())
		})
	}
}
