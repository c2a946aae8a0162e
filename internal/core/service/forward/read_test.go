package forward_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestReadReturnsTheLeadersRecordsUnlessTheNodeHasThem(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, value := range []string{"a", "b", "c"} {
			require.NoError(t, f.leader.Append(f.groupID, value).Err)
		}
		records := f.leader.ReadRecords(f.groupID)
		for maxBytes, expected := range map[int][]recordbatchtest.Record{1: records[1:2], 1 << 10: records[1:]} {
			read := f.readOnce(f.outsider, forward.Query{Offset: 1, MaxBytes: maxBytes})
			require.NoError(t, read.Err)
			require.Equal(t, partition.Offsets{End: 3}, read.Offsets)
			actual, err := recordbatchtest.Decode(read.Batches)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}

		read := f.readOnce(f.followers[0], forward.Query{MaxBytes: 1 << 10})
		require.NotNil(t, read.Reader)
		require.Empty(t, read.Batches)
		require.EqualValues(t, 3, read.Offsets.End)

		read = f.readOnce(f.outsider, forward.Query{TimestampMillis: new(records[2].TimestampMillis + 1)})
		require.EqualValues(t, -1, read.FoundOffset)
	})
}

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.readOnce(f.outsider, forward.Query{}).Err)
		f.Fabric.Partition([]string{f.leader.HostName, f.outsider.HostName}, []string{f.followers[0].HostName, f.followers[1].HostName})
		require.Error(t, f.readOnce(f.outsider, forward.Query{}).Err)
	})
}

func TestWatchReportsChangesUntilItIsStopped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		isNotified := false
		startWatch := func() (stop func()) {
			f.Simulator.RunFor(5 * time.Second) // for the maintenance entries that follow a change
			isNotified = false
			stop = f.outsider.Router.Watch([]forward.Read{f.readOnce(f.outsider, forward.Query{})}, func() { isNotified = true })
			f.Simulator.RunFor(10 * time.Second)
			require.False(t, isNotified)
			return stop
		}
		appendValue := func() { require.NoError(t, f.WaitForLeader(f.groupID).Append(f.groupID, "value").Err) }

		startWatch()()
		f.WaitUntil("the leader drops the watch", func() bool { return f.leader.Router.GetStats().ServedBytes == 0 })
		require.Equal(t, 1, f.leader.Router.GetStats().SessionCount)
		appendValue()
		require.False(t, isNotified)

		for _, change := range []func(){appendValue, f.leader.HandOverLeadership, func() { f.WaitForLeader(f.groupID).PowerOff() }} {
			stop := startWatch()
			change()
			f.WaitUntil("the watch reports the change", func() bool { return isNotified })
			stop()
		}
		f.waitUntilStateless()
	})
}

func TestBatchAboveTheLimitIsReturnedOnlyWithAReservation(t *testing.T) {
	f := newFixture(t, 1, 1)
	for _, value := range []string{strings.Repeat("x", forward.MaxReadBytes), "next"} {
		require.NoError(t, f.leader.Append(f.groupID, value).Err)
	}
	withheld := f.readOnce(f.outsider, forward.Query{MaxBytes: 1 << 30})
	require.NoError(t, withheld.Err)
	require.Greater(t, withheld.WithheldBytes, forward.MaxReadBytes)
	require.Nil(t, withheld.Batches)
	require.Len(t, f.readOnce(f.outsider, forward.Query{MaxBytes: 1 << 30, ReservedBytes: withheld.WithheldBytes}).Batches, withheld.WithheldBytes)
}
