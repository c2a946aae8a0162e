package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// A file is oversized if it exceeds both the size of the first file and
// maxFileToLogRatio times the unreleased bytes. The ratio exceeds fileGrowthFactor, so
// rewriting those bytes never leaves them in another oversized file.
const maxFileToLogRatio = 2 * fileGrowthFactor

// ShrinkFiles takes one step toward the footprint of a log that never had a high write
// rate: a current and a next file of the minimum size. It returns the position up to
// which the caller should release the log, because oversized files hold those bytes.
func (l *Log) ShrinkFiles() Position {
	l.writer.isShrinkRequested = true
	l.writer.trigger.Schedule()
	return l.writer.oversizedEnd
}

// FileSpan describes consecutive files, which a release up to End frees.
type FileSpan struct {
	// SizeBytes is their space on disk. With large frames it far exceeds their unreleased bytes.
	SizeBytes int64
	End       Position
}

// GetFullFiles returns the unreleased files before the current one.
func (l *Log) GetFullFiles() FileSpan { return l.writer.fullSpan }

// SetMinimalPreallocation sets whether the log gives up the unused space in its files. The current and the next
// file keep that of a file of the minimum size.
func (l *Log) SetMinimalPreallocation(isMinimal bool) {
	if l.allocator.isPreallocationMinimal.Store(isMinimal); isMinimal {
		l.ShrinkFiles()
	}
}

func (w *writer) releasePreallocatedSpace() {
	if w.file.hasUnfinishedFrame {
		return // its commit may need the next file
	}
	if minBytes := w.config.getMinFileBytes(); w.allocator.getReadyFileBytes() > minBytes {
		w.allocator.resizeFile(minBytes)
	}
	w.isBusy = true
	w.blocking.StartOperation(w.truncateFiles, func(_ time.Duration, err error) {
		if err != nil && !vfs.IsNoSpace(err) {
			w.reportFailure(fmt.Errorf("release preallocated WAL space: %w", err))
			return
		}
		w.finishOperation()
	})
}

// truncateFiles changes no page that holds a frame.
func (w *writer) truncateFiles() error {
	roundUpToPage := func(sizeBytes int64) int64 { return (sizeBytes + vfs.PageBytes - 1) &^ (vfs.PageBytes - 1) }
	for index, full := range w.fullFiles {
		if sizeBytes := roundUpToPage(full.usedBytes); sizeBytes < full.sizeBytes {
			file, err := w.config.FS.Open(full.id.getPath(w.config.Directory))
			if err != nil {
				return err
			}
			if err := errors.Join(file.Truncate(sizeBytes), file.Close()); err != nil {
				return err
			}
			w.fullFiles[index].sizeBytes = sizeBytes
		}
	}
	if sizeBytes := roundUpToPage(w.file.offset + w.config.getMinFileBytes()); sizeBytes < w.file.sizeBytes {
		return w.file.shrinkTo(sizeBytes)
	}
	return nil
}

func (w *writer) shrinkFiles() {
	w.isShrinkRequested = false
	if w.allocator.isPreallocationMinimal.Load() {
		w.releasePreallocatedSpace()
		return
	}
	maxFileBytes := max(w.config.getMinFileBytes(), maxFileToLogRatio*(int64(w.end)-int64(w.replayStart)))
	switch isOversized := w.file.sizeBytes > maxFileBytes; {
	case w.file.hasUnfinishedFrame:
		return
	case !w.isNextRequested:
		// Otherwise a full file becomes the next one, once it is released.
		if isOversized || len(w.fullFiles) == 0 {
			w.isNextRequested = true
			w.allocator.requestFile(w.config.getMinFileBytes())
		}
	case w.allocator.getReadyFileBytes() > maxFileBytes:
		w.allocator.resizeFile(w.config.getMinFileBytes())
	case isOversized:
		w.isBusy = true
		w.blocking.StartOperation(w.switchFile, func(_ time.Duration, err error) {
			if err != nil {
				w.reportFailure(fmt.Errorf("close oversized WAL file: %w", err))
				return
			}
			w.finishShrinkStep(maxFileBytes)
			w.finishOperation()
		})
		return
	}
	w.finishShrinkStep(maxFileBytes)
}

func (w *writer) finishShrinkStep(maxFileBytes int64) {
	if w.isNextRequested {
		w.allocator.queue.Post(w.allocator.removeSpareFiles)
	}
	for _, file := range w.fullFiles {
		if file.sizeBytes > maxFileBytes {
			w.oversizedEnd = file.end
		}
	}
}

// getReadyFileBytes returns the size of the requested file, or 0 if it is not ready.
// Only the writer may call it, because the writer changes the file after takeFile.
func (a *allocator) getReadyFileBytes() int64 {
	if file := a.readyFile.Load(); file != nil {
		return file.sizeBytes
	}
	return 0
}

// resizeFile prepares the requested file, which must be ready, again with sizeBytes.
func (a *allocator) resizeFile(sizeBytes int64) {
	file := a.takeFile()
	a.queue.Post(func() {
		a.pendingFile = file
		a.prepareFile(sizeBytes)
	})
}

func (a *allocator) removeSpareFiles() {
	for len(a.spareFiles) > 0 {
		a.removeSpareFile()
	}
}
