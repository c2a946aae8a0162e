package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// A tombstone is an empty file that is named like a segment, but with tombstoneSuffix. It records that
// the batches before its offset were discarded, until a checkpoint no longer lists them.
const tombstoneSuffix = ".discarded"

func parseTombstoneName(name string) (offset int64, isTombstone bool) {
	stem, hasSuffix := strings.CutSuffix(name, tombstoneSuffix)
	offset, isOffset := parseFileName(stem + fileSuffix)
	return offset, hasSuffix && isOffset
}

func formatTombstoneName(offset int64) string {
	return strings.TrimSuffix(formatFileName(offset), fileSuffix) + tombstoneSuffix
}

func (f *fileSet) createTombstone(offset int64) error {
	file, err := f.openOrCreate(filepath.Join(f.directory, formatTombstoneName(offset)))
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.store.config.FS.SyncDirectory(f.directory))
}

// readDiscardedOffset returns the highest offset of a tombstone in directory, or 0.
func readDiscardedOffset(fileSystem vfs.FS, directory string) (offset int64) {
	names, _ := fileSystem.List(directory) // a missing directory has no tombstone
	for _, name := range names {
		if limit, isTombstone := parseTombstoneName(name); isTombstone {
			offset = max(offset, limit)
		}
	}
	return offset
}

// HasTombstone reports whether a tombstone explains the absence of the segment file at path. It blocks.
func HasTombstone(fileSystem vfs.FS, path string) bool {
	baseOffset, isSegment := parseFileName(filepath.Base(path))
	return isSegment && baseOffset < readDiscardedOffset(fileSystem, filepath.Dir(path))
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
	if limit > l.GetDiscardedOffset() {
		if err := l.files.createTombstone(limit); err != nil {
			return err
		}
		l.raiseDiscardedOffset(limit)
	}
	view.trimBefore(limit)
	if err := l.files.deleteBelow(view.getFirstBaseOffset(), formatTombstoneName(limit)); err != nil {
		return err
	}
	return l.freePrefix(&view)
}

// isDiscarded reports whether a tombstone explains a failed read of segment.
func (l *Log) isDiscarded(segment segmentInfo) bool {
	if limit := readDiscardedOffset(l.files.store.config.FS, l.files.directory); l.GetDiscardedOffset() < min(limit, segment.end.offset) {
		l.raiseDiscardedOffset(l.findMissingEnd(segment.baseOffset, limit))
	}
	return l.GetDiscardedOffset() > max(segment.baseOffset, l.GetOffsets().Start)
}

// findMissingEnd returns the offset, at most limit, that follows the last missing block in the consecutive
// incomplete segments from baseOffset on, or 0. The offset of a tombstone is only an upper bound: a crash may
// have lost the entries before it, and a disaster recovery then assigns their offsets to new records.
func (l *Log) findMissingEnd(baseOffset, limit int64) (offset int64) {
	view := l.copyLayout()
	for index := view.findSegment(baseOffset); index < view.countSegments() && offset < limit; index++ {
		end := l.findMissingEndInSegment(&view, view.getSegment(index), limit)
		if end == 0 {
			break
		}
		offset = end
	}
	return min(offset, limit)
}

func (l *Log) findMissingEndInSegment(view *layout, segment segmentInfo, limit int64) int64 {
	index, err := l.getIndex(fromMemoryOrFile, view, segment)
	if isMissing(err) {
		return segment.end.offset
	}
	if err != nil {
		return 0
	}
	for block := index.countBlocks() - 1; block >= 0; block-- {
		if index.getStart(block).offset < limit &&
			isMissing(l.visitBlocks(fromMemoryOrFile, &index, block, block, func(recordbatch.Header) bool { return true })) {
			return index.getEntry(block).end.offset
		}
	}
	return 0
}

// isMissing reports whether an unlink or a hole can cause err, the result of a read.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, codec.ErrCorruption)
}

func (l *Log) raiseDiscardedOffset(offset int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.discardedOffset.Store(max(offset, l.GetDiscardedOffset()))
}
