// Package vfstest simulates the disks of one machine in memory.
//
// FS implements vfs.FS and tracks what has been synced. A test can crash the
// process (CrashProcess), cut the power (LosePower), roll a directory back (Backup
// and Restore), empty it (Wipe), damage a file (FlipBit), fail any operation
// (SetFault) or branch the whole state (Clone). One FS outlives its processes.
package vfstest

import (
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// RuntimeDirectory behaves like tmpfs: a power loss removes it, synced or not.
const RuntimeDirectory = "/run"

const defaultCapacityBytes = 1 << 40

// FS is an in-memory vfs.FS. Relative paths start at the root. It is safe for
// concurrent use.
type FS struct {
	fault atomic.Pointer[Fault]

	mutex              sync.Mutex
	root               *inode
	handles            map[*handle]struct{} // open files, locks and mappings
	capacityBytes      int64
	foreignBytes       int64
	isCapacityEnforced bool
	isQuotaExceeded    bool
}

var _ vfs.FS = (*FS)(nil)

// New returns a file system that has only its root directory.
func New() *FS {
	return &FS{root: newDirectory(), handles: map[*handle]struct{}{}, capacityBytes: defaultCapacityBytes}
}

// Open implements vfs.FS.
func (f *FS) Open(path string) (file vfs.File, err error) {
	err = f.runOperation(OperationOpen, path, func() error {
		node, err := f.findFile(path)
		if err == nil {
			file = f.openHandle(path, node)
		}
		return err
	})
	return file, err
}

// OpenOrCreate implements vfs.FS.
func (f *FS) OpenOrCreate(path string) (file vfs.File, err error) {
	err = f.runOperation(OperationCreate, path, func() error {
		node, err := f.findOrCreateFile(path)
		if err == nil {
			file = f.openHandle(path, node)
		}
		return err
	})
	return file, err
}

// Rename implements vfs.FS. It is atomic under power loss within one directory.
func (f *FS) Rename(oldPath, newPath string) error {
	return f.runOperation(OperationRename, oldPath, func() error {
		oldParent, oldName, err := f.findParent(oldPath)
		if err != nil {
			return err
		}
		newParent, newName, err := f.findParent(newPath)
		if err != nil {
			return err
		}
		node, replaced := oldParent.entries[oldName], newParent.entries[newName]
		switch {
		case node == nil:
			return fs.ErrNotExist
		case replaced != nil && replaced.isDirectory():
			return fs.ErrExist
		case oldParent == newParent:
			oldParent.changeEntries(link{oldName, nil}, link{newName, node})
		default:
			oldParent.changeEntries(link{oldName, nil})
			newParent.changeEntries(link{newName, node})
		}
		return nil
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	return f.runOperation(OperationRemove, path, func() error {
		node, err := f.findInode(path)
		if err != nil {
			return err
		}
		if len(node.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		f.unlinkPath(path)
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(path string) error {
	return f.runOperation(OperationRemove, path, func() error {
		f.unlinkPath(path)
		return nil
	})
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(path string) error {
	return f.runOperation(OperationMkdir, path, func() error {
		directory := f.root
		for _, name := range splitPath(path) {
			if directory.entries[name] == nil {
				directory.changeEntries(link{name, newDirectory()})
			}
			if directory = directory.entries[name]; !directory.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements vfs.FS.
func (f *FS) List(directory string) (names []string, err error) {
	err = f.runOperation(OperationList, directory, func() error {
		node, err := f.findDirectory(directory)
		if err == nil {
			names = node.listNames()
		}
		return err
	})
	return names, err
}

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(path string) error {
	return f.runOperation(OperationSyncDirectory, path, func() error {
		node, err := f.findDirectory(path)
		if err == nil {
			node.syncEntries()
		}
		return err
	})
}

// SyncPaths implements vfs.FS.
func (f *FS) SyncPaths(paths []string) error {
	for _, path := range paths {
		err := f.runOperation(OperationSync, path, func() error {
			if node, err := f.findInode(path); err == nil {
				node.syncContent()
				node.syncEntries()
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Lock implements vfs.FS.
func (f *FS) Lock(path string) (lock io.Closer, err error) {
	err = f.runOperation(OperationLock, path, func() error {
		node, err := f.findOrCreateFile(path)
		if err != nil {
			return err
		}
		if _, isLocked := f.handles[node.lockHolder]; isLocked {
			return vfs.ErrLocked
		}
		node.lockHolder = f.openHandle(path, node)
		lock = node.lockHolder
		return nil
	})
	return lock, err
}

// Map implements vfs.FS.
func (f *FS) Map(path string, sizeBytes int) (mapping vfs.Mapping, err error) {
	err = f.runOperation(OperationMap, path, func() error {
		node, err := f.findFile(path)
		if err != nil {
			return err
		}
		if len(node.content) < sizeBytes {
			return fs.ErrInvalid
		}
		mapping = f.openHandle(path, node)
		return nil
	})
	return mapping, err
}

// NewAsyncWriter implements vfs.FS.
func (*FS) NewAsyncWriter(_ sched.Queue, fallback vfs.AsyncWriter) vfs.AsyncWriter { return fallback }

// GetUsage implements vfs.FS. All paths are on one volume; see SetCapacity.
func (f *FS) GetUsage(path string) (usage vfs.Usage, err error) {
	err = f.runOperation(OperationGetUsage, path, func() error {
		usage = vfs.Usage{TotalBytes: f.capacityBytes, AvailableBytes: max(f.capacityBytes-f.foreignBytes-f.root.countBytes(), 0)}
		return nil
	})
	return usage, err
}

// runOperation consults the fault, and then runs action with the mutex held.
func (f *FS) runOperation(operation Operation, path string, action func() error) error {
	var err error
	if fault := f.fault.Load(); fault != nil && *fault != nil {
		err = (*fault)(operation, path)
	}
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		err = action()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

func splitPath(path string) []string {
	return strings.FieldsFunc(filepath.Join("/", path), func(character rune) bool { return character == '/' })
}

func (f *FS) findInode(path string) (*inode, error) {
	node := f.root
	for _, name := range splitPath(path) {
		if !node.isDirectory() {
			return nil, syscall.ENOTDIR
		}
		if node = node.entries[name]; node == nil {
			return nil, fs.ErrNotExist
		}
	}
	return node, nil
}

func (f *FS) findFile(path string) (*inode, error) {
	node, err := f.findInode(path)
	if err == nil && node.isDirectory() {
		return nil, syscall.EISDIR
	}
	return node, err
}

func (f *FS) findDirectory(path string) (*inode, error) {
	node, err := f.findInode(path)
	if err == nil && !node.isDirectory() {
		return nil, syscall.ENOTDIR
	}
	return node, err
}

func (f *FS) findParent(path string) (parent *inode, name string, err error) {
	directory, name := filepath.Split(filepath.Clean(path))
	parent, err = f.findDirectory(directory)
	return parent, name, err
}

func (f *FS) findOrCreateFile(path string) (*inode, error) {
	parent, name, err := f.findParent(path)
	if err != nil {
		return nil, err
	}
	if parent.entries[name] == nil {
		parent.changeEntries(link{name, &inode{}})
	}
	return f.findFile(path)
}

func (f *FS) unlinkPath(path string) {
	if parent, name, err := f.findParent(path); err == nil && parent.entries[name] != nil {
		parent.changeEntries(link{name, nil})
	}
}
