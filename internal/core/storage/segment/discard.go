package segment

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// A tombstone is an empty file that is named like a segment, but with tombstoneSuffix. It records that
// the batches before its offset were discarded, until a checkpoint no longer lists them.
const tombstoneSuffix = ".discarded"

func parseTombstoneName(name string) (offset int64, isTombstone bool) {
	stem, hasSuffix := strings.CutSuffix(name, tombstoneSuffix)
	offset, isOffset := parseFileName(stem + fileSuffix)
	return offset, hasSuffix && isOffset
}

// GetDiscardedOffset returns the offset before which DiscardFiles has removed batches. That of
// an earlier process is known once a read has failed. It is safe for concurrent use.
func (l *Log) GetDiscardedOffset() int64 { return l.discardedOffset.Load() }

// DiscardFiles implements statemachine.FileEditor. The last block of the active segment stays, because later appends may extend it.
func (l *Log) DiscardFiles(laterState []byte) error {
	later, err := decodeLayout(laterState)
	if err != nil {
		return fmt.Errorf("discard segments of %q: %w", l.files.directory, err)
	}
	view := l.copyLayout()
	limit := min(later.getFirstBaseOffset(), view.endOffset)
	if limit == view.endOffset && view.hasActive() {
		limit = view.activeIndex.getStart(view.activeIndex.countBlocks() - 1).offset
	}
	if limit <= view.startOffset {
		return nil
	}
	tombstoneName := strings.TrimSuffix(formatFileName(limit), fileSuffix) + tombstoneSuffix
	if limit > l.GetDiscardedOffset() {
		file, err := l.files.openOrCreate(filepath.Join(l.files.directory, tombstoneName))
		if err == nil {
			err = errors.Join(file.Close(), l.files.store.config.FS.SyncDirectory(l.files.directory))
		}
		if err != nil {
			return err
		}
		l.loadTombstones()
	}
	view.trimBefore(limit)
	if err := l.files.deleteBelow(view.getFirstBaseOffset(), tombstoneName); err != nil {
		return err
	}
	return l.freePrefix(&view)
}

// isDiscarded reports whether a tombstone explains a failed read of segment.
func (l *Log) isDiscarded(segment segmentInfo) bool {
	l.loadTombstones()
	return l.GetDiscardedOffset() > max(segment.baseOffset, l.GetOffsets().Start)
}

func (l *Log) loadTombstones() {
	names, _ := l.files.store.config.FS.List(l.files.directory) // a missing directory has no tombstone
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, name := range names {
		if limit, isTombstone := parseTombstoneName(name); isTombstone && limit > l.GetDiscardedOffset() {
			l.discardedOffset.Store(limit)
		}
	}
}
