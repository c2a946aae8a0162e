package volume

import (
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// GetMachineFS returns the file system for the files of state machines. MeasureOperationStall observes its
// operations, and its files do not grow into the space of the reserve. It is safe for concurrent use.
func (v *Volume) GetMachineFS() vfs.FS {
	return machineFS{FS: vfs.GetBulkScheduler(v.config.FS).GetBulkFS(), volume: v}
}

type machineFS struct {
	vfs.FS
	volume *Volume
}

func (m machineFS) Open(path string) (vfs.File, error) { return m.openFile(path, m.FS.Open) }

func (m machineFS) OpenOrCreate(path string) (vfs.File, error) {
	return m.openFile(path, m.FS.OpenOrCreate)
}

func (m machineFS) openFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	defer m.volume.opens.startOperation().finishOperation()
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return &machineFile{File: file, volume: m.volume, path: path}, nil
}

func (m machineFS) MkdirAll(path string) error {
	defer m.volume.opens.startOperation().finishOperation()
	return m.FS.MkdirAll(path)
}

func (m machineFS) Remove(path string) error {
	defer m.volume.syncs.startOperation().finishOperation()
	return m.FS.Remove(path)
}

func (m machineFS) SyncDirectory(path string) error {
	defer m.volume.syncs.startOperation().finishOperation()
	return m.FS.SyncDirectory(path)
}

type machineFile struct {
	vfs.File
	volume *Volume
	path   string
}

func (f *machineFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.volume.reads.startOperation().finishOperation()
	return f.File.ReadAt(destination, offset)
}

func (f *machineFile) ReadDirect(destination []byte, offset int64) (int, error) {
	defer f.volume.reads.startOperation().finishOperation()
	return f.File.ReadDirect(destination, offset)
}

func (f *machineFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.volume.writes.startOperation().finishOperation()
	if err := f.checkGrowth(offset + int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// WriteParts implements vfs.VectorWriter.
func (f *machineFile) WriteParts(parts [][]byte, offset int64) (isDirect bool, err error) {
	defer f.volume.writes.startOperation().finishOperation()
	if err := f.checkGrowth(offset + vfs.SumPartBytes(parts)); err != nil {
		return false, err
	}
	return vfs.WriteParts(f.File, parts, offset)
}

// checkGrowth refuses a write that extends the file to endOffset while the reserve is incomplete.
func (f *machineFile) checkGrowth(endOffset int64) error {
	if f.volume.reserve.isIncomplete.Load() {
		if sizeBytes, err := f.Size(); err == nil && endOffset > sizeBytes {
			return vfs.NewNoSpaceError(f.path)
		}
	}
	return nil
}

func (f *machineFile) StartWriteback(offset, length int64) error {
	defer f.volume.writes.startOperation().finishOperation()
	return f.File.StartWriteback(offset, length)
}

func (f *machineFile) Sync() error {
	defer f.volume.syncs.startOperation().finishOperation()
	return f.File.Sync()
}
