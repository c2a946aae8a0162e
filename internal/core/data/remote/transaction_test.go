package remote_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestOpenTransactionStaysLocalAndItsAbortIsListedFromTheStore(t *testing.T) {
	f := newIndexedFixture(t)
	transaction := participant.Transaction{ProducerID: 7, Number: 1, ShardID: 2}
	batch := recordbatchtest.Batch{Records: recordbatchtest.NewRecords("aborted"), IsTransactional: true, Producer: &recordbatchtest.Producer{ID: 7}}
	f.propose(partition.EncodeTransactionalAppend(batch.Encode(), transaction, partition.ProducerOrigin{}, 0, f.Simulator.Now()))
	f.appendSegments(9)
	f.Simulator.RunFor(3 * time.Second)
	require.EqualValues(t, 400, f.getMachine().GetLocalStartOffset())

	f.propose(partition.EncodeMarker(participant.Marker{Transaction: transaction}, f.Simulator.Now()))
	f.appendSegments(20)
	f.waitUntilUploaded()
	f.WaitForLeader(f.groupID).Rebuild()
	f.WaitUntilBalanced()
	expected := []partition.AbortedRange{{ProducerID: 7, FirstOffset: 400, MarkerOffset: 491}}
	for offset, expected := range map[int64][]partition.AbortedRange{398: nil, 400: expected, 451: expected, 492: nil} {
		read := f.readWithRetries(forward.Query{Offset: offset, MaxBytes: 1, IsCommittedOnly: true})
		require.NotEmpty(t, read.Batches)
		require.ElementsMatch(t, expected, read.Aborted, "offset %d", offset)
	}
}
