package bench_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

// runShares doubles the time until the start while the machine is too slow for it.
func runShares(t *testing.T, config bench.Config, count int) []bench.Report {
	reports := make([]bench.Report, count)
	for delay := time.Second; ; delay *= 2 {
		config.StartTime = time.Now().Add(delay)
		var group errgroup.Group
		for index := range reports {
			shareConfig := config
			shareConfig.Share = bench.Share{Number: index + 1, Count: count}
			group.Go(func() (err error) {
				reports[index], err = bench.Run(t.Context(), shareConfig)
				return err
			})
		}
		if err := group.Wait(); !errors.Is(err, bench.ErrStartTimePassed) {
			require.NoError(t, err)
			return reports
		}
	}
}

func TestSharesAddUpToWholeRun(t *testing.T) {
	_, config := startCluster(t)
	config.Rereads = true
	reports := runShares(t, config, 3)
	merged, err := bench.MergeReports([]bench.Report{reports[2], reports[0], reports[1]})
	require.NoError(t, err)

	// Each share rounds its rate and its number of records.
	require.InDelta(t, config.RecordsPerSecond, merged.OfferedRecordsPerSecond, 1)
	require.InDelta(t, measuredCount, merged.AppendLatency.SampleCount, 3)
	require.Equal(t, config.ProducerCount, merged.ProducerCount)
	require.Equal(t, 3*merged.AppendLatency.SampleCount, merged.AppendToReaderLatency.SampleCount)
	require.Equal(t, 3*merged.Check.AcknowledgedCount, merged.Check.ReadCount)
	require.Zero(t, merged.Check.ForeignReadCount)
	require.NoError(t, merged.Check.GetError())
	require.Equal(t, merged.WorstPartition.MaxLatencyMicros, merged.AppendLatency.MaxMicros)
	for index, partition := range merged.Partitions {
		require.Equal(t, reports[index%3].Partitions[index], partition)
	}
	require.Equal(t, merged.Check.AcknowledgedCount, merged.Check.RereadCount)
	require.NoError(t, merged.AddInterval(bench.Interval{Name: "all", EndSecond: math.MaxInt}))
	all := merged.Intervals[0]
	for expected, actual := range map[bench.Latency]bench.Latency{
		merged.AppendLatency: all.AppendLatency.Latency, merged.AppendToReaderLatency: all.AppendToReaderLatency.Latency,
	} {
		require.Equal(t, expected.SampleCount, actual.SampleCount)
		require.Equal(t, expected.MaxMicros, actual.MaxMicros)
		require.InEpsilon(t, expected.P99Micros, actual.P99Micros, 0.01)
	}
	require.Equal(t, all.AppendLatency.MaxMicros, merged.Partitions[all.AppendLatency.WorstPartition].MaxLatencyMicros)

	for expectedMessage, change := range map[string]func(*bench.Report){
		"share 1/3 instead of 2/3": func(r *bench.Report) { r.Share.Number = 1 },
		"belongs to another run":   func(r *bench.Report) { r.StartTime = r.StartTime.Add(time.Second) },
		"decode a histogram":       func(r *bench.Report) { r.SendLag.Histogram = r.SendLag.Histogram[:16] },
	} {
		changed := slices.Clone(reports)
		change(&changed[1])
		_, err := bench.MergeReports(changed)
		require.ErrorContains(t, err, expectedMessage)
	}
	_, err = bench.MergeReports(reports[:2])
	require.ErrorContains(t, err, "expected 3, actual 2")

	reports[1].Check = bench.CheckReport{ViolationCounts: map[bench.ViolationKind]int64{bench.MissingRecord: 2}}
	merged, err = bench.MergeReports(reports)
	require.NoError(t, err)
	require.ErrorIs(t, merged.Check.GetError(), bench.ErrCheckFailed)
	require.Contains(t, merged.FormatText(), "FAILED (2 missing_record)")
}

func TestSharesOfWholeTopicsHaveTheirOwnConsumerGroups(t *testing.T) {
	_, config := startCluster(t)
	config.Topic, config.CreatesTopic, config.TopicCount, config.PartitionCount = "many", true, 7, 2
	config.TopicsPerProducer, config.ProducerCount, config.ReaderCount, config.TopicsPerGroup = 1, 7, 2, 2
	reports := runShares(t, config, 2)
	merged, err := bench.MergeReports(reports)
	require.NoError(t, err)
	require.EqualValues(t, config.RecordsPerSecond, merged.OfferedRecordsPerSecond)
	require.Equal(t, config.ProducerCount, merged.ProducerCount)
	require.Equal(t, 2*merged.Check.AcknowledgedCount, merged.Check.ReadCount)
	require.Zero(t, merged.Check.ForeignReadCount)
	for index, partition := range merged.Partitions {
		require.Positive(t, partition.RecordCount)
		require.Equal(t, reports[min(index/6, 1)].Partitions[index], partition)
	}
}
