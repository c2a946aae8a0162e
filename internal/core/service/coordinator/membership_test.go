package coordinator

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

func TestRebalanceWaitsForEveryMember(t *testing.T) {
	f := newMachineFixture(t)
	f.joinMembers("b", "a")
	f.requireGroup(StateJoining, 0, "a", "b")
	f.endPhase()
	require.Equal(t, "b", f.getCurrentGroup().LeaderID)
	require.NoError(t, f.submitRequest(Request{Sender: f.newSender("a"), Sync: &Sync{}}))
	f.requireGroup(StateSyncing, 1, "a", "b")
	require.NoError(t, f.submitRequest(f.newSync()))

	f.joinMembers("c", "a")
	f.requireGroup(StateJoining, 1, "a", "b", "c")
	require.ErrorIs(t, f.getCurrentGroup().checkHeartbeat(f.newSender("b")), ErrRebalanceInProgress)
	require.NoError(t, f.submitRequest(Request{Sender: f.newSender("b"), Leave: &Leave{}}))
	f.requireGroup(StateSyncing, 2, "a", "c")

	f.endPhase() // the leader sends no assignment
	f.requireGroup(StateJoining, 2, "c")
	f.endPhase()
	f.requireGroup(StateEmpty, 3)
}

func TestRejoinRebalancesOnlyWithChangedMetadata(t *testing.T) {
	f := newMachineFixture(t)
	f.formGroup("a", "b")
	f.joinMembers("a", "b")
	f.requireGroup(StateStable, 1, "a", "b")

	changed := newJoin("range")
	changed.Member.Protocols[0].Metadata = []byte("owned partitions")
	require.NoError(t, f.submitRequest(Request{Sender: f.newSender("b"), Join: changed}))
	f.requireGroup(StateJoining, 1, "a", "b")
}

func TestLeaderOfAnotherProtocolTypeAlwaysRebalances(t *testing.T) {
	f, join := newMachineFixture(t), newJoin("sessioned")
	join.ProtocolType = "connect"
	require.NoError(t, f.submitRequest(Request{Sender: f.newSender("a"), Join: join}))
	f.formGroup()
	require.NoError(t, f.submitRequest(Request{Sender: f.newSender("a"), Join: join}))
	f.requireGroup(StateSyncing, 2, "a")
}

func TestStaticMemberRestartsWithoutRebalanceAndFencesItsPredecessor(t *testing.T) {
	f := newMachineFixture(t)
	first, second := Sender{MemberID: "a1", InstanceID: "a", Generation: 1}, Sender{MemberID: "a2", InstanceID: "a", Generation: 1}
	require.NoError(t, f.submitRequest(Request{Sender: first, Join: newJoin("range")}))
	f.formGroup("b")
	require.NoError(t, f.submitRequest(Request{Sender: second, Join: newJoin("range")}))
	f.requireGroup(StateStable, 1, "a2", "b")
	response, err := f.getCurrentGroup().readSyncResult(second, &Sync{})
	require.NoError(t, err)
	require.Equal(t, []string{"a1", "a2"}, []string{string(response.Assignment), response.Group.LeaderID})

	rejoin := newJoin("range")
	rejoin.IsNew = false
	require.ErrorIs(t, f.submitRequest(Request{Sender: first, Join: rejoin}), ErrFencedInstance)
	require.ErrorIs(t, f.commitOffsets(first), ErrFencedInstance)
	require.ErrorIs(t, f.submitRequest(Request{Sender: first, Leave: &Leave{}}), ErrFencedInstance)

	f.joinMembers("c")
	f.endPhase()
	f.requireGroup(StateSyncing, 2, "a2", "c")
	require.Equal(t, "c", f.getCurrentGroup().LeaderID)
	require.NoError(t, f.submitRequest(Request{Sender: Sender{InstanceID: "a"}, Leave: &Leave{}}))
	f.requireGroup(StateJoining, 2, "c")
}

func TestMostPreferredCommonProtocolIsSelected(t *testing.T) {
	f := newMachineFixture(t)
	for index, names := range []string{"sticky range roundrobin", "sticky roundrobin range", "roundrobin range"} {
		require.NoError(t, f.submitRequest(Request{Sender: f.newSender(fmt.Sprint(index)), Join: newJoin(strings.Fields(names)...)}))
	}
	f.endPhase()
	require.Equal(t, "roundrobin", f.getCurrentGroup().Protocol)
}

func TestInvalidJoinIsRefused(t *testing.T) {
	f := newMachineFixture(t)
	f.formGroup("a")
	for _, test := range []struct {
		modify   func(*Join)
		expected error
	}{
		{func(join *Join) { join.IsNew = false }, ErrUnknownMember},
		{func(join *Join) { join.ProtocolType = "connect" }, ErrInconsistentProtocol},
		{func(join *Join) { join.Member.Protocols = nil }, ErrInconsistentProtocol},
		{func(join *Join) { join.Member.Protocols[0].Name = "sticky" }, ErrInconsistentProtocol},
		{func(join *Join) { join.Member.SessionTimeout-- }, ErrInvalidSessionTimeout},
		{func(join *Join) { join.Member.ClientID = strings.Repeat("x", MaxNameBytes+1) }, errcode.ErrInvalidArgument},
		{func(join *Join) { join.Member.Protocols[0].Metadata = make([]byte, maxGroupBytes-200) }, ErrLimitExceeded},
	} {
		join := newJoin("range")
		test.modify(join)
		require.ErrorIs(t, f.submitRequest(Request{Sender: f.newSender("b"), Join: join}), test.expected)
		f.requireGroup(StateStable, 1, "a")
	}
}

func TestMemberCountIsBounded(t *testing.T) {
	f := newMachineFixture(t)
	for index := range MaxMemberCount {
		f.joinMembers(fmt.Sprint(index))
	}
	require.ErrorIs(t, f.submitRequest(Request{Sender: f.newSender("extra"), Join: newJoin("range")}), ErrLimitExceeded)
	f.joinMembers("0")
}

func TestOutdatedTransitionIsIgnored(t *testing.T) {
	f := newMachineFixture(t)
	f.formGroup("a")
	eviction := f.encodeTransition("a")
	require.Error(t, f.Apply(testTerm+1, eviction).Err)
	f.joinMembers("b")
	require.Error(t, f.Apply(testTerm, eviction).Err)
	f.requireGroup(StateJoining, 1, "a", "b")
}

func TestGenerationStaysPositive(t *testing.T) {
	f := newMachineFixture(t)
	f.joinMembers("a")
	f.getCurrentGroup().Generation = math.MaxInt32
	f.endPhase()
	f.requireGroup(StateSyncing, 1, "a")
}
