package remote_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/data/partition"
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

func TestPrefetchSpansSeveralSmallSegments(t *testing.T) {
	f := newFixture(t, 3)
	for range 20 {
		require.NoError(t, f.WaitForLeader(f.groupID).Append(f.groupID, formatValue(0)).Err)
		f.propose(partition.EncodeRoll(f.Simulator.Now()))
	}
	f.waitUntilUploaded()
	leader := f.WaitForLeader(f.groupID)
	require.NotEmpty(t, f.readOnce(leader, forward.Query{MaxBytes: 1}).Batches)
	f.Simulator.RunFor(time.Second)
	require.InDelta(t, 8*testLimits.ChunkBytes, leader.Remote.GetStats().Cache.LoadedBytes, 2*float64(testLimits.ChunkBytes))
}
