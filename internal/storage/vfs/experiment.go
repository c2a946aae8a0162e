package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// WritesOnce keeps payloads in the WAL. Such a node can neither restart nor free space.
var WritesOnce = os.Getenv("X_ONCE") == "1"

// Allocate reserves the first sizeBytes of file without writing them.
func Allocate(file File, sizeBytes int64) error {
	return callWithDescriptor(file.(osFile).File, "fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, sizeBytes) })
}

// Prefetch starts to read a byte range into the page cache.
func Prefetch(file *os.File, offset, length int64) {
	_ = callWithDescriptor(file, "fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, unix.FADV_WILLNEED) })
}
