package wal

import (
	"math"
	"slices"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

type logReader struct {
	fileSystem   vfs.FS
	directory    string
	history      *History
	buffer       []byte  // holds one file at a time
	missingPages []int64 // of buffer
}

// scannedFrame is a frame whose header is intact.
type scannedFrame struct {
	frameHeader
	offset   int64  // in its file
	payload  []byte // nil if the file is too short
	isIntact bool
	// followsDamage means that neither an intact frame nor the start of the file precedes it directly.
	followsDamage bool
}

// scanFile visits the frames of a file, also those after damaged bytes.
func (r *logReader) scanFile(id fileID, visit func(scannedFrame) error) error {
	content, err := r.readFile(id, math.MaxInt64)
	if err != nil {
		return err
	}
	path := id.getPath(r.directory)
	for start, intactEnd := 0, 0; ; {
		header, offset := findHeader(content, start, id.salt)
		if offset < 0 {
			return nil
		}
		if err := vfs.CheckVersion(path, header.version, formatVersion); err != nil {
			return err
		}
		frame := scannedFrame{frameHeader: header, offset: int64(offset), followsDamage: offset != intactEnd}
		if frame.payload, frame.isIntact = parsePayload(content[offset:], header); frame.isIntact {
			intactEnd = offset + int(header.getFrameBytes())
		}
		if err := visit(frame); err != nil {
			return err
		}
		start = max(intactEnd, offset+headerBytes)
	}
}

// readFile returns at most maxBytes of a file, with zeros for unreadable pages. The next call overwrites them.
func (r *logReader) readFile(id fileID, maxBytes int64) ([]byte, error) {
	file, err := r.fileSystem.Open(id.getPath(r.directory))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, err
	}
	sizeBytes = min(sizeBytes, maxBytes)
	r.buffer = slices.Grow(r.buffer[:0], int(sizeBytes))[:sizeBytes]
	r.missingPages, err = vfs.ReadPages(file, r.buffer, 0)
	return r.buffer, err
}

// hasMissingPage reports whether the last readFile failed between the byte offsets start and end.
func (r *logReader) hasMissingPage(start, end int64) bool {
	return slices.ContainsFunc(r.missingPages, func(page int64) bool { return start/vfs.PageBytes <= page && page*vfs.PageBytes < end })
}
