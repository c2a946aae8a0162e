package segment

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// RemoteReader supplies the bytes of a log's remote segments. Its methods do not block, and are safe for concurrent use.
type RemoteReader interface {
	// ReadAt fills destination from position on. The log passes its error on to the caller of the read.
	ReadAt(segment Segment, position int64, destination []byte) error
	// ReportDamage receives the checksum error of bytes from ReadAt, and returns the error of the read. Neither
	// method returns one that wraps codec.ErrCorruption, which marks a file that a replica can repair.
	ReportDamage(segment Segment, err error) error
}

// SetRemoteReader must precede the first read.
func (l *Log) SetRemoteReader(reader RemoteReader) { l.remote = reader }

type absentRemoteReader struct{}

func (absentRemoteReader) ReadAt(segment Segment, _ int64, _ []byte) error {
	return fmt.Errorf("no object store serves the segment at offset %d: %w", segment.BaseOffset, errcode.ErrUnavailable)
}

func (absentRemoteReader) ReportDamage(_ Segment, err error) error { return err }
