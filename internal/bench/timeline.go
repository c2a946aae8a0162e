package bench

import "time"

// timeline summarizes latencies by the second in which they ended. Only the last
// second keeps a histogram.
type timeline struct {
	seconds []SecondReport // all but the last
	last    histogram
}

func newTimeline() timeline { return timeline{seconds: []SecondReport{}, last: newHistogram()} }

// addSample counts a sample that ended before an earlier one in that one's second.
func (t *timeline) addSample(latency, endTime time.Duration) {
	for len(t.seconds) < int(endTime/time.Second) {
		t.finishSecond()
	}
	t.last.addSample(latency)
}

func (t *timeline) finishSecond() {
	latency := t.last.summarize()
	t.last.reset()
	t.seconds = append(t.seconds, SecondReport{
		Second:           len(t.seconds),
		RecordCount:      latency.SampleCount,
		P50Micros:        latency.P50Micros,
		P99Micros:        latency.P99Micros,
		MaxLatencyMicros: latency.MaxMicros,
	})
}

// finish is called after the last addSample.
func (t *timeline) finish() []SecondReport {
	if t.last.micros.TotalCount() > 0 {
		t.finishSecond()
	}
	return t.seconds
}
