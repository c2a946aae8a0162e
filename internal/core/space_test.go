package core_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const (
	spaceSeedCount      = 2
	diskBytes           = 16 << 20
	fillerPath          = "/filler"
	valueBytes          = 10_000
	retainedRecordCount = 30
)

// spaceFixture is a cluster with small disks and one partition of three replicas.
type spaceFixture struct {
	*coretest.Cluster
	t       *testing.T
	topicID identity.Token
	groupID identity.GroupID
	// members begins with the preferred leader.
	members []*coretest.Node
}

func runWithSmallDisks(t *testing.T, nodeCount int, test func(*testing.T, *spaceFixture)) {
	coretest.RunSeeds(t, spaceSeedCount, func(t *testing.T, seed uint64) {
		f := &spaceFixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount})}
		topic := f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3})
		f.topicID, f.groupID = topic.ID, topic.Groups[0]
		f.WaitUntilBalanced()
		f.members = []*coretest.Node{f.WaitForLeader(f.groupID)}
		for _, node := range f.Nodes {
			node.FS.LimitCapacity(diskBytes)
			if _, isMember := node.Host.GetStatus(f.groupID); isMember && node != f.members[0] {
				f.members = append(f.members, node)
			}
		}
		test(t, f)
	})
}

// setUsage resizes a file of another program until each disk has the given usage.
func (f *spaceFixture) setUsage(usedFraction float64, nodes ...*coretest.Node) {
	for _, node := range nodes {
		filler, err := node.FS.OpenOrCreate(fillerPath)
		require.NoError(f.t, err)
		otherBytes := node.FS.CountBytes("/") - node.FS.CountBytes(fillerPath)
		require.NoError(f.t, filler.Truncate(max(int64(math.Ceil(usedFraction*diskBytes))-otherBytes, 0)))
		require.NoError(f.t, filler.Close())
	}
}

// fillDisks also waits for the next measurement and heartbeat.
func (f *spaceFixture) fillDisks(usedFraction float64, nodes ...*coretest.Node) {
	f.setUsage(usedFraction, nodes...)
	f.Simulator.RunFor(1500 * time.Millisecond)
}

func getUsedFraction(node *coretest.Node) float64 {
	return float64(node.FS.CountBytes("/")) / diskBytes
}

func (f *spaceFixture) appendRecord() error {
	defer f.Simulator.RunFor(50 * time.Millisecond)
	return f.WaitForLeader(f.groupID).Append(f.groupID, strings.Repeat("v", valueBytes)).Err
}

func (f *spaceFixture) appendRecords(count int) {
	f.t.Helper()
	for range count {
		require.NoError(f.t, f.appendRecord())
	}
}

func (f *spaceFixture) waitUntilWritable() time.Duration {
	f.t.Helper()
	return f.WaitUntil("an append succeeds", func() bool { return f.appendRecord() == nil })
}

func (f *spaceFixture) setRetention(retentionTime time.Duration) {
	_, err := f.Submit(controller.Request{AlterTopic: &controller.AlterTopic{ID: f.topicID, RetentionTime: &retentionTime}})
	require.NoError(f.t, err)
}

func (f *spaceFixture) requireReadable() {
	f.t.Helper()
	leader := f.WaitForLeader(f.groupID)
	require.NoError(f.t, leader.ConfirmRead(f.groupID).Err)
	require.GreaterOrEqual(f.t, len(leader.ReadRecords(f.groupID)), retainedRecordCount)
}

func (f *spaceFixture) waitUntilCurrent(node *coretest.Node) {
	f.t.Helper()
	var leader *coretest.Node
	f.WaitUntil(node.Config.Name+" has caught up", func() bool {
		leader = f.WaitForLeader(f.groupID)
		expected, _ := leader.Host.GetStatus(f.groupID)
		actual, _ := node.Host.GetStatus(f.groupID)
		return actual.AppliedIndex == expected.AppliedIndex
	})
	require.Equal(f.t, leader.ReadRecords(f.groupID), node.ReadRecords(f.groupID))
}

func TestFullFollowerNeitherStopsItsGroupNorRunsOutOfSpace(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		follower := f.members[1]
		f.fillDisks(0.94, follower)
		for range 40 { // four times the free space, and long enough to start a catch-up
			f.appendRecords(10)
			require.Less(t, getUsedFraction(follower), 0.995)
		}
		require.Equal(t, storage.DiskExhausted, follower.Store.GetDiskLevel())
		require.Positive(t, follower.CatchUp.GetStats().FailedRoundCount)

		f.setUsage(0, follower)
		f.waitUntilCurrent(follower)
		f.WaitUntilBalanced()
	})
}

func TestFullLeaderHandsOverUntilItHasSpace(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		preferred := f.members[0]
		f.fillDisks(0.95, preferred)
		require.Less(t, f.waitUntilWritable(), time.Second)
		for range 100 {
			f.appendRecords(1)
			require.NotSame(t, preferred, f.FindLeader(f.groupID))
		}
		f.setUsage(0.8, preferred)
		f.WaitUntil("the preferred leader returns", func() bool { return f.FindLeader(f.groupID) == preferred })
	})
}

func TestFullMajorityRefusesAppendsUntilSpaceReturns(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		f.fillDisks(0.95, f.members[1:]...)
		require.ErrorIs(t, f.appendRecord(), replica.ErrDiskFull)
		require.Empty(t, f.members[0].ReadRecords(f.groupID))
		f.setUsage(0.9, f.members[1])
		require.Less(t, f.waitUntilWritable(), 1500*time.Millisecond)
	})
}

// runOnFullDisks fills the disks of all members, which hold recordCount records.
func runOnFullDisks(t *testing.T, nodeCount, recordCount int, test func(*spaceFixture)) {
	for name, usedFraction := range map[string]float64{"full": 0.96, "exhausted": 0.99, "no space": 1} {
		t.Run(name, func(t *testing.T) {
			runWithSmallDisks(t, nodeCount, func(t *testing.T, f *spaceFixture) {
				f.appendRecords(recordCount)
				if nodeCount > len(f.members) { // a move for balance could take the empty disk that a drain needs
					f.disableRebalancing()
				}
				f.setUsage(usedFraction, f.members...)
				var err error
				f.WaitUntil("an append fails", func() bool {
					err = f.appendRecord()
					return err != nil
				})
				require.ErrorIs(t, err, replica.ErrDiskFull)
				test(f)
			})
		})
	}
}

func (f *spaceFixture) disableRebalancing() {
	_, err := f.Submit(controller.Request{ChangeSettings: &metadata.ChangeSettings{IsRebalancing: new(false)}})
	require.NoError(f.t, err)
}

func TestProposalBehindOneRefusedForSpaceIsRefusedAfterSpaceReturns(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		leader := f.members[0]
		f.fillDisks(0.95, f.members[1:]...)
		refused := leader.Append(f.groupID, "first")
		require.ErrorIs(t, refused.Err, replica.ErrDiskFull)
		f.setUsage(0.5, f.members[1:]...)
		f.waitUntilWritable()

		pipelined, isDone := f.NewAppend(f.groupID, recordbatchtest.EncodeValues("second")), false
		pipelined.Previous = refused
		leader.Host.Propose([]*replica.Proposal{pipelined}, coretest.RequestTimeout, func() { isDone = true })
		f.WaitUntil("the proposal has an outcome", func() bool { return isDone })
		require.ErrorIs(t, pipelined.Err, replica.ErrDiskFull)
	})
}

func TestFullDisksKeepServingReadsAcrossElectionsAndRestarts(t *testing.T) {
	runOnFullDisks(t, 3, retainedRecordCount, func(f *spaceFixture) {
		f.requireReadable()
		f.members[0].Kill()
		f.requireReadable()
		for _, node := range f.members[1:] {
			node.Kill()
			node.Start()
		}
		f.requireReadable()
		f.members[0].Start()
		f.setUsage(0, f.members...)
		f.waitUntilWritable()
		f.waitUntilCurrent(f.members[0])
	})
}

func TestRetentionFreesFullDisks(t *testing.T) {
	runOnFullDisks(t, 3, 150, func(f *spaceFixture) {
		f.setRetention(time.Second)
		require.Less(f.t, f.waitUntilWritable(), 10*time.Second)
	})
}

func TestTopicDeletionFreesFullDisks(t *testing.T) {
	runOnFullDisks(t, 3, 150, func(f *spaceFixture) {
		_, err := f.Submit(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: f.topicID}})
		require.NoError(f.t, err)
		f.WaitUntil("all disks have space", func() bool {
			return !slices.ContainsFunc(f.Nodes, func(node *coretest.Node) bool { return node.Store.GetDiskLevel() != storage.DiskNormal })
		})
	})
}

func TestFullNodesCanBeDrained(t *testing.T) {
	runOnFullDisks(t, 5, retainedRecordCount, func(f *spaceFixture) {
		for _, node := range f.members[:2] {
			f.RemoveNode(node.Agent.GetNodeID())
		}
		f.waitUntilWritable()
		f.requireReadable()
	})
}

func TestExhaustedFollowerDiscardsExpiredSegmentsToCatchUp(t *testing.T) {
	runWithSmallDisks(t, 3, func(t *testing.T, f *spaceFixture) {
		follower := f.members[1]
		f.setRetention(8 * time.Second)
		f.appendRecords(150)
		follower.Kill()
		f.setUsage(0.995, follower)
		f.appendRecords(240)
		f.setRetention(0) // so that the copy stays larger than the free space
		follower.Start()
		f.waitUntilCurrent(follower)
		require.Zero(t, follower.Segments.GetStats().CorruptionCount)
	})
}

func TestDisksThatFillAtRandomLoseNothing(t *testing.T) {
	runWithSmallDisks(t, 4, func(_ *testing.T, f *spaceFixture) {
		workload := f.StartWorkload(f.CreateTopic("load", 6, metadata.TopicSettings{ReplicaCount: 3}).Groups)
		usedFractions := []float64{0, 0, 0.949, 0.979, 1, 1.01}
		for range 40 {
			f.Simulator.RunFor(time.Duration(f.Random.IntN(1500)) * time.Millisecond)
			f.setUsage(usedFractions[f.Random.IntN(len(usedFractions))], f.Nodes[f.Random.IntN(len(f.Nodes))])
		}
		f.setUsage(0, f.Nodes...)
		f.WaitUntilHealthy()
		workload.Finish()
	})
}
