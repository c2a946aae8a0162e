package osfs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/iowindow"
)

// deviceFile is a descriptor on a testDevice. It records the calls that would make the kernel write pages.
type deviceFile struct {
	vfs.File
	*testDevice
	syncedAfterBytes int64
	dropCount        int
}

func (f *deviceFile) StartWriteback(offset, length int64) error {
	return f.testDevice.StartWriteback(offset, length)
}
func (f *deviceFile) DropCache(_, _ int64) { f.dropCount++ }
func (f *deviceFile) Close() error         { return nil }
func (f *deviceFile) Sync() error {
	f.syncedAfterBytes = f.getWrittenBytes()
	return nil
}

func openDeviceFile(t *testing.T, queue *writebackQueue, device *testDevice, path string) (vfs.File, *deviceFile) {
	t.Helper()
	descriptor := &deviceFile{testDevice: device}
	file, err := bulkFS{window: queue.window, writebacks: queue}.openFile(path, func(string) (vfs.File, error) { return descriptor, nil })
	require.NoError(t, err)
	return file, descriptor
}

func TestEveryDescriptorOfAFileRespectsItsPostponedWriteback(t *testing.T) {
	runWritebackTest(t, func(t *testing.T, queue *writebackQueue, device *testDevice) {
		const postponedBytes = 8 << 20
		congestWindow(queue.window)
		writer, _ := openDeviceFile(t, queue, device, "segment")
		require.NoError(t, writer.StartWriteback(0, postponedBytes))
		second, secondDescriptor := openDeviceFile(t, queue, device, "segment")
		unrelated, unrelatedDescriptor := openDeviceFile(t, queue, device, "unrelated")
		for range 2 {
			require.NoError(t, writer.Close())
		}

		second.DropCache(0, postponedBytes)
		unrelated.DropCache(0, postponedBytes)
		require.Zero(t, secondDescriptor.dropCount)
		require.Equal(t, 1, unrelatedDescriptor.dropCount)
		require.NoError(t, second.Sync())
		require.EqualValues(t, postponedBytes, secondDescriptor.syncedAfterBytes)
		require.EqualValues(t, iowindow.UnitBytes, device.maxQueuedBytes)
	})
}

func TestClosingTheLastDescriptorForgetsTheFile(t *testing.T) {
	runWritebackTest(t, func(t *testing.T, queue *writebackQueue, device *testDevice) {
		congestWindow(queue.window)
		file, _ := openDeviceFile(t, queue, device, "segment")
		require.NoError(t, file.StartWriteback(0, 1<<20))
		require.NoError(t, file.Close())
		require.Empty(t, queue.openFiles.byPath)
		require.Zero(t, queue.getPendingBytes())
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.Zero(t, device.getWrittenBytes())
	})
}
