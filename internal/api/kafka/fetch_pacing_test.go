package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func reportDelayedAppends(bool) bool { return true }

func TestPacedReaderGainsOnTheProducersOfAHotPartition(t *testing.T) {
	const maxFetchBytes, duration = 50 << 20, 20 * time.Second
	for _, appendRate := range []float64{1e6, 8e6, 40e6, 100e6} {
		for _, clientTime := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
			var pacer backlogPacer
			startTime, elapsed, readBytes := time.Unix(1, 0), time.Duration(0), 0.0
			for ; elapsed < duration; elapsed += clientTime {
				pause, fetchBytes := pacer.planFetch(maxFetchBytes, startTime.Add(elapsed))
				elapsed, readBytes = elapsed+pause, readBytes+float64(fetchBytes)
				pacer.chargeResponse(int(fetchBytes), 1+uint64(appendRate*elapsed.Seconds()), reportDelayedAppends, startTime.Add(elapsed))
			}
			readRate := readBytes / elapsed.Seconds()
			require.Greater(t, pacer.reservedRate, 2*appendRate, "client time of %s", clientTime)
			require.Greater(t, readRate, 1.5*appendRate, "client time of %s", clientTime)
			require.Less(t, readRate, 1.2*(minBacklogBytesPerSecond+minBacklogSpeedup*appendRate), "client time of %s", clientTime)
		}
	}
}

func TestBacklogReaderIsUnlimitedWithoutProducers(t *testing.T) {
	var pacer backlogPacer
	now := time.Unix(1, 0)
	pacer.chargeResponse(1<<30, 0, reportDelayedAppends, now)
	pause, _ := pacer.planFetch(1<<30, now)
	require.Zero(t, pause)
}
