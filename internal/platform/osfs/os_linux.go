package osfs

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// getBlockBytes returns the unit of the block counts of volume. Bsize is only the preferred size of a transfer.
func getBlockBytes(volume *unix.Statfs_t) uint64 { return uint64(volume.Frsize) }

func isInMemory(path string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(path, &volume) == nil && volume.Type == unix.TMPFS_MAGIC
}

func (f osFile) Sync() error { return callWithDescriptor(f.File, "fdatasync", unix.Fdatasync) }

func (f osFile) Allocate(sizeBytes int64) error {
	return callWithDescriptor(f.File, "fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, sizeBytes) })
}

func (f osFile) PunchHole(offset, length int64) error {
	return callWithDescriptor(f.File, "fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f osFile) StartWriteback(offset, length int64) error {
	return callWithDescriptor(f.File, "sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
}

func (f osFile) finishWriteback(offset, length int64) error {
	return callWithDescriptor(f.File, "sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	})
}

func (f osFile) DropCache(offset, length int64) { f.adviseKernel(offset, length, unix.FADV_DONTNEED) }

func (f osFile) DisableReadahead() { f.adviseKernel(0, 0, unix.FADV_RANDOM) }

// adviseKernel ignores a failure, which only costs memory or time.
func (f osFile) adviseKernel(offset, length int64, advice int) {
	_ = callWithDescriptor(f.File, "fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, advice) })
}

func (f osFile) ReadDirect(destination []byte, offset int64) (int, error) {
	f.BypassCache()
	readBytes, readErr := f.ReadAt(destination, offset)
	if err := f.setStatusFlags(0); err != nil {
		return 0, err
	}
	if errors.Is(readErr, unix.EINVAL) { // the kernel has refused the alignment
		return f.ReadAt(destination, offset)
	}
	return readBytes, readErr
}

func (f osFile) BypassCache() { _ = f.setStatusFlags(unix.O_DIRECT) }

// WriteAt ends direct I/O if the kernel refuses the alignment.
func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	writtenBytes, err := f.File.WriteAt(data, offset)
	if errors.Is(err, unix.EINVAL) && f.setStatusFlags(0) == nil {
		return f.File.WriteAt(data, offset)
	}
	return writtenBytes, err
}

// WriteParts implements vfs.VectorWriter.
func (f osFile) WriteParts(parts [][]byte, offset int64) (isDirect bool, err error) {
	err = callWithDescriptor(f.File, "pwritev", func(descriptor int) error {
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		if err == nil && flags&unix.O_DIRECT != 0 {
			var writtenBytes int
			writtenBytes, err = unix.Pwritev(descriptor, parts, offset)
			isDirect = int64(writtenBytes) == vfs.SumPartBytes(parts)
		}
		return err
	})
	if isDirect || err != nil && !errors.Is(err, unix.EINVAL) {
		return isDirect, err
	}
	// WriteAt handles a refused alignment, and finds the cause of a short write.
	return false, vfs.WriteEachPart(f, parts, offset)
}

func (f osFile) setStatusFlags(flags int) error {
	return callWithDescriptor(f.File, "fcntl", func(descriptor int) error {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, flags)
		return err
	})
}
