package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const copyPrefix = "copy-"

// newFork returns a fixture without nodes, for copies of those of f.
func (f *fixture) newFork() *fixture {
	return &fixture{t: f.t, groupIDs: f.groupIDs, Cluster: coretest.NewEmptyCluster(f.t, coretest.Config{Seed: f.Random.Uint64()})}
}

// addForkedCopies adds a stopped node with a snapshot of each of originals.
func (f *fixture) addForkedCopies(label string, originals ...*coretest.Node) {
	for _, original := range originals {
		node := f.AddNode(original.Config.Name)
		node.HostName = copyPrefix + original.HostName
		node.FS.Restore(original.FS.Backup(coretest.DataDirectory))
		_, _, err := storage.Fork(node.FS, coretest.DataDirectory, label)
		require.NoError(f.t, err)
	}
}

// waitForForkedController requires that no node knows an address of the original cluster meanwhile.
func (f *fixture) waitForForkedController() {
	f.WaitUntil("the fork has a controller", func() bool {
		for _, node := range f.ListRunningNodes() {
			if view := node.Agent.GetView(); view != nil {
				for member := range view.Nodes() {
					address := node.Agent.GetAddresses(member.ID).Peer
					require.True(f.t, address == "" || strings.HasPrefix(address, copyPrefix), "%s knows %s", node.HostName, address)
				}
			}
		}
		return f.FindLeader(identity.ControllerGroupID) != nil
	})
}

func (f *fixture) startFork() {
	runOnEach(omitNodes(f.Nodes, f.ListRunningNodes()...), (*coretest.Node).Start)
	f.waitForForkedController()
	f.requireConvergence()
}

func TestForkIsAnOrdinaryClusterWithAnotherID(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 3, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID := f.groupIDs[0]
		f.appendValue(f.Nodes, groupID, "original")
		fork := f.newFork()
		fork.addForkedCopies("first", f.Nodes...)
		fork.startFork()
		require.NotEqual(t, f.GetView().ClusterID, fork.GetView().ClusterID)
		fork.appendValue(fork.Nodes, groupID, "first fork")
		fork.Nodes[0].Rebuild()
		fork.requireConvergence()

		for _, node := range fork.Nodes {
			node.Config.JoinAddresses = nil // the fork has stored its own addresses
		}
		runOnEach(fork.Nodes, (*coretest.Node).PowerOff, (*coretest.Node).Start)
		fork.requireConvergence()

		second := fork.newFork()
		second.addForkedCopies("second", fork.Nodes...)
		second.startFork()
		second.requireValues(groupID, "original", "first fork")
		require.Equal(t, f.GetView().ClusterID, second.GetView().GetInitialClusterID())
	})
}

func TestForkOfASingleNodeAtClusterVersion1(t *testing.T) {
	configure := func(config *core.Config) { config.Versions = version.Range{Min: 1, Max: 1} }
	f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1, Configure: configure})}
	groupID := f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1}).Groups[0]
	f.appendValue(f.Nodes, groupID, "original")
	fork := f.newFork()
	fork.addForkedCopies("drill", f.Nodes...)
	fork.startFork()
	fork.requireValues(groupID, "original")
	require.Equal(t, version.V2, fork.GetView().ClusterVersion)
}

// The later copies have groups and replicas whose IDs the copied controller has not issued.
func TestForkContinuesFromTheNewestCopy(t *testing.T) {
	runDisaster(t, shape{nodeCount: 7, partitionCount: 4, replicaCount: 3}, func(_ *testing.T, f *fixture) {
		for _, groupID := range f.groupIDs {
			f.appendValue(f.Nodes, groupID, "before")
		}
		fork, voters := f.newFork(), f.listVoters(identity.ControllerGroupID)
		fork.addForkedCopies("drill", voters...)
		laterID := f.CreateTopic("later", 1, metadata.TopicSettings{ReplicaCount: 7}).Groups[0]
		f.appendValue(f.Nodes, laterID, "between")
		f.Simulator.RunFor(time.Second)
		fork.addForkedCopies("drill", omitNodes(f.Nodes, voters...)...)

		fork.startFork()
		ownID := fork.CreateTopic("own", 1, metadata.TopicSettings{ReplicaCount: 7}).Groups[0]
		fork.appendValue(fork.Nodes, ownID, "after")
		fork.requireConvergence()
		for _, groupID := range f.groupIDs {
			fork.requireValues(groupID, "before")
		}
		fork.requireValues(laterID, "between")
		fork.requireValues(ownID, "after")
	})
}

// A voter that an earlier copy lists may be deleted in a later one.
func TestForkOfCopiesTakenDuringMovesSurvivesPowerLosses(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 8, replicaCount: 3}, func(t *testing.T, f *fixture) {
		for _, groupID := range f.groupIDs {
			f.appendValue(f.Nodes, groupID, "before")
		}
		_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: 1}})
		require.NoError(t, err)
		fork := f.newFork()
		for _, index := range f.Random.Perm(len(f.Nodes)) {
			fork.addForkedCopies("drill", f.Nodes[index])
			f.Simulator.RunFor(time.Duration(f.Random.IntN(1<<f.Random.IntN(10))) * time.Millisecond)
		}
		runOnEach(fork.Nodes, (*coretest.Node).Start)
		for range 6 {
			fork.Simulator.RunFor(time.Duration(f.Random.IntN(300)) * time.Millisecond)
			runOnEach(nodeList{fork.Nodes[f.Random.IntN(len(fork.Nodes))]}, (*coretest.Node).PowerOff, (*coretest.Node).Start)
		}
		fork.waitForForkedController()
		fork.requireConvergence()
		for _, groupID := range f.groupIDs {
			fork.requireValues(groupID, "before")
		}
	})
}

func TestForkKeepsAReplicaThatMovedBetweenTheCopies(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		t.Run(fmt.Sprint("replicaCount=", replicaCount), func(t *testing.T) {
			runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: replicaCount}, func(_ *testing.T, f *fixture) {
				groupID := f.groupIDs[0]
				f.appendValue(f.Nodes, groupID, "before")
				early, fork, source := f.newFork(), f.newFork(), f.listVoters(groupID)[0]
				early.addForkedCopies("drill", f.Nodes...)
				f.commitRequest(controller.Request{DrainNode: &controller.DrainNode{NodeID: source.Agent.GetNodeID()}})
				f.WaitUntilBalanced()
				f.Simulator.RunFor(3 * time.Second)
				// The late copy retires the only log, or has deleted a voter that the other logs wait for.
				late := source
				if replicaCount == 1 {
					late = omitNodes(f.Nodes, source, f.listVoters(groupID)[0])[0]
				}
				fork.addForkedCopies("drill", append(omitNodes(early.Nodes, early.Nodes[slices.Index(f.Nodes, late)]), late)...)
				fork.startFork()
				fork.requireValues(groupID, "before")
			})
		})
	}
}

func TestForkWaitsForAMissingCopyUntilTheOperatorGivesItUp(t *testing.T) {
	runDisaster(t, shape{nodeCount: 4, partitionCount: 4, replicaCount: 3}, func(t *testing.T, f *fixture) {
		for _, groupID := range f.groupIDs {
			f.appendValue(f.Nodes, groupID, "before")
		}
		fork, missing := f.newFork(), f.Nodes[f.Random.IntN(len(f.Nodes))]
		fork.addForkedCopies("drill", omitNodes(f.Nodes, missing)...)
		runOnEach(fork.Nodes, (*coretest.Node).Start)
		fork.Simulator.RunFor(30 * time.Second)
		require.Nil(t, fork.FindLeader(identity.ControllerGroupID))

		require.Equal(t, listNodeIDs(nodeList{missing}), fork.runRecovery(fork.Nodes[1]).LostNodeIDs)
		fork.requireConvergence()
		for _, groupID := range f.groupIDs {
			fork.requireValues(groupID, "before")
		}
	})
}

func TestForkAcceptsACopyThatTheOriginalClusterHasRetired(t *testing.T) {
	f := newFixture(t, 1, shape{nodeCount: 4, partitionCount: 2, replicaCount: 3})
	f.appendValue(f.Nodes, f.groupIDs[0], "before")
	fork, removed := f.newFork(), f.Nodes[0]
	fork.addForkedCopies("drill", f.Nodes[1:]...)
	removedID := removed.Agent.GetNodeID()
	removed.Kill()
	f.RemoveNode(removedID)
	f.Simulator.RunFor(time.Second)
	removed.Start()
	f.WaitUntil("the node has stored its retirement", func() bool { return removed.Store.GetIdentity().IsRetired })

	fork.addForkedCopies("drill", removed)
	fork.startFork()
	require.False(t, slices.ContainsFunc(fork.Nodes, func(node *coretest.Node) bool { return node.IsRetired }))
	fork.requireValues(f.groupIDs[0], "before")
}

// In seed 108 the members meet the newcomer, which has the newest view, while their controller
// starts. In seed 122 the latest log of a partition ends in a joint configuration with it.
func TestForkIncludesOrRetiresANodeThatJoinedDuringTheBackup(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 3, 4, 108, 122} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runForkWithNewcomer(t, seed) })
	}
}

func runForkWithNewcomer(t *testing.T, seed uint64) {
	f := newFixture(t, seed, shape{nodeCount: 3, partitionCount: 2, replicaCount: 3})
	f.appendValue(f.Nodes, f.groupIDs[0], "before")
	fork, earlyCount := f.newFork(), seed%4
	fork.addForkedCopies("drill", f.Nodes[:earlyCount]...)
	f.AddNode("newcomer").Start()
	require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool { return f.Nodes[3].Agent.GetNodeID() != 0 }))
	f.Simulator.RunFor(time.Duration(f.Random.IntN(1<<f.Random.IntN(13))) * time.Millisecond)
	fork.addForkedCopies("drill", f.Nodes[earlyCount:]...)

	newcomer := fork.Nodes[3]
	runOnEach(fork.Nodes[:3], (*coretest.Node).Start)
	fork.Simulator.RunFor(time.Duration(f.Random.IntN(1<<f.Random.IntN(13))) * time.Millisecond)
	newcomer.Start()
	fork.waitForForkedController()
	fork.WaitUntil("the newcomer is retired or has the history of the fork", func() bool {
		return newcomer.IsRetired || newcomer.Agent.GetStoredHistory().RecoveryCount > 0
	})
	if newcomer.IsRetired {
		replaceNodes(nodeList{newcomer})
	}
	require.Empty(t, fork.runRecovery(fork.Nodes[0]).LostNodeIDs)
	fork.requireConvergence()
	fork.requireValues(f.groupIDs[0], "before")
}
