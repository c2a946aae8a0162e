package segment

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// A tombstone is an empty file that is named like a segment, but with tombstoneSuffix. It records that
// the segments before its offset were discarded, until a checkpoint no longer lists them.
const tombstoneSuffix = ".discarded"

func parseTombstoneName(name string) (offset int64, isTombstone bool) {
	stem, hasSuffix := strings.CutSuffix(name, tombstoneSuffix)
	offset, isOffset := parseFileName(stem + fileSuffix)
	return offset, hasSuffix && isOffset
}

// GetDiscardedOffset returns the offset before which the files are unlinked. It exceeds
// the start offset only after DiscardFiles. It is safe for concurrent use.
func (l *Log) GetDiscardedOffset() int64 { return l.files.deletedBelow.Load() }

// DiscardFiles implements statemachine.FileEditor. The active segment stays, because later appends may extend it.
func (l *Log) DiscardFiles(laterState []byte) error {
	later, err := decodeLayout(laterState)
	if err != nil {
		return fmt.Errorf("discard segments of %q: %w", l.files.directory, err)
	}
	view := l.copyLayout()
	discardedCount := min(view.findSegment(later.startOffset), len(view.rolled))
	if discardedCount == 0 {
		return nil
	}
	limit := view.rolled[discardedCount-1].end.offset
	tombstoneName := strings.TrimSuffix(formatFileName(limit), fileSuffix) + tombstoneSuffix
	if limit > l.GetDiscardedOffset() {
		fileSystem := l.files.store.config.FS
		file, err := l.files.openOrCreate(filepath.Join(l.files.directory, tombstoneName))
		if err == nil {
			err = errors.Join(file.Close(), fileSystem.SyncDirectory(l.files.directory))
		}
		if err != nil {
			return err
		}
	}
	return l.files.deleteBelow(limit, tombstoneName)
}

// isDiscarded reports whether a tombstone, which an earlier process may have left, explains a missing file.
func (f *fileSet) isDiscarded(baseOffset int64) bool {
	names, _ := f.store.config.FS.List(f.directory) // a missing directory has no tombstone
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	for _, name := range names {
		if limit, isTombstone := parseTombstoneName(name); isTombstone && limit > f.deletedBelow.Load() {
			f.discardTailsBelow(limit)
		}
	}
	return f.isDeleted(baseOffset)
}
