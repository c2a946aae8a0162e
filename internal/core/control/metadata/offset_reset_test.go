package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

func TestHistoryOfAForkMarksItsOffsetResetsInEveryVersion(t *testing.T) {
	f := newFixture(t, 3)
	group, token := f.createPartition(1, 2, 3), identity.Token{1, 2, 3}
	for _, number := range []version.Number{version.V3, version.V4} {
		forked := f.Fork(f.ClusterID.DeriveFork("restore"))
		forked.ClusterVersion = number
		started := forked.StartHistory(1, nil, token)
		decoded, err := DecodeView(started.StartHistory(1, nil, token).Encode())
		require.NoError(t, err)
		for _, view := range []*View{started, decoded} {
			require.True(t, view.NeedsOffsetReset(group.ID))
			require.Equal(t, number == version.V4, view.History.ResetsOffsets)
			require.Equal(t, number == version.V4, view.History.Token == token)
		}
	}
	require.False(t, f.StartHistory(1, nil, token).NeedsOffsetReset(group.ID))
}
