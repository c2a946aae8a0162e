package vfs

import "golang.org/x/sys/unix"

func (f osFile) Sync() error { return callWithDescriptor(f.File, "fdatasync", unix.Fdatasync) }

func (f osFile) StartWriteback(offset, length int64) error {
	return callWithDescriptor(f.File, "sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
}

func (f osFile) DropCache(offset, length int64) {
	// A failure only leaves the pages cached.
	_ = callWithDescriptor(f.File, "fadvise", func(descriptor int) error {
		return unix.Fadvise(descriptor, offset, length, unix.FADV_DONTNEED)
	})
}
