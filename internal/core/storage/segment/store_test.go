package segment

import (
	"fmt"
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestWritesAreCoalescedAndStartWriteback(t *testing.T) {
	f := newFixture()
	counts := f.countOperations(func() {
		for range 1000 {
			f.appendBatches(1, 1000)
			f.simulator.RunFor(200 * time.Microsecond)
			require.Less(t, f.store.GetUnwrittenBytes(), int64(flushThresholdBytes))
		}
	})
	require.Equal(t, 4, counts[vfstest.OperationWrite])
	require.Equal(t, 4, counts[vfstest.OperationWriteback])
	require.Zero(t, counts[vfstest.OperationSync]+counts[vfstest.OperationSyncDirectory])
}

func TestSyncDoesOnlyNecessaryIO(t *testing.T) {
	f := newFixture()
	countSync := func(snapshot *Snapshot) operationCounts {
		return f.countOperations(func() {
			require.NoError(t, snapshot.Sync())
			require.NoError(t, snapshot.DeleteObsoleteFiles())
		})
	}
	require.Empty(t, countSync(f.log.TakeSnapshot()), "empty log")

	f.appendBatches(3, 100)
	first := f.log.TakeSnapshot()
	require.Equal(t, 2, countSync(first)[vfstest.OperationSyncDirectory], "new directory")
	require.Empty(t, countSync(f.log.TakeSnapshot()), "unchanged log")

	f.appendBatches(3, 100)
	require.Empty(t, countSync(first), "earlier snapshot")
	require.Equal(t, operationCounts{vfstest.OperationWrite: 1, vfstest.OperationSync: 1}, countSync(f.log.TakeSnapshot()))

	f.log.Roll()
	f.appendBatches(3, 100)
	require.Equal(t,
		operationCounts{vfstest.OperationCreate: 1, vfstest.OperationWrite: 2, vfstest.OperationSync: 2, vfstest.OperationSyncDirectory: 1},
		countSync(f.log.TakeSnapshot()))
}

func TestIdleLogHoldsNoBufferOrDescriptor(t *testing.T) {
	f := newFixture()
	for _, isSynced := range []bool{true, false, true} {
		f.appendBatches(100, 1000)
		f.waitUntilUnbuffered(t)
		require.Equal(t, f.log.GetFileBytes(), f.fileSystem.CountBytes(logDirectory))
		f.simulator.RunFor(2 * descriptorIdleTimeout)
		require.Equal(t, 1, f.fileSystem.CountOpenFiles(), "the descriptor of unsynced writes stays open")
		if isSynced {
			require.NoError(t, f.log.TakeSnapshot().Sync())
			f.simulator.RunFor(2 * descriptorIdleTimeout)
		} else {
			f.simulator.RunFor(unsyncedIdleTimeout)
		}
		require.Zero(t, f.fileSystem.CountOpenFiles())
		require.Zero(t, f.store.flushers[0].flushes.Len())
	}
}

func TestManyLogsStayWithinNodeBounds(t *testing.T) {
	f := newFixture()
	for _, valueBytes := range []int{8 << 10, flushThresholdBytes / 2} {
		batch := encodeBatch(valueBytes)
		for index := range maxBufferedBytes/valueBytes + 60 {
			f.store.NewLog(fmt.Sprintf("/log-%d-%d", valueBytes, index)).Append(batch, 1, 0)
			require.True(t, f.simulator.RunUntil(time.Millisecond, func() bool { return !f.store.exceedsLimits(f.store.getUsage(), 0) }))
		}
		require.True(t, f.store.exceedsLimits(f.store.getUsage(), 2*limitMarginBytes), "only the excess is flushed early")
	}
	require.Equal(t, defaultMaxOpenFileCount, f.fileSystem.CountOpenFiles())
	f.store.Close()
	f.simulator.RunFor(time.Second)
	require.Zero(t, f.fileSystem.CountOpenFiles())
}

func TestLogsThatAreDueTogetherAreFlushedInSteps(t *testing.T) {
	const logCount = 10 * minStepFlushCount
	f := newFixture()
	for index := range logCount {
		f.store.NewLog(fmt.Sprintf("/log-%d", index)).Append(encodeBatch(100), 1, 0)
	}
	f.simulator.RunFor(flushInterval + 5*flushStepDelay/2)
	require.InDelta(t, 2*minStepFlushCount, f.store.GetStats().WriteCount, minStepFlushCount)
	f.simulator.RunFor(10 * flushStepDelay)
	require.EqualValues(t, logCount, f.store.GetStats().WriteCount)
}

func TestFullDiskRepeatsWritesAtALimitedRate(t *testing.T) {
	const logCount, intervalCount = 4 * maxUnwrittenBytes / flushThresholdBytes, 10
	f := newFixture()
	for index := range logCount {
		f.store.NewLog(fmt.Sprintf("/log-%d", index)).Append(encodeBatch(flushThresholdBytes/2), 1, 0)
	}
	f.fileSystem.LimitCapacity(1)
	counts := f.countOperations(func() { f.simulator.RunFor(intervalCount * flushInterval) })
	require.InEpsilon(t, intervalCount*logCount, counts[vfstest.OperationWrite], 0.25)
}

func TestClosedLogCreatesNoFileAndHoldsNothing(t *testing.T) {
	f := newFixture()
	f.appendBatches(1, 100)
	f.waitUntilUnbuffered(t)
	f.log.Roll()
	f.appendBatches(300, 1000)
	f.log.Close()
	require.NoError(t, f.fileSystem.RemoveAll(logDirectory))

	require.Empty(t, f.countOperations(func() { f.simulator.RunFor(2 * flushInterval) }))
	require.Zero(t, f.fileSystem.CountOpenFiles())
	require.Zero(t, f.store.GetStats().BufferedBytes)
	require.Zero(t, f.store.GetUnwrittenBytes())
	require.Zero(t, f.store.flushers[0].flushes.Len())
	_, err := f.readFrom(0)
	require.ErrorIs(t, err, ErrClosed)
}

func TestSyncAfterCloseIsDurable(t *testing.T) {
	f := newFixture()
	f.appendBatches(3, 100)
	snapshot := f.log.TakeSnapshot()
	f.log.Close()
	f.store.Close()
	f.simulator.RunFor(time.Second)
	require.NoError(t, snapshot.Sync())
	require.Zero(t, f.fileSystem.CountOpenFiles())
	require.Zero(t, f.store.GetUnwrittenBytes())
	f.fileSystem.LosePower(nil)
	require.Equal(t, snapshot.Files()[0].SizeBytes, f.fileSystem.CountBytes(logDirectory))
}

func TestDeleteObsoleteFilesRemovesOnlyEarlierSegments(t *testing.T) {
	f := newFixture()
	f.appendBatches(2, 100) // written, with a cached descriptor
	f.log.Roll()
	f.waitUntilUnbuffered(t)
	f.appendBatches(2, 100) // only in memory
	f.log.Roll()
	f.appendBatches(2, 100)
	for _, name := range []string{formatFileName(1), "1.segment", "other"} {
		require.NoError(t, vfs.ReplaceFile(f.fileSystem, logDirectory+"/"+name, nil))
	}
	f.log.TrimBefore(5)
	require.NoError(t, f.log.TakeSnapshot().DeleteObsoleteFiles())
	require.Zero(t, f.fileSystem.CountOpenFiles())

	f.waitUntilUnbuffered(t)
	names, err := f.fileSystem.List(logDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{formatFileName(4), "1.segment", "other"}, names)
	require.ErrorIs(t, f.log.ReadFile(formatFileName(0), 0, make([]byte, 1)), fs.ErrNotExist)
}

func TestFailedWriteStopsTheNode(t *testing.T) {
	f := newFixture()
	f.appendBatches(1, 100)
	f.failOperation(vfstest.OperationWrite, syscall.EIO)
	require.True(t, f.simulator.RunUntil(2*flushInterval, func() bool { return len(f.failures) > 0 }))
	require.ErrorIs(t, f.failures[0], syscall.EIO)
}

func TestWriteWithoutSpaceIsRepeatedAndStaysReadable(t *testing.T) {
	f := newFixture()
	f.fileSystem.LimitCapacity(150)
	f.appendBatches(3, 100)
	expected, err := f.readFrom(0)
	require.NoError(t, err)
	requireReadable := func() {
		actual, err := f.readFrom(0)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	f.simulator.RunFor(time.Minute)
	require.True(t, vfs.IsNoSpace(f.log.TakeSnapshot().Sync()))
	requireReadable()

	f.fileSystem.LimitCapacity(1 << 20)
	f.waitUntilUnbuffered(t)
	require.NoError(t, f.log.TakeSnapshot().Sync())
	requireReadable()
	require.Empty(t, f.failures)
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	for _, operation := range []vfstest.Operation{vfstest.OperationWrite, vfstest.OperationSync, vfstest.OperationSyncDirectory} {
		f := newFixture()
		f.appendBatches(1, 100)
		f.failOperation(operation, syscall.EIO)
		require.ErrorIs(t, f.log.TakeSnapshot().Sync(), syscall.EIO, operation)
		f.fileSystem.SetFault(nil)
		require.ErrorIs(t, f.log.TakeSnapshot().Sync(), syscall.EIO, operation)
	}
}

func TestRestoreDoesNoIOAndRefusesNewerFormat(t *testing.T) {
	source, f := newFixture(), newFixture()
	source.appendBatches(3, 100)
	source.log.Roll()
	source.appendBatches(3, 100)
	state := source.log.TakeSnapshot().State()
	require.Empty(t, f.countOperations(func() { require.NoError(t, f.log.Restore(state)) }))
	require.Equal(t, Offsets{End: 6}, f.log.GetOffsets())
	state[0] = flaggedLayoutVersion + 1
	require.ErrorIs(t, f.log.Restore(state), vfs.ErrUnsupportedVersion)
}
