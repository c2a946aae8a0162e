package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
)

// deletedFiles is the set of the files of a log that are unlinked, or about to be. It is safe for concurrent use.
type deletedFiles struct {
	// trimOffset covers the files with a lower base offset, whose records are deleted.
	trimOffset atomic.Int64
	// durable covers the files that are obsolete in the newest checkpoint. It is nil while
	// no file has been replaced or uploaded.
	durable atomic.Pointer[durableLayout]
}

// durableLayout is the layout of a snapshot that a checkpoint stores.
type durableLayout struct {
	layout
	// snapshotNumber orders the snapshots of one log.
	snapshotNumber uint64
}

func (d *deletedFiles) isTrimmed(key fileKey) bool { return key.baseOffset < d.trimOffset.Load() }

func (d *deletedFiles) contains(key fileKey) bool {
	durable := d.durable.Load()
	return d.isTrimmed(key) || durable != nil && durable.isObsolete(key)
}

// extend adds the files below trimOffset and those that are obsolete in durable, which may be nil.
// Calls must not overlap.
func (d *deletedFiles) extend(trimOffset int64, durable *durableLayout) {
	if trimOffset > d.trimOffset.Load() {
		d.trimOffset.Store(trimOffset)
	}
	if previous := d.durable.Load(); durable != nil && (previous == nil || previous.snapshotNumber < durable.snapshotNumber) {
		d.durable.Store(durable)
	}
}

// deleteFiles unlinks the files whose base offset is below trimOffset, and those that are obsolete in
// durable, which may be nil. It lists the directory, because an earlier process or a catch-up may have
// left such files. It syncs nothing: a file that returns after a power loss is deleted again.
// It also unlinks the tombstones up to trimOffset, except for keptName.
func (f *fileSet) deleteFiles(trimOffset int64, durable *durableLayout, keptName string) error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	// An equal offset repeats the listing, since an unlink may have failed.
	if durable == nil && (trimOffset == 0 || trimOffset < f.deleted.trimOffset.Load()) {
		return nil
	}
	f.discardTails(trimOffset, durable)
	f.store.descriptors.closeObsolete(f)
	return f.deleteMatchingFiles(func(name string) bool {
		if key, isSegment := parseFileName(name); isSegment {
			return key.baseOffset < trimOffset || durable != nil && durable.isObsolete(key)
		}
		tombstoneOffset, isTombstone := parseTombstoneName(name)
		return isTombstone && tombstoneOffset <= trimOffset && name != keptName
	})
}

func (f *fileSet) deleteTombstonesBelow(limit int64) error {
	return f.deleteMatchingFiles(func(name string) bool {
		offset, isTombstone := parseTombstoneName(name)
		return isTombstone && offset < limit
	})
}

func (f *fileSet) deleteMatchingFiles(matches func(name string) bool) error {
	names, err := f.store.config.FS.List(f.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("list segments: %w", err)
	}
	for _, name := range names {
		if matches(name) {
			if err := f.store.config.FS.Remove(filepath.Join(f.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("delete segment: %w", err)
			}
		}
	}
	return nil
}

// discardTails extends f.deleted, and ensures that no later write creates such a file again.
func (f *fileSet) discardTails(trimOffset int64, durable *durableLayout) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.deleted.extend(trimOffset, durable)
	f.tails = slices.DeleteFunc(f.tails, func(tail *fileTail) bool {
		if tail.key.baseOffset >= trimOffset && (durable == nil || !durable.isObsolete(tail.key)) {
			return false
		}
		f.updateTailLocked(tail, func() {
			tail.writtenEnd = tail.end
			tail.releaseBuffer(tail.end)
		})
		return true
	})
}
