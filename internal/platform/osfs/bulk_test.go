package osfs

import (
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/iowindow"
)

func TestBulkFileTransfersAllBytesInSteps(t *testing.T) {
	fileSystem := NewPacedFS(1)
	defer fileSystem.Close()
	expected := make([]byte, 3*iowindow.UnitBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	file, err := vfs.GetBulkScheduler(fileSystem).GetBulkFS().OpenOrCreate(t.TempDir() + "/segment")
	require.NoError(t, err)
	defer file.Close()

	file.BypassCache()
	writtenBytes, err := file.WriteAt(expected, vfs.PageBytes)
	require.NoError(t, err)
	require.Len(t, expected, writtenBytes)
	require.NoError(t, file.Sync())

	actual := make([]byte, 5*iowindow.UnitBytes)
	readBytes, err := file.ReadDirect(actual, vfs.PageBytes)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, expected, actual[:readBytes])
}

func TestOnlyBulkOperationsWaitForTheWindow(t *testing.T) {
	directory := t.TempDir()
	page := make([]byte, vfs.PageBytes)
	for name, test := range map[string]struct {
		run   func(vfs.FS, vfs.File) error
		waits bool
	}{
		"buffered write": {run: func(_ vfs.FS, file vfs.File) error { return getError(file.WriteAt(page, 0)) }},
		"buffered read":  {run: func(_ vfs.FS, file vfs.File) error { return getError(file.ReadAt(page, 0)) }},
		"direct read":    {waits: true, run: func(_ vfs.FS, file vfs.File) error { return getError(file.ReadDirect(page, 0)) }},
		"sync":           {waits: true, run: func(_ vfs.FS, file vfs.File) error { return file.Sync() }},
		"directory sync": {waits: true, run: func(bulk vfs.FS, _ vfs.File) error { return bulk.SyncDirectory(directory) }},
		"removal":        {waits: true, run: func(bulk vfs.FS, _ vfs.File) error { return bulk.Remove(directory + "/removal") }},
		"direct write of parts": {waits: true, run: func(_ vfs.FS, file vfs.File) error {
			file.BypassCache()
			_, err := vfs.WriteParts(file, [][]byte{page}, 0)
			return err
		}},
		"direct write": {waits: true, run: func(_ vfs.FS, file vfs.File) error {
			file.BypassCache()
			return getError(file.WriteAt(page, 0))
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := NewPacedFS(1)
			defer fileSystem.Close()
			bulk := vfs.GetBulkScheduler(fileSystem).GetBulkFS()
			file, err := bulk.OpenOrCreate(directory + "/" + name)
			require.NoError(t, err)
			defer file.Close()
			require.NoError(t, file.Truncate(vfs.PageBytes))

			result := make(chan error, 1)
			fileSystem.window.RunStep(iowindow.UnitBytes, func(int64) {
				go func() { result <- test.run(bulk, file) }()
				synctest.Wait()
				require.Equal(t, test.waits, len(result) == 0, name)
			})
			require.NoError(t, <-result, name)
		})
	}
}

// manualWriter leaves the completion of its commit to the test.
type manualWriter struct {
	vfs.AsyncWriter
	done vfs.Completion
}

func (w *manualWriter) StartSyncedWrite(_ vfs.File, _ []byte, _ int64, done vfs.Completion) {
	w.done = done
}
func (w *manualWriter) StartOperation(_ func() error, done vfs.Completion) { w.done = done }

// sizeRecordingFile records the size of its last direct read.
type sizeRecordingFile struct {
	vfs.File
	lastReadBytes int
}

func (f *sizeRecordingFile) ReadDirect(destination []byte, _ int64) (int, error) {
	f.lastReadBytes = len(destination)
	return len(destination), nil
}

func TestCommitsOfAnySizeSplitDirectReadsIntoSteps(t *testing.T) {
	for name, startCommit := range map[string]func(vfs.AsyncWriter, vfs.Completion){
		"single write":   func(writer vfs.AsyncWriter, done vfs.Completion) { writer.StartSyncedWrite(nil, nil, 0, done) },
		"several writes": func(writer vfs.AsyncWriter, done vfs.Completion) { writer.StartOperation(nil, done) },
	} {
		synctest.Test(t, func(t *testing.T) {
			window, writer, file := iowindow.New(), &manualWriter{}, &sizeRecordingFile{}
			bulk, buffer := &bulkFile{File: file, window: window}, make([]byte, 4*iowindow.UnitBytes)

			isCommitted := false
			startCommit(newObservedWriter(writer, window), func(time.Duration, error) { isCommitted = true })
			time.Sleep(time.Second)
			require.NoError(t, getError(bulk.ReadDirect(buffer, 0)))
			require.Equal(t, iowindow.UnitBytes, file.lastReadBytes, name)

			writer.done(time.Millisecond, nil)
			require.True(t, isCommitted, name)
			time.Sleep(time.Second)
			require.NoError(t, getError(bulk.ReadDirect(buffer, 0)))
			require.Equal(t, len(buffer), file.lastReadBytes, name)
		})
	}
}

func getError(_ int, err error) error { return err }

func TestBulkFileWritesPartsInStepsAndEndsDirectIOAtAnUnalignedOne(t *testing.T) {
	fileSystem, path := NewPacedFS(1), t.TempDir()+"/segment"
	defer fileSystem.Close()
	const partBytes = iowindow.UnitBytes + 3*vfs.PageBytes
	expected := make([]byte, 6*partBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	parts := slices.Collect(slices.Chunk(expected, partBytes))
	file, err := fileSystem.GetBulkFS().OpenOrCreate(path)
	require.NoError(t, err)
	defer file.Close()

	isDirect, err := vfs.WriteParts(file, parts[:1], 0)
	require.NoError(t, err)
	require.False(t, isDirect, "before BypassCache")
	file.BypassCache()
	isDirect, err = vfs.WriteParts(file, parts[1:4], partBytes)
	require.NoError(t, err)
	require.Equal(t, runtime.GOOS == "linux", isDirect)
	_, err = vfs.WriteParts(file, parts[4:], 4*partBytes)
	require.NoError(t, err)

	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
