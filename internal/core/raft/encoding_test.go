package raft

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

func encodeMessage(message *Message) []byte {
	var gather codec.Gather
	AppendMessage(&gather, message)
	return bytes.Join(gather.TakeBuffers(), nil)
}

func encodeWrite(write *Write) []byte {
	var gather codec.Gather
	AppendWrite(&gather, write)
	return bytes.Join(gather.TakeBuffers(), nil)
}

func decodeWrite(encoded []byte) (Write, error) {
	reader := codec.NewReader(encoded)
	return ReadWrite(&reader)
}

var (
	sampleMembers       = []identity.Member{{ReplicaID: 300, NodeID: 1}, {ReplicaID: 301, NodeID: 200}}
	sampleConfiguration = Configuration{
		Voters: sampleMembers, OutgoingVoters: sampleMembers[:1], Learners: sampleMembers[1:], MoveVersion: 3, MoveOutcome: MoveAborted,
	}
	sampleEntries = []Entry{
		{Index: 11, Term: 4, Kind: EntryNoOp},
		{Index: 12, Term: 5, Kind: EntryCommand, Data: bytes.Repeat([]byte("x"), 5000)},
		{Index: 13, Term: 5, Kind: EntryConfiguration, Data: codec.Marshal(sampleConfiguration)},
	}
	sampleMessage = Message{
		GroupID: 1, From: identity.Member{ReplicaID: 2}, To: identity.Member{ReplicaID: 3},
		FromBootID: math.MaxUint64, ToBootID: 4, SessionID: 5, Term: 6, Kind: MessageCatchUp,
		ShutdownPosition: Position{Index: 9, Term: 3},
		IsRecovering:     true, IsRejected: true, EndsRecovery: true, IsUrgent: true, IsDeferrable: true,
		Position: Position{Index: 10, Term: 3}, CommitIndex: 7, ReadRound: 8, RewindCount: 9, AcceptedIndex: 15, MatchIndex: 14,
		Entries: sampleEntries, Sources: sampleMembers,
	}
	sampleWrite = Write{
		HardState:    HardState{Term: 6, Vote: Vote{ReplicaID: 300, BootID: math.MaxUint64}, IsRecovering: true, ShutdownPosition: Position{Index: 9, Term: 3}},
		HasHardState: true,
		Checkpoint:   &Checkpoint{Position: Position{Index: 10, Term: 3}, Configuration: sampleConfiguration}, DiscardsLog: true,
		Entries: sampleEntries, CommitIndex: 12,
	}
)

func TestReadMessageOverwritesEveryField(t *testing.T) {
	reader := codec.NewReader(append(encodeMessage(&sampleMessage), encodeMessage(&Message{})...))
	var actual Message
	ReadMessage(&reader, &actual)
	require.Equal(t, sampleMessage, actual)
	ReadMessage(&reader, &actual)
	require.Equal(t, Message{Entries: []Entry{}, Sources: []identity.Member{}}, actual)
	require.NoError(t, reader.Finish())
}

func TestWriteRoundTrip(t *testing.T) {
	for _, expected := range []Write{sampleWrite, {}, {Entries: sampleEntries}, {HasHardState: true}} {
		actual, err := decodeWrite(encodeWrite(&expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestTruncatedInputIsMalformed(t *testing.T) {
	encoded := encodeMessage(&sampleMessage)
	for size := range encoded {
		reader := codec.NewReader(encoded[:size])
		ReadMessage(&reader, &Message{})
		require.ErrorIs(t, reader.Err(), codec.ErrMalformed, "message of %d bytes", size)
	}
	encoded = encodeWrite(&sampleWrite)
	for size := range encoded {
		_, err := decodeWrite(encoded[:size])
		require.ErrorIs(t, err, codec.ErrMalformed, "write of %d bytes", size)
	}
}

func TestReadWriteRefusesInvalidEntries(t *testing.T) {
	for name, entry := range map[string]Entry{
		"unknown kind":          {Kind: 9},
		"invalid configuration": {Kind: EntryConfiguration, Data: []byte{0xff}},
		"invalid recovery":      {Kind: EntryRecovery, Data: []byte{0xff}},
		"no voters":             {Kind: EntryConfiguration, Data: codec.Marshal(Configuration{})},
	} {
		_, err := decodeWrite(encodeWrite(&Write{Entries: []Entry{entry}}))
		require.ErrorIs(t, err, codec.ErrMalformed, name)
	}
}

func FuzzReadWrite(f *testing.F) {
	f.Add(encodeWrite(&sampleWrite))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := decodeWrite(encoded); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
	})
}

// FuzzStep checks that no sequence of messages panics a leader or a follower. It
// corrects the identities, so that the messages reach their handlers.
func FuzzStep(f *testing.F) {
	for kind := range messageKindNames {
		f.Add(encodeMessage(&Message{
			Kind: kind, Term: 2, SessionID: 3, Position: Position{Index: 2, Term: 2}, CommitIndex: 3,
			Entries: []Entry{{Term: 2, Kind: EntryConfiguration, Data: codec.Marshal(sampleConfiguration)}},
		}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c := newIdleCluster(t, 3)
		var message Message
		var output Output
		for reader, now := codec.NewReader(encoded), c.Now(); reader.Len() > 0; now = now.Add(100 * time.Millisecond) {
			ReadMessage(&reader, &message)
			for index, to := range c.nodes[:2] {
				from := c.nodes[1-index]
				message.GroupID, message.From, message.To = testGroupID, from.member, to.member
				message.FromBootID, message.ToBootID = from.bootID, to.bootID
				to.group.Step(&message, now)
				to.group.Tick(now)
				to.group.TakeOutput(now, &output)
				to.group.AcknowledgeWrite(output.Write.Sequence, now)
			}
		}
	})
}
