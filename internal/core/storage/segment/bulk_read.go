package segment

import (
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// Copies, scrubs and backlog readers pass over their bytes once, and a sync of the WAL waits
// at the device behind what they have requested; see journal/cold-reads.md.
const (
	// minBulkReadBytes is the size from which a read of synced bytes bypasses the page cache.
	minBulkReadBytes = 256 << 10
	// maxDirectReadCount bounds those reads of a node that run at the same time. Config.BufferScale multiplies it.
	maxDirectReadCount = 2
	// sharedReadCount is the number of bulk reads that use the page cache after one has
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

// readRange returns the bytes between the positions start and end, within buffer.
func (r segmentReader) readRange(start, end int64, buffer *scratch) ([]byte, error) {
	if r.mayReadDirect(start, end) {
		return r.files.readDirect(r.segment.fileKey, start, end, buffer)
	}
	data := buffer.resize(end - start)
	return data, r.readAt(start, data)
}

// readForClient is readAt, except that a bulk read is direct unless another consumer may need its pages.
func (r segmentReader) readForClient(start int64, destination []byte) error {
	end := start + int64(len(destination))
	if r.files.isBacklogShared.Load() || !r.mayReadDirect(start, end) {
		return r.readAt(start, destination)
	}
	buffer := acquireScratch()
	defer buffer.release()
	data, err := r.files.readDirect(r.segment.fileKey, start, end, buffer)
	copy(destination, data)
	return err
}

func (r segmentReader) mayReadDirect(start, end int64) bool {
	return r.mode == fromMemoryOrFile && !r.segment.isRemote && r.files.isBulkRead(r.segment.fileKey, start, end)
}

// recordClientRead follows a consumer's read of the batches from start to end.
func (f *fileSet) recordClientRead(key fileKey, start, end boundary) {
	if f.isBulkRead(key, start.position, end.position) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.isBacklogShared.Store(f.replays.recordRead(start.offset, end.offset))
	}
}

func (f *fileSet) isBulkRead(key fileKey, start, end int64) bool {
	if end-start < minBulkReadBytes {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	tail := f.findTailLocked(key)
	return tail == nil || end <= tail.syncedEnd
}

// readDirect returns the synced bytes between the positions start and end, within buffer.
// Like every allocation above 32 KiB, that starts at a page boundary.
func (f *fileSet) readDirect(key fileKey, start, end int64, buffer *scratch) ([]byte, error) {
	release := f.store.directReads.acquire()
	defer release()
	pagesStart := start &^ (vfs.PageBytes - 1)
	pages := buffer.resize((end - pagesStart + vfs.PageBytes - 1) &^ (vfs.PageBytes - 1))
	err := f.runRead(key, start, end, func(file vfs.File) error {
		// The file may end within the last page.
		if readBytes, err := file.ReadDirect(pages, pagesStart); int64(readBytes) < end-pagesStart {
			return err
		}
		return nil
	})
	return pages[start-pagesStart : end-pagesStart], err
}
