package remote_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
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

func TestLargeBatchesOfChangingSizesAreReadWholeAndLoadedAboutOnce(t *testing.T) {
	f := newFixture(t, 3)
	var values []string
	for _, sizeKiB := range slices.Concat(slices.Repeat([]int{170}, 8), []int{70, 70, 200, 1, 290, 66, 1, 1, 140, 90, 250}) {
		values = append(values, strings.Repeat(formatValue(int64(len(values))), sizeKiB<<10/valueBytes))
		require.NoError(t, f.WaitForLeader(f.groupID).Append(f.groupID, values[len(values)-1]).Err)
	}
	f.waitUntilUploaded()
	var actual []string
	for len(actual) < len(values) {
		records, err := recordbatchtest.Decode(f.readWithRetries(forward.Query{Offset: int64(len(actual)), MaxBytes: 300 << 10}).Batches)
		require.NoError(t, err)
		for _, record := range records {
			actual = append(actual, string(record.Value))
		}
		if len(actual) == 6 { // the cache is smaller than a batch, so it cannot keep the partial one of each read
			require.Less(t, f.WaitForLeader(f.groupID).Remote.GetStats().Cache.LoadedBytes, uint64(7.5*(170<<10)))
		}
	}
	require.Equal(t, values, actual)
}
