package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// delayFollower returns a node whose messages need delay to reach the shard's leader. The
// delay grows gradually, because a sudden one would close the forwarding connection.
func (f *fixture) delayFollower(delay time.Duration) *coretest.Node {
	f.WaitUntilBalanced()
	leader, follower := f.WaitForLeader(f.shardID), f.Nodes[1]
	if follower == leader {
		follower = f.Nodes[2]
	}
	for current := time.Duration(0); current <= delay; current += 100 * time.Millisecond {
		f.Fabric.SetDelay(follower.HostName, leader.HostName, current)
		f.startRequest(follower, fetchAll)
		f.Simulator.RunFor(100 * time.Millisecond)
	}
	return follower
}

func (f *fixture) startRequest(node *coretest.Node, request coordinator.Request) {
	request.Group = f.groupName
	node.Groups.Execute(request, func(coordinator.Response, error) {})
}

func (f *fixture) executeOnLeader(request coordinator.Request) coordinator.Response {
	f.t.Helper()
	response, err := f.executeOn(f.WaitForLeader(f.shardID), request)
	require.NoError(f.t, err)
	return response
}

func TestRequestThatTimedOutDoesNotUndoLaterCommit(t *testing.T) {
	for name, request := range map[string]coordinator.Request{
		"commit":          newCommit(nonMember, 100),
		"group deletion":  {Delete: &coordinator.Delete{}},
		"offset deletion": {DeleteOffsets: &coordinator.DeleteOffsets{PartitionIDs: []identity.GroupID{partitionID}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 3)
			_, err := f.executeOn(f.delayFollower(5*time.Second), request)
			f.executeOnLeader(newCommit(nonMember, 200))
			f.Simulator.RunFor(20 * time.Second)
			require.Equal(t, []coordinator.Offset{{PartitionID: partitionID, Offset: 200}}, f.executeOnLeader(fetchAll).Offsets)
			require.ErrorIs(t, err, errcode.ErrUnavailable)
		})
	}
}

func TestAbandonedCommitDoesNotUndoLaterCommit(t *testing.T) {
	const delay = 400 * time.Millisecond
	for _, clientTimeout := range []time.Duration{delay / 2, delay * 3 / 2} { // during each message to the leader
		f := newFixture(t, 1, 3)
		follower, commit, isAbandoned := f.delayFollower(delay), newCommit(nonMember, 100), false
		commit.IsAbandoned = func() bool { return isAbandoned }
		f.startRequest(follower, commit)
		f.Simulator.RunFor(clientTimeout)
		isAbandoned = true
		f.executeOnLeader(newCommit(nonMember, 200))
		f.Simulator.RunFor(10 * time.Second)
		require.EqualValues(t, 200, f.executeOnLeader(fetchAll).Offsets[0].Offset, clientTimeout)
	}
}

func TestOvertakenCommitOfLowerOffsetSucceedsWhileItsClientWaits(t *testing.T) {
	f := newFixture(t, 1, 3)
	follower, leader := f.delayFollower(400*time.Millisecond), f.WaitForLeader(f.shardID)
	leader.Loop.PostAfter(600*time.Millisecond, func() { f.startRequest(leader, newCommit(nonMember, 200)) })
	_, err := f.executeOn(follower, newCommit(nonMember, 100))
	require.NoError(t, err)
	require.EqualValues(t, 100, f.executeOnLeader(fetchAll).Offsets[0].Offset)
}

func TestJoinThatTimedOutDoesNotReplaceStaticMember(t *testing.T) {
	f := newFixture(t, 1, 3)
	first, retry := newJoin("first"), newJoin("retry")
	first.Sender.InstanceID, retry.Sender.InstanceID = "pod-0", "pod-0"
	_, err := f.executeOn(f.delayFollower(5*time.Second), first)
	require.Error(t, err)
	f.executeOnLeader(retry)
	f.Simulator.RunFor(sessionTimeout / 2)
	f.executeOnLeader(newHeartbeat("retry"))
}

func TestFrequentNearbyCommitsDoNotStarveADistantOne(t *testing.T) {
	f := newFixture(t, 1, 3)
	follower, leader := f.delayFollower(400*time.Millisecond), f.WaitForLeader(f.shardID)
	nearby := newCommit(nonMember, 200)
	nearby.Group = f.groupName
	var commitRepeatedly func()
	commitRepeatedly = func() {
		leader.Groups.Execute(nearby, func(_ coordinator.Response, err error) {
			if err == nil {
				leader.Loop.PostAfter(20*time.Millisecond, commitRepeatedly)
			}
		})
	}
	commitRepeatedly()
	_, err := f.executeOn(follower, newCommit(nonMember, 100))
	require.NoError(t, err)
	f.Simulator.RunFor(time.Second)
	require.EqualValues(t, 200, f.executeOnLeader(fetchAll).Offsets[0].Offset, "no nearby commit has failed")
}

func TestCommitSucceedsAtTheLongestRoundTripOfAHealthyLink(t *testing.T) {
	f := newFixture(t, 1, 3)
	_, err := f.executeOn(f.delayFollower(health.MaxRoundTripTime), newCommit(nonMember, 100))
	require.NoError(t, err)
}
