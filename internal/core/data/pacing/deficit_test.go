package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeficitRestoresTheAverageRate(t *testing.T) {
	const averageRate = 100.0 * (1 << 20)
	now := time.Unix(1, 0)
	deficit := NewDeficit(now)
	transferFor := func(duration time.Duration, linkRate float64) (totalBytes float64) {
		for range duration / adjustmentInterval {
			rate := deficit.ComputeRate(averageRate, now)
			require.GreaterOrEqual(t, rate, averageRate)
			require.LessOrEqual(t, rate, maxRecoveryFactor*averageRate)
			sizeBytes := min(rate, linkRate) * adjustmentInterval.Seconds()
			deficit.RecordTransfer(int64(sizeBytes))
			totalBytes, now = totalBytes+sizeBytes, now.Add(adjustmentInterval)
		}
		return totalBytes
	}
	totalBytes := transferFor(3*time.Second, 0) + transferFor(17*time.Second, 2*averageRate)
	require.InEpsilon(t, 20*averageRate, totalBytes, 0.001)

	transferFor(time.Minute, 0)
	require.InEpsilon(t, (time.Minute+maxDeficitTime).Seconds()*averageRate, transferFor(time.Minute, 2*averageRate), 0.001)
}
