package eventloop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func requireSingleLoop(t *testing.T, policy *singleLoopPolicy, expected bool, intervalCount int, load loopLoad, hasActiveWorkers bool) {
	t.Helper()
	for index := range intervalCount {
		require.Equal(t, expected, policy.observeInterval(load, hasActiveWorkers), "interval %d", index)
	}
}

func TestOnlySaturationOrLongPassesNeedWorkers(t *testing.T) {
	var policy singleLoopPolicy
	requireSingleLoop(t, &policy, true, 100, loopLoad{0.85, 0.1}, false)
	requireSingleLoop(t, &policy, true, saturatedIntervalCount-1, loopLoad{0.95, 0.1}, false)
	requireSingleLoop(t, &policy, true, 1, loopLoad{0.85, 0.1}, false)
	requireSingleLoop(t, &policy, true, saturatedIntervalCount-1, loopLoad{0.95, 0.1}, false)
	requireSingleLoop(t, &policy, false, 1, loopLoad{0.95, 0.1}, false)

	requireSingleLoop(t, new(singleLoopPolicy), false, 1, loopLoad{0.75, 0.6}, false)
}

func TestStrandsReturnOnlyFromALightLoadOfShortPasses(t *testing.T) {
	var policy singleLoopPolicy
	requireSingleLoop(t, &policy, false, 10*relaxedIntervalCount, loopLoad{1.5, 0}, true)
	requireSingleLoop(t, &policy, false, 10*relaxedIntervalCount, loopLoad{0.9, 0.4}, true)
	requireSingleLoop(t, &policy, false, 1, loopLoad{2, 1}, true)
	requireSingleLoop(t, &policy, false, relaxedIntervalCount-2, loopLoad{1.1, 0.1}, true)
	requireSingleLoop(t, &policy, true, 1, loopLoad{1.1, 0.1}, true)
}

func TestOnlyAFailedReturnDelaysTheNext(t *testing.T) {
	var policy singleLoopPolicy
	requireReturn := func(intervalCount int) {
		t.Helper()
		requireSingleLoop(t, &policy, false, intervalCount-1, loopLoad{1.1, 0}, true)
		requireSingleLoop(t, &policy, true, 1, loopLoad{1.1, 0}, true)
	}
	requireReturn(relaxedIntervalCount)
	requireSingleLoop(t, &policy, false, 1, loopLoad{1, 1}, false)
	requireReturn(returnBackoffIntervalCount + relaxedIntervalCount)
	requireSingleLoop(t, &policy, true, minReturnIntervalCount, loopLoad{0.8, 0}, false)
	requireSingleLoop(t, &policy, false, 1, loopLoad{1, 1}, false)
	requireReturn(relaxedIntervalCount)
}
