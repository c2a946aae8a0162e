package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// LoadTombstones sets the discarded offset of the next NewLog of directory, whose checkpoint has state. It blocks.
//
// The offset of a tombstone is only an upper bound: a crash may have lost the entries before it, and a disaster
// recovery then assigns their offsets to new records. So it is lowered to the end of the last missing block.
func (s *Store) LoadTombstones(directory string, state []byte) error {
	limit := readDiscardedOffset(s.config.FS, directory)
	if limit == 0 {
		return nil
	}
	log := s.NewLog(directory)
	defer log.Close()
	if err := log.Restore(state); err != nil || limit <= log.layout.startOffset {
		return err
	}
	block, err := log.findLastMissingBlock(limit)
	if err == nil {
		err = log.files.lowerTombstones(block.End)
	}
	if err != nil {
		return fmt.Errorf("load the tombstone at offset %d in %q: %w", limit, directory, err)
	}
	s.discardedBlocks.Store(directory, block)
	return nil
}

// lowerTombstones renames the tombstones above offset, or unlinks them if offset is 0.
func (f *fileSet) lowerTombstones(offset int64) error {
	fileSystem := f.store.config.FS
	names, err := fileSystem.List(f.directory)
	for _, name := range names {
		switch limit, isTombstone := parseTombstoneName(name); {
		case err != nil || !isTombstone || limit <= offset:
		case offset == 0:
			err = fileSystem.Remove(filepath.Join(f.directory, name))
		default:
			err = fileSystem.Rename(filepath.Join(f.directory, name), filepath.Join(f.directory, formatTombstoneName(offset)))
		}
	}
	return errors.Join(err, fileSystem.SyncDirectory(f.directory))
}

// findLastMissingBlock searches the retained local blocks that start before limit. It returns zero if none is missing.
func (l *Log) findLastMissingBlock(limit int64) (block discardedBlock, err error) {
	for index := min(l.layout.findSegment(limit-1), l.layout.countSegments()-1); index >= len(l.layout.remote) && block.End == 0 && err == nil; index-- {
		block, err = l.findLastMissingBlockInSegment(l.layout.getSegment(index), limit)
	}
	return block, err
}

func (l *Log) findLastMissingBlockInSegment(segment segmentInfo, limit int64) (discardedBlock, error) {
	reader := l.newReader(fromMemoryOrFile, &l.layout, segment)
	index, err := reader.getIndex()
	switch {
	case isMissing(err):
		return discardedBlock{Offsets{Start: segment.baseOffset, End: min(segment.end.offset, limit)}, -1}, nil
	case vfs.IsUnreadable(err):
		return discardedBlock{}, nil
	case err != nil:
		return discardedBlock{}, err
	}
	for block := index.findByOffset(limit - 1); block >= index.findByOffset(l.layout.startOffset); block-- {
		switch err := reader.visitBlocks(&index, block, block, acceptBatch); {
		case isMissing(err):
			start, end := index.getStart(block), index.getEntry(block).end
			return discardedBlock{Offsets{Start: start.offset, End: end.offset}, reader.readLastLeaderEpoch(start, end)}, nil
		case err != nil && !vfs.IsUnreadable(err):
			return discardedBlock{}, err
		}
	}
	return discardedBlock{}, nil
}

// readLastLeaderEpoch returns the epoch of the last batch of the damaged block from start to end, or -1 if that is missing.
func (r segmentReader) readLastLeaderEpoch(start, end boundary) int32 {
	header := make(recordbatch.Header, recordbatch.HeaderBytes)
	last, err := r.locateAfterDamage(start, end, end.offset-1)
	if err != nil || r.readAt(last.position, header) != nil {
		return -1
	}
	return header.GetLeaderEpoch()
}

// isMissing reports whether an unlink or a hole can cause err, the result of a read.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, codec.ErrCorruption)
}
