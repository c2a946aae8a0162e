package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommittedOffsetsMustBeLinearizable(t *testing.T) {
	newCommit := func(value Value, startTime, endTime time.Duration, outcome Outcome) *Operation {
		return &Operation{Kind: KindOffsetCommit, Value: value, StartTime: startTime, EndTime: endTime, Outcome: outcome}
	}
	newFetch := func(value Value, startTime, endTime time.Duration) *Operation {
		return &Operation{Kind: KindOffsetFetch, Value: value, StartTime: startTime, EndTime: endTime, Outcome: OutcomeOK}
	}
	first, second, unknown := newCommit(1, 1, 2, OutcomeOK), newCommit(2, 3, 10, OutcomeOK), newCommit(1, 1, 2, OutcomeUnknown)
	for name, test := range map[string]struct {
		operations []*Operation
		expected   []AnomalyKind
	}{
		"fetches during a commit":     {[]*Operation{newFetch(0, 0, 1), first, second, newFetch(1, 4, 5), newFetch(2, 6, 7)}, nil},
		"late effect after timeout":   {[]*Operation{unknown, newFetch(0, 3, 4), newFetch(1, 5, 6)}, nil},
		"late effect before a commit": {[]*Operation{unknown, second, newFetch(1, 4, 5), newFetch(2, 11, 12)}, nil},
		"late effect after a commit":  {[]*Operation{unknown, second, newFetch(2, 11, 12), newFetch(1, 13, 14)}, []AnomalyKind{LateCommit}},
		"timeout during a commit":     {[]*Operation{newCommit(1, 1, 4, OutcomeUnknown), second, newFetch(1, 13, 14)}, nil},
		"lost first commit":           {[]*Operation{first, newFetch(0, 3, 4)}, []AnomalyKind{StaleOffset}},
		"lost later commit":           {[]*Operation{first, second, newFetch(1, 11, 12)}, []AnomalyKind{StaleOffset}},
		"regression during a commit":  {[]*Operation{first, second, newFetch(2, 4, 5), newFetch(1, 6, 7)}, []AnomalyKind{StaleOffset}},
		"commit applied twice":        {[]*Operation{unknown, newFetch(1, 1, 2), second, newFetch(1, 11, 12)}, []AnomalyKind{LateCommit, StaleOffset}},
		"refused commit":              {[]*Operation{newCommit(1, 1, 2, OutcomeRefused), newFetch(1, 3, 4)}, []AnomalyKind{UnknownOffset}},
		"future commit":               {[]*Operation{newFetch(2, 1, 2), second}, []AnomalyKind{UnknownOffset}},
	} {
		var actual []AnomalyKind
		for _, anomaly := range FindAnomalies(test.operations) {
			actual = append(actual, anomaly.Kind)
		}
		require.Equal(t, test.expected, actual, name)
	}
}
