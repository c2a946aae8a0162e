package osfs

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// A removed file loses freeStepBytes at a time, with freeStepDelay in between.
	freeStepBytes = 1 << 20
	freeStepDelay = time.Millisecond
	// DefaultMaxRemovedFileCount is the maxRemovedFileCount of a process with enough descriptors.
	DefaultMaxRemovedFileCount = 256
)

// PacedFS is FS, except that it frees the blocks of large removed files gradually. On a
// volume that is mounted with discard, freeing a whole segment blocks the syncs of other
// files for tens of milliseconds; see journal/segment-writes.md.
//
// The name disappears at once. Whoever still has the file open may find it truncated.
type PacedFS struct {
	osFS
	removedFiles chan *os.File // the last reference to each
	stop         context.CancelFunc
	worker       sync.WaitGroup
}

// NewPacedFS returns a file system that the caller must close. maxRemovedFileCount bounds
// the descriptors that wait. Further files are freed at once.
func NewPacedFS(maxRemovedFileCount int) *PacedFS {
	ctx, stop := context.WithCancel(context.Background())
	p := &PacedFS{removedFiles: make(chan *os.File, maxRemovedFileCount), stop: stop}
	p.worker.Go(func() {
		for {
			select {
			case file := <-p.removedFiles:
				freeGradually(ctx, file)
			case <-ctx.Done():
				return
			}
		}
	})
	return p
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

// Close frees the remaining blocks at once.
func (p *PacedFS) Close() {
	p.stop()
	p.worker.Wait()
	for len(p.removedFiles) > 0 {
		(<-p.removedFiles).Close()
	}
}

func (p *PacedFS) queueFile(file *os.File) {
	select {
	case p.removedFiles <- file:
	default:
		file.Close()
	}
}

// freeGradually truncates and closes file. It does not change a file that still has a
// name, because its removal failed or a backup has a hard link to it.
func freeGradually(ctx context.Context, file *os.File) {
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return
	}
	for sizeBytes := (info.Size() - 1) / freeStepBytes * freeStepBytes; sizeBytes >= 0; sizeBytes -= freeStepBytes {
		if file.Truncate(sizeBytes) != nil || !wakeup.Sleep(ctx, freeStepDelay) {
			return
		}
	}
}
