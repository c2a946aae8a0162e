// Package vfs is the interface through which a node reaches its disks.
//
// The durability rules are those of POSIX. The content and size of a file are
// durable after File.Sync. The creation, renaming or removal of a name is durable
// after FS.SyncDirectory of its parent. A power loss may keep any subset of the
// other changes, sector by sector. Package vfstest implements these rules in memory.
package vfs

import (
	"errors"
	"io"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// PageBytes is the unit of the page cache and of direct writes.
const PageBytes = 4 << 10

// ErrLocked means that another holder has the lock on a file.
var ErrLocked = errors.New("file is locked by another process")

// FS is a file system. It is safe for concurrent use. Its errors name the path and
// wrap the sentinels of package io/fs, such as fs.ErrNotExist.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenOrCreate is like Open, but creates a missing file. It never truncates.
	OpenOrCreate(path string) (File, error)
	// Rename atomically moves oldPath to newPath, replacing a file of that name.
	Rename(oldPath, newPath string) error
	// Remove unlinks a file or an empty directory. Open files stay open, but may shrink.
	Remove(path string) error
	// RemoveAll unlinks path and everything below it. A missing path is no error.
	RemoveAll(path string) error
	// MkdirAll creates a directory and its missing ancestors. See CreateDirectory.
	MkdirAll(path string) error
	// List returns the sorted names in directory.
	List(directory string) ([]string, error)
	// SyncDirectory makes the names in a directory durable.
	SyncDirectory(path string) error
	// SyncPaths syncs files and directories, in any order. It skips those that it cannot open.
	SyncPaths(paths []string) error
	// Lock creates the file if necessary and locks it until Close or the end of the
	// process. It does not wait: the error wraps ErrLocked if the lock is held.
	Lock(path string) (io.Closer, error)
	// Map maps the first sizeBytes of an existing file that has at least that size. The error
	// wraps errors.ErrUnsupported if the file is on a disk, for which a store could wait.
	Map(path string, sizeBytes int) (Mapping, error)
	// GetUsage describes the volume that contains path.
	GetUsage(path string) (Usage, error)
	// NewAsyncWriter returns fallback, or a cheaper writer for loop that owns fallback.
	NewAsyncWriter(loop sched.Queue, fallback AsyncWriter) AsyncWriter
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	// WriterAt may write more than it reports when it fails, as os.File does.
	io.WriterAt
	io.Closer
	// Size returns the size in bytes.
	Size() (int64, error)
	// IsLinked reports whether the path by which the file was opened still leads to it.
	IsLinked() bool
	// Sync makes the content and size durable, as fdatasync does.
	Sync() error
	// Truncate sets the size. Added bytes are zero.
	Truncate(sizeBytes int64) error
	// Allocate extends the file to sizeBytes with zeros that have disk space but are not
	// written. Not every file system supports it, and a failure may extend the file partly.
	Allocate(sizeBytes int64) error
	// PunchHole frees the disk space of a byte range, which then reads as zeros. Not every file system supports it.
	PunchHole(offset, length int64) error
	// StartWriteback starts to write a byte range to the disk, so that a later Sync
	// has less to do. It does not wait and guarantees no durability.
	StartWriteback(offset, length int64) error
	// DropCache advises the kernel to free the clean cached pages of a byte range. A length
	// of 0 extends to the end of the file. It has no effect on the content.
	DropCache(offset, length int64)
	// BypassCache makes writes go directly to the device, until the kernel refuses the
	// alignment of one. Address, offset and length should be multiples of PageBytes. Writes still need
	// Sync. The file must not be read afterwards. It has no effect on a file system without direct I/O.
	BypassCache()
	// DisableReadahead makes reads fetch only the requested pages from the device.
	DisableReadahead()
	// ReadDirect is a ReadAt that bypasses the page cache, on the conditions of BypassCache.
	// No other operation on the File may run meanwhile.
	ReadDirect(destination []byte, offset int64) (int, error)
}

// Mapping is a shared memory mapping of a file. It is not safe for concurrent use.
type Mapping interface {
	io.Closer
	// StoreUint64 writes value in native byte order at offset, a multiple of 8,
	// without a system call. If the process is killed, the file has either the
	// previous value or the new one.
	StoreUint64(offset int, value uint64)
}

// Usage is the capacity of a volume.
type Usage struct {
	// TotalBytes excludes blocks that the file system reserves for the superuser.
	TotalBytes     int64
	AvailableBytes int64
}

// GetUsedFraction returns how full the volume is, from 0 to 1.
func (u Usage) GetUsedFraction() float64 {
	if u.TotalBytes <= 0 {
		return 0
	}
	return 1 - float64(u.AvailableBytes)/float64(u.TotalBytes)
}
