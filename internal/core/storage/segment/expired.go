package segment

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// The blocks of the first segment that end at or before the start offset are expired. No client
// reads them, so they may be a hole on one replica, and zeros on those that have copied from it.

// expiredPrefix is the batches of a file before the position end.
type expiredPrefix struct {
	key fileKey
	end int64
}

// findExpiredEnd returns the start of the first block of segment that has not expired.
func (l *Log) findExpiredEnd(view *layout, segment segmentInfo) (boundary, error) {
	first := boundary{offset: segment.baseOffset, position: fileHeaderBytes}
	if view.startOffset <= segment.baseOffset {
		return first, nil
	}
	index, err := l.newReader(fromMemoryOrFile, view, segment).getIndex()
	if err != nil {
		return first, err
	}
	return index.getStart(index.findByOffset(view.startOffset)), nil
}

// FreeExpiredBytes implements statemachine.FileEditor.
func (l *Log) FreeExpiredBytes() error {
	view := l.copyLayout()
	return l.freePrefix(&view)
}

// freePrefix punches a hole before the start offset of view, if that is in a local segment and the file system can.
func (l *Log) freePrefix(view *layout) error {
	if view.startOffset <= view.getFirstLocalOffset() || view.startOffset <= l.freedOffset.Load() || !l.files.isOpen() {
		return nil
	}
	segment := view.getSegment(0)
	expiredEnd, err := l.findExpiredEnd(view, segment)
	if err != nil {
		_ = l.classifyError(segment, err, fs.ErrNotExist) // a later call follows the repair
		return nil
	}
	end := expiredEnd.position
	l.files.syncMutex.Lock() // excludes checkWrittenBytes
	defer l.files.syncMutex.Unlock()
	l.files.visitTails(segment.fileKey, func(tail *fileTail) {
		end = min(end, tail.writtenEnd)
		tail.skipsCheck = tail.skipsCheck || end > tail.syncedEnd
	})
	if end == expiredEnd.position {
		l.freedOffset.Store(view.startOffset)
	}
	if end &^= vfs.PageBytes - 1; end <= vfs.PageBytes || l.files.deleted.contains(segment.fileKey) {
		return nil
	}
	err = l.files.useFile(segment.fileKey, l.files.store.config.FS.Open, func(file vfs.File) error {
		return l.files.punchPrefix(file, end, expiredEnd.offset)
	})
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		l.freedOffset.Store(0)
	}
	return err
}

// punchPrefix frees the pages of file between its first page and the position end, whose batches precede offset.
// It leaves a tombstone, because a crash may lose the entry that has deleted them.
func (f *fileSet) punchPrefix(file vfs.File, end, offset int64) error {
	create := f.store.config.FS.OpenOrCreate // must not create the directory of a deleted replica again
	createErr := f.createTombstoneWith(create, offset)
	if createErr != nil && !vfs.IsNoSpace(createErr) {
		return createErr
	}
	punchErr := file.PunchHole(vfs.PageBytes, end-vfs.PageBytes)
	if createErr != nil { // the hole may have freed the space for it
		if err := f.createTombstoneWith(create, offset); err != nil {
			return cmp.Or(punchErr, err)
		}
	}
	return cmp.Or(f.deleteTombstonesBelow(offset), punchErr)
}

// readAroundExpired follows a readVerified that failed with cause. It repeats it with zeros for expired blocks.
func (l *Log) readAroundExpired(name string, requested fileRange, cause error) error {
	view := l.copyLayout() // the start offset may have risen during the read
	segment, err := l.resolveRange(&view, name, requested)
	if err != nil {
		return cause
	}
	expiredEnd, _ := l.findExpiredEnd(&view, segment)
	end := expiredEnd.position
	if end <= max(requested.start, fileHeaderBytes) {
		return cause
	}
	l.omittedPrefix.Store(&expiredPrefix{key: segment.fileKey, end: end})
	clear(requested.buffer)
	reader := l.newReader(fromMemoryOrFile, &view, segment)
	header, err := reader.readFileHeader()
	if requested.fill(0, header); err != nil || requested.getEnd() <= end {
		return err
	}
	return reader.readVerified(fileRange{end, requested.buffer[end-requested.start:]})
}

// HasOmittedBytes implements statemachine.FileEditor.
func (l *Log) HasOmittedBytes(name string, position int64) bool {
	prefix := l.omittedPrefix.Load()
	if prefix == nil {
		return false
	}
	key, _ := parseFileName(name)
	return cmp.Or(cmp.Compare(key.baseOffset, prefix.key.baseOffset), cmp.Compare(key.rewriteID, prefix.key.rewriteID), cmp.Compare(position, prefix.end)) < 0
}
