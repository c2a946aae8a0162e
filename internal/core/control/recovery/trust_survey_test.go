package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRebootedControllerGroupWaitsForASilentJoinAddressUntilItIsTrusted(t *testing.T) {
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: nodeCount})}
		f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: nodeCount})
		f.cutPower()
		for _, node := range f.Nodes {
			node.Config.JoinAddresses = append(node.Config.JoinAddresses, "dead:9093")
			node.Start()
		}
		f.Simulator.RunFor(time.Minute)
		require.Nil(t, f.FindLeader(identity.ControllerGroupID))
		for _, node := range f.Nodes {
			status, err := coretest.Await(node, node.Agent.GetClusterStatus)
			require.NoError(t, err)
			require.Regexp(t, `(?m)trust-disk.*: dead:9093$`, strings.Join(status.Blockers, "\n"))
		}

		plan := f.planTrust()
		require.Len(t, plan.Groups, 1)
		require.Equal(t, []string{"dead:9093"}, plan.Groups[0].SilentPeers)
		require.NoError(t, f.applyTrust(plan))
		f.WaitUntilBalanced()
	}
}

func TestRecoveryTrustsAControllerGroupThatWaitsForASilentJoinAddress(t *testing.T) {
	f := newFixture(t, 1, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	f.appendValue(f.Nodes, f.groupIDs[0], "before")
	f.cutPower()
	for _, node := range f.Nodes {
		node.Config.JoinAddresses = append(node.Config.JoinAddresses, "dead:9093")
		node.Start()
	}
	f.Simulator.RunFor(10 * time.Second)
	require.Nil(t, f.FindLeader(identity.ControllerGroupID))

	plan := f.planDisaster(f.Nodes[0])
	require.Equal(t, recovery.ActionTrustDisk, findGroupRecovery(plan, identity.ControllerGroupID).Action)
	require.Empty(t, plan.LostNodeIDs)
	require.NoError(t, f.applyDisaster(f.Nodes[0], nil))
	f.requireValues(f.groupIDs[0], "before")
}

func TestRecoveryListsTheMemberForWhichTheControllerGroupWaits(t *testing.T) {
	f := newFixture(t, 1, shape{nodeCount: 4, partitionCount: 1, replicaCount: 3})
	f.appendValue(f.Nodes, f.groupIDs[0], "before")
	lostNodeIDs := listNodeIDs(f.Nodes[3:])
	_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: lostNodeIDs[0]}})
	require.NoError(t, err)
	f.WaitUntil("the node is drained", func() bool { return f.Nodes[3].Host.GetStats().ReplicaCount == 0 })
	f.Simulator.RunFor(10 * time.Second)
	f.cutPower()
	runOnEach(f.Nodes[:3], (*coretest.Node).Start)
	f.Simulator.RunFor(10 * time.Second)
	require.Nil(t, f.FindLeader(identity.ControllerGroupID))

	require.Equal(t, lostNodeIDs, f.planDisaster(f.Nodes[0]).LostNodeIDs)
	require.ErrorIs(t, f.applyDisaster(f.Nodes[0], nil), recovery.ErrPlanChanged)
	require.Nil(t, f.FindLeader(identity.ControllerGroupID))
	require.NoError(t, f.applyDisaster(f.Nodes[0], lostNodeIDs))
	f.requireValues(f.groupIDs[0], "before")
}

func TestRebootedForkDoesNotWaitForTheJoinAddressOfALostCopy(t *testing.T) {
	f := newFixture(t, 1, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	missingAddress := f.Nodes[0].Agent.GetAddresses(f.Nodes[2].Agent.GetNodeID()).Peer
	f.Simulator.RunFor(10 * time.Second)
	fork := f.newFork()
	fork.addForkedCopies("restore", f.Nodes[:2]...)
	for _, node := range fork.Nodes {
		node.Config.JoinAddresses = append(node.Config.JoinAddresses, missingAddress)
		node.Start()
	}
	fork.Simulator.RunFor(10 * time.Second)
	fork.runRecovery(fork.Nodes[0])
	fork.Simulator.RunFor(10 * time.Second)
	fork.cutPower()
	runOnEach(fork.Nodes, (*coretest.Node).Start)
	fork.waitForForkedController()
}

// Four nodes in three zones have three controller voters. Two silent peers could be the later voters of any group.
func TestTrustEndsTheWaitForAnAbsentNodeAndASilentJoinAddress(t *testing.T) {
	for absentIndex := range 4 {
		nodeIndex := 0
		f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4, Configure: func(config *core.Config) {
			config.Zone = fmt.Sprint("zone-", nodeIndex%3)
			nodeIndex++
		}})}
		groupID := f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 4}).Groups[0]
		f.WaitUntilBalanced()
		f.appendValue(f.Nodes, groupID, "before")
		for _, node := range f.Nodes {
			node.Store.RecordShutdownOnClose()
			require.NoError(t, node.Store.Close())
			node.PowerOff()
		}
		f.Nodes = omitNodes(f.Nodes, f.Nodes[absentIndex])
		for _, node := range f.Nodes {
			node.Config.JoinAddresses = append(node.Config.JoinAddresses, "dead:9093")
			node.Start()
		}
		f.Simulator.RunFor(cleanupTime)
		require.Nil(t, f.FindLeader(groupID))
		status, err := coretest.Await(f.Nodes[0], f.Nodes[0].Agent.GetClusterStatus)
		require.NoError(t, err)
		require.Regexp(t, "trust-disk", status.Blockers)

		require.NoError(t, f.applyTrust(f.planTrust()))
		require.Equal(t, 1, f.appendValue(f.Nodes, groupID, "after"))
	}
}
