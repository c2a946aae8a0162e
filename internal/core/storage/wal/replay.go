package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// History describes a replayed log. The zero value describes an empty directory.
type History struct {
	releasedFiles  []fileID   // before the start of replay
	usedFiles      []usedFile // the last one holds lastFrame
	unusedFiles    []fileID   // after lastFrame
	lastFileNumber uint64

	lastFrame  frameHeader
	tailOffset int64 // where lastFrame ends in its file
	// lastBoots holds the last frame of the last process that wrote more than a
	// start frame, and the start frames after it.
	lastBoots []frameHeader
}

// usedFile is a file whose frames end at end.
type usedFile struct {
	id        fileID
	end       Position
	sizeBytes int64
}

// GetEnd returns the position after the last replayed byte.
func (h *History) GetEnd() Position { return h.lastFrame.getEnd() }

// Reaches reports whether the log holds everything that the process bootID wrote
// before end, and no later process wrote more than its start frame.
func (h *History) Reaches(bootID identity.BootID, end Position) bool {
	return slices.ContainsFunc(h.lastBoots, func(frame frameHeader) bool {
		return frame.bootID == bootID && frame.getEnd() >= end
	})
}

func (h *History) recordBoot(frame frameHeader) {
	if count := len(h.lastBoots); count > 0 && h.lastBoots[count-1].bootID == frame.bootID {
		h.lastBoots = h.lastBoots[:0]
	}
	h.lastBoots = append(h.lastBoots, frame)
}

// Visitor receives whole records that begin at position. It must not retain them.
type Visitor func(position Position, records []byte) error

// Replay passes the unreleased part of the log in directory to visit, and changes
// nothing. The error wraps codec.ErrCorruption if bytes before the last frame are
// damaged or missing. A log that has lost its end looks like an older log, which
// only History.Reaches detects.
func Replay(fileSystem vfs.FS, directory string, visit Visitor) (*History, error) {
	files, err := listFiles(fileSystem, directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	reader := logReader{fileSystem: fileSystem, directory: directory, history: &History{}}
	if len(files) > 0 {
		reader.history.lastFileNumber = files[len(files)-1].number
	}
	if files, err = reader.findLastFrame(files); err != nil {
		return nil, err
	}
	if files, err = reader.skipReleasedFiles(files); err != nil {
		return nil, err
	}
	if err := reader.replayFiles(files, visit); err != nil {
		return nil, err
	}
	return reader.history, nil
}

type logReader struct {
	fileSystem vfs.FS
	directory  string
	history    *History
	buffer     []byte // holds one file at a time
}

// findLastFrame returns files up to the one that has the last intact frame.
func (r *logReader) findLastFrame(files []fileID) ([]fileID, error) {
	usedCount := len(files)
	for ; usedCount > 0; usedCount-- {
		offset, err := r.scanFile(files[usedCount-1], func(header frameHeader, _ []byte) error {
			r.history.lastFrame = header
			return nil
		})
		if err != nil {
			return nil, err
		}
		if offset > 0 {
			r.history.tailOffset = offset
			break
		}
	}
	r.history.unusedFiles = files[usedCount:]
	return files[:usedCount], nil
}

// skipReleasedFiles returns files from the one in which replay begins.
func (r *logReader) skipReleasedFiles(files []fileID) ([]fileID, error) {
	for index, id := range slices.Backward(files) {
		content, err := r.readFile(id, headerBytes)
		if err != nil {
			return nil, err
		}
		if first, isIntact := parseHeader(content, id.salt); isIntact && first.position <= r.history.lastFrame.replayStart {
			r.history.releasedFiles = files[:index]
			return files[index:], nil
		}
	}
	return files, nil
}

func (r *logReader) replayFiles(files []fileID, visit Visitor) error {
	start := r.history.lastFrame.replayStart
	next := start
	for _, id := range files {
		_, err := r.scanFile(id, func(header frameHeader, payload []byte) error {
			r.history.recordBoot(header)
			position := max(header.position, start)
			if position != next {
				return fmt.Errorf("replay %q: expected a frame at position %d, actual %d: %w",
					id.getPath(r.directory), next, header.position, codec.ErrCorruption)
			}
			if header.getEnd() <= position {
				return nil
			}
			next = header.getEnd()
			return visit(position, payload[position-header.position:])
		})
		if err != nil {
			return err
		}
		r.history.usedFiles = append(r.history.usedFiles, usedFile{id: id, end: next, sizeBytes: int64(len(r.buffer))})
	}
	return nil
}

// scanFile visits the intact frames of a file and returns the offset of their end.
func (r *logReader) scanFile(id fileID, visit func(header frameHeader, payload []byte) error) (int64, error) {
	content, err := r.readFile(id, math.MaxInt64)
	if err != nil {
		return 0, err
	}
	path := id.getPath(r.directory)
	var offset int64
	for {
		header, isIntact := parseHeader(content[offset:], id.salt)
		if !isIntact {
			break
		}
		if err := vfs.CheckVersion(path, header.version, formatVersion); err != nil {
			return 0, err
		}
		payload, isIntact := parsePayload(content[offset:], header)
		if !isIntact {
			break
		}
		if err := visit(header, payload); err != nil {
			return 0, err
		}
		offset += header.getFrameBytes()
	}
	// A later frame proves that the one at offset was synced, so it is not torn.
	if hasLaterHeader(content[offset:], id.salt) {
		return 0, fmt.Errorf("replay %q: the synced frame at byte offset %d fails its checksum: %w",
			path, offset, codec.ErrCorruption)
	}
	return offset, nil
}

// readFile returns at most maxBytes of a file. The next call overwrites them.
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
	_, err = io.ReadFull(io.NewSectionReader(file, 0, sizeBytes), r.buffer)
	return r.buffer, err
}
