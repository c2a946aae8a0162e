package lineage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const supersededReason = "another copy has since recovered"

func TestRunningOriginalWinsAndKeepsItsLinks(t *testing.T) {
	for name, stop := range stopMethods {
		t.Run(name, func(t *testing.T) {
			runInEachVersion(t, func(t *testing.T, f *fixture) {
				workload, original := f.StartWorkload(f.groupIDs), f.Nodes[1]
				stop(original)
				duplicate := f.addCopy(original)
				original.Start()
				f.WaitUntilHealthy()

				lossCount := original.Transport.GetStats().LinkLossCount
				duplicate.Start()
				f.awaitRefusal("already running at host-2:9093", duplicate)
				f.Simulator.RunFor(time.Second)
				require.Equal(t, lossCount, original.Transport.GetStats().LinkLossCount)
				workload.Finish()
			})
		})
	}
}

func TestOriginalWinsWhenBothStartTogether(t *testing.T) {
	for name, stop := range stopMethods {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
				original := f.Nodes[0]
				stop(original)
				duplicate := f.addCopy(original)
				startNodes(duplicate, original)
				f.awaitRefusal("already running", duplicate)
				f.WaitUntilHealthy()
			})
		})
	}
}

func TestOldCopyFindsAnOriginalThatHasMoved(t *testing.T) {
	runWithFixture(t, 9, func(_ *testing.T, f *fixture) {
		original := f.Nodes[8]
		elsewhere, inPlace := f.addCopy(original), f.AddCopy(original, takeBackup(original), original.HostName)
		original.HostName = "moved"
		f.reboot(original)
		for _, duplicate := range []*coretest.Node{elsewhere, inPlace} {
			duplicate.Start()
			f.awaitRefusal("already running at moved:9093", duplicate)
			f.Simulator.RunFor(settleTime)
			f.WaitUntilHealthy()
		}
	})
}

func TestCopyThatCannotReachItsOriginalGetsNoLink(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, f *fixture) {
		workload, original := f.StartWorkload(f.groupIDs), f.Nodes[2]
		duplicate := f.addCopy(original)
		f.Fabric.Partition([]string{original.HostName}, []string{duplicate.HostName})
		duplicate.Start()
		f.Simulator.RunFor(settleTime)
		original.Kill()
		f.Simulator.RunFor(2 * time.Second)
		original.Start()
		require.Zero(t, duplicate.Transport.GetStats().ReceivedFrameCount)

		f.Fabric.Heal()
		f.awaitRefusal("already running", duplicate)
		workload.Finish()
	})
}

func TestPausedOriginalIsRefusedOnceItsCopyHasRecovered(t *testing.T) {
	runInEachVersion(t, func(_ *testing.T, f *fixture) {
		workload, original := f.StartWorkload(f.groupIDs), f.Nodes[0]
		original.StallQueues(settleTime, "loop")
		f.addCopy(original).Start()
		f.awaitRefusal("node ID 1", original)
		f.WaitUntilHealthy()
		workload.Finish()
	})
}

func TestSupersededOriginalIsRefusedAlthoughItsCopyIsDown(t *testing.T) {
	runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
		workload, original := f.StartWorkload(f.groupIDs), f.Nodes[0]
		original.Kill()
		duplicate := f.addCopy(original)
		duplicate.Start()
		f.Simulator.RunFor(settleTime)
		duplicate.Kill()

		original.Start()
		f.awaitRefusal(supersededReason, original)
		duplicate.Start()
		f.WaitUntilHealthy()
		workload.Finish()
	})
}

func TestOriginalCannotElectAVoterThatLacksTheRecordsOfItsCopy(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 3, 1) // version 2 would refuse the handshake
		workload, original, lagging, current := f.StartWorkload(f.groupIDs), f.Nodes[0], f.Nodes[1], f.Nodes[2]
		original.Kill()
		duplicate := f.addCopy(original)
		duplicate.Start()
		f.Simulator.RunFor(settleTime)
		lagging.Kill()
		f.Simulator.RunFor(2 * time.Second)

		stopNodes((*coretest.Node).Kill, duplicate, current)
		startNodes(original, lagging)
		f.Simulator.RunFor(settleTime)
		for _, groupID := range f.groupIDs {
			require.Nil(t, f.FindLeader(groupID))
		}
		current.Start()
		f.WaitUntilHealthy()
		workload.Finish()
	})
}

func TestBackupFromManyLineagesAgoIsRestoredWithoutAnOperator(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		node := f.Nodes[0]
		f.reboot(node)
		backup := takeBackup(node)
		for _, hostName := range []string{"host-1", "host-1", "host-1", "host-1", "host-1", "moved", "host-1"} {
			node.Kill()
			node.FS.Restore(backup)
			node.HostName = hostName
			node.Start()
			f.Simulator.RunFor(settleTime)
			f.WaitUntilHealthy()
			row, _ := f.GetView().GetNode(node.Agent.GetNodeID())
			require.Equal(t, node.Store.GetIdentity().GetLineageID(), row.GetLineageID())
		}
	})
}

func TestMovedNodeUsesItsStoredAddressesIfItsJoinAddressesAreUseless(t *testing.T) {
	for name, joinAddresses := range map[string]struct{ before, after []string }{
		"none":               {},
		"itself":             {[]string{"host-1:9093"}, []string{"moved:9093"}},
		"unchanged and dead": {[]string{"removed:9093"}, []string{"removed:9093"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
				node := f.Nodes[0]
				node.Kill()
				node.Config.JoinAddresses = joinAddresses.before
				node.Start()
				f.Simulator.RunFor(settleTime)
				node.HostName, node.Config.JoinAddresses = "moved", joinAddresses.after
				f.reboot(node)
			})
		})
	}
}

func TestNodeWithoutJoinAddressesMovesRightAfterItsPeers(t *testing.T) {
	runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
		for _, node := range f.Nodes {
			node.Kill()
			node.HostName += "-moved"
		}
		setJoinAddresses(f.Nodes, f.Nodes...)
		startNodes(f.Nodes...)
		f.WaitUntilHealthy()
		f.Simulator.RunFor(200 * time.Millisecond)

		node := f.Nodes[0]
		node.Kill()
		node.HostName, node.Config.JoinAddresses = "moved-again", nil
		node.Start()
		f.WaitUntil("the node has a link", func() bool { return len(node.Agent.ListLinkedNodes()) > 0 })
	})
}

func TestCopyWhoseCommitWasLostYieldsDespiteItsRank(t *testing.T) {
	runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
		duplicate := f.addCopy(f.Nodes[0])
		duplicate.Start()
		duplicate.Store.UpdateIdentity(func(stored *storage.Identity) { stored.Lineage.IsPending, stored.Lineage.Rank = false, 1000 }, func() {})
		f.WaitUntil("the rank is stored", func() bool { return duplicate.Store.GetIdentity().Lineage.Rank != 0 })
		duplicate.Kill()
		duplicate.Start()
		f.awaitRefusal("already running", duplicate)
	})
}

func TestOriginalWithOutdatedLineagesYieldsToItsRecoveredCopy(t *testing.T) {
	runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
		original := f.Nodes[2]
		original.Kill()
		duplicate := f.addCopy(original)
		duplicate.Start()
		f.WaitUntilHealthy()
		f.reboot(f.Nodes[0])
		f.reboot(f.Nodes[1])
		original.Start()
		f.awaitRefusal("was already running at "+duplicate.GetPeerAddress(), original)
	})
}

// The copy hears the controller's heartbeats through its one peer, and sends each commit to itself, the leader's node.
func TestCopyWithARankYieldsToAnOriginalThatLeadsTheController(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		original := f.WaitForLeader(identity.ControllerGroupID)
		peer := f.Nodes[(slices.Index(f.Nodes, original)+1)%3]
		duplicate := f.addCopy(original)
		f.Fabric.Isolate(duplicate.HostName)
		duplicate.Start()
		duplicate.Store.UpdateIdentity(func(stored *storage.Identity) { stored.Lineage.IsPending, stored.Lineage.Rank = false, 1000 }, func() {})
		f.WaitUntil("the rank is stored", func() bool { return duplicate.Store.GetIdentity().Lineage.Rank != 0 })
		duplicate.Kill()
		f.Fabric.Heal()

		peer.Kill()
		f.Fabric.Partition([]string{original.HostName}, []string{peer.HostName})
		startNodes(peer, duplicate)
		f.WaitUntil("the copy has contact", func() bool { return duplicate.Agent.GetStats().HasControllerContact })
		f.Fabric.Heal()
		require.Equal(t, original, f.FindLeader(identity.ControllerGroupID))

		f.awaitRefusal("already running", duplicate)
		f.WaitUntilHealthy()
	})
}
