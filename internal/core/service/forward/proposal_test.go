package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestAppendsKeepTheirOrderWhileEveryNodeIsDrained(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		p, leaders := f.startProducer(f.leader), []*coretest.Node{f.leader}
		for len(leaders) < 3 || leaders[len(leaders)-1] != f.leader { // away, on, and back
			require.Less(t, len(leaders), 50)
			nodeID := leaders[len(leaders)-1].Agent.GetNodeID()
			_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: nodeID}})
			require.NoError(t, err)
			f.WaitUntil("the node is drained", func() bool { return f.GetView().CountReplicas(nodeID) == 0 })
			leaders = append(leaders, f.WaitForLeader(f.groupID))
			_, err = f.Submit(controller.Request{UndrainNode: &controller.UndrainNode{NodeID: nodeID}})
			require.NoError(t, err)
		}
		p.requireOrderedSuccess()
		require.Positive(t, f.leader.Router.GetStats().ForwardedProposalCount)
		f.waitUntilStateless()
	})
}

func TestRetiredNodeFollowsTheLeader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		p := f.startProducer(f.leader)
		f.RemoveNode(f.leader.Agent.GetNodeID())
		f.WaitUntil("the node knows of its retirement", func() bool { return f.leader.IsRetired })
		f.WaitUntilHealthy()
		f.WaitForLeader(f.groupID).HandOverLeadership()
		f.Simulator.RunFor(100 * time.Millisecond)
		p.requireOrderedSuccess()

		f.waitUntilStateless()
		f.WaitForLeader(f.groupID).Kill() // so the node must dial, and ask the other members
		read := f.readOnce(f.leader, forward.Query{})
		require.NoError(t, read.Err)
		require.EqualValues(t, len(p.proposals), read.Offsets.End)
		require.Zero(t, f.leader.Transport.GetStats().LinkCount)
	})
}

func TestLostResponseIsAnUnknownOutcomeAndIsNotRepeated(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.appendOnce(f.outsider)
		f.Fabric.Block(f.leader.HostName, f.outsider.HostName)
		proposal, _ := f.appendOnce(f.outsider)
		require.ErrorIs(t, proposal.Err, errcode.ErrUnknownOutcome)
		f.Fabric.Heal()
		f.waitUntilStateless()
		require.Len(t, f.leader.ReadRecords(f.groupID), 2)
	})
}

func TestUnsentAppendReachesTheSuccessorOfAFailedLeader(t *testing.T) {
	for name, fail := range map[string]func(*coretest.Node){"crash": (*coretest.Node).Kill, "power loss": (*coretest.Node).PowerOff} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				fail(f.leader)
				if name == "power loss" {
					f.Simulator.RunFor(time.Second) // the silence that starts an election
				}
				proposal, _ := f.appendOnce(f.outsider)
				require.NoError(t, proposal.Err)
			})
		})
	}
}

func TestGroupWithoutLeaderDelaysOnlyItsFirstRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.leader.Kill()
		f.followers[0].Kill()
		for _, maxDelay := range []time.Duration{1100 * time.Millisecond, 20 * time.Millisecond} {
			proposal, delay := f.appendOnce(f.outsider)
			require.True(t, errcode.IsRetryable(proposal.Err))
			require.NotErrorIs(t, proposal.Err, errcode.ErrUnknownOutcome)
			require.Less(t, delay, maxDelay, "simulated time")
		}
		f.leader.Start()
		f.waitForKnownLeader()
		proposal, _ := f.appendOnce(f.outsider)
		require.NoError(t, proposal.Err)
		require.Zero(t, proposal.Result.Value)
	})
}

func (f *fixture) waitForKnownLeader() {
	leader := f.WaitForLeader(f.groupID)
	f.WaitUntil("the outsider knows the leader", func() bool { return f.outsider.Agent.GetLeader(f.groupID) == leader.Agent.GetLeader(f.groupID) })
}

func TestControllerGroupRefusesForwardedRequests(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.groupID = identity.ControllerGroupID
	origin := f.Nodes[0]
	if origin == f.WaitForLeader(f.groupID) {
		origin = f.Nodes[1]
	}
	proposal, _ := f.appendOnce(origin)
	require.ErrorIs(t, proposal.Err, errcode.ErrInvalidArgument)
	require.ErrorIs(t, f.readOnce(origin, forward.Query{}).Err, errcode.ErrInvalidArgument)
}

func TestMethodCall(t *testing.T) {
	f, method := newFixture(t, 1, 1), forward.Method[int, int]{Name: "test.negate"}
	method.Handle(f.leader.Router, func(request int, respond func(int, error)) {
		if request > 0 {
			respond(-request, nil)
		} else if request < 0 {
			respond(0, errcode.ErrInvalidArgument)
		}
	})
	call := func(from, to *coretest.Node, request int) (int, error) {
		return coretest.Await(from, func(done func(int, error)) {
			method.Call(from.Router, to.Agent.GetNodeID(), request, time.Second, done)
		})
	}
	for _, from := range f.Nodes {
		response, err := call(from, f.leader, 7)
		require.NoError(t, err)
		require.Equal(t, -7, response)
		_, err = call(from, f.leader, -1)
		require.ErrorIs(t, err, errcode.ErrInvalidArgument)
		_, err = call(from, f.outsider, 7)
		require.ErrorIs(t, err, transport.ErrUnknownMethod)
	}
	_, err := call(f.outsider, f.leader, 0)
	require.ErrorIs(t, err, errcode.ErrUnknownOutcome)
	f.waitUntilStateless()
}

func TestAppendOnAFailedConnectionDoesNotFollowALaterOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		p := f.startProducer(f.outsider)
		p.waitForOutcomes()
		f.Fabric.SetDelay(f.outsider.HostName, f.leader.HostName, 500*time.Millisecond)
		p.sendAppend()
		f.Simulator.RunFor(time.Millisecond)
		f.Fabric.Heal()
		f.outsider.Router.CloseChannels()
		p.waitForOutcomes()
		require.ErrorIs(t, p.proposals[1].Err, errcode.ErrUnknownOutcome)

		p.sendAppend()
		f.waitUntilStateless()
		require.NoError(t, p.proposals[2].Err)
		records := f.leader.ReadRecords(f.groupID)
		require.Equal(t, "2", string(records[len(records)-1].Value))
	})
}

func TestAbandonedAppendIsNotRepeatedAtTheNextLeader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.leader.Kill()
		proposal, isAbandoned, isDone := f.NewAppend(f.groupID, recordbatchtest.EncodeValues("abandoned")), false, false
		f.outsider.Router.ProposeUnlessAbandoned([]*replica.Proposal{proposal}, coretest.RequestTimeout,
			func() bool { return isAbandoned }, func() { isDone = true })
		isAbandoned = true
		f.WaitUntil("the append has an outcome", func() bool { return isDone })
		require.ErrorIs(t, proposal.Err, errcode.ErrUnavailable)
		require.Empty(t, f.WaitForLeader(f.groupID).ReadRecords(f.groupID))
	})
}

func TestAppendWaitsForTheHandshakeWithADistantLeader(t *testing.T) {
	for _, roundTripTime := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for _, node := range f.Nodes {
				f.Fabric.SetDelay(f.outsider.HostName, node.HostName, roundTripTime/2)
				f.Fabric.SetDelay(node.HostName, f.outsider.HostName, roundTripTime/2)
			}
			proposal, _ := f.appendOnce(f.outsider)
			require.NoError(t, proposal.Err, "round trip of %v", roundTripTime)
		})
	}
}

func TestRetiredNodeReachesALeaderThatJoinedLater(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, 1)
		f.RemoveNode(f.outsider.Agent.GetNodeID())
		f.WaitUntil("the node knows of its retirement", func() bool { return f.outsider.IsRetired })
		added := f.AddNode("added")
		added.Start()
		added.WaitUntilReady()
		_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: f.leader.Agent.GetNodeID()}})
		require.NoError(t, err)
		f.WaitUntil("the new node leads", func() bool { return f.leader.Agent.GetLeader(f.groupID).NodeID == added.Agent.GetNodeID() })
		proposal, _ := f.appendOnce(f.outsider)
		require.NoError(t, proposal.Err)
	})
}

func TestLeaderSearchOutlastsAnElectionBetweenDistantNodes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, node := range f.Nodes {
			node.SetDelay(250 * time.Millisecond)
		}
		f.Simulator.RunFor(10 * time.Second)
		leader, origin := f.WaitForLeader(f.groupID), f.followers[0]
		require.NotSame(t, leader, origin)
		leader.Kill()
		proposal, delay := f.appendOnce(origin)
		require.NoError(t, proposal.Err, "after %s", delay)
	})
}

func TestOnlyAProposalThatThisNodeCommitsHasTimes(t *testing.T) {
	f := newFixture(t, 1, 3)
	for _, origin := range []*coretest.Node{f.leader, f.outsider} {
		p := &producer{fixture: f, origin: origin}
		p.sendAppend()
		f.WaitUntil("the proposal has an outcome", func() bool { return p.pendingCount == 0 })
		require.NoError(t, p.proposals[0].Err)
		require.Equal(t, origin != f.leader, p.proposals[0].Times.CommittedAt.IsZero())
	}
}
