package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func stallDisk(node *coretest.Node, duration time.Duration) {
	node.StallQueues(duration, "wal-writer", "wal-allocator", "files", "storage-documents", "storage-checkpoint")
}

func TestLeaderWithStalledDiskHandsOverAndReturnsLater(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		workload := f.StartWorkload([]identity.GroupID{f.groupID})
		stallDisk(f.leader, 8*time.Second)
		handoverTime := f.WaitUntil("the node leads nothing", func() bool { return f.leader.Host.GetStats().LeaderCount == 0 })
		require.Less(t, handoverTime, 3200*time.Millisecond)
		f.WaitUntil("the leadership returns", func() bool { return f.FindLeader(f.groupID) == f.leader })
		require.Less(t, workload.Finish(), 250*time.Millisecond)
	})
}

func TestStallIsDetectedBehindACommitThatSucceeded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Simulator.RunFor(time.Second / 2) // the last writes of the set-up finish
		syncCount := f.leader.Store.GetStats().WAL.SyncCount
		f.startAppend(f.leader, "synced", nil)
		f.Simulator.RunUntil(time.Second, func() bool { return f.leader.Store.GetQueuedBytes() > 0 })
		// The loop appends the last entry before it learns that the first is durable.
		f.leader.StallQueues(time.Millisecond, "loop")
		f.startAppend(f.leader, "stalled", nil)
		f.Simulator.RunUntil(time.Second, func() bool { return f.leader.Store.GetStats().WAL.SyncCount > syncCount })
		stallDisk(f.leader, time.Hour)
		f.Simulator.RunFor(time.Second)
		require.Positive(t, f.leader.Store.GetQueuedBytes(), "the two entries must not share a sync")
		f.waitForNewLeader()
	})
}

func TestLeadershipDoesNotReturnBetweenVerySlowSyncs(t *testing.T) {
	const syncTime = 4 * time.Second
	runWithFixture(t, func(t *testing.T, f *fixture) {
		workload, initialTerm := f.StartWorkload([]identity.GroupID{f.groupID}), f.getStatus(f.leader).Term
		for range 4 {
			stallDisk(f.leader, syncTime)
			f.Simulator.RunFor(syncTime + 1500*time.Millisecond)
		}
		require.Equal(t, initialTerm+1, f.getStatus(f.leader).Term)
		workload.Finish()
	})
}

func TestFollowerWithStalledDiskDoesNotDelayAnElection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		status := f.getStatus(f.leader)
		voters := status.Configuration.Voters
		firstCandidate := voters[slices.IndexFunc(voters, func(voter identity.Member) bool { return voter.ReplicaID != status.ReplicaID })]
		stallDisk(f.FindNode(firstCandidate.NodeID), time.Hour)
		require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		f.Simulator.RunFor(4 * time.Second)
		f.leader.Kill()
		require.Equal(t, status.Term+1, f.getStatus(f.waitForNewLeader()).Term)
	})
}

func TestNodeWithAHungReadWinsTheElectionThatNoOtherVoterCan(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		followers := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *coretest.Node) bool {
			_, hasReplica := node.Host.GetStatus(f.groupID)
			return node == f.leader || !hasReplica
		})
		require.Len(t, followers, 4)
		stalled, current, lagging := followers[0], followers[1], followers[2:]
		for _, node := range lagging {
			node.Kill()
		}
		require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		file, err := stalled.Store.GetMachineFS().OpenOrCreate("/hung")
		require.NoError(t, err)
		defer file.Close()
		isHung, release, hasReturned := make(chan struct{}), make(chan struct{}), make(chan struct{})
		stalled.FS.SetFault(func(operation vfstest.Operation, path string) error {
			if path == "/hung" && operation == vfstest.OperationRead {
				close(isHung)
				<-release
			}
			return nil
		})
		go func() {
			defer close(hasReturned)
			_, _ = file.ReadAt(make([]byte, 1), 0)
		}()
		<-isHung
		defer func() { close(release); <-hasReturned }()
		f.WaitUntil("the disk counts as stalled", stalled.Health.HasRecentDiskFault)
		f.leader.Kill()
		current.Kill()
		for _, node := range lagging {
			node.Start()
		}
		f.WaitUntil("a healthy voter leads", func() bool { return slices.Contains(lagging, f.FindLeader(f.groupID)) })
		require.Len(t, f.FindLeader(f.groupID).ReadRecords(f.groupID), 1)
	})
}
