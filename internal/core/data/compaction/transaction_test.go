package compaction

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/data/participant"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// applyTransactional applies a command that appends one record, and gives the model that record.
func (l *testLeader) applyTransactional(command []byte) {
	require.NoError(l.t, l.machine.Apply(uint64(l.term), command).Err)
	records := l.readRecords()
	l.model.AddTransactionalRecords(records[len(records)-1:], l.simulator.Now())
}

func TestPassStopsAtAnOpenTransactionWhichSupersedesOnlyIfCommitted(t *testing.T) {
	for isCommit, expectedOffsets := range map[bool][]int64{true: {2, 4, 6}, false: {1, 4, 6}} {
		t.Run(fmt.Sprint("commit=", isCommit), func(t *testing.T) {
			l := newTestNode(t, 1, Limits{}).addLeader()
			transaction := participant.Transaction{ProducerID: 7, Number: 1}
			batch := recordbatchtest.Batch{
				Records: []recordbatchtest.Record{{Key: []byte("a"), Value: []byte("open")}}, IsTransactional: true, Producer: &recordbatchtest.Producer{ID: 7},
			}
			l.appendSegment("a", "a")
			l.applyTransactional(partition.EncodeTransactionalAppend(batch.Encode(), transaction, partition.ProducerOrigin{}, 0, l.simulator.Now()))
			l.appendSegment("b", "b")
			l.simulator.RunFor(passTime)
			require.Equal(t, []int64{1, 2, 3, 4}, l.listOffsets())

			l.applyTransactional(partition.EncodeMarker(participant.Marker{Transaction: transaction, IsCommit: isCommit}, l.simulator.Now()))
			if isCommit {
				l.model.CommitRecords(2, 3)
			}
			l.appendSegment("c")
			l.simulator.RunFor(passTime)
			require.Equal(t, expectedOffsets, l.listOffsets())
		})
	}
}
