package osfs

import (
	"context"
	"io/fs"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/iowindow"
)

// testDevice takes a millisecond for each step. It stands for every file.
type testDevice struct {
	mutex                       sync.Mutex
	queuedBytes, maxQueuedBytes int64
	writtenBytes, unpacedBytes  int64
	err                         error
}

func (d *testDevice) StartWriteback(_, length int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unpacedBytes += length
	return nil
}

func (d *testDevice) finishWriteback(_, length int64) error {
	d.mutex.Lock()
	d.queuedBytes += length
	d.maxQueuedBytes = max(d.maxQueuedBytes, d.queuedBytes)
	d.mutex.Unlock()
	time.Sleep(time.Millisecond)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queuedBytes -= length
	d.writtenBytes += length
	return d.err
}

func (d *testDevice) getWrittenBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.writtenBytes
}

func runWritebackTest(t *testing.T, run func(*testing.T, *writebackQueue, *testDevice)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		queue := newWritebackQueue(iowindow.New())
		ctx, cancel := context.WithCancel(t.Context())
		var worker sync.WaitGroup
		defer worker.Wait()
		defer cancel()
		worker.Go(func() { queue.serveRanges(ctx) })
		run(t, queue, &testDevice{})
	})
}

func congestWindow(window *iowindow.Window) {
	time.Sleep(100 * time.Millisecond)
	window.RecordCommit(50 * time.Millisecond)
}

func TestBurstOfWritebacksReachesTheDeviceOneUnitAtATime(t *testing.T) {
	runWritebackTest(t, func(t *testing.T, queue *writebackQueue, device *testDevice) {
		startTime := time.Now()
		for range 20 {
			require.NoError(t, queue.addRange(&pendingWriteback{file: device}, 1<<20, 2<<20))
		}
		require.Zero(t, time.Since(startTime))
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, &testDevice{maxQueuedBytes: iowindow.UnitBytes, writtenBytes: 20 << 20}, device)
		require.Zero(t, queue.getPendingBytes())
	})
}

func TestCongestionPostponesWritebacksButNoSync(t *testing.T) {
	runWritebackTest(t, func(t *testing.T, queue *writebackQueue, device *testDevice) {
		congestWindow(queue.window)
		synced, closed := &pendingWriteback{file: device}, &pendingWriteback{file: device}
		for _, pending := range []*pendingWriteback{synced, closed, {file: device}} {
			require.NoError(t, queue.addRange(pending, 0, 1<<20))
			require.NoError(t, queue.addRange(pending, 1<<20, 2<<20))
		}
		time.Sleep(500 * time.Millisecond)
		require.Zero(t, device.getWrittenBytes())

		queue.cancelRange(closed)
		require.NoError(t, queue.syncFile(synced, func() error {
			require.EqualValues(t, 2<<20, device.getWrittenBytes())
			return nil
		}))
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, &testDevice{maxQueuedBytes: iowindow.UnitBytes, writtenBytes: 4 << 20}, device)
	})
}

func TestWritersThatOutrunTheWindowBypassIt(t *testing.T) {
	runWritebackTest(t, func(t *testing.T, queue *writebackQueue, device *testDevice) {
		first := &pendingWriteback{file: device}
		congestWindow(queue.window)
		require.NoError(t, queue.addRange(first, 0, maxPostponedBytes-1))
		require.NoError(t, queue.addRange(&pendingWriteback{file: device}, 0, maxPendingBytes))
		require.NoError(t, queue.syncFile(first, func() error { return nil }))
		synctest.Wait()
		require.Equal(t, &testDevice{unpacedBytes: maxPendingBytes}, device)
	})
}

func TestSyncReportsTheErrorOfAnEarlierWriteback(t *testing.T) {
	for cause, expected := range map[error]error{syscall.EIO: errWriteback, syscall.ENOSPC: errWriteback, fs.ErrClosed: nil} {
		runWritebackTest(t, func(t *testing.T, queue *writebackQueue, device *testDevice) {
			device.err = cause
			pending := &pendingWriteback{file: device}
			require.NoError(t, queue.addRange(pending, 0, iowindow.UnitBytes))
			time.Sleep(time.Second)
			err := queue.syncFile(&pendingWriteback{file: device}, func() error { return nil })
			require.ErrorIs(t, err, expected)
			require.False(t, vfs.IsNoSpace(err), "the caller would repeat the sync, which would succeed")
		})
	}
}
