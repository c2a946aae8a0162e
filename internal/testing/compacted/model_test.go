package compacted

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

var appendTime = time.Unix(1000, 0)

// newModel has a=1, a=2, b=1, a tombstone for b, and a record without a key.
func newModel() (*Model, func(offsets ...int) []recordbatchtest.Record) {
	records := []recordbatchtest.Record{
		{Key: []byte("a"), Value: []byte("1")},
		{Key: []byte("a"), Value: []byte("2")},
		{Key: []byte("b"), Value: []byte("1")},
		{Key: []byte("b")},
		{Value: []byte("1")},
	}
	for index := range records {
		records[index].Offset = int64(index)
	}
	var model Model
	model.AddRecords(records, appendTime)
	return &model, func(offsets ...int) (selected []recordbatchtest.Record) {
		for _, offset := range offsets {
			selected = append(selected, records[offset])
		}
		return selected
	}
}

func newRules(age time.Duration) Rules {
	return Rules{Now: appendTime.Add(age), EndOffset: 5, MinLag: time.Second, DeleteRetention: time.Minute}
}

func TestForbiddenRemovalsAreReported(t *testing.T) {
	for expected, test := range map[string]struct {
		offsets []int
		rules   Rules
	}{
		"supersedes it":       {[]int{0, 2, 3, 4}, newRules(time.Hour)},
		"its key returns":     {[]int{1, 2, 4}, newRules(time.Hour)},
		"first record of its": {[]int{1, 4}, newRules(time.Hour)},
		"has no key":          {[]int{1, 3}, newRules(time.Hour)},
		"protect it":          {[]int{1, 3, 4}, newRules(time.Millisecond)},
		"before offset 1":     {[]int{1, 2, 3, 4}, Rules{Now: appendTime, EndOffset: 1}},
		"out of order":        {[]int{1, 3, 4, 4}, newRules(time.Hour)},
	} {
		model, selectRecords := newModel()
		require.ErrorContains(t, model.CheckRewrite(0, 5, selectRecords(test.offsets...), test.rules), expected)
	}
}

func TestTombstoneExpiresAfterItsValueAndNothingReturns(t *testing.T) {
	model, selectRecords := newModel()
	require.NoError(t, model.CheckRewrite(0, 5, selectRecords(1, 3, 4), newRules(time.Hour)))
	require.Error(t, model.FindRemovable())
	require.NoError(t, model.CheckRewrite(0, 5, selectRecords(1, 4), newRules(time.Hour+time.Minute)))
	require.NoError(t, model.FindRemovable())
	require.NoError(t, model.CheckTable(selectRecords(1, 4)))
	require.Error(t, model.CheckTable(selectRecords(1, 2, 4)))
	require.ErrorContains(t, model.CheckRewrite(0, 5, selectRecords(0, 1, 4), newRules(2*time.Hour)), "has returned")

	changed := selectRecords(1, 4)
	changed[0].TimestampMillis++
	require.ErrorContains(t, model.CheckRewrite(0, 5, changed, newRules(2*time.Hour)), "offset 1: expected")
}
