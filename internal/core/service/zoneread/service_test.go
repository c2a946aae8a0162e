package zoneread_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/zoneread"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// fixture has one partition with three replicas on four nodes, each in a zone with its name.
type fixture struct {
	*coretest.Cluster
	groupID          identity.GroupID
	leader, follower *coretest.Node
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 4, Configure: func(config *core.Config) { config.Zone = config.Name }})}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	f.follower = f.FindNode(f.leader.Host.ListFollowers(f.groupID)[0].Member.NodeID)
	return f
}

func (f *fixture) readAtFollower(offset int64) *zoneread.Read {
	reads := []zoneread.Read{{Read: forward.Read{Query: forward.Query{GroupID: f.groupID, Offset: offset}}}}
	_, _ = coretest.Await(f.follower, func(done func(struct{}, error)) { f.follower.ZoneReads.Read(reads, func() { done(struct{}{}, nil) }) })
	return &reads[0]
}

func (f *fixture) chooseFollower(rack string, needsNewTerm bool) identity.NodeID {
	nodeID, _ := coretest.Await(f.leader, func(done func(identity.NodeID, error)) {
		redirections := []zoneread.Redirection{{GroupID: f.groupID}}
		f.leader.ZoneReads.ChooseFollowers(redirections, rack, needsNewTerm)
		done(redirections[0].NodeID, nil)
	})
	return nodeID
}

func (f *fixture) getTerm() raft.Term {
	status, _ := f.leader.Host.GetStatus(f.groupID)
	return status.Term
}

func TestFollowerServesEachAcknowledgedRecordWithoutTheCommitDelay(t *testing.T) {
	f := newFixture(t)
	for offset := range int64(200) {
		require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		read := f.readAtFollower(offset)
		require.NotNil(t, read.Reader)
		require.Equal(t, []int64{offset + 1, offset + 1}, []int64{read.GetOffsets().End, read.Reader.GetOffsets().End})
	}
	polled := f.readAtFollower(200)
	require.NoError(t, f.leader.Append(f.groupID, "value").Err)
	require.Less(t, f.WaitUntil("the long poll has the record", func() bool { return polled.GetOffsets().End == 201 }), raft.DefaultLimits().CommitDelay/2)
}

// discardingReceiver drops all Raft messages.
type discardingReceiver struct{ *replica.Host }

func (discardingReceiver) HandleMessages(identity.NodeID, []byte) {}

func TestFollowerThatLacksAnAcknowledgedRecordLeavesItToTheLeader(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.leader.Append(f.groupID, "first").Err)
	require.NotNil(t, f.readAtFollower(0).Reader)
	f.follower.Transport.SetReceiver(discardingReceiver{f.follower.Host})
	require.NoError(t, f.leader.Append(f.groupID, "second").Err)
	for offset, isServed := range []bool{true, false, false} {
		read := f.readAtFollower(int64(offset))
		require.NoError(t, read.Err)
		require.EqualValues(t, 2, read.Offsets.End)
		require.Equal(t, isServed, read.Reader != nil, offset)
	}
}

func TestRoundsOfAMirrorReplaceTheQueriesOfEachPartition(t *testing.T) {
	f := newFixture(t)
	for offset := range int64(20) { // several mirrors expire meanwhile
		require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		for range 2 {
			require.Equal(t, offset+1, f.readAtFollower(offset).GetOffsets().End)
			f.Simulator.RunFor(7 * time.Second)
		}
	}
	require.Zero(t, f.follower.Router.GetStats().ForwardedReadCount)
}

func TestMirrorOfALeaderWithoutAQuorumConfirmsNoRead(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.leader.Append(f.groupID, "first").Err)
	require.NotNil(t, f.readAtFollower(0).Reader)
	f.leader.Transport.SetReceiver(discardingReceiver{f.leader.Host})
	require.Error(t, f.readAtFollower(1).Err)
}

func TestFollowerLearnsThatAClientIsSentToIt(t *testing.T) {
	f := newFixture(t)
	var arrivedID identity.GroupID
	f.follower.ZoneReads.SetArrivalObserver(func(groupID identity.GroupID) { arrivedID = groupID })
	f.chooseFollower(f.follower.Config.Zone, false)
	f.WaitUntil("the follower is told", func() bool { return arrivedID == f.groupID })
}

func TestReadThatArrivesDuringARoundWaitsForTheNextOne(t *testing.T) {
	const delay = 20 * time.Millisecond
	f := newFixture(t)
	require.NotNil(t, f.readAtFollower(0).Reader)
	f.follower.SetDelay(delay)
	for offset := range int64(30) { // the append follows the start of the earlier read by every part of a round
		earlier := []zoneread.Read{{Read: forward.Read{Query: forward.Query{GroupID: f.groupID}}}}
		f.follower.Loop.Post(func() { f.follower.ZoneReads.Read(earlier, func() {}) })
		f.Simulator.RunFor(time.Duration(offset) * delay / 10)
		require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		require.Equal(t, offset+1, f.readAtFollower(offset).Offsets.End)
	}
}

func TestIsolatedFollowerServesNothing(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.leader.Append(f.groupID, "value").Err)
	require.NotNil(t, f.readAtFollower(0).Reader)
	f.follower.CutOffExceptFrom()
	require.Error(t, f.readAtFollower(0).Err)
}

func TestLeaderRenewsItsTermWhenTheFollowerOfItsReadersFailsOrLeaves(t *testing.T) {
	for name, endService := range map[string]func(*fixture){
		"crash":     func(f *fixture) { f.follower.Kill() },
		"isolation": func(f *fixture) { f.follower.CutOffExceptFrom() },
		"drain": func(f *fixture) {
			_, _ = f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: f.follower.Agent.GetNodeID()}})
		},
	} {
		for _, needsNewTerm := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := newFixture(t)
				rack, expectedTerm := f.follower.Config.Zone, f.getTerm()
				require.Zero(t, f.chooseFollower("elsewhere", needsNewTerm))
				require.Equal(t, f.follower.Agent.GetNodeID(), f.chooseFollower(rack, needsNewTerm))
				var proposals []*replica.Proposal
				for step := range 3000 {
					if step == 100 {
						require.Equal(t, expectedTerm, f.getTerm())
						endService(f)
					}
					proposal := f.NewAppend(f.groupID, recordbatchtest.EncodeValues("value"))
					f.leader.Loop.Post(func() { f.leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {}) })
					proposals = append(proposals, proposal)
					f.Simulator.RunFor(time.Millisecond)
				}
				if needsNewTerm {
					expectedTerm++
				}
				require.Equal(t, expectedTerm, f.getTerm())
				require.Same(t, f.leader, f.FindLeader(f.groupID))
				require.False(t, slices.ContainsFunc(proposals, func(proposal *replica.Proposal) bool { return proposal.Err != nil }), "an append has failed")
				require.Zero(t, f.chooseFollower(rack, needsNewTerm))
			})
		}
	}
}

func TestFollowerIsBehindIfTheLeaderAppliesItsRecordAfterTheConfirmation(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.leader.Append(f.groupID, "first").Err)
	read := f.readAtFollower(1)
	require.NotNil(t, read.Reader)
	read.Reader = nil
	read.Offsets.End++ // with the same AppliedIndex
	isBehind, _ := coretest.Await(f.follower, func(done func(bool, error)) { done(f.follower.ZoneReads.AttachReplica(read), nil) })
	require.True(t, isBehind)
	require.Nil(t, read.Reader)
}
