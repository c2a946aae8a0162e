package telemetry

import (
	"cmp"
	"time"

	"github.com/churnlog/churnlog/internal/base/latency"
)

// slot numbers the intervals of the cluster time by their end.
type slot int64

// findSlot returns the slot whose end is closest to end.
func findSlot(end time.Time) slot {
	return slot(end.Add(Interval/2).UnixMilli() / Interval.Milliseconds())
}

func (s slot) getEnd() time.Time { return time.UnixMilli(int64(s) * Interval.Milliseconds()) }

// Appends describes a set of Produce requests.
type Appends struct {
	// Latencies has one duration per request that appended a batch.
	Latencies latency.Histogram `cbor:"1,keyasint"`
	Bytes     uint64            `cbor:"2,keyasint"`
	// RefusedBatchCount counts the batches that were answered with an error.
	RefusedBatchCount uint64 `cbor:"3,keyasint,omitempty"`
}

func (a Appends) add(other Appends) Appends {
	return Appends{a.Latencies.Add(other.Latencies), a.Bytes + other.Bytes, a.RefusedBatchCount + other.RefusedBatchCount}
}

func (a Appends) subtract(earlier Appends) Appends {
	return Appends{a.Latencies.Subtract(earlier.Latencies), a.Bytes - earlier.Bytes, a.RefusedBatchCount - earlier.RefusedBatchCount}
}

// sample has the appends of one or more nodes in one interval.
type sample struct {
	Appends Appends `cbor:"1,keyasint"`
	// SlowestNode is the name of the node that served a request of MaxLatency.
	SlowestNode string        `cbor:"2,keyasint"`
	MaxLatency  time.Duration `cbor:"3,keyasint"`
	// Usage covers the UsageInterval that ends with the sample. It is nil in the other samples.
	Usage *usage `cbor:"4,keyasint,omitempty"`
}

func (a Appends) isEmpty() bool { return len(a.Latencies) == 0 && a.RefusedBatchCount == 0 }

// add modifies the Usage of s.
func (s sample) add(other sample) sample {
	if other.Usage != nil {
		s.Usage = cmp.Or(s.Usage, &usage{})
		s.Usage.add(other.Usage)
	}
	if other.MaxLatency > s.MaxLatency {
		s.SlowestNode, s.MaxLatency = other.SlowestNode, other.MaxLatency
	}
	s.Appends = s.Appends.add(other.Appends)
	return s
}

func (s sample) summarize(at slot) Point {
	latencies := s.Appends.Latencies
	return Point{
		UnixMillis:   at.getEnd().UnixMilli(),
		RequestCount: latencies.CountAll(),
		Bytes:        s.Appends.Bytes,
		P50Micros:    int32(latencies.EstimateQuantile(0.5).Microseconds()),
		P99Micros:    int32(latencies.EstimateQuantile(0.99).Microseconds()),
		P999Micros:   int32(latencies.EstimateQuantile(0.999).Microseconds()),
		MaxMicros:    int32(s.MaxLatency.Microseconds()),
		SlowestNode:  s.SlowestNode,

		RefusedBatchCount: s.Appends.RefusedBatchCount,
	}
}

type sampleTable map[slot]sample

func (t sampleTable) addAll(other sampleTable) {
	for at, added := range other {
		t[at] = t[at].add(added)
	}
}
