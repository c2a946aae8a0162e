package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// feedLag adds one sample per second for duration, with a new report every ReportInterval.
func feedLag(l *lagTracker, duration time.Duration, getSample func(reportIndex int) lagSample) {
	startTime := time.Unix(1_000_000, 0)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second {
		sample := getSample(int(elapsed / ReportInterval))
		sample.reportedAt = startTime.Add(elapsed.Truncate(ReportInterval))
		l.addSample(sample, time.Second, startTime.Add(elapsed))
	}
}

func TestCatchUpThatGainsOrFinishesGroupsIsNoLag(t *testing.T) {
	var l lagTracker
	feedLag(&l, time.Hour, func(int) lagSample {
		return lagSample{groupIDs: []identity.GroupID{2}, appendBytesPerSecond: 10e6, catchUpBytesPerSecond: 12e6}
	})
	feedLag(&l, time.Hour, func(reportIndex int) lagSample {
		return lagSample{groupIDs: make([]identity.GroupID, 1000-reportIndex), appendBytesPerSecond: 10e6}
	})
	require.False(t, l.isAvoided())
}

func TestLagOutlastsAPauseAndItsAvoidanceDoubles(t *testing.T) {
	var l lagTracker
	isBehind := func(int) lagSample {
		return lagSample{groupIDs: []identity.GroupID{2}, appendBytesPerSecond: 20e6, catchUpBytesPerSecond: 12e6}
	}
	isCurrent := func(int) lagSample { return lagSample{} }
	for _, expectedTime := range []time.Duration{minLagAvoidanceTime, 2 * minLagAvoidanceTime} {
		feedLag(&l, lagOnsetTime-time.Second, isBehind)
		require.Empty(t, l.listGroupIDs())
		feedLag(&l, time.Second, isBehind)
		feedLag(&l, lagOnsetTime, isCurrent)
		require.Equal(t, []identity.GroupID{2}, l.listGroupIDs())
		feedLag(&l, expectedTime, isCurrent)
		require.Empty(t, l.listGroupIDs())
		require.True(t, l.isAvoided())
		feedLag(&l, lagOnsetTime, isCurrent)
		require.False(t, l.isAvoided())
	}
}
