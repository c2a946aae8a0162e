package osfs

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/iowindow"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// A removed file loses freeStepBytes at a time, with freeStepDelay in between.
	freeStepBytes = 1 << 20
	freeStepDelay = time.Millisecond
	// The delay is congestedStepDelay while commits are slow, for up to maxPostponement after the removal.
	congestedStepDelay = 100 * time.Millisecond
	maxPostponement    = 10 * time.Second
	// Close takes steps without that delay for up to closeTimeout, because other processes may use the disk.
	closeTimeout = 2 * time.Second
	// DefaultMaxRemovedFileCount is the maxRemovedFileCount of a process with enough descriptors.
	DefaultMaxRemovedFileCount = 256
)

// PacedFS is FS, except that it is a vfs.BulkScheduler and frees the blocks of large removed files gradually. On a
// volume that is mounted with discard, freeing a whole segment blocks the syncs of other
// files for tens of milliseconds; see journal/segment-writes.md.
//
// The name disappears at once. Whoever still has the file open may find it truncated.
type PacedFS struct {
	osFS
	window        *iowindow.Window
	writebacks    *writebackQueue
	removedFiles  chan removedFile
	running       context.Context // ends with Close
	stop          context.CancelFunc
	closeDeadline time.Time // set before running ends
	freedCount    atomic.Uint64
	isFreeing     atomic.Bool
	worker        sync.WaitGroup
}

// removedFile is the last reference to a file.
type removedFile struct {
	*os.File
	removedAt time.Time
}

// NewPacedFS returns a file system that the caller must close. maxRemovedFileCount bounds
// the descriptors that wait. Further files are freed at once.
func NewPacedFS(maxRemovedFileCount int) *PacedFS {
	p := &PacedFS{window: iowindow.New(), removedFiles: make(chan removedFile, maxRemovedFileCount)}
	p.running, p.stop = context.WithCancel(context.Background())
	p.writebacks = newWritebackQueue(p.window)
	p.worker.Go(func() { p.writebacks.serveRanges(p.running) })
	p.worker.Go(func() {
		for p.running.Err() == nil || len(p.removedFiles) > 0 {
			select {
			case file := <-p.removedFiles:
				p.isFreeing.Store(true)
				p.freeGradually(file)
				p.freedCount.Add(1)
				p.isFreeing.Store(false)
			case <-p.running.Done():
			}
		}
	})
	return p
}

// GetBulkFS implements vfs.BulkScheduler.
func (p *PacedFS) GetBulkFS() vfs.FS {
	return bulkFS{FS: p, window: p.window, writebacks: p.writebacks}
}

// HasSlowCommits implements vfs.BulkScheduler.
func (p *PacedFS) HasSlowCommits() bool { return p.window.HasSlowCommits() }

// Expedite implements vfs.BulkScheduler.
func (p *PacedFS) Expedite() { p.window.Expedite() }

// NewAsyncWriter implements vfs.FS.
func (p *PacedFS) NewAsyncWriter(loop sched.Queue, fallback vfs.AsyncWriter) vfs.AsyncWriter {
	return newObservedWriter(p.osFS.NewAsyncWriter(loop, fallback), p.window)
}

// ObserveRemovals returns how many large files have been freed, and whether another is in progress.
func (p *PacedFS) ObserveRemovals() (freedCount uint64, isFreeing bool) {
	return p.freedCount.Load(), p.isFreeing.Load()
}

// Remove implements vfs.FS.
func (p *PacedFS) Remove(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() > freeStepBytes {
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			defer p.queueFile(file)
		}
	}
	return os.Remove(path)
}

// RemoveAll implements vfs.FS.
func (p *PacedFS) RemoveAll(path string) error {
	// os.RemoveAll repeats and reports whatever fails here.
	_ = filepath.WalkDir(path, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return p.Remove(filePath)
	})
	return os.RemoveAll(path)
}

// Close frees the remaining blocks.
func (p *PacedFS) Close() {
	p.closeDeadline = time.Now().Add(closeTimeout)
	p.stop()
	p.worker.Wait()
}

func (p *PacedFS) queueFile(file *os.File) {
	select {
	case p.removedFiles <- removedFile{file, time.Now()}:
	default:
		file.Close()
	}
}

// freeGradually truncates and closes file. It does not change a file that still has a
// name, because its removal failed or a backup has a hard link to it.
func (p *PacedFS) freeGradually(file removedFile) {
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return
	}
	for sizeBytes := (info.Size() - 1) / freeStepBytes * freeStepBytes; sizeBytes >= 0; sizeBytes -= freeStepBytes {
		p.window.RunStep(iowindow.UnitBytes, func(int64) { err = file.Truncate(sizeBytes) })
		if err != nil || !wakeup.Sleep(p.running, p.getStepDelay(file)) && time.Now().After(p.closeDeadline) {
			return
		}
	}
}

func (p *PacedFS) getStepDelay(file removedFile) time.Duration {
	if p.window.IsCongested() && time.Since(file.removedAt) < maxPostponement && len(p.removedFiles) <= cap(p.removedFiles)/2 {
		return congestedStepDelay
	}
	return freeStepDelay
}
