package recovery_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// The recovery cancels the first catch-up. The restarted leader has a longer log in memory,
// and its appends cancel the second one before the new generation has committed an entry.
func TestSecondCanceledCatchUpDoesNotLowerTheTerm(t *testing.T) {
	const compactionTime = 15 * time.Second
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		groupID, lagging, leader, lost := f.groupIDs[0], f.Nodes[0], f.Nodes[1], f.Nodes[2:]
		getStatus := func() replica.Status {
			status, _ := lagging.Host.GetStatus(groupID)
			return status
		}
		getTerm := func() raft.Term { return getStatus().Leader.Term }
		isCatchingUp := func() bool { return lagging.CatchUp.GetStats().TransferCount > 0 }
		initialIndex := getStatus().AppliedIndex
		lagging.Kill()
		leader.StallQueues(coretest.Timeout, "storage-checkpoint")
		f.appendValue(f.Nodes, groupID, "before")
		f.appendValue(f.Nodes, groupID, "stores the commit index")
		f.Simulator.RunFor(compactionTime)
		lagging.Start()
		lagging.FS.SetFault(func(_ vfstest.Operation, path string) error {
			if strings.HasSuffix(path, ".segment") && getStatus().AppliedIndex <= initialIndex {
				return syscall.EMFILE
			}
			return nil
		})
		f.Simulator.RunFor(3 * time.Second)
		require.True(t, isCatchingUp())

		lostIDs := listNodeIDs(lost)
		runOnEach(lost, (*coretest.Node).Kill)
		f.planDisaster(leader)
		leader.Recovery.ApplyDisaster(lostIDs, func(error) {})
		f.WaitUntil("the second catch-up starts", func() bool { return getTerm() > raft.Generation(1).GetFirstTerm() && isCatchingUp() })
		leader.Kill()
		leader.Start()
		highestTerm := getTerm()
		require.False(t, f.Simulator.RunUntil(5*time.Second, func() bool {
			highestTerm = max(highestTerm, getTerm())
			return getTerm() < highestTerm
		}), "the term decreased")
		require.False(t, isCatchingUp())
		f.requireValues(groupID, "before", "stores the commit index")
	})
}
