package latency

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func recordDurations(durations ...time.Duration) Histogram {
	var recorder Recorder
	for _, duration := range durations {
		recorder.Observe(duration)
	}
	return recorder.TakeSnapshot().Histogram
}

func TestBucketsAreContiguous(t *testing.T) {
	for bucket := range BucketCount {
		require.Equal(t, bucket, FindBucket(GetLowerBound(bucket)))
		require.Equal(t, bucket, FindBucket(GetLowerBound(bucket+1)-1))
	}
	require.Equal(t, 0, FindBucket(-time.Second))
	require.Equal(t, BucketCount-1, FindBucket(math.MaxInt64))
	require.Equal(t, 65536*time.Millisecond, GetLowerBound(BucketCount))
}

func TestQuantilesOfMergedHistograms(t *testing.T) {
	generator := rapid.SliceOfN(rapid.Map(rapid.Int64Range(125e3, 60e9), func(n int64) time.Duration { return time.Duration(n) }), 1, 500)
	rapid.Check(t, func(t *rapid.T) {
		first, second := generator.Draw(t, "first"), generator.Draw(t, "second")
		merged := recordDurations(first...).Add(recordDurations(second...))
		require.Equal(t, recordDurations(second...), merged.Subtract(recordDurations(first...)))
		sorted := slices.Sorted(slices.Values(slices.Concat(first, second)))
		for _, quantile := range []float64{0.5, 0.99, 0.999, 1} {
			expected := sorted[int(math.Ceil(quantile*float64(len(sorted))))-1]
			require.InEpsilon(t, expected, merged.EstimateQuantile(quantile), 0.125)
		}
	})
	require.Zero(t, Histogram{}.EstimateQuantile(0.5))
}

func TestCountByDoubling(t *testing.T) {
	counts := recordDurations(time.Microsecond, 900*time.Microsecond, 3*time.Millisecond, time.Hour).CountByDoubling()
	require.Len(t, counts, 19)
	require.Subset(t, counts, map[float64]uint64{0.000125: 1, 0.0005: 1, 0.001: 2, 0.002: 2, 0.004: 3, 32.768: 3})
}

func BenchmarkObserve(b *testing.B) {
	var recorder Recorder
	startedAt := time.Now()
	for b.Loop() {
		recorder.Observe(time.Since(startedAt))
	}
}
