package segment

import (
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
// their bytes. A file is identified by its segment's base offset. It is safe for
// concurrent use.
type fileSet struct {
	store     *Store
	directory string
	flushTask func()                // f.flush, allocated once
	onDamage  func(fileName string) // may be nil

	// damageLogMillis is when damage was last logged.
	damageLogMillis atomic.Int64
	// hasReaders means that a client has read since the last sync. Written bytes then stay
	// in pages for ReadBuffered, and in the page cache until the second sync after them.
	hasReaders atomic.Bool
	// isBacklogShared is the last result of replays.
	isBacklogShared atomic.Bool

	// The mutexes are acquired in the order of their declarations.

	// syncMutex serializes syncs and deletions.
	syncMutex          sync.Mutex
	isDirectoryDurable bool

	// writeMutex serializes writes. It is not held during a sync, so that FileQueue
	// never waits for one.
	writeMutex sync.Mutex
	// failure is the first failed write or sync. It is permanent, because the kernel
	// may report success for pages that it dropped after an error.
	failure error

	// mutex guards the remaining fields and the tails. The event loop acquires it, so
	// it is never held during I/O or a reader's copy of more than one page.
	mutex sync.Mutex
	// tails is ordered by file and position. Only a Restore leaves two for one file.
	tails         []*fileTail
	usage         memoryUsage // the sum over tails
	isScheduled   bool        // in Store.flushes, or about to be
	hasAppends    bool        // since the last renewSchedule
	isFlushPosted bool
	replays       replayTracker
	runningReads  []runningRead

	// These two are written under mutex and also read without it.
	isClosed     atomic.Bool
	deletedBelow atomic.Int64 // files with a lower base offset are deleted
}

func newFileSet(store *Store, directory string) *fileSet {
	files := &fileSet{store: store, directory: directory}
	files.flushTask = func() { files.flush((*fileTail).getLagLimit) }
	return files
}

// appendAt copies parts to the end of a file, which is at position.
func (f *fileSet) appendAt(baseOffset, position int64, parts ...[]byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	tail := f.findTailLocked(baseOffset)
	if tail == nil || tail.end != position {
		tail = newFileTail(baseOffset, position)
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
		f.store.config.FileQueue.Post(func() { f.store.scheduleFlush(f) })
	}
	if !f.isFlushPosted && f.usage.unwrittenBytes >= flushThresholdBytes {
		f.isFlushPosted = true
		f.store.config.FileQueue.Post(f.flushTask)
	}
}

// readMode says whether a read may block, and how it handles damage.
type readMode uint8

const (
	fromMemoryOrFile readMode = iota
	fromMemory
	// aroundDamage repeats a read that has found damage. Missing and unreadable pages read as zeros.
	aroundDamage
)

// readAt fills destination from memory where possible, and otherwise from the file.
func (f *fileSet) readAt(mode readMode, baseOffset, position int64, destination []byte) error {
	for len(destination) > 0 {
		prefixBytes, isCopied := len(destination), false
		f.mutex.Lock()
		if tail := f.findTailLocked(baseOffset); tail != nil {
			prefixBytes, isCopied = tail.copyBuffered(destination, position)
		}
		f.mutex.Unlock()
		if !isCopied {
			if mode == fromMemory {
				return ErrNotBuffered
			}
			err := f.runRead(baseOffset, position, position+int64(prefixBytes), func(file vfs.File) (err error) {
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

// close ends the background writes and the set's share of the node's resources.
// It keeps the unwritten pages, because a checkpoint that is already running must
// still be able to sync them. They become garbage together with the set.
func (f *fileSet) close() {
	f.releasePages((*fileTail).getWrittenEnd)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isClosed.Swap(true) {
		f.store.addUsage(f.usage.negate())
		f.store.config.FileQueue.Post(f.finishClose)
	}
}

// finishClose waits for a repair's write, so that none can create the directory
// again after a later task of FileQueue has had it removed.
func (f *fileSet) finishClose() {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.store.descriptors.closeObsolete()
}

func (f *fileSet) isOpen() bool { return !f.isClosed.Load() && !f.store.isClosed.Load() }

func (f *fileSet) isDeleted(baseOffset int64) bool { return baseOffset < f.deletedBelow.Load() }

// renewSchedule reports whether the set needs another periodic flush. If not, the
// next append wakes FileQueue to schedule one.
func (f *fileSet) renewSchedule() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isScheduled = f.isOpen() && (f.hasAppends || f.usage.bufferedBytes > 0)
	f.hasAppends = false
	return f.isScheduled
}

// releasePages frees the pages of each tail before the result of getEnd, which is at most its writtenEnd.
func (f *fileSet) releasePages(getEnd func(*fileTail) int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, tail := range f.tails {
		if len(tail.pages) > 0 {
			f.updateTailLocked(tail, func() { tail.releasePages(getEnd(tail)) })
		}
	}
	f.tails = slices.DeleteFunc(f.tails, (*fileTail).isFinished)
}

// findTailLocked returns the latest tail of a file, or nil.
func (f *fileSet) findTailLocked(baseOffset int64) *fileTail {
	for _, tail := range slices.Backward(f.tails) {
		if tail.baseOffset == baseOffset {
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

func (f *fileSet) getPath(baseOffset int64) string {
	return filepath.Join(f.directory, formatFileName(baseOffset))
}

// useFile runs operation with a cached descriptor, or with one from open.
func (f *fileSet) useFile(baseOffset int64, open func(path string) (vfs.File, error), operation func(vfs.File) error) error {
	id := fileID{files: f, baseOffset: baseOffset}
	file := f.store.descriptors.take(id)
	defer func() { f.store.descriptors.put(id, file) }()
	if file != nil && !file.IsLinked() {
		closeDescriptor(file)
		if file = nil; f.isOpen() && !f.isDeleted(baseOffset) {
			f.reportDamage(baseOffset, fmt.Errorf("file %q was deleted or replaced", f.getPath(baseOffset)))
		}
	}
	if file == nil {
		opened, err := open(f.getPath(baseOffset))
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
