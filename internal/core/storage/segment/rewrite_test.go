package segment

import (
	"bytes"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// newRolledFixture has three durable rolled segments of 10 records each, which are not in memory.
func newRolledFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture()
	for range 3 {
		f.appendBatches(10, 100)
		f.log.Roll()
	}
	f.storeCheckpoint(t)
	f.waitUntilUnbuffered(t)
	return f
}

func (f *fixture) storeCheckpoint(t *testing.T) *Snapshot {
	t.Helper()
	snapshot := f.log.TakeSnapshot()
	require.NoError(t, snapshot.Sync())
	require.NoError(t, snapshot.DeleteObsoleteFiles())
	return snapshot
}

// encodeShortBatches returns a batch for each offset of the range, which is shorter than those of newRolledFixture.
func encodeShortBatches(baseOffset, endOffset int64) (batches []byte) {
	for offset := baseOffset; offset < endOffset; offset++ {
		batch := recordbatch.Header(encodeBatch(1))
		batch.SetBaseOffset(offset)
		batches = append(batches, batch...)
	}
	return batches
}

func (f *fixture) rewriteRange(t *testing.T, baseOffset, endOffset int64) {
	t.Helper()
	id, _ := f.log.GetLastRewriteID()
	require.NoError(t, f.log.BeginRewrite(id+1, baseOffset, endOffset))
	require.NoError(t, f.log.ExtendRewrite(id+1, encodeShortBatches(baseOffset, endOffset)))
	require.NoError(t, f.log.InstallRewrite(id+1))
}

func (f *fixture) markOldestRemote(t *testing.T) {
	t.Helper()
	require.NoError(t, f.log.MarkRemote(describeUpload(f.log.layout.rolled[0], 1)))
}

// runAtNextOpen runs action while the next read is between its copy of the layout and its file.
func (f *fixture) runAtNextOpen(action func()) {
	f.simulator.RunFor(3 * descriptorIdleTimeout)
	open := f.store.config.FS
	f.store.config.FS = interceptedFS{FS: open, beforeOpen: func() {
		f.store.config.FS = open
		action()
	}}
}

type interceptedFS struct {
	vfs.FS
	beforeOpen func()
}

func (i interceptedFS) Open(path string) (vfs.File, error) {
	i.beforeOpen()
	return i.FS.Open(path)
}

func TestRewriteSurvivesAPowerLossAfterEachStep(t *testing.T) {
	f := newRolledFixture(t)
	last, err := f.readFrom(20)
	require.NoError(t, err)
	for _, step := range []func(*Log) error{
		func(log *Log) error { return log.BeginRewrite(1, 0, 20) },
		func(log *Log) error { return log.ExtendRewrite(1, encodeShortBatches(0, 7)) },
		func(log *Log) error { return log.ExtendRewrite(1, encodeShortBatches(7, 20)) },
		func(log *Log) error { return log.InstallRewrite(1) },
	} {
		require.NoError(t, step(f.log))
		snapshot := f.storeCheckpoint(t)
		f.log.Close()
		f.fileSystem.LosePower(nil)
		f.log = f.store.NewLog(logDirectory)
		require.NoError(t, f.log.Restore(snapshot.State()))
		require.NoError(t, f.log.TakeSnapshot().DeleteObsoleteFiles()) // the unlinks were not durable
		for _, file := range snapshot.Files() {
			require.NoError(t, f.log.ReadFile(file.Name, 0, make([]byte, file.SizeBytes)))
		}
		require.Equal(t, f.fileSystem.CountBytes(logDirectory), f.log.GetFileBytes())
	}
	actual, err := f.readFrom(0)
	require.NoError(t, err)
	require.Equal(t, append(encodeShortBatches(0, 20), last...), actual)
	require.Equal(t, []string{"00000000000000000000-1.segment", formatFileName(20)}, f.listNames(t))
}

func TestRewriteRefusesBatchesThatDoNotContinueIt(t *testing.T) {
	f := newRolledFixture(t)
	require.NoError(t, f.log.BeginRewrite(1, 0, 10))
	require.NoError(t, f.log.ExtendRewrite(1, encodeShortBatches(0, 5)))
	expected := f.log.TakeSnapshot().State()
	require.ErrorIs(t, f.log.ExtendRewrite(1, encodeShortBatches(0, 5)), ErrStaleEdit)
	require.ErrorIs(t, f.log.ExtendRewrite(2, encodeShortBatches(5, 6)), ErrStaleEdit)
	require.ErrorIs(t, f.log.InstallRewrite(1), ErrStaleEdit)
	for _, batches := range [][]byte{encodeShortBatches(5, 11), slices.Concat(encodeShortBatches(5, 6), encodeShortBatches(7, 8)), encodeShortBatches(5, 7)[:100]} {
		require.ErrorIs(t, f.log.ExtendRewrite(1, batches), codec.ErrMalformed)
	}
	require.Equal(t, expected, f.log.TakeSnapshot().State())

	f.log.TrimBefore(10)
	require.ErrorIs(t, f.log.ExtendRewrite(1, encodeShortBatches(5, 10)), ErrStaleEdit)
	f.storeCheckpoint(t)
	require.Equal(t, []string{formatFileName(10), formatFileName(20)}, f.listNames(t))
}

func TestCursorIntoAReplacedFileIsNotUsed(t *testing.T) {
	f := newRolledFixture(t)
	_, err := f.log.Read(nil, 0, 5, 1<<20, true)
	require.NoError(t, err)
	f.rewriteRange(t, 0, 30)
	actual, err := f.readFrom(5)
	require.NoError(t, err)
	require.Equal(t, encodeShortBatches(5, 30), actual)
}

func TestReadThatRacesAReplacementIsRepeated(t *testing.T) {
	f := newRolledFixture(t)
	replaceAll := func() {
		f.rewriteRange(t, 0, 30)
		f.storeCheckpoint(t)
	}
	f.runAtNextOpen(replaceAll)
	actual, err := f.readFrom(15)
	require.NoError(t, err)
	require.Equal(t, encodeShortBatches(15, 30), actual)

	f.runAtNextOpen(replaceAll)
	offset, _, err := f.log.FindOffsetByTime(0)
	require.NoError(t, err)
	require.Zero(t, offset)

	f.runAtNextOpen(replaceAll)
	require.ErrorIs(t, f.log.ReadFile(fileKey{0, 2}.formatName(), 0, make([]byte, 100)), fs.ErrNotExist)
	require.Zero(t, f.store.GetStats().CorruptionCount)
}

func TestReadThatRacesAnUploadSkipsNoRecord(t *testing.T) {
	for name, read := range map[string]func(*fixture) error{
		"read":   func(f *fixture) error { _, err := f.readFrom(0); return err },
		"search": func(f *fixture) error { _, _, err := f.log.FindOffsetByTime(0); return err },
	} {
		f := newRolledFixture(t)
		f.runAtNextOpen(func() {
			f.markOldestRemote(t)
			f.storeCheckpoint(t)
		})
		require.ErrorIs(t, read(f), errcode.ErrUnavailable, name)
		require.Zero(t, f.store.GetStats().CorruptionCount, name)
	}
}

func TestFailedCheckpointKeepsReplacedAndUploadedFiles(t *testing.T) {
	f := newRolledFixture(t)
	f.log.TrimBefore(10)
	f.markOldestRemote(t)
	f.rewriteRange(t, 20, 30)
	f.failOperation(vfstest.OperationWrite, vfs.NewNoSpaceError(logDirectory))
	snapshot := f.log.TakeSnapshot()
	require.Error(t, snapshot.Sync())
	require.NoError(t, snapshot.DeleteObsoleteFiles())
	require.Equal(t, []string{formatTombstoneName(10), formatFileName(10), fileKey{20, 1}.formatName(), formatFileName(20)}, f.listNames(t))

	f.fileSystem.SetFault(nil)
	f.storeCheckpoint(t)
	require.Equal(t, []string{fileKey{20, 1}.formatName()}, f.listNames(t))
}

func TestDiscardForALaterStateKeepsItsRemoteRecords(t *testing.T) {
	f, later := newRolledFixture(t), newRolledFixture(t)
	later.log.TrimBefore(10)
	later.markOldestRemote(t)
	require.NoError(t, f.log.DiscardFiles(later.log.TakeSnapshot().State()))
	require.EqualValues(t, 10, f.log.GetDiscardedOffset())
	require.Equal(t, []string{formatTombstoneName(10), formatFileName(10), formatFileName(20)}, f.listNames(t))
}

func TestRemoteSegmentsCountAsRetainedButNotAsLocal(t *testing.T) {
	f := newRolledFixture(t)
	retainedBytes, batchBytes := f.log.GetRetainedBytes(), int64(10*len(encodeBatch(100)))
	f.markOldestRemote(t)
	f.markOldestRemote(t)
	f.log.TrimBefore(5)
	require.NoError(t, f.log.FreeExpiredBytes())
	require.Len(t, f.storeCheckpoint(t).Files(), 1)
	require.Equal(t, retainedBytes, f.log.GetRetainedBytes())
	require.Equal(t, f.fileSystem.CountBytes(logDirectory), f.log.GetFileBytes())
	require.EqualValues(t, 20, f.log.GetLocalStartOffset())
	require.EqualValues(t, 10, f.log.FindOffsetBySize(2*batchBytes, 0))
	require.ErrorIs(t, f.log.RepairFile(formatFileName(0), 0, encodeFileHeader(0)), fs.ErrNotExist)
}

func TestFilesOfALaterStateOutliveACheckpoint(t *testing.T) {
	f := newRolledFixture(t)
	f.rewriteRange(t, 0, 10)
	copied := []string{fileKey{10, 2}.formatName(), formatFileName(30)}
	for _, name := range append(copied, fileKey{10, 1}.formatName(), formatFileName(15)) {
		require.NoError(t, vfs.ReplaceFile(f.fileSystem, logDirectory+"/"+name, bytes.Repeat([]byte{1}, 10)))
	}
	f.storeCheckpoint(t)
	require.ElementsMatch(t, append(copied, fileKey{0, 1}.formatName(), formatFileName(10), formatFileName(20)), f.listNames(t))
}
