package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogThatIsNeverEmptyReleasesTheArraysOfABurst(t *testing.T) {
	log := newEntryLog(Checkpoint{})
	appendAndCompact := func(entryCount int) {
		for range entryCount {
			log.appendEntry(Entry{Index: log.getLastIndex() + 1, Term: 1, Kind: EntryNoOp})
		}
		log.compactThrough(log.getLastIndex() - 1)
	}

	appendAndCompact(10_000)
	appendAndCompact(2)

	require.Equal(t, []Entry{{Index: 10_002, Term: 1, Kind: EntryNoOp}}, log.entries)
	require.Less(t, max(cap(log.entries), cap(log.startOffsets)), 100)
}
