// Package osfs implements package vfs with the operating system's files.
package osfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	fileMode      = 0o600
	directoryMode = 0o700

	// maxConcurrentSyncs lets the syncs of SyncPaths share flushes of the device's cache.
	maxConcurrentSyncs = 16
)

// FS is the file system of the operating system.
var FS vfs.FS = osFS{}

type osFS struct{}

func (osFS) Open(path string) (vfs.File, error)         { return openFile(path, os.O_RDWR) }
func (osFS) OpenOrCreate(path string) (vfs.File, error) { return openFile(path, os.O_RDWR|os.O_CREATE) }
func (osFS) Rename(oldPath, newPath string) error       { return os.Rename(oldPath, newPath) }
func (osFS) Remove(path string) error                   { return os.Remove(path) }
func (osFS) RemoveAll(path string) error                { return os.RemoveAll(path) }
func (osFS) MkdirAll(path string) error                 { return os.MkdirAll(path, directoryMode) }

func (osFS) List(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func (osFS) SyncDirectory(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) SyncPaths(paths []string) error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for _, path := range paths {
		syncs.Go(func() error {
			file, err := os.Open(path)
			switch {
			case errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || vfs.IsUnreadable(err):
				return nil
			case err != nil:
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
	}
	return syncs.Wait()
}

func (osFS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	err = callWithDescriptor(file, "lock", func(descriptor int) error {
		err := unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return vfs.ErrLocked
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (osFS) Map(path string, sizeBytes int) (vfs.Mapping, error) {
	file, err := os.OpenFile(path, os.O_RDWR, fileMode)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// An access beyond the end of the file would raise SIGBUS.
	if actualBytes, err := (osFile{file}).Size(); err != nil {
		return nil, err
	} else if actualBytes < int64(sizeBytes) {
		return nil, fmt.Errorf("map %d bytes of %q, which has %d: %w", sizeBytes, path, actualBytes, fs.ErrInvalid)
	}
	if !isInMemory(path) {
		return nil, &fs.PathError{Op: "mmap", Path: path, Err: errors.ErrUnsupported}
	}
	var memory []byte
	err = callWithDescriptor(file, "mmap", func(descriptor int) (err error) {
		memory, err = unix.Mmap(descriptor, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		return err
	})
	if err != nil {
		return nil, err
	}
	return osMapping(memory), nil
}

func (osFS) GetUsage(path string) (vfs.Usage, error) {
	var volume unix.Statfs_t
	if err := unix.Statfs(path, &volume); err != nil {
		return vfs.Usage{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockBytes := getBlockBytes(&volume)
	return vfs.Usage{
		TotalBytes:     int64((volume.Blocks - volume.Bfree + volume.Bavail) * blockBytes),
		AvailableBytes: int64(volume.Bavail * blockBytes),
	}, nil
}

type osFile struct{ *os.File }

func openFile(path string, flags int) (vfs.File, error) {
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// StartWrites implements vfs.BackgroundWriter.
func (osFile) StartWrites(write func() error) (wait func() error) {
	result := make(chan error, 1)
	go func() { result <- write() }()
	return func() error { return <-result }
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) IsLinked() bool {
	opened, openedErr := f.Stat()
	named, namedErr := os.Stat(f.Name())
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// callWithDescriptor runs a system call on the descriptor of file, which stays
// open meanwhile, and repeats the call if a signal interrupts it.
func callWithDescriptor(file *os.File, operation string, call func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		err = call(int(descriptor))
		for errors.Is(err, unix.EINTR) {
			err = call(int(descriptor))
		}
	})
	if err = errors.Join(controlErr, err); err != nil {
		return &fs.PathError{Op: operation, Path: file.Name(), Err: err}
	}
	return nil
}

type osMapping []byte

func (m osMapping) StoreUint64(offset int, value uint64) {
	field := (*[8]byte)(m[offset:])
	atomic.StoreUint64((*uint64)(unsafe.Pointer(field)), value)
}

func (m osMapping) Close() error { return unix.Munmap(m) }
