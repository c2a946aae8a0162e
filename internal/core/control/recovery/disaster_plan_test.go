package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestBestSurvivorHasEveryCommittedEntry(t *testing.T) {
	newReplica := func(committed, last raft.Position) Replica {
		return Replica{Log: raft.LogSummary{Committed: committed, Last: last}}
	}
	// The leader of term 4 has committed entry 5 of term 2, so the entry of term 3 is void.
	committed := newReplica(raft.Position{Index: 5, Term: 2}, raft.Position{Index: 5, Term: 2})
	displaced := newReplica(raft.Position{Index: 4, Term: 1}, raft.Position{Index: 5, Term: 3})
	longer := newReplica(raft.Position{Index: 4, Term: 1}, raft.Position{Index: 6, Term: 2})

	require.Equal(t, []Replica{committed, displaced}, chooseSurvivors([]Replica{displaced, committed}))
	require.Equal(t, []Replica{longer, committed}, chooseSurvivors([]Replica{committed, {}, longer, committed}))
	require.Empty(t, chooseSurvivors([]Replica{{}}))
}
