package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// fileSet buffers appends to the files of one directory, and does not interpret
// their bytes. It is safe for concurrent use.
type fileSet struct {
	store     *Store
	directory string
	flusher   *flusher
	flushTask func()                // f.flush, allocated once
	onDamage  func(fileName string) // may be nil

	// damageLogMillis is when damage was last logged.
	damageLogMillis atomic.Int64
	// hasReaders means that a client has read since the last sync. Written bytes then stay
	// in memory for ReadBuffered, and in the page cache until the second sync after them.
	hasReaders atomic.Bool
	// isBacklogShared is the last result of replays.
	isBacklogShared atomic.Bool

	runningReads runningReads

	// The mutexes are acquired in the order of their declarations.

	// syncMutex serializes syncs and deletions.
	syncMutex          sync.Mutex
	isDirectoryDurable bool

	// writeMutex serializes writes. It is not held during a sync, so that a flusher
	// never waits for one.
	writeMutex sync.Mutex
	// failure is the first failed write or sync. It is permanent, because the kernel
	// may report success for pages that it dropped after an error.
	failure error

	// mutex guards the remaining fields and the tails. The event loop acquires it, so
	// it is never held during I/O or a copy of buffered bytes.
	mutex sync.Mutex
	// tails is ordered by creation. Only a Restore leaves two for one file.
	tails         []*fileTail
	usage         memoryUsage // the sum over tails
	isScheduled   bool        // in flusher.flushes, or about to be
	hasAppends    bool        // since the last renewSchedule
	isFlushPosted bool
	replays       replayTracker

	// These two are written under mutex and also read without it.
	isClosed atomic.Bool
	deleted  deletedFiles
}

func newFileSet(store *Store, directory string) *fileSet {
	files := &fileSet{store: store, directory: directory, flusher: store.selectFlusher()}
	files.flushTask = func() { files.flush((*fileTail).getLagLimit) }
	return files
}

// appendAt adds parts to the end of a file, which is at position. A part of at least minSharedBytes must never change.
func (f *fileSet) appendAt(key fileKey, position int64, parts ...[]byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	tail := f.findTailLocked(key)
	if tail == nil || tail.end != position {
		tail = newFileTail(key, position)
		f.tails = append(f.tails, tail)
	}
	f.updateTailLocked(tail, func() {
		for _, part := range parts {
			tail.appendBytes(part)
		}
	})
	f.hasAppends = true
	if !f.isScheduled {
		f.isScheduled = true
		f.flusher.queue.Post(func() { f.flusher.scheduleFlush(f, 0) })
	}
	if !f.isFlushPosted && f.usage.unwrittenBytes >= flushThresholdBytes {
		f.isFlushPosted = true
		f.flusher.queue.Post(f.flushTask)
	}
}

// readAt fills destination from memory where possible, and otherwise from the file.
func (f *fileSet) readAt(mode readMode, key fileKey, position int64, destination []byte) error {
	for len(destination) > 0 {
		prefixBytes, isCopied := f.copyBuffered(func() *fileTail { return f.findTailLocked(key) }, destination, position)
		if !isCopied {
			if mode == fromMemory {
				return ErrNotBuffered
			}
			err := f.runRead(key, position, position+int64(prefixBytes), func(file vfs.File) (err error) {
				if mode == aroundDamage {
					_, err = vfs.ReadPages(file, destination[:prefixBytes], position)
				} else {
					_, err = file.ReadAt(destination[:prefixBytes], position)
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		destination, position = destination[prefixBytes:], position+int64(prefixBytes)
	}
	return nil
}

// copyBuffered handles a prefix of destination, which represents the bytes from position on in the result of
// findTailLocked. It copies that prefix, or else returns the length of the prefix that is not in memory.
func (f *fileSet) copyBuffered(findTailLocked func() *fileTail, destination []byte, position int64) (prefixBytes int, isCopied bool) {
	parts, prefixBytes := make([][]byte, 0, 64), len(destination) // on the stack
	f.mutex.Lock()
	if tail := findTailLocked(); tail != nil {
		parts, prefixBytes = tail.findBuffered(parts, position, len(destination))
	}
	f.mutex.Unlock()
	for _, part := range parts {
		prefixBytes += copy(destination[prefixBytes:], part)
	}
	return prefixBytes, len(parts) > 0
}

// copyAgedBytes replaces the references that were already buffered at the previous call with copies. A
// reference retains the whole frame in which its command arrived, with the commands of other logs.
func (f *fileSet) copyAgedBytes() {
	for _, selected := range f.selectTails((*fileTail).hasBuffer) {
		tail := selected.tail
		f.mutex.Lock()
		start, end := max(tail.copiedEnd, tail.bufferStart), tail.agedEnd
		tail.copiedEnd, tail.agedEnd = end, tail.end
		var parts [][]byte
		if start < end {
			parts = tail.buffer.appendSlices(make([][]byte, 0, len(tail.buffer.extents)), start, end)
		}
		f.mutex.Unlock()
		if len(parts) > 0 {
			copied := extent{start, bytes.Join(parts, nil)}
			f.mutex.Lock()
			f.updateTailLocked(tail, func() { tail.buffer.replaceRange(copied) })
			f.mutex.Unlock()
		}
	}
}

// close ends the background writes and the set's share of the node's resources.
// It keeps the unwritten bytes, because a checkpoint that is already running must
// still be able to sync them. They become garbage together with the set.
func (f *fileSet) close() {
	f.releaseBuffer((*fileTail).getWrittenEnd)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isClosed.Swap(true) {
		f.store.addUsage(f.usage.negate())
		f.store.config.FileQueue.Post(f.finishClose)
	}
}

// finishClose waits for the write of a flusher or a repair, so that none can create the directory
// again after a later task of FileQueue has had it removed.
func (f *fileSet) finishClose() {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.store.descriptors.closeObsolete(f)
}

func (f *fileSet) isOpen() bool { return !f.isClosed.Load() && !f.store.isClosed.Load() }

// hasSmallWrite reports whether a flush would write something, but less than minCoalescedWriteBytes.
func (f *fileSet) hasSmallWrite() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isOpen() && f.usage.unwrittenBytes > 0 && f.usage.unwrittenBytes < minCoalescedWriteBytes
}

// renewSchedule reports whether the set needs another periodic flush. If not, the
// next append wakes the flusher to schedule one.
func (f *fileSet) renewSchedule() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isScheduled = f.isOpen() && (f.hasAppends || f.usage.bufferedBytes > 0)
	f.hasAppends = false
	if f.usage.bufferedBytes == 0 {
		for _, tail := range f.tails {
			tail.buffer = extentList{}
		}
	}
	return f.isScheduled
}

// releaseBuffer frees the buffered bytes of each tail before the result of getEnd, which is at most its writtenEnd.
func (f *fileSet) releaseBuffer(getEnd func(*fileTail) int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, tail := range f.tails {
		if tail.hasBuffer() {
			f.updateTailLocked(tail, func() { tail.releaseBuffer(getEnd(tail)) })
		}
	}
	f.tails = slices.DeleteFunc(f.tails, (*fileTail).isFinished)
}

// findTailLocked returns the latest tail of a file, or nil.
func (f *fileSet) findTailLocked(key fileKey) *fileTail {
	for _, tail := range slices.Backward(f.tails) {
		if tail.key == key {
			return tail
		}
	}
	return nil
}

// updateTailLocked runs update and accounts for its effect on the usage of tail.
func (f *fileSet) updateTailLocked(tail *fileTail, update func()) {
	before := tail.getUsage()
	update()
	change := tail.getUsage().add(before.negate())
	f.usage = f.usage.add(change)
	if !f.isClosed.Load() {
		f.store.addUsage(change)
	}
}

func (f *fileSet) getPath(key fileKey) string {
	return filepath.Join(f.directory, key.formatName())
}

// useFile runs operation with a cached descriptor, or with one from open.
func (f *fileSet) useFile(key fileKey, open func(path string) (vfs.File, error), operation func(vfs.File) error) error {
	id := fileID{files: f, key: key}
	file := f.store.descriptors.take(id)
	defer func() { f.store.descriptors.put(id, file) }()
	if file != nil && !file.IsLinked() {
		closeDescriptor(file)
		if file = nil; f.isOpen() && !f.deleted.contains(key) {
			f.reportDamage(key, fmt.Errorf("file %q was deleted or replaced", f.getPath(key)))
		}
	}
	if file == nil {
		opened, err := open(f.getPath(key))
		if err != nil {
			return err
		}
		opened.DisableReadahead()
		file = opened
	}
	return operation(file)
}

func (f *fileSet) openOrCreate(path string) (vfs.File, error) {
	fileSystem := f.store.config.FS
	file, err := fileSystem.OpenOrCreate(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := fileSystem.MkdirAll(f.directory); err != nil {
		return nil, err
	}
	return fileSystem.OpenOrCreate(path)
}
