package node

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryIsReleasedOnlyAfterLargeBursts(t *testing.T) {
	const liveBytes = 100 << 20
	var policy releasePolicy
	var allocatedBytes uint64
	var releaseIndexes []int
	bursts := []uint64{200 << 20, 200 << 20, 1 << 10, 1 << 10, 30 << 20, 1 << 10, 30 << 20}
	for index, intervalBytes := range append(bursts, make([]uint64, 100)...) {
		if allocatedBytes += intervalBytes; policy.observeInterval(allocatedBytes, liveBytes) {
			releaseIndexes = append(releaseIndexes, index)
		}
	}
	require.Equal(t, []int{2, 7, 6 + repeatIntervalNumber}, releaseIndexes)
}

func TestFirstCollectionRestoresGCPercent(t *testing.T) {
	readGCPercent := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	expected := readGCPercent()
	PostponeFirstCollection()
	require.Eventually(t, func() bool {
		runtime.GC()
		return readGCPercent() == expected
	}, time.Minute, time.Millisecond)
}

func TestSmallBurstDoesNotCancelTheRepeatedRelease(t *testing.T) {
	const liveBytes = 100 << 20
	var policy releasePolicy
	allocatedBytes := uint64(1 << 30)
	require.False(t, policy.observeInterval(allocatedBytes, liveBytes))
	require.True(t, policy.observeInterval(allocatedBytes, liveBytes))
	allocatedBytes += 2 * maxIdleAllocatedBytes
	for range repeatIntervalNumber - 1 {
		require.False(t, policy.observeInterval(allocatedBytes, liveBytes))
	}
	require.True(t, policy.observeInterval(allocatedBytes, liveBytes))
}
