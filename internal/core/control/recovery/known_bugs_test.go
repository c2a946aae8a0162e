package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// A simulated backup is a snapshot of a volume: no attribute of a file reveals its restore.
func TestTwoVolumeSnapshotsAfterTrustDiskKeepCommittedRecords(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5})
	groupID, missing, restored := f.groupIDs[0], f.Nodes[:2], f.Nodes[2:4]
	f.appendValue(f.Nodes, groupID, "early")
	f.Simulator.RunFor(time.Second)
	runOnEach(f.Nodes, func(node *coretest.Node) {
		node.Store.RecordShutdownOnClose()
		require.NoError(t, node.Store.Close())
		node.PowerOff()
	})
	backups := map[*coretest.Node]*vfstest.Backup{}
	for _, node := range restored {
		backups[node] = node.FS.Backup(coretest.DataDirectory)
	}
	f.startNodes(f.Nodes[2:])
	require.NoError(t, f.applyTrust(f.planTrust()))
	f.appendValue(f.Nodes, groupID, "committed")

	runOnEach(f.Nodes[2:], (*coretest.Node).PowerOff)
	for _, node := range restored {
		node.FS.Restore(backups[node])
	}
	runOnEach(missing, (*coretest.Node).Start)
	f.startNodes(restored)
	f.startNodes(f.Nodes[4:])
	values := readValues(f.WaitForLeader(groupID), groupID)
	knownbug.ExpectFailure(t, "trusted-disks-then-two-restores", `does not contain "committed"`, func(t require.TestingT) {
		require.Contains(t, values, "committed")
	})
}

func TestMajorityResumesAfterAPowerLossWithoutOneVoter(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5})
	f.cutPower()
	f.startNodes(f.Nodes[1:])
	knownbug.ExpectFailure(t, "power-loss-with-missing-voter", "four of five voters have no leader", func(t require.TestingT) {
		require.NotNil(t, f.FindLeader(f.groupIDs[0]), "four of five voters have no leader")
	})
	require.NoError(t, f.applyTrust(f.planTrust()))
	f.WaitForLeader(f.groupIDs[0])
}

// ApplyDisaster stands for an operator who wrongly confirms that the lost nodes are off.
func TestIsolatedMajorityAcknowledgesNothingAfterARecovery(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 5, partitionCount: 1, replicaCount: 3})
	groupID := f.groupIDs[0]
	voters := f.listVoters(groupID)
	f.cutOff(voters[:2]...)
	f.Simulator.RunFor(5 * time.Second)
	require.Equal(t, listNodeIDs(voters[:2]), f.runRecovery(voters[2]).SilentNodeIDs)
	leader := findServingNode(voters[:2], groupID)
	isAcknowledged := leader != nil && leader.Append(groupID, "late").Err == nil
	knownbug.ExpectFailure(t, "lost-majority-still-acknowledges", "a lost node acknowledged", func(t require.TestingT) {
		require.False(t, isAcknowledged, "a lost node acknowledged an append")
	})
}
