package metadata

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const fuzzSeedCount = 48

// newFuzzFixture has a created group with an open move, an idle one and one that is being created.
func newFuzzFixture(tb testing.TB) *fixture {
	f := newFixture(tb, 4)
	f.mustApply(f.newCreateTopic("events", []identity.NodeID{1, 2}, []identity.NodeID{2, 3}, []identity.NodeID{1, 3}))
	f.mustApply(newReport(2, 0, raft.MoveOpen), newReport(3, 0, raft.MoveOpen))
	f.mustApply(newMove(2, 1, 3))
	return f
}

func (f *fixture) drawCommand() Command {
	return f.NewCommand(f.drawOperation(), f.drawOperation(), f.drawOperation())
}

func requireRoundTrip(t *testing.T, view *View) {
	decoded, err := DecodeView(view.Encode())
	require.NoError(t, err)
	require.Equal(t, view.Encode(), decoded.Encode())
}

// FuzzCommand checks that no command breaks an invariant or changes a published view,
// and that its delta reproduces its result.
func FuzzCommand(f *testing.F) {
	base := newFuzzFixture(f)
	baseEncoding := base.Encode()
	for range fuzzSeedCount {
		f.Add(base.drawCommand().Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		document, err := decodeDocument[commandDocument](encoded)
		if err != nil {
			require.True(t, errors.Is(err, codec.ErrMalformed) || errors.Is(err, ErrUnsupportedFormat), err)
			return
		}
		expected, delta, _ := base.ApplyCommand(document.Command)
		require.Equal(t, baseEncoding, base.Encode())
		if delta == nil {
			return
		}
		requireConsistent(t, expected)
		requireRoundTrip(t, expected)
		received, err := codec.Unmarshal[Delta](codec.Marshal(delta))
		require.NoError(t, err)
		actual, err := base.ApplyDelta(&received)
		require.NoError(t, err)
		require.Equal(t, expected.Encode(), actual.Encode())
	})
}

// FuzzDelta uses one input as a whole view and as a delta, because both have the same encoding.
func FuzzDelta(f *testing.F) {
	base := newFuzzFixture(f)
	baseEncoding := base.Encode()
	f.Add(baseEncoding)
	for _, delta := range listInvalidDeltas(base) {
		f.Add(codec.Marshal(delta))
	}
	for range fuzzSeedCount {
		if _, delta, _ := base.ApplyCommand(base.drawCommand()); delta != nil {
			f.Add(codec.Marshal(delta))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		requireValidOrRefused := func(view *View, err error) {
			if err != nil {
				require.True(t, errors.Is(err, codec.ErrMalformed) || errors.Is(err, ErrUnsupportedFormat) || errors.Is(err, ErrVersionGap), err)
				return
			}
			requireRoundTrip(t, view) // also checks the references of the rows that a delta did not change
		}
		requireValidOrRefused(DecodeView(encoded))
		if delta, err := codec.Unmarshal[Delta](encoded); err == nil {
			requireValidOrRefused(base.ApplyDelta(&delta))
		}
		require.Equal(t, baseEncoding, base.Encode())
	})
}

// listInvalidDeltas returns successors of newFuzzFixture, by a part of the error that refuses each.
func listInvalidDeltas(base *fixture) map[string]*Delta {
	topic, _ := base.GetTopic("events")
	changeGroup := func(change func(*Group)) *Delta {
		group, _ := base.GetGroup(topic.Groups[0])
		change(&group)
		return &Delta{Groups: []Group{group}}
	}
	deltas := map[string]*Delta{
		"no node is active":              {DeletedNodes: []identity.NodeID{1, 2, 3, 4}},
		"deleted node 2 has":             {DeletedNodes: []identity.NodeID{2}},
		"does not list 3 of its groups":  {DeletedTopics: []identity.Token{topic.ID}},
		"does not list 2 of its groups":  {Topics: []Topic{{Name: topic.Name, ID: topic.ID, Groups: topic.Groups[:1]}}},
		`"events" is renamed or has two`: {Topics: []Topic{{Name: topic.Name, ID: identity.Token{9}}}},
		`"other" is renamed`:             {Topics: []Topic{{Name: "other", ID: topic.ID, Groups: topic.Groups}}},
		"is not partition -1":            changeGroup(func(group *Group) { group.Partition = -1 }),
		"unknown node 9":                 changeGroup(func(group *Group) { group.Move.Add.NodeID = 9 }),
		"preferred leader, node 4":       changeGroup(func(group *Group) { group.PreferredLeader = 4 }),
	}
	for _, delta := range deltas {
		delta.FormatVersion, delta.ClusterID, delta.Version = FormatVersion, base.ClusterID, base.Version+1
	}
	return deltas
}

func TestDeltaWithDanglingReferenceIsRefused(t *testing.T) {
	base := newFuzzFixture(t)
	for expectedMessage, delta := range listInvalidDeltas(base) {
		_, err := base.ApplyDelta(delta)
		require.ErrorIs(t, err, codec.ErrMalformed)
		require.ErrorContains(t, err, expectedMessage)
	}
}
