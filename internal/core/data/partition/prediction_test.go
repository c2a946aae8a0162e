package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestPredictedEndOffsetOmitsDuplicateAndRefusedBatches(t *testing.T) {
	replica := newTestReplica(t)
	replica.requireOffset(0, encodeIdempotentBatch(7, 0, 0, 2))
	machine, now := replica.machine, replica.simulator.Now()
	entries := []raft.Entry{{Kind: raft.EntryCommand, Data: EncodeTrim(1, now)}}
	for _, sequence := range []int32{0, 2, 2, 9, 4} {
		entries = append(entries, raft.Entry{Kind: raft.EntryCommand, Data: EncodeAppend(encodeIdempotentBatch(7, 0, sequence, 2), now)})
	}
	state := machine.TakeSnapshot().State()

	require.EqualValues(t, 6, machine.PredictEndOffset(entries))
	require.Equal(t, state, machine.TakeSnapshot().State())
	replica.requireOffset(2, encodeIdempotentBatch(7, 0, 2, 2))
}
