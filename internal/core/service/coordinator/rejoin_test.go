package coordinator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

func newStaticJoin(memberID string, subscription kmsg.ConsumerMemberMetadata) coordinator.Request {
	request := newJoin(memberID)
	request.Sender.InstanceID, request.Join.Member.Protocols[0].Metadata = "pod-0", subscription.AppendTo(nil)
	return request
}

func TestServiceNeverRepeatsTheAppliedJoinOfANewStaticMember(t *testing.T) {
	for _, endTerm := range []func(*coretest.Node){(*coretest.Node).Kill, func(node *coretest.Node) { node.HandOverLeadership() }} {
		f := newFixture(t, 1, 3)
		f.formGroup()
		leader, join := f.WaitForLeader(f.shardID), newStaticJoin("first", kmsg.ConsumerMemberMetadata{})
		join.Group = f.groupName
		var joinErr error
		ticketCount := 0
		join.IsAbandoned = func() bool { ticketCount++; return false }
		f.Nodes[(slices.Index(f.Nodes, leader)+1)%3].Groups.Execute(join, func(_ coordinator.Response, err error) { joinErr = err })
		f.Simulator.RunFor(100 * time.Millisecond)
		endTerm(leader)
		f.WaitUntil("the join has ended", func() bool { return joinErr != nil })
		require.True(t, errors.Is(joinErr, coordinator.ErrPending) || errors.Is(joinErr, errcode.ErrUnknownOutcome), joinErr)
		require.Equal(t, 1, ticketCount)
	}
}

func TestRejoinWithAnAssignmentOutsideTheSubscriptionRebalances(t *testing.T) {
	for topic, expectedGeneration := range map[string]int32{"events": 1, "other": 2} {
		f := newFixture(t, 1, 1)
		f.requireResponse(newStaticJoin("a", kmsg.ConsumerMemberMetadata{Topics: []string{"events", "other"}}))
		f.requireResponse(newSync([]int32{0}, nil))
		restarted := newStaticJoin("restarted", kmsg.ConsumerMemberMetadata{Topics: []string{topic}})
		require.EqualValues(t, 1, f.requireResponse(restarted).Group.Generation)
		restarted.Join.IsNew = false
		require.Equal(t, expectedGeneration, f.requireResponse(restarted).Group.Generation)
	}
}

func TestStaticRestartDuringACooperativeRevocationRebalances(t *testing.T) {
	for expectedGeneration, assigned := range map[int32][]int32{1: {0, 1, 2}, 2: {0}} {
		f, subscription := newFixture(t, 1, 1), kmsg.ConsumerMemberMetadata{Version: 1, Topics: []string{"events"}}
		restarted := newStaticJoin("restarted", subscription)
		subscription.OwnedPartitions = []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: "events", Partitions: []int32{0, 1}}}
		f.requireResponse(newStaticJoin("a", subscription))
		f.requireResponse(newSync(assigned, nil))
		require.Equal(t, expectedGeneration, f.requireResponse(restarted).Group.Generation)
	}
}

func TestNewMemberReplacesItsJoinThatACrashInterrupted(t *testing.T) {
	for isFirstJoinRepeated, expectedCount := range map[bool]int{false: 3, true: 4} {
		f := newFixture(t, 1, 3)
		f.formGroup()
		f.startJoin("first")
		f.WaitForLeader(f.shardID).Kill()
		f.describeGroup()
		if isFirstJoinRepeated {
			f.startJoin("first")
		}
		f.startJoin("second")
		require.Equal(t, expectedCount, f.describeGroup().MemberCount)
	}
}

func TestNewMemberReplacesNoMemberWithAnAssignmentAndTheReplacedOneCanRejoin(t *testing.T) {
	f := newFixture(t, 1, 3)
	f.formGroup()
	f.startJoin("first")
	f.startJoin("a")
	f.WaitForLeader(f.shardID).Kill()
	f.describeGroup()
	f.startJoin("second")
	f.startJoin("third")
	repeated := newJoin("first")
	repeated.Join.IsNew = false
	_, err := f.executeOn(f.WaitForLeader(f.shardID), repeated)
	require.ErrorIs(t, err, coordinator.ErrUnknownMember)
	f.startJoin("rejoined")
	var memberIDs []string
	for _, member := range f.requireResponse(coordinator.Request{Describe: &coordinator.Describe{}}).Members {
		memberIDs = append(memberIDs, member.ID)
	}
	require.ElementsMatch(t, []string{"a", "b", "second", "third", "rejoined"}, memberIDs)
}

func (f *fixture) joinAndLeave(memberID string) {
	f.startJoin(memberID)
	f.requireResponse(coordinator.Request{Sender: coordinator.Sender{MemberID: memberID}, Leave: &coordinator.Leave{}})
}

func TestEvictedMemberDoesNotRejoinUnderItsRecentID(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireResponse(newJoin("a"))
	f.requireResponse(coordinator.Request{Sender: coordinator.Sender{MemberID: "a"}, Leave: &coordinator.Leave{}})
	rejoin := newJoin("a")
	rejoin.Group = f.groupName
	_, err := coretest.Await(f.Nodes[0], func(done func(coordinator.Response, error)) { f.Nodes[0].Groups.Execute(rejoin, done) })
	require.ErrorIs(t, err, coordinator.ErrUnknownMember)
	f.requireResponse(newJoin("b"))
}

func TestEvictedMemberDoesNotRejoinAfterAFailover(t *testing.T) {
	f := newFixture(t, 1, 3)
	f.WaitUntilHealthy()
	memberIDs := []string{"a", "b"}
	for index, memberID := range memberIDs {
		f.joinAndLeave(memberID)
		previous := f.WaitForLeader(f.shardID)
		previous.Kill()
		leader := f.WaitForLeader(f.shardID)
		for _, departedID := range memberIDs[:index+1] {
			_, err := f.executeOn(leader, newJoin(departedID))
			require.ErrorIs(t, err, coordinator.ErrUnknownMember, departedID)
		}
		previous.Start()
		f.WaitUntilHealthy()
	}
	f.requireResponse(newJoin("c"))
}

func TestShardStoresOnlyRecentDepartures(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.WaitUntilHealthy()
	var stateSizes []int
	for _, memberID := range []string{"a", "b", "c"} {
		f.joinAndLeave(memberID)
		status, _ := f.Nodes[0].Host.GetStatus(f.shardID)
		state, restored := status.Machine.TakeSnapshot().State(), coordinator.NewMachine(nil)
		require.NotEqual(t, state, restored.TakeSnapshot().State())
		require.NoError(t, restored.Restore(state))
		require.Equal(t, state, restored.TakeSnapshot().State())
		stateSizes = append(stateSizes, len(state))
		f.Simulator.RunFor(coordinator.MinSessionTimeout)
	}
	require.Len(t, slices.Compact(stateSizes), 1)
}
