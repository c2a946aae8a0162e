package bench

import (
	"fmt"
	"sync"
	"time"
)

// SecondReport summarizes the latencies that ended in one second.
type SecondReport struct {
	// Second counts from 0 at the end of the warm-up.
	Second int `json:"second"`
	LocatedLatency
}

// LocatedLatency is a Latency whose percentiles are within 1%, with the partition of its maximum.
type LocatedLatency struct {
	Latency
	WorstPartition int32 `json:"worst_partition"`
}

// locatedHistogram accumulates a LocatedLatency.
type locatedHistogram struct {
	latencies      histogram
	worstPartition int32
}

func newLocatedHistogram() locatedHistogram {
	return locatedHistogram{latencies: newHistogramWithDigits(timelineDigits)}
}

func (h *locatedHistogram) encode() LocatedLatency {
	return LocatedLatency{Latency: h.latencies.encode(), WorstPartition: h.worstPartition}
}

// sumSeconds returns the summary of all samples of seconds.
func sumSeconds(seconds []SecondReport) (LocatedLatency, error) {
	total := newLocatedHistogram()
	for _, second := range seconds {
		if second.MaxMicros > total.latencies.maximum.Microseconds() {
			total.worstPartition = second.WorstPartition
		}
		if err := total.latencies.addEncoded(second.Latency); err != nil {
			return LocatedLatency{}, fmt.Errorf("decode a histogram of second %d: %w", second.Second, err)
		}
	}
	return total.encode(), nil
}

// timeline summarizes latencies by the second in which they ended. It is safe for concurrent use.
type timeline struct {
	mutex    sync.Mutex
	seconds  []*SecondReport // all but the last; each is complete once encoding is idle
	last     locatedHistogram
	encoding sync.WaitGroup
}

func newTimeline() *timeline { return &timeline{last: newLocatedHistogram()} }

// addSample counts a sample that ended before an earlier one in that one's second.
func (t *timeline) addSample(partition int32, latency, endTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.seconds) < int(endTime/time.Second) {
		t.finishSecond()
	}
	if latency > t.last.latencies.maximum {
		t.last.worstPartition = partition
	}
	t.last.latencies.addSample(latency)
}

// finishSecond encodes on another goroutine, because a pause of 1 ms per second would show at p99.9.
func (t *timeline) finishSecond() {
	second, finished := &SecondReport{Second: len(t.seconds)}, t.last
	t.seconds, t.last = append(t.seconds, second), newLocatedHistogram()
	t.encoding.Go(func() { second.LocatedLatency = finished.encode() })
}

// finish is called after the last addSample.
func (t *timeline) finish() []SecondReport {
	if t.last.latencies.micros.TotalCount() > 0 {
		t.finishSecond()
	}
	t.encoding.Wait()
	seconds := make([]SecondReport, len(t.seconds))
	for index, second := range t.seconds {
		seconds[index] = *second
	}
	return seconds
}
