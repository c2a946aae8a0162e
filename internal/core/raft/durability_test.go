package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A learner that is promoted on an unsynced flag can restart as a recovering voter. If
// another voter is gone, the joint configuration then never has a quorum.
func TestReplicaCountsAsRecoveringUntilTheClearedFlagIsDurable(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.createGroup(3)
	require.True(t, c.RunUntil(time.Minute, func() bool {
		recoveredCount := 0
		for _, n := range c.nodes {
			if !n.group.IsRecovering() {
				require.False(t, n.disk.HardState.IsRecovering, "stored flag of replica %d", n.member.ReplicaID)
				recoveredCount++
			}
		}
		return recoveredCount == len(c.nodes)
	}))
}
