package cluster

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func newTestSoftState() *softState { return newSoftState(identity.Token{1}, func(softChange) {}) }

func newHint(groupID identity.GroupID, nodeID identity.NodeID, term raft.Term) leaderHint {
	return leaderHint{GroupID: groupID, Leader: replica.Leader{NodeID: nodeID, Term: term}}
}

func TestLateHandshakeDoesNotReplaceAnnouncedAddresses(t *testing.T) {
	expected := network.Addresses{Peer: "new:9093"}
	state := newSoftState(identity.Token{}, func(softChange) {})
	state.mergePresence(presence{NodeID: 7, Generation: 2, Addresses: expected}, 0)
	state.setAddresses(7, network.Addresses{Peer: "old:9093"})
	require.Equal(t, expected, state.getAddresses(7))
}

func TestSoftStateIsIndependentOfMergeOrder(t *testing.T) {
	oldAddresses, newAddresses := network.Addresses{Peer: "old:1"}, network.Addresses{Peer: "new:1"}
	expectedPresence := presence{NodeID: 7, Generation: 2, IsSuspected: true, Addresses: newAddresses}
	presences := []presence{
		{NodeID: 7, IsSuspected: true},
		{NodeID: 7, Generation: 1, Addresses: oldAddresses},
		{NodeID: 7, Generation: 1, IsSuspected: true, Addresses: oldAddresses},
		{NodeID: 7, Generation: 2, Addresses: newAddresses},
		expectedPresence,
	}
	hints := leaderHints{newHint(3, 1, 2), newHint(3, 2, 4), newHint(3, 0, 5)}
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		shuffleList(random, presences)
		shuffleList(random, hints)
		state := newTestSoftState()
		for _, entry := range presences {
			state.mergePresence(entry, 0)
		}
		for _, hint := range hints {
			state.mergeLeader(hint, 0)
		}
		require.Equal(t, expectedPresence, state.presences[7])
		require.Equal(t, replica.Leader{NodeID: 2, Term: 4}, state.getLeader(3))
	}
}

func TestSuspicionKeepsHandshakeAddressesAndYieldsToLink(t *testing.T) {
	state, addresses := newTestSoftState(), network.Addresses{Peer: "new:1"}
	state.setAddresses(7, addresses)
	state.mergePresence(presence{NodeID: 7, IsSuspected: true}, 2)
	require.Equal(t, addresses, state.getAddresses(7))
	require.False(t, state.isLive(7))

	state.setLink(7, true)
	require.True(t, state.isLive(7))
}

func TestUpdateOmitsWhatRecipientHas(t *testing.T) {
	const recipient = 9
	state := newTestSoftState()
	state.mergeLeader(newHint(1, 1, 1), 0)
	cursor := state.cursor
	state.mergeLeader(newHint(2, 1, 1), recipient)
	state.mergeLeader(newHint(3, 1, 1), 0)
	state.mergeLeader(newHint(3, 2, 2), 5)

	require.Equal(t, leaderHints{newHint(3, 2, 2)}, state.buildUpdate(cursor, recipient).Leaders)
	require.True(t, state.buildUpdate(state.cursor, recipient).isEmpty())
}

func TestUnusableCursorReceivesWholeState(t *testing.T) {
	state := newTestSoftState()
	expiredCursor := state.cursor
	state.mergeLeader(newHint(1, 1, 1), 0)
	for term := range raft.Term(minSoftChanges) {
		state.mergeLeader(newHint(2, 1, term+1), 0)
	}
	foreignCursor := softCursor{Epoch: identity.Token{2}, ChangeCount: state.cursor.ChangeCount}

	expected := leaderHints{newHint(1, 1, 1), newHint(2, 1, minSoftChanges)}
	require.Equal(t, expected, state.buildUpdate(expiredCursor, 9).Leaders)
	require.Equal(t, expected, state.buildUpdate(foreignCursor, 9).Leaders)
	require.Equal(t, minSoftChanges, state.changes.Len())
}

func TestEveryVisibleChangeRaisesTheVersion(t *testing.T) {
	state := newSoftState(identity.Token{1}, func(softChange) {})
	for index, change := range []func(){
		func() { state.setAddresses(2, network.Addresses{Kafka: "host-2:9092"}) },
		func() { state.mergePresence(presence{NodeID: 2, Generation: 1, IsSuspected: true}, 0) },
		func() { state.setLink(2, true) },
		func() { state.mergeLeader(leaderHint{GroupID: 2, Leader: replica.Leader{NodeID: 2, Term: 1}}, 0) },
	} {
		previous := state.version.Load()
		change()
		require.Greater(t, state.version.Load(), previous, "change %d", index)
	}
}
