package segment

import "github.com/churnlog/churnlog/internal/core/storage/vfs"

const (
	// minBulkReadBytes is the size from which a read of synced bytes frees their cached
	// pages, because copies, scrubs and backlog readers pass over them once.
	minBulkReadBytes = 256 << 10
	// maxFolioBytes is the largest unit of Linux's page cache on x86-64.
	maxFolioBytes = 2 << 20
	// sharedReadCount is the number of bulk reads that keep their pages after one has
	// revealed a second consumer.
	sharedReadCount = 8
)

// replayTracker detects that several consumers read the backlog of a log. The reads of a
// single one never start before the end of the previous read.
type replayTracker struct {
	lastEndOffset      int64
	remainingReadCount int
}

func (t *replayTracker) recordRead(startOffset, endOffset int64) (isShared bool) {
	t.remainingReadCount = max(t.remainingReadCount-1, 0)
	if startOffset < t.lastEndOffset {
		t.remainingReadCount = sharedReadCount
	}
	t.lastEndOffset = endOffset
	return t.remainingReadCount > 0
}

// finishClientRead frees the pages of a bulk read, unless another consumer may need them.
func (f *fileSet) finishClientRead(baseOffset int64, start, end boundary) {
	if !f.isBulkRead(baseOffset, start.position, end.position) {
		return
	}
	f.mutex.Lock()
	isShared := f.replays.recordRead(start.offset, end.offset)
	f.mutex.Unlock()
	if !isShared {
		f.dropReadPages(baseOffset, start.position, end.position)
	}
}

// finishFileRead frees the pages of a bulk read between the byte positions start and end.
func (f *fileSet) finishFileRead(baseOffset, start, end int64) {
	if f.isBulkRead(baseOffset, start, end) {
		f.dropReadPages(baseOffset, start, end)
	}
}

func (f *fileSet) isBulkRead(baseOffset, start, end int64) bool {
	if end-start < minBulkReadBytes {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	tail := f.findTailLocked(baseOffset)
	return tail == nil || end <= tail.syncedEnd
}

func (f *fileSet) dropReadPages(baseOffset, start, end int64) {
	// The kernel frees only whole folios, so the range includes the end of the previous read.
	start = max(start-maxFolioBytes, 0)
	// A failure only leaves the pages cached.
	_ = f.useFile(baseOffset, f.store.config.FS.Open, func(file vfs.File) error {
		file.DropCache(start, end-start)
		return nil
	})
}
