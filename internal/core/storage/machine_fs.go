package storage

import (
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// GetMachineFS returns the file system for the files of state machines. MeasureStall observes its
// operations, and its files do not grow into the space of the reserve. It is safe for concurrent use.
func (s *Store) GetMachineFS() vfs.FS { return machineFS{FS: vfs.GetBulkFS(s.config.FS), store: s} }

type machineFS struct {
	vfs.FS
	store *Store
}

func (m machineFS) Open(path string) (vfs.File, error) { return m.openFile(path, m.FS.Open) }

func (m machineFS) OpenOrCreate(path string) (vfs.File, error) {
	return m.openFile(path, m.FS.OpenOrCreate)
}

func (m machineFS) openFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	defer m.store.opens.startOperation().finishOperation()
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return &machineFile{File: file, store: m.store, path: path}, nil
}

func (m machineFS) MkdirAll(path string) error {
	defer m.store.opens.startOperation().finishOperation()
	return m.FS.MkdirAll(path)
}

func (m machineFS) Remove(path string) error {
	defer m.store.syncs.startOperation().finishOperation()
	return m.FS.Remove(path)
}

func (m machineFS) SyncDirectory(path string) error {
	defer m.store.syncs.startOperation().finishOperation()
	return m.FS.SyncDirectory(path)
}

type machineFile struct {
	vfs.File
	store *Store
	path  string
}

func (f *machineFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.store.reads.startOperation().finishOperation()
	return f.File.ReadAt(destination, offset)
}

func (f *machineFile) ReadDirect(destination []byte, offset int64) (int, error) {
	defer f.store.reads.startOperation().finishOperation()
	return f.File.ReadDirect(destination, offset)
}

func (f *machineFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.store.writes.startOperation().finishOperation()
	if f.store.reserve.isIncomplete.Load() {
		if sizeBytes, err := f.Size(); err == nil && offset+int64(len(data)) > sizeBytes {
			return 0, vfs.NewNoSpaceError(f.path)
		}
	}
	return f.File.WriteAt(data, offset)
}

func (f *machineFile) StartWriteback(offset, length int64) error {
	defer f.store.writes.startOperation().finishOperation()
	return f.File.StartWriteback(offset, length)
}

func (f *machineFile) Sync() error {
	defer f.store.syncs.startOperation().finishOperation()
	return f.File.Sync()
}
