package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/participant"
)

func newTestTransaction(producerID int64) participant.Transaction {
	return participant.Transaction{ProducerID: producerID, Number: 1, ShardID: 2}
}

func (f *machineFixture) commitPending(producerID int64, sender Sender, offset int64) error {
	commit := &CommitOffsets{Offsets: []Offset{{PartitionID: 5, Offset: offset}}}
	return f.submitRequest(Request{Sender: sender, CommitOffsets: commit, Transaction: new(newTestTransaction(producerID))})
}

// endTransaction continues with a restored machine.
func (f *machineFixture) endTransaction(producerID int64, isCommit bool) {
	f.Machine = requireConsistentState(f.t, f.Machine)
	require.NoError(f.t, f.Apply(testTerm, EncodeMarker(participant.Marker{Transaction: newTestTransaction(producerID), IsCommit: isCommit}, f.now)).Err)
	requireConsistentState(f.t, f.Machine)
}

func (f *machineFixture) requireOffset(expected int64, isUnstable bool) {
	response, err := f.Read(&Request{Group: f.groupName, FetchOffsets: &FetchOffsets{PartitionIDs: []identity.GroupID{5, 5}}})
	require.NoError(f.t, err)
	require.Equal(f.t, []Offset{{PartitionID: 5, Offset: expected}}, response.Offsets)
	require.Equal(f.t, isUnstable, len(response.UnstableIDs) == 1)
}

func TestLastWrittenOffsetWinsAmongThoseThatCommit(t *testing.T) {
	f := newMachineFixture(t)
	for producerID := range int64(4) {
		require.NoError(t, f.commitPending(producerID, nonMember, 10*producerID))
	}
	require.ErrorIs(t, f.submitRequest(Request{Delete: &Delete{}}), ErrGroupNotEmpty)
	f.endTransaction(1, true)
	f.requireOffset(10, true)
	f.endTransaction(0, true)
	f.endTransaction(3, false)
	f.requireOffset(10, true)
	require.NoError(t, f.commitOffsets(nonMember, Offset{PartitionID: 5, Offset: 7}))
	f.endTransaction(2, true)
	f.requireOffset(7, false)
	require.ErrorIs(t, f.commitPending(2, nonMember, 99), participant.ErrNotOpen)
}

func TestPendingOffsetsNeedTheGenerationOnlyIfTheyNameOne(t *testing.T) {
	f := newMachineFixture(t)
	f.formGroup("a")
	require.ErrorIs(t, f.commitPending(1, Sender{MemberID: "a"}, 1), ErrIllegalGeneration)
	require.ErrorIs(t, f.commitPending(1, Sender{MemberID: "b", Generation: 1}, 1), ErrUnknownMember)
	require.NoError(t, f.commitPending(1, nonMember, 2))
	require.NoError(t, f.commitPending(1, f.newSender("a"), 3))
	f.endTransaction(1, true)
	f.requireOffset(3, false)
}
