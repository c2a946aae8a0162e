package bench

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// Interval names the seconds of a measurement from StartSecond up to, but excluding, EndSecond.
type Interval struct {
	Name        string `json:"name"`
	StartSecond int    `json:"start_second"`
	EndSecond   int    `json:"end_second"`
}

// IntervalReport summarizes the appends and reads that ended in an Interval.
type IntervalReport struct {
	Interval
	AppendLatency         LocatedLatency `json:"append_latency"`
	AppendToReaderLatency LocatedLatency `json:"append_to_reader_latency"`
}

// Validate returns an error that wraps errcode.ErrInvalidArgument if i has no name or no second.
func (i Interval) Validate() error {
	if i.Name == "" || i.StartSecond < 0 || i.StartSecond >= i.EndSecond {
		return fmt.Errorf("interval %q is from %d s to %d s, expected a name and 0 <= start < end: %w",
			i.Name, i.StartSecond, i.EndSecond, errcode.ErrInvalidArgument)
	}
	return nil
}

func (i Interval) selectSeconds(seconds []SecondReport) []SecondReport {
	return seconds[min(i.StartSecond, len(seconds)):min(i.EndSecond, len(seconds))]
}

// AddInterval appends to r.Intervals. The part of interval after the end of the run has no samples.
func (r *Report) AddInterval(interval Interval) error {
	if err := interval.Validate(); err != nil {
		return err
	}
	appends, appendErr := sumSeconds(interval.selectSeconds(r.Timeline))
	reads, readErr := sumSeconds(interval.selectSeconds(r.ReaderTimeline))
	if err := cmp.Or(appendErr, readErr); err != nil {
		return fmt.Errorf("interval %q: %w", interval.Name, err)
	}
	r.Intervals = append(r.Intervals, IntervalReport{Interval: interval, AppendLatency: appends, AppendToReaderLatency: reads})
	return nil
}

// String adds the partition to the result of Latency.String.
func (l LocatedLatency) String() string {
	if l.SampleCount == 0 {
		return l.Latency.String()
	}
	return fmt.Sprintf("%s on partition %d", l.Latency, l.WorstPartition)
}
