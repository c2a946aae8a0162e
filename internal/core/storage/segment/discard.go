package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// A tombstone is an empty file that is named like a segment, but with tombstoneSuffix. It records that
// the batches before its offset were discarded, until a checkpoint no longer lists them.
const tombstoneSuffix = ".discarded"

func parseTombstoneName(name string) (offset int64, isTombstone bool) {
	stem, hasSuffix := strings.CutSuffix(name, tombstoneSuffix)
	key, isOffset := parseFileName(stem + fileSuffix)
	return key.baseOffset, hasSuffix && isOffset && key.rewriteID == 0
}

func formatTombstoneName(offset int64) string {
	return strings.TrimSuffix(fileKey{baseOffset: offset}.formatName(), fileSuffix) + tombstoneSuffix
}

func (f *fileSet) createTombstone(offset int64) error {
	return f.createTombstoneWith(f.openOrCreate, offset)
}

func (f *fileSet) createTombstoneWith(create func(path string) (vfs.File, error), offset int64) error {
	file, err := create(filepath.Join(f.directory, formatTombstoneName(offset)))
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
	key, isSegment := parseFileName(filepath.Base(path))
	return isSegment && key.baseOffset < readDiscardedOffset(fileSystem, filepath.Dir(path))
}

// GetDiscardedOffset returns the offset before which this or an earlier process has removed batches.
// It is safe for concurrent use.
func (l *Log) GetDiscardedOffset() int64 { return l.discardedOffset.Load() }

// DiscardFiles implements statemachine.FileEditor. The last block of the active segment stays, because later appends may extend it.
func (l *Log) DiscardFiles(laterState []byte) error {
	later, err := decodeLayout(laterState)
	if err != nil {
		return fmt.Errorf("discard segments of %q: %w", l.files.directory, err)
	}
	l.tombstoneMutex.Lock()
	defer l.tombstoneMutex.Unlock()
	view := l.copyLayout()
	limit := min(later.getFirstRetainedOffset(), view.endOffset)
	if limit == view.endOffset && view.hasActive() {
		limit = view.activeIndex.getStart(view.activeIndex.countBlocks() - 1).offset
	}
	if limit <= view.startOffset {
		return nil
	}
	if limit >= l.GetDiscardedOffset() {
		if err := l.files.createTombstone(limit); err != nil {
			return err
		}
		l.raiseDiscardedOffset(limit)
	}
	view.trimBefore(limit)
	if err := l.files.deleteFiles(view.getFirstRetainedOffset(), nil, formatTombstoneName(limit)); err != nil {
		return err
	}
	return l.freePrefix(&view)
}

// CancelDiscard reports the listed files that have discarded batches as damaged. No DiscardFiles may be running.
func (l *Log) CancelDiscard() {
	l.mutex.Lock()
	limit := l.GetDiscardedOffset()
	l.setDiscardedBlockLocked(discardedBlock{})
	l.mutex.Unlock()
	l.hasCanceledTombstone.Store(true)
	l.freedOffset.Store(0)
	if firstOffset := l.layout.getFirstRetainedOffset(); firstOffset < l.files.deleted.trimOffset.Load() {
		l.files.deleted.trimOffset.Store(firstOffset)
	}
	for segment := range l.layout.listFiles() {
		if segment.baseOffset < limit {
			l.files.reportDamage(segment.fileKey, fmt.Errorf("%q lacks batches before offset %d, whose deletion a disaster recovery has lost",
				l.files.getPath(segment.fileKey), limit))
		}
	}
}

// lowerCanceledTombstones makes CancelDiscard durable. A tombstone still covers the applied deletions.
func (l *Log) lowerCanceledTombstones() error {
	if !l.hasCanceledTombstone.Swap(false) {
		return nil
	}
	l.tombstoneMutex.Lock()
	defer l.tombstoneMutex.Unlock()
	err := l.files.lowerTombstones(max(l.GetDiscardedOffset(), l.GetOffsets().Start))
	if err != nil {
		l.hasCanceledTombstone.Store(true)
	}
	return err
}

// isDiscarded reports whether a tombstone explains a failed read from offset on.
func (l *Log) isDiscarded(offset int64) bool {
	return l.GetDiscardedOffset() > max(offset, l.GetOffsets().Start)
}

// verifyUndiscardedBlocks reads the part of requested that follows the discarded offset, if that is within segment.
func (l *Log) verifyUndiscardedBlocks(view *layout, segment segmentInfo, requested fileRange) error {
	offset := l.GetDiscardedOffset()
	if offset <= max(segment.baseOffset, view.startOffset) || offset >= segment.end.offset {
		return nil
	}
	reader := l.newReader(fromMemoryOrFile, view, segment)
	index, err := reader.getIndex()
	if err == nil {
		if start := max(requested.start, index.getEntry(index.findByOffset(offset-1)).end.position); start < requested.getEnd() {
			err = reader.readVerified(fileRange{start, requested.buffer[start-requested.start:]})
		}
	}
	if l.GetOffsets().Start >= offset { // a trim during the read may have extended the hole
		return nil
	}
	return l.classifyErrorFrom(offset, segment, err, fs.ErrNotExist)
}

func (l *Log) raiseDiscardedOffset(offset int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.discardedOffset.Store(max(offset, l.GetDiscardedOffset()))
}

// discardedBlock is the last block that an earlier process has discarded. Appends may have extended it
// since. A block is verified as a whole, so those batches count as discarded too.
type discardedBlock struct {
	Offsets
	// leaderEpoch is that of the last batch, or -1 if that is missing.
	leaderEpoch int32
}

func (l *Log) setDiscardedBlockLocked(block discardedBlock) {
	l.lastDiscardedBlock = block
	l.discardedOffset.Store(block.End)
}

func (l *Log) extendDiscardedBlockLocked(leaderEpoch int32) {
	index := &l.layout.activeIndex
	if start := index.getStart(index.countBlocks() - 1).offset; start < l.GetDiscardedOffset() {
		l.setDiscardedBlockLocked(discardedBlock{Offsets{Start: start, End: l.layout.endOffset}, leaderEpoch})
	}
}

// RetainBatchesFromEpoch lowers the discarded offset by one block if that has a batch of at least
// leaderEpoch. The missing part of that block then counts as damage.
func (l *Log) RetainBatchesFromEpoch(leaderEpoch int32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if block := l.lastDiscardedBlock; block.leaderEpoch >= leaderEpoch {
		l.discardedOffset.CompareAndSwap(block.End, block.Start)
	}
}
