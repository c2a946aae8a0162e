package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

func TestTombstoneRangesStayBoundedAndNeverExpireEarly(t *testing.T) {
	var state CleaningState
	for pass := int64(1); pass <= 1000; pass++ {
		state = state.addPass(PassResult{CleanedOffset: 10 * pass, HasTombstones: true}, pass)
		require.LessOrEqual(t, len(state.Tombstones), maxTombstoneRangeCount)
	}
	var previous TombstoneRange
	for _, covered := range state.Tombstones {
		require.Equal(t, 10*covered.CleanedMillis, covered.EndOffset)
		require.Less(t, covered.CleanedMillis-previous.CleanedMillis, int64(1000/6))
		previous = covered
	}
	require.Equal(t, []int64{10, 10_000}, []int64{state.Tombstones[0].EndOffset, previous.EndOffset})
	require.Equal(t, []TombstoneRange{previous}, state.addPass(PassResult{ExpiredOffset: 9_999}, 1001).Tombstones)
}

func TestPassResultIsVoidAfterAnotherRewrite(t *testing.T) {
	machine, now := newTestReplica(t).machine, time.Unix(1000, 0)
	applyCommand := func(command []byte) error { return machine.Apply(1, command).Err }
	for range 2 {
		require.NoError(t, applyCommand(EncodeAppend(encodeBatch(10), now)))
	}
	require.NoError(t, applyCommand(EncodeRoll(now)))
	require.NoError(t, applyCommand(EncodeRewriteChunk(RewriteChunk{RewriteID: 1, IsFirst: true, EndOffset: 2, Batches: recordbatch.AppendEmpty(nil, 0, 1, 1)}, now)))
	require.ErrorIs(t, applyCommand(EncodeFinishPass(PassResult{CleanedOffset: 2, LastRewriteID: 1}, now)), segment.ErrStaleEdit)
	require.NoError(t, applyCommand(EncodeRewriteChunk(RewriteChunk{RewriteID: 1, EndOffset: 2, Batches: recordbatch.AppendEmpty(nil, 1, 2, 1)}, now)))
	require.ErrorIs(t, applyCommand(EncodeFinishPass(PassResult{CleanedOffset: 2}, now)), segment.ErrStaleEdit)
	require.ErrorIs(t, applyCommand(EncodeFinishPass(PassResult{CleanedOffset: 2, LastRewriteID: 1}, time.Time{})), codec.ErrMalformed)
	require.EqualValues(t, initialStateVersion, machine.TakeSnapshot().State()[0])

	require.NoError(t, applyCommand(EncodeFinishPass(PassResult{CleanedOffset: 2, HasTombstones: true, LastRewriteID: 1}, now)))
	restored := newTestReplica(t).machine
	require.NoError(t, restored.Restore(machine.TakeSnapshot().State()))
	require.Equal(t, CleaningState{CleanedOffset: 2, Tombstones: []TombstoneRange{{2, now.UnixMilli()}}}, restored.GetCleaningState())
	require.EqualValues(t, 2, restored.GetCleanedOffset())
}

func TestCompactedSegmentRollsByAgeUntilManyWait(t *testing.T) {
	replica, now := newTestReplica(t), time.Unix(1000, 0)
	replica.policy = Policy{IsCompacted: true, SegmentMillis: 1000, MaxCompactionLagMillis: time.Hour.Milliseconds()}
	countSegmentsAfter := func(delay time.Duration) int {
		replica.machine.Apply(1, EncodeAppend(encodeBatch(10), now))
		if now = now.Add(delay); replica.machine.PlanCommand(now) != nil {
			replica.machine.Apply(1, replica.machine.PlanCommand(now))
		}
		return len(replica.machine.TakeSnapshot().Files())
	}
	require.Equal(t, 1, countSegmentsAfter(time.Millisecond))
	for count := 1; count <= maxAgeRolledCount+10; count++ {
		require.Equal(t, min(count, maxAgeRolledCount+1), countSegmentsAfter(2*time.Second))
	}
	countSegmentsAfter(time.Hour)
	require.Equal(t, maxAgeRolledCount+2, countSegmentsAfter(0))
}

func TestSegmentSizeSettingYieldsToTheSizeOfThePartition(t *testing.T) {
	machine, policy := newTestReplica(t).machine, Policy{SegmentBytes: 1 << 10}
	require.EqualValues(t, 1<<10, machine.ChooseSegmentBytes(policy))
	machine.Apply(1, EncodeAppend(encodeBatch(3*maxSmallSegmentCount<<10), time.Unix(1000, 0)))
	require.EqualValues(t, 4<<10, machine.ChooseSegmentBytes(policy))
	require.EqualValues(t, MaxSegmentBytes, machine.ChooseSegmentBytes(Policy{SegmentBytes: 1 << 40}))
}

func TestReadOmitsEmptyBatchesUnlessNoOtherPrecedesItsEnd(t *testing.T) {
	machine, now := newTestReplica(t).machine, time.Unix(1000, 0)
	var stored [][]byte
	for offset := range int64(7) {
		machine.Apply(1, EncodeAppend(encodeBatch(200), now))
		batch, err := machine.Read(nil, offset, offset+1, 0, true)
		require.NoError(t, err)
		if stored = append(stored, batch); offset != 3 && offset != 6 {
			stored[offset] = recordbatch.AppendEmpty(nil, offset, offset+1, 1)
		}
	}
	machine.Apply(1, EncodeRoll(now))
	require.NoError(t, machine.Apply(1, EncodeRewriteChunk(RewriteChunk{RewriteID: 1, IsFirst: true, EndOffset: 7, Batches: slices.Concat(stored...)}, now)).Err)
	for _, test := range []struct {
		endOffset           int64
		maxBytes            int
		allowOversizedBatch bool
		expected            [][]byte
	}{
		{7, 1000, false, [][]byte{stored[3], stored[6]}},
		{6, 1000, false, [][]byte{stored[3]}},
		{7, 0, true, [][]byte{stored[3]}},
		{7, len(stored[3]), false, [][]byte{stored[3]}},
		{7, len(stored[3]) - 1, false, nil},
		{3, 1000, false, [][]byte{stored[2]}},
	} {
		for _, read := range []func([]byte, int64, int64, int, bool) ([]byte, error){machine.Read, machine.ReadBuffered} {
			actual, err := read([]byte("prefix"), 0, test.endOffset, test.maxBytes, test.allowOversizedBatch)
			require.NoError(t, err)
			require.Equal(t, append([]byte("prefix"), slices.Concat(test.expected...)...), actual, "%+v", test)
		}
	}
}
