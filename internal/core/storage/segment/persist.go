package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	// maxWriteBytes bounds one write call, and the buffer that gathers its bytes.
	maxWriteBytes = 1 << 20
	// writebackUnitBytes is the alignment of the ranges whose writeback starts early.
	// A sync finds less than this that the kernel has not begun to write, and no page
	// is modified again after its writeback started.
	writebackUnitBytes = 256 << 10
)

// flush runs on the queue of f.flusher. It writes the buffered bytes and frees them, except that readers keep
// those from the result of getReadStart on.
func (f *fileSet) flush(getReadStart func(*fileTail) int64) (hasSucceeded bool) {
	f.mutex.Lock()
	f.isFlushPosted = false
	f.mutex.Unlock()
	isOpen, err := f.writeTailsIfOpen()
	if !isOpen {
		return true
	}
	if f.hasReaders.Load() && f.store.bufferedBytes.Load() <= f.store.maxUsage.bufferedBytes+f.store.getCoalescingBytes()-limitMarginBytes {
		f.releaseBuffer(getReadStart)
	} else {
		f.releaseBuffer((*fileTail).getWrittenEnd)
	}
	switch {
	case err == nil:
	case !vfs.IsNoSpace(err):
		f.store.config.OnFailure(err)
	case f.store.config.OnNoSpace != nil:
		f.store.config.OnNoSpace()
	}
	return err == nil
}

// writeTailsIfOpen writes nothing after finishClose, which may run on another queue.
func (f *fileSet) writeTailsIfOpen() (isOpen bool, err error) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if !f.isOpen() {
		return false, nil
	}
	return true, f.writeTailsLocked()
}

// writeTails writes everything that was appended before the call.
func (f *fileSet) writeTails() error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.writeTailsLocked()
}

func (f *fileSet) writeTailsLocked() error {
	for _, pending := range f.selectTails(func(tail *fileTail) bool { return tail.writtenEnd < tail.end }) {
		if f.failure != nil {
			break
		}
		key := pending.tail.key
		err := f.useFile(key, f.openOrCreate, func(file vfs.File) error { return f.writeTail(file, pending) })
		if vfs.IsNoSpace(err) {
			return err
		}
		if err != nil {
			f.failure = fmt.Errorf("write segment %q: %w", f.getPath(key), err)
		}
	}
	return f.failure
}

// tailPrefix is the part of a tail that had been appended at some instant.
type tailPrefix struct {
	tail     *fileTail
	end      int64
	checksum uint32 // up to end; only syncListedFiles sets it
}

func (f *fileSet) selectTails(matches func(*fileTail) bool) []tailPrefix {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var selected []tailPrefix
	for _, tail := range f.tails {
		if matches(tail) {
			selected = append(selected, tailPrefix{tail: tail, end: tail.end})
		}
	}
	return selected
}

// writeTail requires writeMutex, without which writtenEnd, writtenChecksum and writebackEnd never change.
func (f *fileSet) writeTail(file vfs.File, pending tailPrefix) error {
	tail, buffer := pending.tail, acquireScratch()
	defer buffer.release()
	for tail.writtenEnd < pending.end {
		data := buffer.resize(min(pending.end-tail.writtenEnd, maxWriteBytes))
		f.gatherUnwritten(tail, data)
		if _, err := file.WriteAt(data, tail.writtenEnd); err != nil {
			return err
		}
		f.store.writeCount.Add(1)
		f.store.writtenBytes.Add(uint64(len(data)))
		tail.writtenChecksum = codec.ExtendChecksum(tail.writtenChecksum, data)
		f.mutex.Lock()
		f.updateTailLocked(tail, func() { tail.writtenEnd += int64(len(data)) })
		f.mutex.Unlock()
	}
	start, end := tail.writebackEnd, pending.end-pending.end%writebackUnitBytes
	if end <= start {
		return nil
	}
	tail.writebackEnd = end
	if !f.hasReaders.Load() {
		dropCacheBefore(file, start)
	}
	return file.StartWriteback(start, end-start)
}

// dropCacheBefore frees the clean cached pages that end at or before position. Most
// replicas never read what they write, and a page that the kernel has just freed is several
// times cheaper to fill than a new one on a virtual machine; see journal/page-cache.md.
func dropCacheBefore(file vfs.File, position int64) {
	if end := position - position%vfs.PageBytes; end > 0 {
		file.DropCache(0, end)
	}
}

func (f *fileSet) gatherUnwritten(tail *fileTail, destination []byte) {
	for gatheredBytes := 0; gatheredBytes < len(destination); {
		copiedBytes, _ := f.copyBuffered(func() *fileTail { return tail }, destination[gatheredBytes:], tail.writtenEnd+int64(gatheredBytes))
		gatheredBytes += copiedBytes
	}
}

// syncListedFiles makes the files of view durable.
func (f *fileSet) syncListedFiles(view *layout) error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	unsynced := f.selectTails(func(tail *fileTail) bool {
		segment, isListed := view.findFile(tail.key)
		return isListed && tail.syncedEnd < min(tail.end, segment.getFileBytes())
	})
	if len(unsynced) == 0 {
		return nil
	}
	if err := f.writeTails(); err != nil {
		return err
	}
	f.extendToWrittenEnds(unsynced)
	if err := f.syncTails(unsynced); err != nil {
		return f.recordSyncFailure(err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, synced := range unsynced {
		synced.tail.syncedEnd, synced.tail.syncedChecksum = synced.end, synced.checksum
		synced.tail.skipsCheck = synced.tail.skipsCheck && synced.end < synced.tail.writtenEnd
	}
	f.tails = slices.DeleteFunc(f.tails, (*fileTail).isFinished)
	return nil
}

func (f *fileSet) extendToWrittenEnds(prefixes []tailPrefix) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for index, prefix := range prefixes {
		prefixes[index] = tailPrefix{tail: prefix.tail, end: prefix.tail.writtenEnd, checksum: prefix.tail.writtenChecksum}
	}
}

func (f *fileSet) recordSyncFailure(err error) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.failure = fmt.Errorf("sync segments in %q: %w", f.directory, err)
	return f.failure
}

// syncTails requires syncMutex, without which syncedEnd never changes.
func (f *fileSet) syncTails(unsynced []tailPrefix) error {
	hasNewFile, hasReaders := false, f.hasReaders.Swap(false)
	for _, pending := range unsynced {
		unneededEnd := pending.end
		if hasReaders {
			unneededEnd = pending.tail.syncedEnd
		}
		err := f.syncFile(pending.tail.key, func(file vfs.File) error {
			defer dropCacheBefore(file, unneededEnd)
			return f.checkWrittenBytes(file, pending)
		})
		if err != nil {
			return err
		}
		hasNewFile = hasNewFile || pending.tail.syncedEnd == 0
	}
	if !hasNewFile {
		return nil
	}
	return f.syncNames()
}

// syncFile treats a file that has vanished as if it had vanished right after the
// sync: as damage, and not as a reason to stop the node.
func (f *fileSet) syncFile(key fileKey, afterSync func(vfs.File) error) error {
	f.store.syncCount.Add(1)
	err := f.useFile(key, f.store.config.FS.Open, func(file vfs.File) error {
		if err := file.Sync(); err != nil || afterSync == nil {
			return err
		}
		return afterSync(file)
	})
	if errors.Is(err, fs.ErrNotExist) {
		f.reportDamage(key, err)
		return nil
	}
	return err
}

// syncNames requires syncMutex. Like syncFile, it accepts a directory that has vanished.
func (f *fileSet) syncNames() error {
	directories := []string{filepath.Dir(f.directory), f.directory}
	if f.isDirectoryDurable {
		directories = directories[1:]
	}
	for _, directory := range directories {
		if err := f.store.config.FS.SyncDirectory(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	f.isDirectoryDurable = true
	return nil
}
