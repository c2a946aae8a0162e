package vfstest

import (
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// NewDurableView returns a live view of what is certain to survive a power loss. It
// copies nothing and bypasses the Fault. It supports only Open and List, and its
// files only ReadAt, Size and Close.
func (f *FS) NewDurableView() vfs.FS { return durableView{fileSystem: f} }

type durableView struct {
	vfs.FS     // nil
	fileSystem *FS
}

func (v durableView) Open(path string) (vfs.File, error) {
	v.fileSystem.mutex.Lock()
	defer v.fileSystem.mutex.Unlock()
	node, err := v.findInode(OperationOpen, path)
	if err != nil {
		return nil, err
	}
	return durableFile{fileSystem: v.fileSystem, node: node}, nil
}

func (v durableView) List(directory string) ([]string, error) {
	v.fileSystem.mutex.Lock()
	defer v.fileSystem.mutex.Unlock()
	node, err := v.findInode(OperationList, directory)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(node.syncedEntries)), nil
}

func (v durableView) findInode(operation Operation, path string) (*inode, error) {
	node := v.fileSystem.root
	for _, name := range splitPath(path) {
		if node = node.syncedEntries[name]; node == nil {
			return nil, &fs.PathError{Op: string(operation), Path: path, Err: fs.ErrNotExist}
		}
	}
	return node, nil
}

type durableFile struct {
	vfs.File   // nil
	fileSystem *FS
	node       *inode
}

func (f durableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	byteCount := max(min(len(buffer), f.node.syncedBytes-int(offset)), 0)
	f.node.readSynced(buffer[:byteCount], int(offset))
	if byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

func (f durableFile) Size() (int64, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return int64(f.node.syncedBytes), nil
}

func (durableFile) IsLinked() bool { return true }

func (durableFile) Close() error { return nil }

func (durableFile) DropCache(_, _ int64) {}

func (durableFile) DisableReadahead() {}

func (f durableFile) ReadDirect(buffer []byte, offset int64) (int, error) {
	return f.ReadAt(buffer, offset)
}
