package wal

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	// A new log has one file of firstFileBytes. The size of later files follows the
	// write rate in steps of fileGrowthFactor, up to Config.FileBytes, so that a file lasts
	// between minFileLifetime and maxFileLifetime. Their ratio exceeds the factor, so a
	// steady rate recycles files without resizing them.
	firstFileBytes   = 256 << 10
	fileGrowthFactor = 4
	minFileLifetime  = 4 * time.Second
	maxFileLifetime  = 32 * time.Second

	// Preallocation writes zeros, because the first sync of a block from fallocate
	// also has to commit the extent's metadata. It syncs and pauses after each step,
	// so a commit never queues behind more than one step at the device.
	fillStepBytes = 1 << 20
	fillStepDelay = time.Millisecond
	// Above maxFillBytesPerSecond of appends, the zeros would delay commits more than
	// that metadata does, so a new file is only allocated.
	maxFillBytesPerSecond = 32 << 20

	fullDiskRetryDelay = 250 * time.Millisecond
)

// allocator prepares the writer's next file on its own queue, from a released file
// if there is one.
type allocator struct {
	config Config
	queue  sched.Queue
	// readyFile has a durable name and no frame.
	readyFile atomic.Pointer[logFile]
	// skipsZeros means that the latest write rate exceeded maxFillBytesPerSecond.
	skipsZeros atomic.Bool
	// isPreallocationMinimal is the argument of Log.SetMinimalPreallocation.
	isPreallocationMinimal atomic.Bool

	// The queue owns these fields.
	random      *rand.Rand
	lastNumber  uint64
	spareFiles  []fileID
	pendingFile *logFile // being filled with zeros
}

func newAllocator(config Config, history *History) *allocator {
	return &allocator{
		config:     config,
		queue:      config.Scheduler.NewQueue("wal-allocator"),
		random:     rand.New(rand.NewPCG(config.Random.Uint64(), uint64(config.BootID))),
		lastNumber: history.lastFileNumber,
		spareFiles: slices.Clone(history.releasedFiles),
	}
}

// adoptUnusedFiles makes spares of the files after the last frame. It changes their
// salts, because one may begin with the intact header of a torn frame, whose
// position the log is about to use again. It runs before the first task.
func (a *allocator) adoptUnusedFiles(ids []fileID) error {
	for _, oldID := range ids {
		newID := a.newFileID()
		if err := a.renameFile(oldID, newID); err != nil {
			return err
		}
		a.spareFiles = append(a.spareFiles, newID)
	}
	return nil
}

// chooseFileBytes returns the size of the successor of a file of sizeBytes that lasts for lifetime.
func (a *allocator) chooseFileBytes(sizeBytes int64, lifetime time.Duration) int64 {
	switch {
	case lifetime < minFileLifetime:
		sizeBytes *= fileGrowthFactor
	case lifetime > maxFileLifetime:
		sizeBytes /= fileGrowthFactor
	}
	return min(max(sizeBytes, firstFileBytes), a.config.FileBytes)
}

// requestSuccessor is requestFile for the successor of a file of sizeBytes that lasts for lifetime.
func (a *allocator) requestSuccessor(sizeBytes int64, lifetime time.Duration) {
	a.skipsZeros.Store(float64(sizeBytes) > maxFillBytesPerSecond*lifetime.Seconds())
	a.requestFile(a.chooseFileBytes(sizeBytes, lifetime))
}

// requestFile starts to prepare a file of sizeBytes. The previous one must
// have been taken.
func (a *allocator) requestFile(sizeBytes int64) {
	a.queue.Post(func() { a.prepareFile(sizeBytes) })
}

// takeFile returns the requested file, or nil if it is not ready.
func (a *allocator) takeFile() *logFile { return a.readyFile.Swap(nil) }

// recycleFile takes over a file that replay no longer reads.
func (a *allocator) recycleFile(id fileID) {
	a.queue.Post(func() {
		if a.spareFiles = append(a.spareFiles, id); len(a.spareFiles) > a.config.MaxSpareFileCount {
			a.removeSpareFile()
		}
	})
}

func (a *allocator) removeSpareFile() {
	if len(a.spareFiles) == 0 {
		return
	}
	path := a.spareFiles[0].getPath(a.config.Directory)
	a.spareFiles = a.spareFiles[1:]
	if err := a.config.FS.Remove(path); err != nil {
		a.config.OnFailure(fmt.Errorf("remove spare WAL file: %w", err))
	}
}

func (a *allocator) prepareFile(sizeBytes int64) {
	if a.isPreallocationMinimal.Load() {
		sizeBytes = min(sizeBytes, a.config.getMinFileBytes())
	}
	resume := func() { a.prepareFile(sizeBytes) }
	switch isReady, err := a.runPreparationStep(sizeBytes); {
	case vfs.IsNoSpace(err) && a.pendingFile != nil && a.pendingFile.sizeBytes >= vfs.PageBytes && a.pendingFile.sizeBytes < sizeBytes:
		// The file has taken the last free space, which the writer must be able to use.
		a.prepareFile(a.pendingFile.sizeBytes)
	case vfs.IsNoSpace(err):
		// The writer still has space, and retention may free more in time.
		a.queue.PostAfter(fullDiskRetryDelay, resume)
	case err != nil:
		a.config.OnFailure(fmt.Errorf("prepare WAL file of %d bytes: %w", sizeBytes, err))
	case isReady:
		a.readyFile.Store(a.pendingFile)
		a.pendingFile = nil
	default:
		a.queue.PostAfter(fillStepDelay, resume)
	}
}

func (a *allocator) runPreparationStep(sizeBytes int64) (isReady bool, err error) {
	if a.pendingFile == nil {
		if a.pendingFile, err = a.openNewFile(); err != nil {
			return false, err
		}
	}
	switch file := a.pendingFile; {
	case file.sizeBytes < sizeBytes && a.config.IsSpaceReserved != nil && a.config.IsSpaceReserved():
		return false, vfs.NewNoSpaceError(file.id.getPath(a.config.Directory))
	case file.sizeBytes < sizeBytes && a.skipsZeros.Load():
		return false, file.allocate(sizeBytes)
	case file.sizeBytes < sizeBytes:
		return false, file.appendZeros(sizeBytes)
	case file.sizeBytes > sizeBytes:
		return false, file.shrinkTo(sizeBytes)
	default:
		return true, a.config.FS.SyncDirectory(a.config.Directory)
	}
}

// openNewFile returns a file that follows all others and has no frame. Its name is
// not durable yet.
func (a *allocator) openNewFile() (*logFile, error) {
	id := a.newFileID()
	if lastIndex := len(a.spareFiles) - 1; lastIndex >= 0 {
		if err := a.renameFile(a.spareFiles[lastIndex], id); err != nil {
			return nil, err
		}
		a.spareFiles = a.spareFiles[:lastIndex]
	}
	file, err := openLogFile(a.config.FS, a.config.Directory, id)
	if err == nil {
		file.BypassCache()
	}
	return file, err
}

func (a *allocator) newFileID() fileID {
	a.lastNumber++
	return fileID{number: a.lastNumber, salt: a.random.Uint64()}
}

func (a *allocator) renameFile(oldID, newID fileID) error {
	return a.config.FS.Rename(oldID.getPath(a.config.Directory), newID.getPath(a.config.Directory))
}

func (a *allocator) close() error {
	a.queue.Close()
	if file := cmp.Or(a.pendingFile, a.takeFile()); file != nil {
		return file.Close()
	}
	return nil
}
