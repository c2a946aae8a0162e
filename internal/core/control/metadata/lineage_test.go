package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func (f *fixture) newCommitLineage(id identity.LineageID) Operation {
	node, _ := f.GetNode(1)
	return Operation{CommitLineage: &CommitLineage{NodeID: 1, LineageID: id, PreviousID: node.GetLineageID()}}
}

func TestDelayedLineageCommitSupersedesNoSuccessor(t *testing.T) {
	f := newFixture(t, 1)
	delayed := f.newCommitLineage(7)
	f.requireUnchanged(f.mustApply(f.newCommitLineage(8)), nil)
	f.requireRefused(delayed, ErrStale)
}

func TestLineageCommitMakesNoPlanStale(t *testing.T) {
	f := newFixture(t, 1)
	planned := f.NewCommand(Operation{SetAddresses: &SetAddresses{NodeID: 1}})
	f.mustApply(f.newCommitLineage(7))
	require.NoError(t, f.commitCommand(planned))
}

func TestViewExcludesOnlyTheLineageCommitsOfAnotherHistory(t *testing.T) {
	original, duplicate := newFixture(t, 1), newFixture(t, 1)
	duplicate.mustApply(duplicate.newCommitLineage(100))
	foreign := duplicate.FindLastLineageCommit()
	require.False(t, original.ExcludesLineageCommit(foreign), "the view has not reached the version of the commit")

	var commits []identity.LineageCommit
	for id := range identity.LineageID(2 * MaxLineageCount) {
		original.mustApply(original.newCommitLineage(id + 1))
		commits = append(commits, original.FindLastLineageCommit())
		require.Equal(t, id < MaxLineageCount, original.ExcludesLineageCommit(foreign))
		for _, commit := range commits {
			require.False(t, original.ExcludesLineageCommit(commit))
		}
	}
	node, _ := original.GetNode(1)
	require.Equal(t, commits[MaxLineageCount:], node.Lineages)
}
