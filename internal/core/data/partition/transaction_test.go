package partition

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// testTransaction sends the commands of one transaction, each of which opens it.
type testTransaction struct {
	participant.Transaction
	replica  *testReplica
	sequence int32
}

// newTransaction uses number as the epoch too.
func (r *testReplica) newTransaction(producerID int64, number uint64) *testTransaction {
	return &testTransaction{Transaction: participant.Transaction{ProducerID: producerID, Epoch: int16(number), Number: number, ShardID: 2}, replica: r}
}

func (t *testTransaction) encodeAppend(begun participant.Transaction, value string) []byte {
	batch := recordbatchtest.Batch{
		Records: recordbatchtest.NewRecords(value), IsTransactional: true, Producer: &recordbatchtest.Producer{ID: t.ProducerID, Epoch: t.Epoch, Sequence: t.sequence},
	}
	t.sequence++
	return EncodeTransactionalAppend(batch.Encode(), begun, ProducerOrigin{}, 0, t.replica.simulator.Now())
}

func (t *testTransaction) tryAppend(value string) error {
	return t.replica.machine.Apply(1, t.encodeAppend(t.Transaction, value)).Err
}

func (t *testTransaction) appendValue(value string) *testTransaction {
	require.NoError(t.replica.t, t.tryAppend(value))
	return t
}

func (t *testTransaction) encodeMarker(isCommit bool) []byte {
	return EncodeMarker(participant.Marker{Transaction: t.Transaction, IsCommit: isCommit}, t.replica.simulator.Now())
}

func (t *testTransaction) end(isCommit bool) {
	require.NoError(t.replica.t, t.replica.machine.Apply(1, t.encodeMarker(isCommit)).Err)
}

// readCommitted returns the values that a consumer gets from responses of maxBytes.
func (r *testReplica) readCommitted(offset int64, maxBytes int) (values []string) {
	for offset < r.machine.GetLastStableOffset() {
		batches, ranges, err := r.machine.ReadCommitted(nil, offset, math.MaxInt64, maxBytes, true, false)
		require.NoError(r.t, err)
		var aborted []kmsg.FetchResponseTopicPartitionAbortedTransaction
		for _, listed := range ranges {
			aborted = append(aborted, kmsg.FetchResponseTopicPartitionAbortedTransaction{ProducerID: listed.ProducerID, FirstOffset: listed.FirstOffset})
		}
		records, err := recordbatchtest.DecodeCommitted(batches, offset, aborted)
		require.NoError(r.t, err)
		for _, record := range records {
			values = append(values, string(record.Value))
		}
		all, err := recordbatchtest.DecodeWithMarkers(batches)
		require.NoError(r.t, err)
		offset = all[len(all)-1].Offset + 1
	}
	return values
}

func (r *testReplica) rollSegment() {
	require.NoError(r.t, r.machine.Apply(1, EncodeRoll(r.simulator.Now())).Err)
}

func TestReadCommittedStopsAtTheOldestOpenTransaction(t *testing.T) {
	replica := newTestReplica(t)
	replica.applyBatch(recordbatchtest.EncodeValues("plain"))
	first, second := replica.newTransaction(1, 1).appendValue("first"), replica.newTransaction(2, 2).appendValue("second")
	empty := replica.newTransaction(3, 3)
	require.NoError(t, replica.machine.Apply(1, EncodeBegin(empty.Transaction, time.Time{})).Err)
	second.end(true)
	replica.restartAfterCheckpoint()
	require.Equal(t, Offsets{End: 4, UnstableCount: 3}, replica.machine.GetOffsets())
	require.Equal(t, []string{"plain"}, replica.readCommitted(0, math.MaxInt))

	first.end(false)
	require.Equal(t, Offsets{End: 5}, replica.machine.GetOffsets())
	require.NoError(t, replica.machine.Apply(1, empty.encodeAppend(participant.Transaction{}, "late")).Err, "the checkpoint has a transaction without records")
	empty.end(true)
	require.Equal(t, []string{"plain", "second", "late"}, replica.readCommitted(0, math.MaxInt))
}

func TestDelayedCommandsDoNotAffectAnotherTransaction(t *testing.T) {
	replica := newTestReplica(t)
	first := replica.newTransaction(1, 1).appendValue("first")
	first.end(true)
	require.ErrorIs(t, first.tryAppend("after its end"), participant.ErrNotOpen)
	second := replica.newTransaction(1, 2).appendValue("second")
	first.end(true)
	require.ErrorIs(t, first.tryAppend("in the next"), participant.ErrFenced)
	require.ErrorIs(t, replica.machine.Apply(1, first.encodeAppend(participant.Transaction{}, "without a begin")).Err, participant.ErrFenced)
	plain := recordbatchtest.Batch{Records: recordbatchtest.NewRecords("plain"), Producer: &recordbatchtest.Producer{ID: 1, Epoch: 2, Sequence: 1}}
	require.ErrorIs(t, replica.applyBatch(plain.Encode()).Err, participant.ErrNotOpen)
	require.Equal(t, Offsets{End: 3, UnstableCount: 1}, replica.machine.GetOffsets())

	third := replica.newTransaction(1, 3).appendValue("third") // the marker of second is lost
	second.end(true)
	third.end(true)
	overtaken := replica.newTransaction(1, 4)
	overtaken.end(false)
	require.ErrorIs(t, overtaken.tryAppend("after its marker"), participant.ErrNotOpen)
	require.Equal(t, []string{"first", "third"}, replica.readCommitted(0, math.MaxInt))
}

func TestAbortedTransactionsAreFoundFromEveryOffset(t *testing.T) {
	replica := newTestReplica(t)
	long, expected := replica.newTransaction(1, 1), map[int64]string{}
	for number := uint64(2); number < 40; number++ {
		long.appendValue("long")
		value := fmt.Sprint(number)
		if number%3 == 0 {
			expected[replica.machine.GetOffsets().End] = value
		}
		replica.newTransaction(2, number).appendValue(value).end(number%3 == 0)
		if number%4 == 0 {
			replica.rollSegment()
		}
	}
	long.end(false)
	requireReads := func() {
		offsets := replica.machine.GetOffsets()
		var values []string
		for offset := offsets.End - 1; offset >= offsets.Start; offset-- {
			if value, isCommitted := expected[offset]; isCommitted {
				values = append([]string{value}, values...)
			}
			for _, maxBytes := range []int{1, 500, math.MaxInt} {
				require.Equal(t, values, replica.readCommitted(offset, maxBytes), "offset %d", offset)
			}
		}
	}
	requireReads()
	replica.restartAfterCheckpoint()
	requireReads()
	replica.rollSegment()
	replica.machine.Apply(1, EncodeTrim(50, replica.simulator.Now()))
	replica.restartAfterCheckpoint()
	requireReads()

	// A damaged index is derived from the batches.
	files := replica.machine.TakeSnapshot().Files()
	last := files[len(files)-1]
	file, err := replica.fileSystem.OpenOrCreate(replicaDirectory + "/" + last.Name)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), last.SizeBytes-12)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	replica.losePower(nil)
	requireReads()
}

func TestCheckpointDoesNotGrowWithAborts(t *testing.T) {
	replica := newTestReplica(t)
	replica.machine.attributes.segmentBytes = MaxSegmentBytes
	for number := range uint64(5 * segment.MaxAbortedCount) {
		replica.newTransaction(1, number+1).appendValue("v").end(false)
	}
	replica.rollSegment()
	require.Less(t, len(replica.machine.TakeSnapshot().State()), 1024)
	require.Empty(t, replica.readCommitted(0, 1<<20))
}

func TestTrimIntoAnOpenTransactionRaisesTheLastStableOffset(t *testing.T) {
	replica := newTestReplica(t)
	open := replica.newTransaction(1, 1).appendValue("a").appendValue("b").appendValue("c")
	replica.machine.Apply(1, EncodeTrim(2, replica.simulator.Now()))
	require.EqualValues(t, 2, replica.machine.GetLastStableOffset())
	open.end(false)
	require.Empty(t, replica.readCommitted(2, math.MaxInt))
}

func TestOpenTransactionKeepsItsProducerAndPermitsNoGap(t *testing.T) {
	replica := newTestReplica(t)
	open := replica.newTransaction(1, 1).appendValue("a")
	for id := range int64(maxProducerCount + 10) {
		replica.applyBatch(recordbatchtest.Batch{Records: recordbatchtest.NewRecords("v"), Producer: &recordbatchtest.Producer{ID: 100 + id}}.Encode())
	}
	replica.simulator.RunFor(2 * producerIdleTimeout)
	replica.leadFor(time.Second)
	open.sequence--
	require.Zero(t, replica.machine.Apply(1, open.encodeAppend(open.Transaction, "a")).Value, "a duplicate")

	open.sequence++
	gap := open.encodeAppend(open.Transaction, "after a recovery")
	for range 2 {
		require.ErrorIs(t, replica.machine.Apply(uint64(raft.Generation(1).GetFirstTerm()), gap).Err, ErrOutOfOrderSequence)
	}
}

func TestTransactionStateIsBoundedAndExpires(t *testing.T) {
	replica := newTestReplica(t)
	for id := range int64(participant.MaxOpenCount) {
		replica.newTransaction(id, 1).appendValue("v")
	}
	require.ErrorIs(t, replica.newTransaction(1<<20, 1).tryAppend("v"), participant.ErrTooManyOpen)
	for id := range int64(participant.MaxOpenCount) {
		replica.newTransaction(id, 1).end(true)
	}
	require.Len(t, replica.machine.transactions.Ended, 1024)
	replica.leadFor(16 * time.Minute)
	require.True(t, replica.machine.transactions.IsEmpty())
}

func TestPredictedEndOffsetIncludesMarkers(t *testing.T) {
	replica := newTestReplica(t)
	first, second := replica.newTransaction(1, 1).appendValue("a"), replica.newTransaction(2, 2)
	var entries []raft.Entry
	for _, command := range [][]byte{first.encodeMarker(true), first.encodeMarker(true), second.encodeAppend(second.Transaction, strings.Repeat("b", 9)), second.encodeMarker(false)} {
		entries = append(entries, raft.Entry{Kind: raft.EntryCommand, Term: 1, Data: command})
	}
	require.EqualValues(t, 4, replica.machine.PredictEndOffset(entries))
	require.Equal(t, Offsets{End: 1, UnstableCount: 1}, replica.machine.GetOffsets())
	require.Len(t, replica.machine.ListOpenTransactions(), 1)
}
