package coordinator_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

const (
	sessionTimeout   = 10 * time.Second
	rebalanceTimeout = 30 * time.Second
	// partitionID is above every counter, so its offset does not expire.
	partitionID = 1 << 20
)

// fixture is a simulated cluster with one shard.
type fixture struct {
	*coretest.Cluster
	t         *testing.T
	groupName string
	shardID   identity.GroupID
}

func newFixture(t *testing.T, seed uint64, nodeCount int) *fixture {
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount}), t: t, groupName: "billing"}
	f.createShard()
	return f
}

func (f *fixture) createShard() {
	view, err := f.Submit(controller.Request{CreateCoordinators: &controller.CreateCoordinators{ShardCount: 1}})
	require.NoError(f.t, err)
	f.shardID = coordinator.FindShard(view, f.groupName)
}

func (f *fixture) executeOn(node *coretest.Node, request coordinator.Request) (coordinator.Response, error) {
	request.Group = f.groupName
	return coretest.Await(node, func(done func(coordinator.Response, error)) { node.Groups.Execute(request, done) })
}

func (f *fixture) executeWithRetries(request coordinator.Request) (coordinator.Response, error) {
	return coretest.Retry(f.Cluster, func(node *coretest.Node) (coordinator.Response, error) { return f.executeOn(node, request) })
}

func (f *fixture) requireResponse(request coordinator.Request) coordinator.Response {
	f.t.Helper()
	response, err := f.executeWithRetries(request)
	require.NoError(f.t, err)
	return response
}

func (f *fixture) describeGroup() coordinator.Summary {
	return f.requireResponse(coordinator.Request{Describe: &coordinator.Describe{}}).Group
}

// startJoin sends one attempt, and does not wait for it.
func (f *fixture) startJoin(memberID string) {
	request := newJoin(memberID)
	request.Group = f.groupName
	f.WaitForLeader(f.shardID).Groups.Execute(request, func(coordinator.Response, error) {})
	f.Simulator.RunFor(100 * time.Millisecond)
}

// formGroup ends in a stable generation 1 of members "a", its leader, and "b".
func (f *fixture) formGroup() {
	f.WaitUntilHealthy()
	f.startJoin("a")
	require.Equal(f.t, "a", f.requireResponse(newJoin("b")).Group.LeaderID)
	f.requireResponse(newSync([]int32{0}, []int32{1}))
}

func newJoin(memberID string) coordinator.Request {
	return coordinator.Request{Sender: coordinator.Sender{MemberID: memberID}, Join: &coordinator.Join{
		IsNew: true, ProtocolType: coordinator.ConsumerProtocolType,
		Member: coordinator.MemberSettings{SessionTimeout: sessionTimeout, RebalanceTimeout: rebalanceTimeout, Protocols: []coordinator.Protocol{{Name: "range"}}},
	}}
}

func newSender(memberID string) coordinator.Sender {
	return coordinator.Sender{MemberID: memberID, Generation: 1}
}

func encodeAssignment(partitions ...int32) []byte {
	return (&kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "events", Partitions: partitions}}}).AppendTo(nil)
}

func newSync(partitionsOfA, partitionsOfB []int32) coordinator.Request {
	return coordinator.Request{Sender: newSender("a"), Sync: &coordinator.Sync{Assignments: []coordinator.Assignment{
		{MemberID: "a", Data: encodeAssignment(partitionsOfA...)}, {MemberID: "b", Data: encodeAssignment(partitionsOfB...)},
	}}}
}

func newHeartbeat(memberID string) coordinator.Request {
	return coordinator.Request{Sender: newSender(memberID), Heartbeat: &coordinator.Heartbeat{}}
}

func newCommit(sender coordinator.Sender, offset int64) coordinator.Request {
	return coordinator.Request{Sender: sender, CommitOffsets: &coordinator.CommitOffsets{Offsets: []coordinator.Offset{{PartitionID: partitionID, Offset: offset}}}}
}

var (
	nonMember = coordinator.Sender{Generation: coordinator.NoGeneration}
	fetchAll  = coordinator.Request{FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}}
)

func TestNoRequestFailsWhileEveryOtherNodeIsRebuiltAndRestarted(t *testing.T) {
	coretest.RunSeeds(t, 10, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 6)
		f.formGroup()
		front, committedOffset := f.Nodes[f.Random.IntN(len(f.Nodes))], int64(0)
		var commitNext func()
		commitNext = func() {
			request := newCommit(newSender([]string{"a", "b"}[committedOffset%2]), committedOffset+1)
			request.Group = f.groupName
			front.Groups.Execute(request, func(_ coordinator.Response, err error) {
				require.NoError(t, err)
				committedOffset++
				front.Loop.PostAfter(time.Millisecond, commitNext)
			})
		}
		commitNext()
		for _, node := range f.Nodes {
			if node != front {
				node.HandOverLeadership()
				f.Simulator.RunFor(100 * time.Millisecond)
				node.Kill()
				node.Start()
				f.WaitUntilBalanced()
				node.Rebuild()
				f.WaitUntilBalanced()
			}
		}
		f.RemoveNode(front.Agent.GetNodeID())
		f.WaitUntil("the node knows that it is retired", func() bool { return front.IsRetired })
		minOffset := committedOffset + 10
		f.WaitUntil("the retired node has forwarded commits", func() bool { return committedOffset >= minOffset })
		require.GreaterOrEqual(t, f.requireResponse(fetchAll).Offsets[0].Offset, minOffset)
		f.requireResponse(newHeartbeat("a"))
	})
}

func TestLeaderWithoutQuorumNeitherReadsNorRefusesMembers(t *testing.T) {
	for _, request := range []coordinator.Request{fetchAll, newHeartbeat("c"), {Describe: &coordinator.Describe{}}} {
		f := newFixture(t, 1, 3)
		f.formGroup()
		leader := f.WaitForLeader(f.shardID)
		for _, node := range f.Nodes {
			if node != leader {
				node.PowerOff() // to the leader, the same as a partition behind which they elect another
			}
		}
		_, err := f.executeOn(leader, request)
		require.True(t, errcode.IsRetryable(err), err)
	}
}

func TestLeaderRejoinRebalancesOnlyForOtherPartitions(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.formGroup()
	require.Len(t, f.requireResponse(newJoin("a")).Members, 2)
	require.Equal(t, encodeAssignment(0), f.requireResponse(newSync([]int32{1}, []int32{0})).Assignment)
	f.requireResponse(newHeartbeat("b"))

	for _, request := range []coordinator.Request{newSync([]int32{0}, []int32{1, 2}), newHeartbeat("b")} {
		_, err := f.executeWithRetries(request)
		require.ErrorIs(t, err, coordinator.ErrRebalanceInProgress)
	}
}

func TestSessionRestartsWithNewLeaderAndThenExpires(t *testing.T) {
	f := newFixture(t, 1, 3)
	f.formGroup()
	f.Simulator.RunFor(sessionTimeout - time.Second)
	f.WaitForLeader(f.shardID).Kill()
	elapsed := f.WaitUntil("the silent member is removed", func() bool {
		_, err := f.executeWithRetries(newHeartbeat("a"))
		return errors.Is(err, coordinator.ErrRebalanceInProgress)
	})
	require.InDelta(t, sessionTimeout+time.Second, elapsed, float64(time.Second))
	require.Len(t, f.requireResponse(newJoin("a")).Members, 1)

	f.Simulator.RunFor(2 * sessionTimeout)
	stats := f.WaitForLeader(f.shardID).Groups.GetStats()
	stats.MaxShardUsage = 0
	require.Equal(t, coordinator.Stats{GroupCount: 1, RebalanceCount: 2, ExpiredMemberCount: 2}, stats)
}

func TestRebalanceSurvivesCrashAndOutlastsSessionOfWaitingMember(t *testing.T) {
	coretest.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 3)
		f.formGroup()
		f.startJoin("c")
		f.WaitForLeader(f.shardID).PowerOff()
		elapsed := f.WaitUntil("the join is answered", func() bool {
			_, _ = f.executeWithRetries(newHeartbeat("a")) // it stays alive but never joins
			rejoin := newJoin("c")
			rejoin.Join.IsNew = false
			_, err := f.executeOn(f.ListRunningNodes()[0], rejoin)
			require.True(t, err == nil || errors.Is(err, coordinator.ErrPending), err)
			return err == nil
		})
		require.GreaterOrEqual(t, elapsed, rebalanceTimeout)
		require.Equal(t, coordinator.Summary{
			Name: f.groupName, State: coordinator.StateSyncing, Generation: 2, ProtocolType: "consumer", Protocol: "range", LeaderID: "c", MemberCount: 1,
		}, f.describeGroup())
	})
}

func TestShardIsCreatedDespiteDeadNodeAndGrows(t *testing.T) {
	coretest.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 3}), t: t, groupName: "billing"}
		_, err := f.executeWithRetries(fetchAll)
		require.ErrorIs(t, err, coordinator.ErrGroupNotFound)
		f.Nodes[2].PowerOff()
		f.Simulator.RunFor(time.Duration(seed%2) * 5 * time.Second) // the controller may not know yet
		f.createShard()
		f.requireResponse(newCommit(nonMember, 1))

		f.Nodes[2].Start()
		for index := range 3 {
			f.AddNode(fmt.Sprint("added-", index)).Start()
		}
		f.WaitUntil("the shard has 5 voters", func() bool {
			view := f.GetView()
			shard, _ := view.GetGroup(coordinator.FindShard(view, f.groupName))
			return len(shard.Voters) == metadata.InternalReplicaCount
		})
		require.Equal(t, 2, f.WaitUntilBalanced().GroupCount)
	})
}

func TestRequestFromBeforeTopicDeletionIsStale(t *testing.T) {
	f := newFixture(t, 1, 1)
	topic, commit, unrelated, fetch := f.CreateTopic("events", 1, metadata.TopicSettings{}), newCommit(nonMember, 1), newCommit(nonMember, 2), fetchAll
	commit.CommitOffsets.Offsets[0].PartitionID = topic.Groups[0]
	commit.ViewVersion = f.GetView().Version
	unrelated.ViewVersion, fetch.ViewVersion = commit.ViewVersion, commit.ViewVersion
	f.requireResponse(commit)
	_, err := f.Submit(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topic.ID}})
	require.NoError(t, err)
	f.WaitUntil("the topic is deleted", func() bool { return f.GetView().IsGroupRetired(topic.Groups[0]) })
	_, err = f.executeOn(f.Nodes[0], commit)
	require.ErrorIs(t, err, metadata.ErrStale)
	_, err = f.executeOn(f.Nodes[0], coordinator.Request{ViewVersion: commit.ViewVersion, FetchOffsets: &coordinator.FetchOffsets{PartitionIDs: topic.Groups}})
	require.ErrorIs(t, err, metadata.ErrStale)

	f.executeOnLeader(unrelated)
	require.Equal(t, unrelated.CommitOffsets.Offsets, f.executeOnLeader(fetch).Offsets)
}

func TestLargeResponseIsReplacedByItsSize(t *testing.T) {
	f, fetch := newFixture(t, 1, 1), fetchAll
	f.requireResponse(newCommit(nonMember, 1))
	fetch.MaxResponseBytes = 1
	omitted := f.requireResponse(fetch)
	require.Empty(t, omitted.Offsets)
	fetch.MaxResponseBytes = omitted.SizeBytes
	require.Len(t, f.requireResponse(fetch).Offsets, 1)
}

func TestFullShardPassesCatchUpAndRestart(t *testing.T) {
	f, commit := newFixture(t, 1, 1), coordinator.Request{Sender: nonMember, CommitOffsets: &coordinator.CommitOffsets{}}
	for index := range identity.GroupID(250) {
		offset := coordinator.Offset{PartitionID: partitionID + index, Metadata: strings.Repeat("x", coordinator.MaxOffsetMetadataBytes)}
		commit.CommitOffsets.Offsets = append(commit.CommitOffsets.Offsets, offset)
	}
	var err error
	for index := 0; err == nil; index++ {
		f.groupName = fmt.Sprint(index)
		_, err = f.executeWithRetries(commit)
	}
	require.ErrorIs(t, err, coordinator.ErrLimitExceeded)
	expected := f.Nodes[0].Groups.GetStats()
	require.Greater(t, expected.MaxShardUsage, 0.9)

	successor := f.AddNode("successor")
	successor.Start()
	successor.WaitUntilReady()
	f.RemoveNode(f.Nodes[0].Agent.GetNodeID())
	successor.PowerOff()
	successor.Start()
	f.groupName = "0"
	require.Len(t, f.requireResponse(fetchAll).Offsets, 250)
	require.Equal(t, expected, successor.Groups.GetStats())
}

func TestAssignmentOfAnOversizedTopicNameIsRefused(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.formGroup()
	sync := newSync(nil, nil)
	sync.Sync.Assignments[0].Data = (&kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{
		{Topic: strings.Repeat("x", metadata.MaxTopicNameBytes+1), Partitions: []int32{0}},
	}}).AppendTo(nil)
	_, err := f.executeWithRetries(sync)
	require.ErrorIs(t, err, coordinator.ErrLimitExceeded)
	require.Equal(t, coordinator.StateStable, f.describeGroup().State)
}
