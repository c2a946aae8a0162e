package remote_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/service/forward"
)

func TestSequentialReaderWaitsOnlyForItsFirstSegment(t *testing.T) {
	f := newFixture(t, 3)
	f.appendSegments(6)
	f.waitUntilUploaded()
	leader := f.WaitForLeader(f.groupID)
	for offset := int64(0); offset < 60; offset += 2 {
		require.NotEmpty(t, f.readOnce(leader, forward.Query{Offset: offset, MaxBytes: 1200}).Batches)
	}
	stats := leader.Remote.GetStats().Cache
	require.EqualValues(t, 1, stats.MissCount)
	require.EqualValues(t, f.getMachine().GetRetainedBytes(), stats.LoadedBytes)
}
