package recovery_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

const replicasDirectory = coretest.DataDirectory + "/replicas"

// damageWAL flips a bit in each occurrence of pattern in the WAL of a stopped node.
func damageWAL(t *testing.T, node *coretest.Node, pattern []byte) {
	const directory = coretest.DataDirectory + "/wal/"
	names, err := node.FS.List(directory)
	require.NoError(t, err)
	flipCount := 0
	for _, name := range names {
		for {
			content, err := vfs.ReadFile(node.FS, directory+name)
			require.NoError(t, err)
			offset := bytes.Index(content, pattern)
			if offset < 0 {
				break
			}
			require.NoError(t, node.FS.FlipBit(directory+name, int64(offset)))
			flipCount++
		}
	}
	require.Positive(t, flipCount)
}

func TestSoleReplicaThatLostAnEntryWaitsForARecoveryAndKeepsEarlierRecords(t *testing.T) {
	for name, nodeCount := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, shape{nodeCount: nodeCount, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
				groupID := f.groupIDs[0]
				node := f.listVoters(groupID)[0]
				for _, value := range []string{"earlier", "damaged", "later"} {
					f.appendValue(f.Nodes, groupID, value)
				}
				node.Kill()
				damageWAL(t, node, []byte("damaged"))
				runOnEach(nodeList{node}, (*coretest.Node).Start, (*coretest.Node).Kill, (*coretest.Node).Start)
				require.False(t, f.Simulator.RunUntil(20*time.Second, func() bool { return f.FindLeader(groupID) != nil }))
				if nodeCount > 1 {
					f.WaitForStatus("the status names the command", func(status controller.Status) bool {
						return strings.Contains(strings.Join(status.Blockers, ""), "damaged WAL (run `churnlog recover plan`): events/0")
					})
				}

				require.Equal(t, recovery.ActionRestartFromSurvivor, findGroupRecovery(f.runRecovery(node), groupID).Action)
				f.appendValue(f.Nodes, groupID, "new")
				f.requireConvergence()
				f.requireValues(groupID, "earlier", "new")
			})
		})
	}
}

// damageCheckpoints appends recordCount records, kills the sole voter, and damages its checkpoints in the WAL.
func (f *fixture) damageCheckpoints(t *testing.T, recordCount int) (node *coretest.Node, sizeBytes int64) {
	groupID := f.groupIDs[0]
	node = f.listVoters(groupID)[0]
	for range recordCount {
		f.appendValue(f.Nodes, groupID, strings.Repeat("v", 300_000))
	}
	f.Simulator.RunFor(time.Minute)
	status, _ := node.Host.GetStatus(groupID)
	node.Kill()
	damageWAL(t, node, codec.Marshal(status.Configuration))
	return node, status.SizeBytes
}

func (f *fixture) startAndRecover(node *coretest.Node) {
	node.Start()
	f.Simulator.RunFor(10 * time.Second)
	if f.FindLeader(f.groupIDs[0]) == nil {
		f.runRecovery(node)
	}
	f.requireConvergence()
}

func TestSoleReplicaSurvivesTheLossOfItsCheckpoints(t *testing.T) {
	for name, nodeCount := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			runDisaster(t, shape{nodeCount: nodeCount, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
				const recordCount = 4
				node, _ := f.damageCheckpoints(t, recordCount)
				f.startAndRecover(node)
				actualCount := len(readValues(f.WaitForLeader(f.groupIDs[0]), f.groupIDs[0]))
				require.Equal(t, recordCount, actualCount)
			})
		})
	}
}

// An earlier release would leave the copy outdated after a downgrade.
func TestCheckpointIsNotCopiedBeforeVersion3(t *testing.T) {
	t.Parallel()
	configure := func(config *core.Config) { config.Versions = version.Range{Min: version.V1, Max: version.V2} }
	f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1, Configure: configure})}
	f.groupIDs = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1}).Groups
	f.appendValue(f.Nodes, f.groupIDs[0], strings.Repeat("v", 300_000))
	f.Simulator.RunFor(time.Minute)
	require.Positive(t, f.Nodes[0].Store.GetStats().CheckpointCount)
	require.Zero(t, f.Nodes[0].FS.CountBytes(coretest.DataDirectory+"/checkpoints"))
}

func TestSegmentsAreKeptAfterTheLossOfAllCheckpointsAndTheirCopy(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 1}, func(t *testing.T, f *fixture) {
		node, sizeBytes := f.damageCheckpoints(t, 4)
		require.NoError(t, node.FS.RemoveAll(coretest.DataDirectory+"/checkpoints"))
		f.startAndRecover(node)
		require.Equal(t, sizeBytes, node.FS.CountBytes(coretest.DataDirectory+"/replicas.orphaned"))
	})
}

func TestSurvivorListsNoSegmentThatItDiscardedForACatchUp(t *testing.T) {
	const batchCount = 20
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(t *testing.T, f *fixture) {
		groupID, survivor, lost := f.groupIDs[0], f.Nodes[0], f.Nodes[1:]
		_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.getGroup(groupID).TopicID, RetentionBytes: new(int64(3 << 20))}})
		require.NoError(t, err)
		appendBatches := func() {
			for range batchCount {
				f.appendValue(f.Nodes, groupID, strings.Repeat("v", 100_000))
			}
			f.Simulator.RunFor(cleanupTime)
		}
		appendBatches()
		survivor.Kill()
		appendBatches()
		initialBytes := survivor.FS.CountBytes(replicasDirectory)
		survivor.FS.SetCapacity(1)
		survivor.Start()
		f.WaitUntil("the survivor discards a segment", func() bool { return survivor.FS.CountBytes(replicasDirectory) < initialBytes })
		runOnEach(f.Nodes, (*coretest.Node).Kill)
		survivor.FS.SetCapacity(1 << 40)
		survivor.Start()

		f.runRecovery(survivor)
		replaceNodes(lost)
		f.requireConvergence()
		require.NotEmpty(t, readValues(survivor, groupID))
	})
}

// crashAfterDiscard kills all nodes, and restarts survivor with a tombstone in place of its active segment.
func (f *fixture) crashAfterDiscard(survivor *coretest.Node, groupID identity.GroupID) {
	f.appendValue(f.Nodes, groupID, strings.Repeat("v", 20_000))
	f.Simulator.RunFor(20 * time.Second) // a checkpoint lists the segment
	f.appendValue(f.Nodes, groupID, "replayed")
	f.Simulator.RunFor(100 * time.Millisecond)
	status, _ := survivor.Host.GetStatus(groupID)
	directory := fmt.Sprintf("%s/replicas/%d/", coretest.DataDirectory, status.ReplicaID)
	segmentName := status.Machine.TakeSnapshot().Files()[0].Name
	runOnEach(f.Nodes, (*coretest.Node).Kill)
	// The crash has followed a discard up to offset 100, and has lost the entries before that offset.
	require.NoError(f.t, vfs.ReplaceFile(survivor.FS, directory+strings.Replace(segmentName, "000.segment", "100.discarded", 1), nil))
	require.NoError(f.t, survivor.FS.Remove(directory+segmentName))
	survivor.Start()
}

func TestSurvivorTrimsItsDiscardedActiveSegmentBeforeTheFirstAppend(t *testing.T) {
	runDisaster(t, shape{nodeCount: 3, partitionCount: 1, replicaCount: 3}, func(_ *testing.T, f *fixture) {
		groupID, survivor := f.groupIDs[0], f.Nodes[0]
		f.crashAfterDiscard(survivor, groupID)

		// A proposal that waits for the election precedes the leader's planned command.
		var early *replica.Proposal
		survivor.Host.AddObserver(func(identity.GroupID) {
			if status, _ := survivor.Host.GetStatus(groupID); early == nil && status.Leader.NodeID == survivor.Agent.GetNodeID() {
				early = f.NewAppend(groupID, recordbatchtest.EncodeValues("early"))
				survivor.Host.Propose([]*replica.Proposal{early}, coretest.RequestTimeout, func() {})
			}
		})
		f.runRecovery(survivor)
		f.appendValue(nodeList{survivor}, groupID, "new")
		expected := []string{"new"}
		if early.Err == nil {
			expected = []string{"early", "new"}
		}
		replaceNodes(f.Nodes[1:])
		f.requireConvergence()
		f.requireValues(groupID, expected...)
	})
}

func TestSurvivorTrimsNoRecordThatAnotherSurvivorAppendedToItsDiscardedBlock(t *testing.T) {
	runDisaster(t, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}, func(t *testing.T, f *fixture) {
		groupID, intact, survivor := f.groupIDs[0], f.Nodes[0], f.Nodes[1]
		f.crashAfterDiscard(survivor, groupID)
		intact.Start()
		f.runRecovery(intact)
		offset := f.appendValue(nodeList{intact, survivor}, groupID, "new")
		intact.HandOverLeadership()
		f.appendValue(nodeList{survivor}, groupID, "later")
		status, _ := survivor.Host.GetStatus(groupID)
		machine := status.Machine.(*partition.Machine)
		require.LessOrEqual(t, machine.GetOffsets().Start, int64(offset))
		f.WaitUntil("the retained records are readable", func() bool {
			_, err := machine.Read(nil, machine.GetOffsets().Start, machine.GetOffsets().End, 1<<20, true)
			return err == nil
		})
		require.Subset(t, readValues(survivor, groupID), []string{"new", "later"})
	})
}

// loseDeletionOfDiscardedSegments leaves two survivors. The follower has discarded segments for a deletion that the leader lacks.
func (f *fixture) loseDeletionOfDiscardedSegments(restartsFollower bool) (leader, follower *coretest.Node) {
	groupID, leader, follower := f.groupIDs[0], f.Nodes[0], f.Nodes[1]
	_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.getGroup(groupID).TopicID, RetentionBytes: new(int64(3 << 20))}})
	require.NoError(f.t, err)
	appendBatches := func(batchCount int) {
		for range batchCount {
			f.appendValue(f.Nodes, groupID, strings.Repeat("v", 100_000))
		}
		f.Simulator.RunFor(cleanupTime)
	}
	appendBatches(20)
	follower.Kill()
	appendBatches(1)
	leader.Kill()
	appendBatches(20)
	initialBytes := follower.FS.CountBytes(replicasDirectory)
	follower.FS.SetCapacity(1)
	follower.Start()
	f.WaitUntil("the follower discards a segment", func() bool { return follower.FS.CountBytes(replicasDirectory) < initialBytes })
	runOnEach(f.Nodes[2:], (*coretest.Node).Kill)
	follower.FS.SetCapacity(1 << 40)
	if restartsFollower {
		follower.Kill()
		follower.Start()
	}
	leader.Start()
	f.Simulator.RunFor(10 * time.Second) // the survivors connect, and the disk is no longer exhausted
	require.True(f.t, getPartition(follower, groupID).HasUnappliedDeletion())
	return leader, follower
}

func (f *fixture) recoverBesideDiscardingFollower(restartsFollower bool) (leader, follower *coretest.Node) {
	leader, follower = f.loseDeletionOfDiscardedSegments(restartsFollower)
	require.Len(f.t, f.runRecovery(leader).LostNodeIDs, 3)
	f.WaitUntil("the longer survivor serves", func() bool { return findServingNode(nodeList{leader}, f.groupIDs[0]) != nil })
	f.Simulator.RunFor(100 * time.Millisecond)
	return leader, follower
}

// runDiscardDisaster uses one seed, because each run replicates 4 MB to five nodes.
func runDiscardDisaster(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	test(t, newFixture(t, 1, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5}))
}

func getPartition(node *coretest.Node, groupID identity.GroupID) *partition.Machine {
	status, _ := node.Host.GetStatus(groupID)
	return status.Machine.(*partition.Machine)
}

func TestFollowerRepairsDiscardedSegmentsThatARecoveryRetains(t *testing.T) {
	for name, restartsFollower := range map[string]bool{"same process": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runDiscardDisaster(t, func(t *testing.T, f *fixture) {
				groupID := f.groupIDs[0]
				leader, follower := f.recoverBesideDiscardingFollower(restartsFollower)
				expected := append(readValues(leader, groupID), "later")
				require.Len(t, expected, 22)
				f.WaitUntil("the follower has all segments", func() bool {
					return follower.FS.CountBytes(replicasDirectory) >= getPartition(leader, groupID).SizeBytes() && len(follower.Repair.ListDamagedGroups()) == 0
				})
				status, _ := follower.Host.GetStatus(groupID)
				names, err := follower.FS.List(fmt.Sprintf("%s/%d", replicasDirectory, status.ReplicaID))
				require.NoError(t, err)
				require.NotContains(t, strings.Join(names, " "), ".discarded")
				leader.HandOverLeadership()
				f.appendValue(nodeList{follower}, groupID, "later")
				require.True(t, slices.Equal(expected, readValues(follower, groupID)), "the new leader lacks records")
			})
		})
	}
}

func TestFollowerThatLeadsBeforeItsRepairTrimsNoRetainedRecord(t *testing.T) {
	runDiscardDisaster(t, func(t *testing.T, f *fixture) {
		leader, follower := f.recoverBesideDiscardingFollower(false)
		leader.HandOverLeadership()
		f.appendValue(nodeList{follower}, f.groupIDs[0], "later")
		require.Zero(t, getPartition(follower, f.groupIDs[0]).GetOffsets().Start)
	})
}

func TestFollowerThatRestartsBeforeItsRepairTrimsNoRetainedRecord(t *testing.T) {
	runDiscardDisaster(t, func(t *testing.T, f *fixture) {
		groupID := f.groupIDs[0]
		leader, follower := f.recoverBesideDiscardingFollower(false)
		f.appendValue(nodeList{leader}, groupID, "new")
		runOnEach(nodeList{follower, leader}, (*coretest.Node).Kill, (*coretest.Node).Start)
		leader.HandOverLeadership()
		f.appendValue(nodeList{follower}, groupID, "later")
		require.Zero(t, getPartition(follower, groupID).GetOffsets().Start)
	})
}

func TestFollowerThatRestartsBeforeTheFirstAppendTrimsNoRetainedRecord(t *testing.T) {
	runDiscardDisaster(t, func(t *testing.T, f *fixture) {
		leader, follower := f.recoverBesideDiscardingFollower(false)
		runOnEach(nodeList{follower, leader}, (*coretest.Node).Kill, (*coretest.Node).Start)
		leader.HandOverLeadership()
		f.appendValue(nodeList{follower}, f.groupIDs[0], "later")
		require.Zero(t, getPartition(follower, f.groupIDs[0]).GetOffsets().Start)
		f.WaitUntil("the follower has all segments", func() bool {
			return follower.FS.CountBytes(replicasDirectory) >= getPartition(leader, f.groupIDs[0]).SizeBytes() && len(follower.Repair.ListDamagedGroups()) == 0
		})
		require.Len(t, readValues(follower, f.groupIDs[0]), 22)
	})
}

func TestFollowerThatCrashesDuringTheRecoveryTrimsNoRetainedRecord(t *testing.T) {
	runDiscardDisaster(t, func(t *testing.T, f *fixture) {
		leader, follower := f.loseDeletionOfDiscardedSegments(false)
		lostNodeIDs := f.planDisaster(leader).LostNodeIDs
		_, err := coretest.Await(leader, func(done func(struct{}, error)) {
			leader.Recovery.ApplyDisaster(lostNodeIDs, func(error) {})
			done(struct{}{}, nil)
		})
		require.NoError(t, err)
		require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool { return findServingNode(nodeList{leader}, f.groupIDs[0]) != nil }))
		runOnEach(nodeList{follower, leader}, (*coretest.Node).Kill, (*coretest.Node).Start)
		leader.HandOverLeadership()
		f.appendValue(nodeList{follower}, f.groupIDs[0], "later")
		knownbug.ExpectFailure(t, "recovered-follower-keeps-discarded-range", "Should be zero", func(t require.TestingT) {
			require.Zero(t, getPartition(follower, f.groupIDs[0]).GetOffsets().Start)
		})
	})
}
