package history

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newWrite returns an operation that takes from startTime to startTime+5.
func newWrite(kind Kind, startTime time.Duration, value Value, outcome Outcome, offset int64) *Operation {
	return &Operation{Kind: kind, Client: string(kind), StartTime: startTime, EndTime: startTime + 5, Outcome: outcome, Value: value, Offset: offset}
}

// newRead returns a successful operation that takes from startTime to startTime+5, with
// values at consecutive offsets.
func newRead(kind Kind, startTime time.Duration, highWatermark, offset int64, values ...Value) *Operation {
	read := newWrite(kind, startTime, 0, OutcomeOK, offset)
	read.HighWatermark = highWatermark
	for index, value := range values {
		read.Records = append(read.Records, Record{Offset: offset + int64(index), Value: value})
	}
	return read
}

func TestFindAnomalies(t *testing.T) {
	type operations = []*Operation
	// Every history starts with the acknowledgement of value 1 at offset 0 and time 5.
	acknowledged, unknown := newWrite(KindProduce, 10, 2, OutcomeOK, 1), newWrite(KindProduce, 10, 2, OutcomeUnknown, 0)
	otherPartition := newWrite(KindProduce, 10, 2, OutcomeUnknown, 0)
	otherPartition.Partition = 1
	for name, test := range map[string]struct {
		operations  operations
		finalValues []Value
		expected    AnomalyKind
	}{
		"unknown write is absent":  {operations{unknown}, []Value{1}, ""},
		"unknown write is present": {operations{unknown}, []Value{1, 2}, ""},
		"unknown write commits after its timeout": {
			operations{unknown, newRead(KindListOffsets, 20, 1, 0), newWrite(KindProduce, 30, 3, OutcomeOK, 1)}, []Value{1, 3, 2}, "",
		},
		"refused write is absent":        {operations{newWrite(KindProduce, 10, 2, OutcomeRefused, 0)}, []Value{1}, ""},
		"read misses a concurrent write": {operations{acknowledged, newRead(KindFetch, 15, 1, 0, 1)}, []Value{1, 2}, ""},
		"read sees a concurrent write":   {operations{acknowledged, newRead(KindFetch, 6, 2, 0, 1, 2)}, []Value{1, 2}, ""},
		"concurrent writes in any order": {operations{unknown, newWrite(KindProduce, 8, 3, OutcomeOK, 2)}, []Value{1, 2, 3}, ""},
		"refused read has no result":     {operations{newWrite(KindFetch, 10, 0, OutcomeRefused, 0)}, []Value{1}, ""},

		"lost last write":   {operations{acknowledged}, []Value{1}, LostWrite},
		"lost whole log":    {nil, nil, LostWrite},
		"overwritten write": {operations{acknowledged, newWrite(KindProduce, 11, 3, OutcomeOK, 1)}, []Value{1, 3}, LostWrite},
		"moved write":       {operations{acknowledged, newWrite(KindProduce, 11, 3, OutcomeUnknown, 0)}, []Value{1, 3, 2}, WrongOffset},

		"retry appended twice":     {nil, []Value{1, 1}, Duplicate},
		"consumer repeats offset":  {operations{newRead(KindPoll, 10, 1, 0, 1), newRead(KindPoll, 20, 1, 0, 1)}, []Value{1}, Duplicate},
		"consumer skips offset":    {operations{acknowledged, newRead(KindPoll, 20, 2, 1, 2)}, []Value{1, 2}, OffsetGap},
		"final log skips offset":   {operations{unknown, newRead(KindFinalRead, 200, 3, 2, 2)}, []Value{1}, OffsetGap},
		"refused write is present": {operations{newWrite(KindProduce, 10, 2, OutcomeRefused, 0)}, []Value{1, 2}, RefusedWrite},
		"corrupt record":           {nil, []Value{1, 0}, UnknownRecord},
		"wrong partition":          {operations{otherPartition}, []Value{1, 2}, UnknownRecord},
		"non-retriable error":      {operations{newWrite(KindAppend, 10, 2, OutcomeFailed, 0)}, []Value{1}, ClientError},

		"pipelined appends out of order": {
			operations{newWrite(KindAppend, 10, 2, OutcomeOK, 2), newWrite(KindAppend, 11, 3, OutcomeOK, 1)}, []Value{1, 3, 2}, Reordering,
		},
		"write ahead of an acknowledged one": {
			operations{newWrite(KindAppend, 10, 2, OutcomeOK, 2), newWrite(KindProduce, 20, 3, OutcomeOK, 1)}, []Value{1, 3, 2}, Reordering,
		},
		"record read before it was sent": {operations{acknowledged, newRead(KindFetch, 1, 2, 1, 2)}, []Value{1, 2}, Reordering},

		"fetched record is replaced": {
			operations{unknown, newWrite(KindProduce, 10, 3, OutcomeUnknown, 0), newRead(KindFetch, 20, 2, 1, 3)}, []Value{1, 2}, AbortedRead,
		},
		"polled record is truncated":      {operations{unknown, newRead(KindPoll, 20, 2, 0, 1, 2)}, []Value{1}, AbortedRead},
		"high watermark beyond final log": {operations{newRead(KindListOffsets, 20, 2, 0)}, []Value{1}, AbortedRead},
		"record beyond high watermark":    {operations{unknown, newRead(KindFetch, 20, 1, 0, 1, 2)}, []Value{1, 2}, AbortedRead},

		"fetch misses an acknowledged write": {operations{acknowledged, newRead(KindFetch, 16, 1, 0, 1)}, []Value{1, 2}, StaleRead},
		"latest offset decreases": {
			operations{unknown, newRead(KindListOffsets, 30, 1, 0), newRead(KindListOffsets, 20, 2, 0)}, []Value{1, 2}, StaleRead,
		},
		"latest offset misses a polled record": {
			operations{unknown, newRead(KindPoll, 20, 2, 0, 1, 2), newRead(KindListOffsets, 30, 1, 0)}, []Value{1, 2}, StaleRead,
		},
	} {
		t.Run(name, func(t *testing.T) {
			common := operations{newWrite(KindAppend, 0, 1, OutcomeOK, 0), newRead(KindFinalRead, 100, int64(len(test.finalValues)), 0, test.finalValues...)}
			anomalies := FindAnomalies(slices.Concat(common, test.operations))
			require.Equal(t, test.expected == "", len(anomalies) == 0, "anomalies: %v", anomalies)
			for _, actual := range anomalies {
				require.Equal(t, test.expected, actual.Kind, actual.Description)
			}
		})
	}
}

func TestRecordedHistoryIsReadBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	recorder, err := NewRecorder(path)
	require.NoError(t, err)
	expected := newRead(KindFetch, recorder.GetTime(), 9, 7, 1, 2)
	recorder.RecordOperation(*expected)
	require.NoError(t, recorder.Close())

	actual, err := ReadFile(path)
	require.NoError(t, err)
	require.Len(t, actual, 1)
	require.GreaterOrEqual(t, actual[0].EndTime, expected.StartTime)
	expected.EndTime = actual[0].EndTime
	require.Equal(t, expected, actual[0])
}
