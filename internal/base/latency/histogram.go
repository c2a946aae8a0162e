// Package latency measures durations in histograms that nodes can exchange and merge.
//
// Buckets are log-linear: each doubling from 125 µs has 8 buckets, so a quantile above
// that is within 12.5% of the true value. The last bucket ends at 65.536 s, and also
// counts every longer duration. The bucket numbers are part of the peer protocol.
package latency

import (
	"maps"
	"math/bits"
	"slices"
	"time"
)

const (
	subBucketBits      = 3
	bucketsPerDoubling = 1 << subBucketBits
	// BucketCount is the number of buckets.
	BucketCount = 20 * bucketsPerDoubling
	// resolution is the width of the first buckets.
	resolution = 125 * time.Microsecond / bucketsPerDoubling
)

// FindBucket returns the number of the bucket that counts duration.
func FindBucket(duration time.Duration) int {
	units := uint64(max(duration, 0) / resolution)
	shift := max(bits.Len64(units)-subBucketBits-1, 0)
	return min(shift*bucketsPerDoubling+int(units>>shift), BucketCount-1)
}

// GetLowerBound returns the shortest duration of bucket, which is the end of its predecessor.
func GetLowerBound(bucket int) time.Duration {
	shift := max(bucket/bucketsPerDoubling-1, 0)
	return time.Duration(bucket-shift*bucketsPerDoubling) << shift * resolution
}

// Histogram has the count of each bucket that is not empty. No method modifies it.
type Histogram map[uint8]uint64

// Add returns the histogram of the durations of both h and other.
func (h Histogram) Add(other Histogram) Histogram {
	sum := make(Histogram, len(h))
	maps.Copy(sum, h)
	for bucket, count := range other {
		sum[bucket] += count
	}
	return sum
}

// Subtract returns what a Recorder observed between its snapshots earlier and h.
func (h Histogram) Subtract(earlier Histogram) Histogram {
	difference := Histogram{}
	for bucket, count := range h {
		if count > earlier[bucket] {
			difference[bucket] = count - earlier[bucket]
		}
	}
	return difference
}

// CountAll returns the number of durations.
func (h Histogram) CountAll() (total uint64) {
	for _, count := range h {
		total += count
	}
	return total
}

// CountFrom returns the number of durations in the bucket of minimum and above.
func (h Histogram) CountFrom(minimum time.Duration) (total uint64) {
	for bucket, count := range h {
		if int(bucket) >= FindBucket(minimum) {
			total += count
		}
	}
	return total
}

// EstimateQuantile interpolates within a bucket, so quantile 1 is an upper bound of all
// durations. It returns 0 if h is empty.
func (h Histogram) EstimateQuantile(quantile float64) time.Duration {
	rank := quantile * float64(h.CountAll())
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		count := float64(h[bucket])
		if count > 0 && rank <= count {
			lower, upper := GetLowerBound(int(bucket)), GetLowerBound(int(bucket)+1)
			return lower + time.Duration(float64(upper-lower)*rank/count)
		}
		rank -= count
	}
	return 0
}

// CountByDoubling returns the number of durations below 125 µs and below each doubling of
// it up to 32.768 s. The keys are in seconds, as in a Prometheus histogram.
func (h Histogram) CountByDoubling() map[float64]uint64 {
	counts, total := map[float64]uint64{}, uint64(0)
	for bucket := range BucketCount - bucketsPerDoubling {
		total += h[uint8(bucket)]
		if (bucket+1)%bucketsPerDoubling == 0 {
			counts[float64(GetLowerBound(bucket+1))/float64(time.Second)] = total
		}
	}
	return counts
}
