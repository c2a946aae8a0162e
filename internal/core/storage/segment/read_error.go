package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// errSuperseded marks a failed read of a file that has been replaced or uploaded meanwhile. Its records are
// retained, so a reader of records repeats the read with the current layout. Each repetition needs another such edit.
var errSuperseded = fmt.Errorf("the segment was replaced or uploaded: %w", fs.ErrNotExist)

// classifyError finds the cause of err, the result of a read of segment. A reader pins nothing, so the log
// may have been closed meanwhile, the segment deleted, for which the result wraps errDeleted, or its file
// superseded. Otherwise missing bytes are damage.
func (l *Log) classifyError(segment segmentInfo, err, errDeleted error) error {
	return l.classifyErrorFrom(segment.baseOffset, segment, err, errDeleted)
}

// classifyErrorFrom is classifyError for a read that needs no batch before offset.
func (l *Log) classifyErrorFrom(offset int64, segment segmentInfo, err, errDeleted error) error {
	if err == nil {
		return nil
	}
	// A file is unlinked only after it has left the layout, so this copy explains every unlink before err.
	view := l.copyLayout()
	switch current, isListed := view.findEntry(segment.fileKey); {
	case !l.files.isOpen():
		err = ErrClosed
	case segment.end.offset <= view.startOffset:
		err = errDeleted
	case !segment.isRemote && (!isListed || current.isRemote): // a remote segment keeps its object inside a summary
		err = errSuperseded
	case l.files.deleted.isTrimmed(segment.fileKey) || l.isDiscarded(offset):
		err = errDeleted
	case segment.isRemote: // no replica can repair an object
		if errors.Is(err, codec.ErrCorruption) {
			err = l.remote.ReportDamage(segment.describe(), err)
		}
		return fmt.Errorf("read remote segment %q: %w", l.files.getPath(segment.fileKey), err)
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("file is missing: %w", codec.ErrCorruption)
	case errors.Is(err, io.EOF):
		err = fmt.Errorf("file has fewer than %d bytes: %w", segment.getFileBytes(), codec.ErrCorruption)
	case vfs.IsUnreadable(err):
		err = fmt.Errorf("%w: %w", err, codec.ErrCorruption)
	}
	err = fmt.Errorf("read segment %q: %w", l.files.getPath(segment.fileKey), err)
	if errors.Is(err, codec.ErrCorruption) {
		l.files.reportDamage(segment.fileKey, err)
	}
	return err
}
