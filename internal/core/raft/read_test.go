package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestReadQuorumCountsOnlyFollowersThatRespondedInTheirSession(t *testing.T) {
	c := newIdleCluster(t, 3)
	leader, isConfirmed := c.nodes[0], func(identity.NodeID) bool { return true }
	require.True(t, leader.group.HasReadQuorum(isConfirmed))
	for _, follower := range c.nodes[1:] {
		nodeID := follower.member.NodeID
		leader.group.leadership.restartSessions(nodeID, leader.GetBootID(nodeID))
	}
	require.False(t, leader.group.HasReadQuorum(isConfirmed))
}
