package soak

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestGrowthAboveLimitFails(t *testing.T) {
	var report BloatReport
	report.addSample(sample{heapBytes: 1000, goroutineCount: 100})
	report.addSample(sample{heapBytes: 1100, goroutineCount: 111})
	report.checkLimits(false)
	require.Equal(t, []string{"goroutine_count grew from 100 to 111, above its limit of 110"}, report.Failures)
}

func TestPeersMustBeLinkedMembers(t *testing.T) {
	var report BloatReport
	report.addSample(sample{peerCount: 11})
	report.addSample(sample{peerCount: 12})
	report.checkLimits(false)
	report.checkPeers(sample{totalPeerCount: 28, totalLinkCount: 27})
	require.Equal(t, []string{"peer_count grew from 11 to 12, above its limit of 11", "1 of 28 peers have no link"}, report.Failures)
}

// newLayout places each group on the given nodes, which are numbered from 1.
func newLayout(nodeCount identity.NodeID, groups ...[]identity.NodeID) (l layout) {
	for index := range nodeCount {
		l.status.Nodes = append(l.status.Nodes, admin.Node{NodeID: index + 1})
	}
	for index, nodeIDs := range groups {
		var members []admin.Member
		for _, nodeID := range nodeIDs {
			members = append(members, admin.Member{ReplicaID: identity.ReplicaID(100*index + int(nodeID)), NodeID: nodeID, IsVoter: true})
		}
		l.groups = append(l.groups, group{members: members})
	}
	return l
}

func TestOnlyMovesTowardMeanAreExplained(t *testing.T) {
	before := newLayout(3, []identity.NodeID{1, 2}, []identity.NodeID{1, 2}, []identity.NodeID{1, 3})
	after := newLayout(3, []identity.NodeID{3, 2}, []identity.NodeID{1, 3}, []identity.NodeID{1, 2})
	rebalanceCount, unexplainedCount := countNewMoves(before, after)
	require.Equal(t, 1, rebalanceCount)
	require.Equal(t, 2, unexplainedCount)
}

func TestMoveBetweenBalancedNodesIsUnexplained(t *testing.T) {
	before := newLayout(3, []identity.NodeID{1, 2}, []identity.NodeID{1, 2}, []identity.NodeID{1, 3})
	after := newLayout(3, []identity.NodeID{1, 3}, []identity.NodeID{1, 2}, []identity.NodeID{1, 3})
	_, unexplainedCount := countNewMoves(before, after)
	require.Equal(t, 1, unexplainedCount)
}

func TestOpenMoveCountsAsCompleted(t *testing.T) {
	before := newLayout(3, []identity.NodeID{1, 2}, []identity.NodeID{1}, []identity.NodeID{1}, []identity.NodeID{3})
	before.groups[0].members[1].IsVoter, before.groups[0].moveSourceID = false, 1
	after := newLayout(3, []identity.NodeID{2}, []identity.NodeID{3}, []identity.NodeID{1}, []identity.NodeID{3})
	_, unexplainedCount := countNewMoves(before, after)
	require.Equal(t, 1, unexplainedCount)
}

func TestMoveThatEvensTheTopicIsExplained(t *testing.T) {
	before := newLayout(2, []identity.NodeID{2}, []identity.NodeID{1}, []identity.NodeID{1})
	before.groups[0].partition = controllerPartition
	rebalanceCount, unexplainedCount := countNewMoves(before, newLayout(2, []identity.NodeID{2}, []identity.NodeID{1}, []identity.NodeID{2}))
	require.Equal(t, 1, rebalanceCount)
	require.Zero(t, unexplainedCount)
}

func TestEachSourceExplainsOnlyOneMoveOfItsGroup(t *testing.T) {
	// Group 0 moves from nodes 1 and 2 to the empty nodes 3 and 4.
	for expectedCount, otherNodeIDs := range [][]identity.NodeID{{1, 2}, {1}} {
		before, after := newLayout(4, []identity.NodeID{1, 2}, otherNodeIDs), newLayout(4, []identity.NodeID{3, 4}, otherNodeIDs)
		rebalanceCount, unexplainedCount := countNewMoves(before, after)
		require.Equal(t, expectedCount, unexplainedCount)
		require.Equal(t, 2-expectedCount, rebalanceCount)
	}
}

func TestSourcesOfAGroupExplainItsMovesInAnyOrder(t *testing.T) {
	// Both sources explain the move to node 3, but only node 1 explains the later move to node 4.
	before := newLayout(4, []identity.NodeID{1, 2}, []identity.NodeID{1, 2}, []identity.NodeID{1, 4})
	after := newLayout(4, []identity.NodeID{3, 4}, []identity.NodeID{1, 2}, []identity.NodeID{1, 4})
	rebalanceCount, unexplainedCount := countNewMoves(before, after)
	require.Equal(t, 2, rebalanceCount)
	require.Zero(t, unexplainedCount)
}

func TestMinorityCoversGroupsWithoutMajority(t *testing.T) {
	l := newLayout(5, []identity.NodeID{1, 2, 3}, []identity.NodeID{1, 2, 4}, []identity.NodeID{1, 3, 4}, []identity.NodeID{2, 3, 5})
	isChosen := l.chooseMinority(5)
	require.Equal(t, map[identity.NodeID]bool{1: true, 5: true}, isChosen)
	require.Empty(t, l.removeGroupsOn(isChosen).groups)
}
