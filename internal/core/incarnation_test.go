package core_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// startPartition returns a cluster with one partition, and the partition's nodes, leader first.
func startPartition(t testing.TB, config coretest.Config, replicaCount int) (*coretest.Cluster, identity.GroupID, []*coretest.Node) {
	t.Helper()
	cluster := coretest.NewCluster(t, config)
	groupID := cluster.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: replicaCount}).Groups[0]
	cluster.WaitUntilBalanced()
	members := []*coretest.Node{cluster.WaitForLeader(groupID)}
	for _, node := range cluster.Nodes {
		if _, isMember := node.Host.GetStatus(groupID); isMember && node != members[0] {
			members = append(members, node)
		}
	}
	return cluster, groupID, members
}

func waitForRecordCount(cluster *coretest.Cluster, groupID identity.GroupID, nodes []*coretest.Node, expected int) {
	for _, node := range nodes {
		cluster.WaitUntil(node.HostName+" has every record", func() bool { return len(node.ReadRecords(groupID)) == expected })
	}
}

func TestWipedOrRolledBackNodeCompletesNoMajority(t *testing.T) {
	for name, isWiped := range map[string]bool{"wiped": true, "rolled back": false} {
		t.Run(name, func(t *testing.T) {
			coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
				cluster, groupID, members := startPartition(t, coretest.Config{Seed: seed, NodeCount: 5}, 3)
				leader, reverted, lagging := members[0], members[1], members[2]
				oldNodeID, backup := reverted.Agent.GetNodeID(), reverted.FS.Backup(coretest.DataDirectory)
				lagging.Kill()
				require.NoError(t, leader.Append(groupID, "acknowledged").Err)
				leader.Kill()
				reverted.Kill()
				if isWiped {
					reverted.Wipe()
				} else {
					reverted.FS.Restore(backup)
				}

				reverted.Start()
				lagging.Start()
				reverted.WaitUntilReady()
				require.Equal(t, isWiped, reverted.Agent.GetNodeID() != oldNodeID)
				require.False(t, cluster.Simulator.RunUntil(20*time.Second, func() bool { return cluster.FindLeader(groupID) != nil }))

				leader.Start()
				cluster.WaitUntilBalanced()
				require.Len(t, cluster.WaitForLeader(groupID).ReadRecords(groupID), 1)
			})
		})
	}
}

func TestDamagedMetadataNeitherLeadsNorDeletesATopic(t *testing.T) {
	const walPath = coretest.DataDirectory + "/wal/"
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		cluster, groupID, members := startPartition(t, coretest.Config{Seed: seed, NodeCount: 5}, 5)
		require.NoError(t, members[0].Append(groupID, "acknowledged").Err)
		expectedCounters := cluster.GetView().Counters
		for _, node := range cluster.Nodes {
			node.Kill()
		}
		damaged, intact := cluster.Nodes[:2], cluster.Nodes[2:]
		for _, node := range damaged {
			names, err := node.FS.List(walPath)
			require.NoError(t, err)
			for _, name := range names {
				// Only the last frame of each file stays intact.
				content, err := vfs.ReadFile(node.FS, walPath+name)
				require.NoError(t, err)
				const saltBytes = 8
				for offset := range bytes.LastIndex(content, content[:saltBytes]) {
					require.NoError(t, node.FS.FlipBit(walPath+name, int64(offset)))
				}
			}
			require.NoError(t, node.FS.FlipBit(coretest.DataDirectory+"/view", 100))
			node.Start()
			require.Positive(t, node.FS.CountBytes(coretest.DataDirectory+"/wal.damaged"))
		}

		// Four of five nodes run, but only two of them count.
		intact[0].Start()
		intact[1].Start()
		require.False(t, cluster.Simulator.RunUntil(20*time.Second, func() bool {
			return cluster.FindLeader(identity.ControllerGroupID) != nil || cluster.FindLeader(groupID) != nil
		}))
		intact[2].Start()
		cluster.Simulator.RunUntil(coretest.Timeout, func() bool { return cluster.FindLeader(identity.ControllerGroupID) != nil })
		require.True(t, slices.Contains(intact, cluster.FindLeader(identity.ControllerGroupID)), "the first controller leader has an intact disk")

		cluster.WaitUntilBalanced()
		require.Equal(t, expectedCounters, cluster.GetView().Counters)
		waitForRecordCount(cluster, groupID, members, 1)
	})
}

func TestVoteRequestDoesNotRecreateRemovedReplica(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		var removedID identity.ReplicaID
		cluster, groupID, members := startPartition(t, coretest.Config{Seed: seed, NodeCount: 6, Configure: func(config *core.Config) {
			config.Instrumentation.OnOutput = func(trace replica.Trace) { require.NotEqual(t, removedID, trace.Self.ReplicaID) }
		}}, 3)
		outdated, removed := members[1], members[2]
		original, _ := removed.Host.GetStatus(groupID)
		cluster.Fabric.Isolate(outdated.HostName)
		_, err := cluster.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: removed.Agent.GetNodeID()}})
		require.NoError(t, err)
		hasReplica := func() bool {
			_, exists := removed.Host.GetStatus(groupID)
			return exists
		}
		cluster.WaitUntil("the replica is deleted", func() bool { return !hasReplica() })
		removedID = original.ReplicaID

		// After the restart, nothing but the counters in the view refers to the replica.
		removed.Kill()
		removed.Start()
		cluster.Simulator.RunFor(time.Second)
		candidate, _ := outdated.Host.GetStatus(groupID)
		require.True(t, candidate.Configuration.IsVoter(removedID))
		var request codec.Gather
		raft.AppendMessage(&request, &raft.Message{
			Kind: raft.MessageVote, GroupID: groupID, Term: candidate.Term + 1, Position: candidate.LastPosition,
			From: identity.Member{ReplicaID: candidate.ReplicaID}, To: identity.Member{ReplicaID: removedID},
		})
		expectedStaleCount := removed.Host.GetStats().StaleMessageCount + 1
		removed.Host.HandleMessages(outdated.Agent.GetNodeID(), request.Tail)
		require.Equal(t, expectedStaleCount, removed.Host.GetStats().StaleMessageCount)

		cluster.Fabric.Heal()
		cluster.WaitUntilBalanced()
		require.False(t, hasReplica())
	})
}
