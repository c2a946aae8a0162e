package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateIgnoresReplayIsUnbiasedAndDecaysToZero(t *testing.T) {
	const replayedBytes, appendedBytes = 1 << 30, 5000
	now := time.Unix(1, 0)
	estimator := rateEstimator{}.addSample(replayedBytes, now)
	_, isKnown := estimator.getRate()
	require.False(t, isKnown)

	now = now.Add(5 * time.Second)
	estimator = estimator.addSample(replayedBytes+appendedBytes, now)
	bytesPerSecond, isKnown := estimator.getRate()
	require.True(t, isKnown)
	require.EqualValues(t, 1000, bytesPerSecond)

	bytesPerSecond, _ = estimator.addSample(replayedBytes+appendedBytes, now.Add(10*rateTimeConstant)).getRate()
	require.Zero(t, bytesPerSecond)
}
