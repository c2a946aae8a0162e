package latency

import (
	"sync/atomic"
	"time"
)

// Recorder accumulates durations without a lock or an allocation. The zero value is empty.
// It is safe for concurrent use.
type Recorder struct {
	counts [BucketCount]atomic.Uint64
	// A sum of nanoseconds would overflow within a year at 600 requests in progress.
	sumMicroseconds atomic.Int64
}

// Snapshot is everything that a Recorder has observed.
type Snapshot struct {
	Histogram  Histogram
	SumSeconds float64
}

// Add returns the observations of both snapshots.
func (s Snapshot) Add(other Snapshot) Snapshot {
	return Snapshot{Histogram: s.Histogram.Add(other.Histogram), SumSeconds: s.SumSeconds + other.SumSeconds}
}

// Observe records one duration.
func (r *Recorder) Observe(duration time.Duration) {
	r.counts[FindBucket(duration)].Add(1)
	r.sumMicroseconds.Add(duration.Microseconds())
}

// GetSum returns the total of all durations, each rounded down to microseconds.
func (r *Recorder) GetSum() time.Duration {
	return time.Duration(r.sumMicroseconds.Load()) * time.Microsecond
}

// TakeSnapshot includes every call of Observe that has returned.
func (r *Recorder) TakeSnapshot() Snapshot {
	snapshot := Snapshot{Histogram: Histogram{}, SumSeconds: float64(r.sumMicroseconds.Load()) / 1e6}
	for bucket := range r.counts {
		if count := r.counts[bucket].Load(); count > 0 {
			snapshot.Histogram[uint8(bucket)] = count
		}
	}
	return snapshot
}
