package kafka

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogReaderOutrunsProducersAndIsUnlimitedWithoutThem(t *testing.T) {
	const appendBytesPerSecond = 200 << 20
	start := time.Unix(1, 0)
	pacer := backlogPacer{sampledAt: start}
	require.Greater(t, pacer.computeMinRate(appendBytesPerSecond, start.Add(time.Second)), 2.0*appendBytesPerSecond)

	now := start.Add(2 * time.Second)
	pacer.AdjustRate(pacer.computeMinRate(appendBytesPerSecond, now), math.Inf(1), now)
	pacer.ChargeBytes(1<<40, now)
	require.Negative(t, pacer.GetPause(now))
}
