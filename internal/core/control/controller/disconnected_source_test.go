package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// newSmallGroupFixture returns a node without a controller replica, and one of its groups with replicaCount voters.
// It is a voter of groups with five replicas too, whose links show its faults.
func newSmallGroupFixture(t *testing.T, seed uint64, replicaCount int) (*fixture, *coretest.Node, identity.GroupID) {
	f := newFixture(t, seed, layout{nodeCount: 7, partitionCount: 4, replicaCount: 5})
	topic := f.CreateTopic("small", len(f.Nodes), metadata.TopicSettings{ReplicaCount: replicaCount})
	f.WaitUntilBalanced()
	index := slices.IndexFunc(topic.Groups, func(groupID identity.GroupID) bool { return len(f.listDataOnlyVoters(groupID)) > 0 })
	groupID := topic.Groups[index]
	require.NoError(t, f.WaitForLeader(groupID).Append(groupID, "acknowledged").Err)
	return f, f.listDataOnlyVoters(groupID)[0], groupID
}

func (f *fixture) requireGroupLeaves(groupID identity.GroupID, node *coretest.Node) {
	f.t.Helper()
	f.WaitUntil("the replica has left the faulty node", func() bool {
		f.Simulator.RunFor(time.Second) // a status is expensive
		f.requireNoStalledTarget()
		_, isMember := f.getGroup(groupID).FindMember(node.Agent.GetNodeID())
		return !isMember
	})
	require.Len(f.t, f.WaitForLeader(groupID).ReadRecords(groupID), 1)
}

func (f *fixture) requireNoStalledTarget() {
	f.t.Helper()
	require.NotContains(f.t, strings.Join(f.getStatus().Warnings, "; "), "made no progress")
}

func (f *fixture) waitForBlocker(cause placement.Cause) {
	f.t.Helper()
	f.WaitUntil("the status names the cause", func() bool {
		f.Simulator.RunFor(time.Second)
		return strings.Contains(strings.Join(f.getStatus().Blockers, "; "), string(cause))
	})
}

func TestSoleReplicaLeavesADisconnectedNode(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f, node, groupID := newSmallGroupFixture(t, seed, 1)
		node.CutOffExceptFrom(f.listControllerFollowers()[seed])
		f.requireGroupLeaves(groupID, node)
	})
}

func TestDrainThatPrecedesTheVerdictChangesItsTarget(t *testing.T) {
	f, node, groupID := newSmallGroupFixture(t, 1, 1)
	node.CutOffExceptFrom(f.getController())
	f.drainNode(node.Agent.GetNodeID())
	f.stepUntil(func() bool { return f.getGroup(groupID).IsMoving() })
	require.NotEqual(t, f.getController().Agent.GetNodeID(), f.getGroup(groupID).Move.Add.NodeID)
	f.requireGroupLeaves(groupID, node)
}

func TestSoleReplicaWaitsForATargetThatItsNodeReaches(t *testing.T) {
	f, node, groupID := newSmallGroupFixture(t, 1, 1)
	peer := f.listControllerFollowers()[0]
	f.drainNode(peer.Agent.GetNodeID())
	f.WaitUntilBalanced()
	node.CutOffExceptFrom(peer)
	f.waitForBlocker(placement.CauseDisconnected)
	f.undrainNode(peer.Agent.GetNodeID())
	f.requireGroupLeaves(groupID, node)
}

func TestOneOfTwoReplicasLeavesADisconnectedNodeThatReachesTheOther(t *testing.T) {
	f, node, groupID := newSmallGroupFixture(t, 1, 2)
	voters := f.getGroup(groupID).Voters
	otherIndex := slices.IndexFunc(voters, func(voter identity.Member) bool { return voter.NodeID != node.Agent.GetNodeID() })
	node.CutOffExceptFrom(f.FindNode(voters[otherIndex].NodeID))
	f.requireGroupLeaves(groupID, node)
}

func TestTwoReplicasWithoutALinkBlameNoTarget(t *testing.T) {
	f, node, groupID := newSmallGroupFixture(t, 1, 2)
	voters := f.getGroup(groupID).Voters
	node.CutOffExceptFrom(f.chooseNodeExcept(f.FindNode(voters[0].NodeID), f.FindNode(voters[1].NodeID)))
	f.waitForBlocker(placement.CauseNoQuorum)
	for range 20 {
		f.Simulator.RunFor(time.Second)
		f.requireNoStalledTarget()
	}
	f.Fabric.Heal()
	f.requireConvergence()
}

func TestDelayedSourceGetsNoTargetBlamed(t *testing.T) {
	for _, replicaCount := range []int{1, 2} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			t.Parallel()
			f, node, groupID := newSmallGroupFixture(t, 1, replicaCount)
			f.Simulator.RunFor(15 * time.Second) // the leader drops its log, so that the move must copy files
			node.SetDelay(2 * time.Second)
			f.requireGroupLeaves(groupID, node)
		})
	}
}
