package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// restoreMajority loses the three voters of a partition, and restores two of them from backups that
// lack the record that the group "ahead" has read. It returns the nodes that kept running.
func restoreMajority(t *testing.T, handoverCount int) (*fixture, nodeList) {
	f := newFixture(t, 1, shape{nodeCount: 7, partitionCount: 1, replicaCount: 3})
	groupID := f.groupIDs[0]
	f.createShard()
	f.appendValue(f.Nodes, groupID, "early")
	f.Simulator.RunFor(5 * time.Second)
	voters, backups := f.listVoters(groupID), map[*coretest.Node]*vfstest.Backup{}
	for _, node := range voters[:2] {
		backups[node] = node.FS.Backup(coretest.DataDirectory)
	}
	for range handoverCount {
		leader := f.WaitForLeader(groupID)
		leader.Kill()
		f.WaitForLeader(groupID)
		f.startNodes(nodeList{leader})
	}
	f.appendValue(f.Nodes, groupID, "lost")
	require.NoError(t, f.commitOffset("ahead", nonMember, coordinator.Offset{PartitionID: groupID, Offset: 2, LeaderEpoch: -1}))
	runOnEach(voters, (*coretest.Node).PowerOff)
	for _, node := range voters[:2] {
		node.FS.Restore(backups[node])
	}
	f.startNodes(voters[:2])
	return f, omitNodes(f.Nodes, voters...)
}

func TestRecoveryRestartsAMajorityThatLacksAKnownTerm(t *testing.T) {
	t.Parallel()
	f, survivors := restoreMajority(t, 2)
	groupID := f.groupIDs[0]
	f.runRecovery(survivors[0])
	require.Equal(t, 1, f.appendValue(f.Nodes, groupID, "new"))
	f.requireOffsets("ahead", coordinator.Offset{PartitionID: groupID, Offset: 1, LeaderEpoch: -1})
	f.WaitUntil("a survivor knows the leader", func() bool {
		leader := f.FindLeader(groupID)
		return leader != nil && survivors[0].Agent.GetLeader(groupID).NodeID == leader.Agent.GetNodeID()
	})
}

func TestMajorityThatLacksAKnownTermIsNotTrusted(t *testing.T) {
	t.Parallel()
	f, _ := restoreMajority(t, 2)
	require.NoError(t, f.applyTrust(f.planTrust()))
	f.Simulator.RunFor(10 * time.Second)
	require.True(t, f.FindLeader(f.groupIDs[0]) == nil, "the restored voters have elected a leader")
}

func TestRecoveryRestartsAMajorityThatWasRestoredWithinOneTerm(t *testing.T) {
	t.Parallel()
	f, survivors := restoreMajority(t, 0)
	groupID := f.groupIDs[0]
	require.NoError(t, f.applyTrust(f.planTrust()))
	f.Simulator.RunFor(10 * time.Second)
	require.True(t, f.FindLeader(groupID) == nil, "the restored voters have elected a leader")
	require.Equal(t, recovery.ActionRestartFromSurvivor, findGroupRecovery(f.planDisaster(survivors[0]), groupID).Action)
	f.runRecovery(survivors[0])
	require.Equal(t, 1, f.appendValue(f.Nodes, groupID, "new"))
	f.requireOffsets("ahead", coordinator.Offset{PartitionID: groupID, Offset: 1, LeaderEpoch: -1})
}

func TestVotersThatWereAllRestoredWaitForARecovery(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 7, partitionCount: 1, replicaCount: 3})
	groupID := f.groupIDs[0]
	f.createShard()
	f.appendValue(f.Nodes, groupID, "early")
	f.Simulator.RunFor(5 * time.Second)
	voters, backups := f.listVoters(groupID), map[*coretest.Node]*vfstest.Backup{}
	for _, node := range voters {
		backups[node] = node.FS.Backup(coretest.DataDirectory)
	}
	f.WaitForLeader(groupID).HandOverLeadership()
	f.appendValue(f.Nodes, groupID, "lost")
	require.NoError(t, f.commitOffset("ahead", nonMember, coordinator.Offset{PartitionID: groupID, Offset: 2, LeaderEpoch: -1}))
	runOnEach(voters, (*coretest.Node).PowerOff)
	for _, node := range voters {
		node.FS.Restore(backups[node])
	}
	f.startNodes(voters)
	f.Simulator.RunFor(10 * time.Second)
	require.True(t, f.FindLeader(groupID) == nil, "the restored voters have elected a leader")
	f.WaitForStatus("the status names the recovery", func(status controller.Status) bool {
		return strings.Contains(strings.Join(status.Blockers, "\n"), "may have lost records to a restore")
	})

	require.Equal(t, recovery.ActionRestartFromSurvivor, findGroupRecovery(f.planDisaster(voters[0]), groupID).Action)
	f.runRecovery(voters[0])
	require.Equal(t, 1, f.appendValue(f.Nodes, groupID, "new"))
	f.requireOffsets("ahead", coordinator.Offset{PartitionID: groupID, Offset: 1, LeaderEpoch: -1})
}
