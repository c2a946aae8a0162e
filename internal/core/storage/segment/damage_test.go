package segment

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// requireOnlyDamagedBatchesFail seeks to each batch of valueBytes. The bytes from damageStart to damageEnd are damaged.
func (f *fixture) requireOnlyDamagedBatchesFail(t *testing.T, valueBytes int, damageStart, damageEnd int64) {
	t.Helper()
	batchBytes := int64(len(encodeBatch(valueBytes)))
	for offset := range f.log.GetOffsets().End {
		clear(f.log.cache.cursors[:])
		batches, err := f.readFrom(offset)
		if start := fileHeaderBytes + offset*batchBytes; start < damageEnd && damageStart < start+batchBytes {
			require.ErrorIs(t, err, codec.ErrCorruption, "offset %d, damage at %d", offset, damageStart)
		} else {
			require.NoError(t, err, "offset %d, damage at %d", offset, damageStart)
			require.Equal(t, offset, recordbatch.Header(batches).GetBaseOffset())
		}
	}
}

func TestDamagedByteHidesNoIntactBatch(t *testing.T) {
	const valueBytes = 10
	f := newFixture()
	f.appendBatches(5, valueBytes)
	f.log.Roll()
	f.waitUntilUnbuffered(t)
	for position := range f.log.GetFileBytes() {
		require.NoError(t, f.fileSystem.FlipBit(f.log.files.getPath(fileKey{baseOffset: 0}), position))
		f.requireOnlyDamagedBatchesFail(t, valueBytes, position, position+1)
		require.NoError(t, f.fileSystem.FlipBit(f.log.files.getPath(fileKey{baseOffset: 0}), position))
	}
}

func TestMissingPagesHideNoIntactBatch(t *testing.T) {
	const valueBytes, damageStart = 1000, 20 * vfs.PageBytes
	f := newFixture()
	f.appendBatches(150, valueBytes)
	f.log.Roll()
	f.waitUntilUnbuffered(t)
	path := f.log.files.getPath(fileKey{baseOffset: 0})
	content, err := vfs.ReadFile(f.fileSystem, path)
	require.NoError(t, err)
	require.NoError(t, f.fileSystem.MakeUnreadable(path, damageStart))
	f.requireOnlyDamagedBatchesFail(t, valueBytes, damageStart, damageStart+vfs.PageBytes)

	require.NoError(t, vfs.ReplaceFile(f.fileSystem, path, content[:damageStart]))
	f.requireOnlyDamagedBatchesFail(t, valueBytes, damageStart, f.log.GetFileBytes())
}

func (f *fixture) reopenWithTombstones(t *testing.T, snapshot *Snapshot) {
	f.log.Close()
	require.NoError(t, f.store.LoadTombstones(logDirectory, snapshot.State()))
	f.log = f.store.NewLog(logDirectory)
	require.NoError(t, f.log.Restore(snapshot.State()))
}

func TestLogContinuesAfterItsActiveSegmentWasDiscarded(t *testing.T) {
	source, f := newFixture(), newFixture()
	source.appendBatches(300, 1000)
	source.log.TrimBefore(300)
	f.appendBatches(200, 1000)
	snapshot := f.log.TakeSnapshot()
	require.NoError(t, snapshot.Sync())
	require.NoError(t, f.log.DiscardFiles(source.log.TakeSnapshot().State()))
	require.Less(t, f.fileSystem.CountBytes(logDirectory), int64(maxBlockBytes))

	f.reopenWithTombstones(t, snapshot)
	f.appendBatches(1, 1000)
	_, err := f.readFrom(100)
	require.ErrorIs(t, err, ErrOffsetOutOfRange)
	f.log.TrimBefore(f.log.GetDiscardedOffset())
	offsets := f.log.GetOffsets()
	batches, err := f.readFrom(offsets.Start)
	require.NoError(t, err)
	require.Len(t, batches, int(offsets.End-offsets.Start)*len(encodeBatch(1000)))
	require.NoError(t, f.log.ReadFile(formatFileName(0), 0, make([]byte, f.log.GetFileBytes())))
	require.Zero(t, f.store.GetStats().CorruptionCount)
}

// reopenBeforeTombstone returns a log that ends at offset 200, in a directory with a tombstone at offset 300.
func reopenBeforeTombstone(t *testing.T) *fixture {
	source, f := newFixture(), newFixture()
	source.appendBatches(400, 1000)
	source.log.TrimBefore(400)
	f.appendBatches(200, 1000)
	snapshot := f.log.TakeSnapshot()
	require.NoError(t, snapshot.Sync())
	f.appendBatches(100, 1000)
	f.log.Roll()
	require.NoError(t, f.log.DiscardFiles(source.log.TakeSnapshot().State()))
	f.reopenWithTombstones(t, snapshot)
	return f
}

func TestTombstoneBeyondTheEndDiscardsNoLaterSegment(t *testing.T) {
	f := reopenBeforeTombstone(t)
	f.log.Roll()
	f.appendBatches(150, 1000)
	_, err := f.readFrom(0)
	require.ErrorIs(t, err, ErrOffsetOutOfRange)
	require.EqualValues(t, 200, f.log.GetDiscardedOffset())
}

func TestTombstoneBeyondTheEndDiscardsNoLaterBatchThatIsDamaged(t *testing.T) {
	f := reopenBeforeTombstone(t)
	require.EqualValues(t, 200, f.log.GetDiscardedOffset())
	f.log.TrimBefore(200)
	f.appendBatches(150, 1000)
	snapshot := f.log.TakeSnapshot()
	require.NoError(t, snapshot.Sync())
	require.NoError(t, f.fileSystem.FlipBit(f.log.files.getPath(fileKey{baseOffset: 200}), 500))
	f.reopenWithTombstones(t, snapshot)
	_, err := f.readFrom(200)
	require.ErrorIs(t, err, codec.ErrCorruption)
	require.Zero(t, f.log.GetDiscardedOffset())
}

func TestTombstoneDiscardsNoIntactBatchAfterATransientError(t *testing.T) {
	f := newFixture()
	f.appendBatches(200, 1000)
	require.NoError(t, f.log.TakeSnapshot().Sync())
	f.waitUntilUnbuffered(t)
	require.NoError(t, f.log.files.createTombstone(300)) // as after an archive was extracted over the directory
	f.failOperation(vfstest.OperationRead, syscall.ENOMEM)
	_, err := f.readFrom(0)
	require.ErrorIs(t, err, syscall.ENOMEM)
	require.Zero(t, f.log.GetDiscardedOffset())

	require.ErrorIs(t, f.store.LoadTombstones(logDirectory, f.log.TakeSnapshot().State()), syscall.ENOMEM)
	f.fileSystem.SetFault(nil)
	f.reopenWithTombstones(t, f.log.TakeSnapshot())
	require.Zero(t, f.log.GetDiscardedOffset())
	require.Zero(t, readDiscardedOffset(f.fileSystem, logDirectory))
}

// discardActivePrefix returns a log that has discarded all but the last block of 200 batches, and appended 200 more.
func discardActivePrefix(t *testing.T) *fixture {
	source, f := newFixture(), newFixture()
	source.appendBatches(300, 1000)
	source.log.TrimBefore(300)
	f.appendBatches(200, 1000)
	require.NoError(t, f.log.TakeSnapshot().Sync())
	require.NoError(t, f.log.DiscardFiles(source.log.TakeSnapshot().State()))
	f.appendBatches(200, 1000)
	f.waitUntilUnbuffered(t)
	return f
}

func TestTombstoneHidesNoDamageAfterItsOffset(t *testing.T) {
	readFileFrom := func(position int64) func(*fixture) error {
		return func(f *fixture) error {
			return f.log.ReadFile(formatFileName(0), position, make([]byte, f.log.GetFileBytes()-position))
		}
	}
	for name, read := range map[string]func(*fixture) error{
		"range after the hole":  readFileFrom(300_000),
		"range across the hole": readFileFrom(0),
		"batch": func(f *fixture) error {
			_, err := f.readFrom(399)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := discardActivePrefix(t)
			require.NotErrorIs(t, read(f), codec.ErrCorruption)
			require.NoError(t, f.fileSystem.FlipBit(f.log.files.getPath(fileKey{baseOffset: 0}), f.log.GetFileBytes()-10))
			require.ErrorIs(t, f.log.ReadFile(formatFileName(0), 0, make([]byte, maxBlockBytes)), fs.ErrNotExist)
			require.Zero(t, f.store.GetStats().CorruptionCount)
			require.ErrorIs(t, read(f), codec.ErrCorruption)
			require.Positive(t, f.store.GetStats().CorruptionCount)
		})
	}
}

func TestTimestampSearchFindsTheFirstRecordAfterATombstone(t *testing.T) {
	f := discardActivePrefix(t)
	offset, _, err := f.log.FindOffsetByTime(0)
	require.NoError(t, err)
	require.Equal(t, f.log.GetDiscardedOffset(), offset)
}
