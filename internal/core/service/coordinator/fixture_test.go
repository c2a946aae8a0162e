package coordinator

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	testGroupName = "billing"
	testTerm      = 7
)

// machineFixture drives one group of a Machine. Member IDs double as assignments.
type machineFixture struct {
	*Machine
	t         require.TestingT
	groupName string
	now       time.Time
	view      *metadata.View
}

func newMachineFixture(t require.TestingT) *machineFixture {
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "host-1", Token: identity.Token{1}})
	require.NoError(t, err)
	f := &machineFixture{t: t, groupName: testGroupName, now: time.Unix(1_800_000_000, 0), view: view}
	f.Machine = NewMachine(func() *metadata.View { return f.view })
	return f
}

func newJoin(protocolNames ...string) *Join {
	join := &Join{IsNew: true, ProtocolType: ConsumerProtocolType, Member: MemberSettings{SessionTimeout: MinSessionTimeout}}
	for _, name := range protocolNames {
		join.Member.Protocols = append(join.Member.Protocols, Protocol{Name: name})
	}
	return join
}

func (f *machineFixture) getCurrentGroup() *group {
	g, _ := f.getGroup(f.groupName)
	return g
}

func (f *machineFixture) newSender(memberID string) Sender {
	return Sender{MemberID: memberID, Generation: f.getCurrentGroup().Generation}
}

func (f *machineFixture) submitRequest(request Request) error {
	request.Group = f.groupName
	return f.Apply(testTerm, command{Request: &request}.encode(f.now)).Err
}

func (f *machineFixture) joinMembers(memberIDs ...string) {
	for _, memberID := range memberIDs {
		require.NoError(f.t, f.submitRequest(Request{Sender: Sender{MemberID: memberID}, Join: newJoin("range")}))
	}
}

func (f *machineFixture) encodeTransition(evictedIDs ...string) []byte {
	return (&shardLeader{term: testTerm}).newTransition(f.getCurrentGroup(), evictedIDs).encode(f.now)
}

func (f *machineFixture) endPhase() {
	require.NoError(f.t, f.Apply(testTerm, f.encodeTransition()).Err)
}

func (f *machineFixture) newSync() Request {
	g, sync := f.getCurrentGroup(), &Sync{}
	for _, m := range g.Members {
		sync.Assignments = append(sync.Assignments, Assignment{MemberID: m.ID, Data: []byte(m.ID)})
	}
	return Request{Sender: f.newSender(g.LeaderID), Sync: sync}
}

// formGroup ends in a stable generation 1. The first member to join is its leader.
func (f *machineFixture) formGroup(memberIDs ...string) {
	f.joinMembers(memberIDs...)
	f.endPhase()
	require.NoError(f.t, f.submitRequest(f.newSync()))
}

func (f *machineFixture) commitOffsets(sender Sender, offsets ...Offset) error {
	return f.submitRequest(Request{Sender: sender, CommitOffsets: &CommitOffsets{Offsets: offsets}})
}

func (f *machineFixture) requireGroup(state State, generation int32, memberIDs ...string) {
	g := f.getCurrentGroup()
	var actualIDs []string
	for _, m := range g.Members {
		actualIDs = append(actualIDs, m.ID)
	}
	require.Equal(f.t, []any{state.String(), generation, memberIDs}, []any{g.State.String(), g.Generation, actualIDs})
}

// requireConsistentState checks the invariants, and that a restored copy derives the same sizes.
func requireConsistentState(t require.TestingT, m *Machine) (restored *Machine) {
	state := m.TakeSnapshot().State()
	restored = NewMachine(nil)
	require.NoError(t, restored.Restore(state))
	require.True(t, slices.Equal(state, restored.TakeSnapshot().State()))
	require.Equal(t, restored.sizeBytes, m.sizeBytes)
	require.Equal(t, restored.userUsage, m.userUsage)
	require.Equal(t, restored.userMemberBytes, m.userMemberBytes)
	return restored
}

var nonMember = Sender{Generation: NoGeneration}

func newOffsets(partitionCount int) []Offset {
	offsets := make([]Offset, partitionCount)
	for index := range offsets {
		offsets[index] = Offset{PartitionID: identity.GroupID(index + 2), Offset: 1 << 40, LeaderEpoch: 1 << 20}
	}
	return offsets
}
