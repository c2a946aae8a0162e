package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

func appendValue(log *entryLog, kind EntryKind, value any) Position {
	log.appendEntry(Entry{Index: log.getLastIndex() + 1, Term: 2, Kind: kind, Data: codec.Marshal(value)})
	return log.getLastPosition()
}

func TestRecoveryTableKeepsOnlyTheLastRecoveryOfEachMember(t *testing.T) {
	log := newEntryLog(NewInitialCheckpoint([]identity.Member{{ReplicaID: 1}}))
	for learnerID := identity.ReplicaID(2); learnerID < 100; learnerID++ {
		appendValue(&log, EntryConfiguration, Configuration{
			Voters: []identity.Member{{ReplicaID: 1}}, Learners: []identity.Member{{ReplicaID: learnerID}},
		})
		position := appendValue(&log, EntryRecovery, []Recovery{{ReplicaID: 1, ExemptBootID: 7}, {ReplicaID: learnerID}})
		expected := []Recovery{{ReplicaID: 1, ExemptBootID: 7, Position: position}, {ReplicaID: learnerID, Position: position}}

		checkpoint := log.buildCheckpoint(position.Index)
		require.EqualValues(t, expected, newEntryLog(checkpoint).recoveries)
		log.compactThrough(position.Index)
		require.EqualValues(t, expected, log.recoveries)
	}
}

func TestTruncationRevertsARecovery(t *testing.T) {
	log := newEntryLog(NewInitialCheckpoint([]identity.Member{{ReplicaID: 1}}))
	committed := appendValue(&log, EntryRecovery, []Recovery{{ReplicaID: 1}})
	appendValue(&log, EntryRecovery, []Recovery{{ReplicaID: 1, ExemptBootID: 7}})
	expected := []Recovery{{ReplicaID: 1, Position: committed}}

	require.Equal(t, expected, log.buildCheckpoint(committed.Index).Recoveries)
	log.compactThrough(committed.Index)
	require.Len(t, log.recoveries, 2)
	log.truncateAfter(committed.Index)
	require.EqualValues(t, expected, log.recoveries)
}
