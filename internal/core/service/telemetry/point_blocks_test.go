package telemetry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArchivePacksItsPointsWithoutChangingTheHistory(t *testing.T) {
	var packed archive
	var expected History
	random, now := rand.New(rand.NewPCG(1, 1)), time.Unix(1_800_000_000, 0)
	for index := range 3 * maxPointCount {
		now = now.Add(Interval)
		pointTime := now
		if index%97 == 0 { // another holder fills a gap, or repeats a point
			pointTime = now.Add(-time.Duration(97+index%2) * Interval)
		}
		update := History{Points: []Point{{
			UnixMillis: pointTime.UnixMilli(), RequestCount: random.Uint64N(1000), Bytes: random.Uint64N(1 << 20),
			P50Micros: random.Int32N(1000), P99Micros: 2000, P999Micros: 3000, MaxMicros: 40_000, SlowestNode: "host-1", RefusedBatchCount: 1,
		}}}
		expected.merge(update)
		expected.dropExpired(now)
		packed.mergeHistory(update)
		packed.compactHistory(now)
		require.LessOrEqual(t, cap(packed.history.Points), 3*blockPointCount)
		require.Equal(t, expected.getLastSlot(), packed.history.getLastSlot())
		if index%53 == 0 {
			require.Equal(t, expected, packed.getHistory())
		}
	}
	sizeBytes := 0
	for _, block := range packed.olderPoints {
		sizeBytes += cap(block.encoded)
	}
	require.Less(t, sizeBytes, 32*maxPointCount)
	packed.compactHistory(now.Add(Retention))
	require.Empty(t, packed.olderPoints)
}
