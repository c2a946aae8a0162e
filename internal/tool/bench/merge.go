package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// MergeReports returns the report of the run whose shares wrote reports, in any order.
// All percentiles come from summed histograms.
func MergeReports(reports []Report) (Report, error) {
	reports = slices.SortedFunc(slices.Values(reports), func(left, right Report) int {
		return cmp.Compare(left.Share.Number, right.Share.Number)
	})
	if err := checkShares(reports); err != nil {
		return Report{}, fmt.Errorf("%w: %w", err, errcode.ErrInvalidArgument)
	}
	merged := Report{
		Parameters: reports[0].Parameters,
		Partitions: newPartitionReports(len(reports[0].Partitions)),
		Check:      newViolationLog().buildReport(),
	}
	for index := range reports {
		merged.addShare(&reports[index])
	}
	merged.WorstPartition = findWorstPartition(merged.Partitions)
	for _, getLatency := range []func(*Report) *Latency{
		func(r *Report) *Latency { return &r.AppendLatency },
		func(r *Report) *Latency { return &r.AppendToReaderLatency },
		func(r *Report) *Latency { return &r.SendLag },
	} {
		total := newHistogram()
		for index := range reports {
			if err := total.addEncoded(*getLatency(&reports[index])); err != nil {
				return Report{}, fmt.Errorf("decode a histogram of share %s: %w", reports[index].Share, err)
			}
		}
		*getLatency(&merged) = total.encode()
	}
	var appendErr, readErr error
	merged.Timeline, appendErr = mergeTimelines(reports, func(r *Report) []SecondReport { return r.Timeline })
	merged.ReaderTimeline, readErr = mergeTimelines(reports, func(r *Report) []SecondReport { return r.ReaderTimeline })
	return merged, cmp.Or(appendErr, readErr)
}

func mergeTimelines(reports []Report, getTimeline func(*Report) []SecondReport) ([]SecondReport, error) {
	merged := []SecondReport{}
	for {
		var seconds []SecondReport
		for index := range reports {
			if timeline := getTimeline(&reports[index]); len(merged) < len(timeline) {
				seconds = append(seconds, timeline[len(merged)])
			}
		}
		total, err := sumSeconds(seconds)
		if err != nil || len(seconds) == 0 {
			return merged, err
		}
		merged = append(merged, SecondReport{Second: len(merged), LocatedLatency: total})
	}
}

// checkShares accepts each share of one run once. reports is sorted by share.
func checkShares(reports []Report) error {
	if len(reports) == 0 || len(reports[0].Partitions) == 0 {
		return errors.New("expected reports that list their partitions")
	}
	for index, report := range reports {
		if count := max(report.Share.Count, 1); count != len(reports) {
			return fmt.Errorf("number of reports for share %s: expected %d, actual %d", report.Share, count, len(reports))
		}
		if expected := (Share{Number: index + 1, Count: len(reports)}); report.Share.String() != expected.String() {
			return fmt.Errorf("expected each share once, but found share %s instead of %s", report.Share, expected)
		}
		if expected, actual := reports[0].describeRun(), report.describeRun(); actual != expected {
			return fmt.Errorf("share %s belongs to another run: expected %s, actual %s", report.Share, expected, actual)
		}
	}
	return nil
}

// describeRun returns what all shares of a run have in common.
func (r *Report) describeRun() string {
	return fmt.Sprintf("{start %s, topic %q, %d partitions, seed %d, %d value bytes, %s}",
		r.StartTime.UTC().Format(time.RFC3339Nano), r.Topic, len(r.Partitions), r.Seed, r.ValueBytes, r.describeReaders())
}

func (r *Report) addShare(share *Report) {
	r.ProducerCount += share.ProducerCount
	r.DurationMillis = max(r.DurationMillis, share.DurationMillis)
	r.OfferedRecordsPerSecond += share.OfferedRecordsPerSecond
	r.AchievedRecordsPerSecond += share.AchievedRecordsPerSecond
	r.AchievedBytesPerSecond += share.AchievedBytesPerSecond
	for index, partition := range share.Partitions {
		total := &r.Partitions[index]
		total.RecordCount += partition.RecordCount
		total.MaxLatencyMicros = max(total.MaxLatencyMicros, partition.MaxLatencyMicros)
	}
	// All shares watch the same cluster.
	if len(share.Events) > len(r.Events) {
		r.Events = share.Events
	}
	r.Check.addShare(&share.Check)
}

func (c *CheckReport) addShare(share *CheckReport) {
	c.HasPassed = c.HasPassed && share.HasPassed
	c.AcknowledgedCount += share.AcknowledgedCount
	c.ReadCount += share.ReadCount
	c.RereadCount += share.RereadCount
	c.ForeignReadCount += share.ForeignReadCount
	c.RepeatedReadCount += share.RepeatedReadCount
	c.FailedSendCount += share.FailedSendCount
	c.FetchErrorCount += share.FetchErrorCount
	for kind, count := range share.ViolationCounts {
		c.ViolationCounts[kind] += count
	}
	c.Violations = append(c.Violations, share.Violations...)
}
