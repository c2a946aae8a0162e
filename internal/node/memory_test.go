package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemoryIsReleasedOnceAfterEachLargeEnoughBurst(t *testing.T) {
	const liveBytes = 100 << 20
	var policy releasePolicy
	var allocatedBytes uint64
	var releaseIndexes []int
	for index, intervalBytes := range []uint64{200 << 20, 200 << 20, 1 << 10, 1 << 10, 30 << 20, 1 << 10, 30 << 20, 1 << 10} {
		if allocatedBytes += intervalBytes; policy.observeInterval(allocatedBytes, liveBytes) {
			releaseIndexes = append(releaseIndexes, index)
		}
	}
	require.Equal(t, []int{2, 7}, releaseIndexes)
}
