package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopyPausesAPassForABoundedTime(t *testing.T) {
	l := newTestNode(t, 1, Limits{}).addLeader()
	causes := PauseCauses{HasCopy: true}
	rule := PauseRule{Clock: l.loop, Machine: l.machine, GetCauses: func() PauseCauses { return causes }}
	measurePause := func() time.Duration {
		startTime := l.loop.Now()
		for range 1000 {
			if rule.IsPaused() {
				l.simulator.RunFor(time.Second)
			}
		}
		return l.loop.Now().Sub(startTime)
	}
	require.Equal(t, minCopyPause, measurePause())
	require.Zero(t, measurePause())
	causes.HasCopy = false
	require.False(t, rule.IsPaused())
	causes.HasCopy = true
	require.Equal(t, minCopyPause, measurePause(), "another copy")
}
