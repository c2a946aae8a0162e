package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRestartAppliesNoFasterThanSegmentsAreWritten(t *testing.T) {
	const partitionCount, valueBytes = 30, 1 << 20
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 4<<20, 0
	}})
	node, groupIDs := cluster.Nodes[0], cluster.CreateTopic("events", partitionCount, metadata.TopicSettings{ReplicaCount: 1}).Groups
	for _, groupID := range groupIDs {
		require.NoError(t, node.Append(groupID, strings.Repeat("v", valueBytes)).Err)
		require.NoError(t, node.Append(groupID, "stores the commit index").Err)
	}
	node.Kill()
	node.Start()
	node.StallQueues(5*time.Second, "files")
	cluster.Simulator.RunFor(4 * time.Second)
	require.InDelta(t, 16<<20, node.Segments.GetUnwrittenBytes(), valueBytes)
	require.ErrorIs(t, node.ConfirmRead(groupIDs[partitionCount-1]).Err, errcode.ErrNotLeader)
	for _, groupID := range groupIDs {
		require.Len(t, cluster.WaitForLeader(groupID).ReadRecords(groupID), 2)
	}
}

func TestLaggingCheckpointsBoundTheWAL(t *testing.T) {
	const stallTime = 8 * time.Second
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// One leader and one follower are bounded while the group continues without them.
		stalled := []*coretest.Node{f.leader, f.followers[0]}
		for _, node := range stalled {
			node.StallQueues(stallTime, "storage-checkpoint")
		}
		for range 150 { // three times the budget
			f.startAppend(f.WaitForLeader(f.groupID), strings.Repeat("v", 20_000), nil)
			f.Simulator.RunFor(20 * time.Millisecond)
			for _, node := range stalled {
				require.Less(t, node.Store.GetStats().RetainedBytes, node.Config.WALBudgetBytes*14/10)
			}
		}
		f.Simulator.RunFor(stallTime)
		f.WaitUntilBalanced()
		require.NoError(t, f.WaitForLeader(f.groupID).Append(f.groupID, "value").Err)
	})
}

func TestDamagedWALIsDeletedOnceAllReplicasHaveRecovered(t *testing.T) {
	const walPath = coretest.DataDirectory + "/wal"
	runWithFixture(t, func(t *testing.T, f *fixture) {
		node := f.followers[0]
		node.Kill()
		names, err := node.FS.List(walPath)
		require.NoError(t, err)
		require.NoError(t, node.FS.FlipBit(walPath+"/"+names[0], 100))
		f.Fabric.Isolate(node.HostName)
		for range 2 {
			node.Start()
			f.Simulator.RunFor(10 * time.Second)
			require.Positive(t, node.FS.CountBytes(walPath+".damaged"))
			node.Kill()
		}
		f.Fabric.Heal()
		node.Start()
		f.WaitUntil("the damaged WAL is deleted", func() bool { return node.FS.CountBytes(walPath+".damaged") == 0 })
		require.False(t, f.getStatus(node).IsRecovering)
	})
}
