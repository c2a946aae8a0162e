package volume

import (
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// WriteWithReserve repeats write with the space of the reserve, if it needs that. It blocks.
func (v *Volume) WriteWithReserve(write func() error) error {
	defer v.saves.startOperation().finishOperation()
	err := write()
	if vfs.IsNoSpace(err) && v.ReclaimSpace() {
		defer v.reserve.allocate() // before another program takes the rest
		return write()
	}
	return err
}

// ReclaimSpace follows a failed write that freeing space depends on. It reports
// whether an immediate retry may succeed. It blocks and is safe for concurrent use.
func (v *Volume) ReclaimSpace() bool {
	v.ReportNoSpace()
	return v.reserve.release()
}

// AllocateReserve extends the reserve toward its size, and returns an error if space is lacking.
// It blocks and is safe for concurrent use.
func (v *Volume) AllocateReserve() error {
	if v.reserve.allocate(); v.IsSpaceReserved() {
		return vfs.NewNoSpaceError(v.reserve.path)
	}
	return nil
}

// IsSpaceReserved reports whether any free space belongs to the reserve. It is safe for concurrent use.
func (v *Volume) IsSpaceReserved() bool { return v.reserve.isIncomplete.Load() }

// ReleaseReserve frees the reserve of a directory that no Volume uses.
func ReleaseReserve(fileSystem vfs.FS, directory string) {
	New(Config{FS: fileSystem, Directory: directory}).reserve.release()
}

const reserveFileName = "reserve"

// reserveFile holds space for the WAL and the view on a disk that something else
// fills. Without them the node could not even delete a replica. Its methods block and
// are safe for concurrent use.
type reserveFile struct {
	fileSystem vfs.FS
	path       string
	sizeBytes  int64
	// isIncomplete means that any free space belongs to the reserve.
	isIncomplete atomic.Bool

	mutex       sync.Mutex
	isAllocated bool
}

// allocate extends the file toward its size. It syncs nothing, since the next process repeats it.
func (r *reserveFile) allocate() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isAllocated {
		err := r.extendFile()
		r.isAllocated = err == nil
		r.isIncomplete.Store(vfs.IsNoSpace(err))
	}
}

func (r *reserveFile) extendFile() error {
	file, err := r.fileSystem.OpenOrCreate(r.path)
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if missingBytes := r.sizeBytes - sizeBytes; err == nil && missingBytes > 0 {
		_, err = file.WriteAt(make([]byte, missingBytes), sizeBytes)
	}
	return err
}

// release reports whether it removed the file.
func (r *reserveFile) release() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAllocated = false
	r.isIncomplete.Store(true)
	if file, err := r.fileSystem.Open(r.path); err == nil {
		_ = file.Truncate(0) // Remove frees the space too, but possibly after the caller's retry
		file.Close()
	}
	return r.fileSystem.Remove(r.path) == nil
}
