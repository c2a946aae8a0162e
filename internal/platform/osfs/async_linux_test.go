package osfs

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

type countingWriter struct {
	vfs.AsyncWriter
	writeCount int
}

func (w *countingWriter) StartSyncedWrite(file vfs.File, data []byte, offset int64, done vfs.Completion) {
	w.writeCount++
	w.AsyncWriter.StartSyncedWrite(file, data, offset, done)
}

type asyncFixture struct {
	loop     *eventloop.Loop
	writer   vfs.AsyncWriter
	fallback countingWriter
	file     vfs.File
}

func newAsyncFixture(t *testing.T, path string) *asyncFixture {
	loop, err := eventloop.New()
	require.NoError(t, err)
	f := &asyncFixture{loop: loop}
	f.fallback.AsyncWriter = vfs.NewQueueWriter(loop, ossched.System{}.NewQueue("writer"))
	f.writer = FS.NewAsyncWriter(loop, &f.fallback)
	f.file, err = FS.OpenOrCreate(path)
	require.NoError(t, err)
	return f
}

func (f *asyncFixture) close() {
	f.loop.Close()
	f.writer.Close()
	f.file.Close()
}

func (f *asyncFixture) writeSynced(t *testing.T, data []byte, offset int64) error {
	serviceTime, err := sched.Await(t.Context(), f.loop, func(done func(time.Duration, error)) {
		f.writer.StartSyncedWrite(f.file, data, offset, done)
	})
	require.Positive(t, serviceTime)
	return err
}

func requireContent(t *testing.T, path string, expected []byte) {
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestAsyncWritesNeedNoGoroutineAndBlockNoCollection(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "file"), make([]byte, 20*vfs.PageBytes)
	f := newAsyncFixture(t, path)
	defer f.close()
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	f.file.BypassCache()
	for offset := 0; offset < len(expected); offset += vfs.PageBytes {
		require.NoError(t, f.writeSynced(t, expected[offset:][:vfs.PageBytes], int64(offset)))
		runtime.GC()
	}
	requireContent(t, path, expected)
	require.Zero(t, f.fallback.writeCount)
}

func TestUnalignedAsyncWriteSucceeds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	f := newAsyncFixture(t, path)
	defer f.close()
	f.file.BypassCache()
	require.NoError(t, f.writeSynced(t, []byte("abc"), 1))
	requireContent(t, path, []byte("\x00abc"))
}

func TestAsyncWriteReportsFullDisk(t *testing.T) {
	f := newAsyncFixture(t, "/dev/full")
	defer f.close()
	require.True(t, vfs.IsNoSpace(f.writeSynced(t, []byte("abc"), 0)))
}

func TestAsyncWriteReportsFailedSync(t *testing.T) {
	f := newAsyncFixture(t, os.DevNull)
	defer f.close()
	err := f.writeSynced(t, []byte("abc"), 0)
	require.ErrorIs(t, err, unix.EINVAL)
	require.ErrorContains(t, err, "fdatasync")
}

func TestCloseCompletesTheRunningAsyncWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	f := newAsyncFixture(t, path)
	f.loop.Close()
	var results []error
	f.writer.StartSyncedWrite(f.file, []byte("abc"), 0, func(_ time.Duration, err error) { results = append(results, err) })
	f.close()
	require.Equal(t, []error{nil}, results)
	requireContent(t, path, []byte("abc"))
}
