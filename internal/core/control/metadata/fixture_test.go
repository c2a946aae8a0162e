package metadata

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// fixture applies encoded commands to a Machine and embeds its current view.
type fixture struct {
	*View
	t         testing.TB
	random    *rand.Rand
	machine   *Machine
	lastDelta *Delta
}

func newFixture(t testing.TB, nodeCount int) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(1, 0))}
	f.machine = NewMachine(func(view *View, delta *Delta) { f.View, f.lastDelta = view, delta })
	view, err := NewInitialView(identity.ClusterID{1}, *f.newJoin("host-1", 0).Join)
	require.NoError(t, err)
	require.NoError(t, f.machine.Restore(view.Encode()))
	for i := 2; i <= nodeCount; i++ {
		f.mustApply(f.newJoin(fmt.Sprint("host-", i), 0))
	}
	return f
}

func (f *fixture) commitCommand(command Command) error {
	return f.machine.Apply(1, command.Encode()).Err
}

func (f *fixture) tryApply(operations ...Operation) error {
	return f.commitCommand(f.NewCommand(operations...))
}

// mustApply returns the command, so that a test can deliver it again.
func (f *fixture) mustApply(operations ...Operation) Command {
	f.t.Helper()
	command := f.NewCommand(operations...)
	require.NoError(f.t, f.commitCommand(command))
	return command
}

// requireUnchanged checks that command has no effect. expectedErr may be nil.
func (f *fixture) requireUnchanged(command Command, expectedErr error) {
	f.t.Helper()
	previous := f.View
	require.ErrorIs(f.t, f.commitCommand(command), expectedErr)
	require.Same(f.t, previous, f.View)
}

func (f *fixture) requireRefused(operation Operation, expectedErr error) {
	f.t.Helper()
	f.requireUnchanged(f.NewCommand(operation), expectedErr)
}

func (f *fixture) mustGetGroup(id identity.GroupID) Group {
	f.t.Helper()
	group, exists := f.GetGroup(id)
	require.True(f.t, exists)
	return group
}

func (f *fixture) newJoin(name string, replaces identity.NodeID) Operation {
	return Operation{Join: &Join{
		Token: identity.NewToken(f.random), Name: name, Replaces: replaces, Addresses: network.Addresses{Peer: "192.0.2.1:9093"},
	}}
}

func (f *fixture) newCreateTopic(name string, placements ...[]identity.NodeID) Operation {
	return Operation{CreateTopic: &CreateTopic{
		ID: identity.NewToken(f.random), Name: name, Placements: placements,
		Settings: f.ApplyDefaults(TopicSettings{ReplicaCount: len(placements[0])}),
	}}
}

// createPartition creates topic "events" with one reported group.
func (f *fixture) createPartition(nodeIDs ...identity.NodeID) Group {
	f.mustApply(f.newCreateTopic("events", nodeIDs))
	f.mustApply(newReport(f.LastGroupID, 0, raft.MoveOpen))
	return f.mustGetGroup(f.LastGroupID)
}

func (f *fixture) finishMove(id identity.GroupID, outcome raft.MoveOutcome) Command {
	return f.mustApply(newReport(id, f.mustGetGroup(id).Move.Version, outcome))
}

func newSetState(id identity.NodeID, state NodeState) Operation {
	return Operation{SetNodeState: &SetNodeState{NodeID: id, State: state}}
}

func newRetire(id identity.NodeID, isDead bool) Operation {
	return Operation{RetireNode: &RetireNode{NodeID: id, IsDead: isDead}}
}

func newMove(id identity.GroupID, remove, add identity.NodeID) Operation {
	return Operation{OpenMove: &OpenMove{GroupID: id, Add: add, Remove: remove, Reason: ReasonRebalance}}
}

func newReport(id identity.GroupID, moveVersion uint64, outcome raft.MoveOutcome) Operation {
	return Operation{ReportGroup: &ReportGroup{GroupID: id, MoveVersion: moveVersion, MoveOutcome: outcome}}
}

func newSealReport(id identity.GroupID) Operation {
	return Operation{ReportGroup: &ReportGroup{GroupID: id, IsSealed: true}}
}

func newDeleteTopic(id identity.Token) Operation { return Operation{DeleteTopic: &DeleteTopic{ID: id}} }
