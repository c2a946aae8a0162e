package wal

import (
	"errors"
	"fmt"
	"io/fs"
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
	// hasUnreadableEnd means that a page is unreadable at which a frame after lastFrame could be.
	hasUnreadableEnd  bool
	isLastFrameSynced bool
}

// usedFile is a file whose frames end at end.
type usedFile struct {
	id        fileID
	end       Position
	sizeBytes int64
	usedBytes int64
}

// GetEnd returns the position after the last replayed byte.
func (h *History) GetEnd() Position { return h.lastFrame.getEnd() }

// HasUnreadableEnd reports whether a read error may hide further frames.
func (h *History) HasUnreadableEnd() bool { return h.hasUnreadableEnd }

// RecordSync declares that the process bootID has synced the log up to end.
func (h *History) RecordSync(bootID identity.BootID, end Position) {
	last := h.lastFrame
	h.isLastFrameSynced = h.isLastFrameSynced || last.bootID == bootID && last.payloadBytes > 0 && last.getEnd() == end
}

// Reaches reports whether the log holds everything that the process bootID wrote
// before end, and no later process wrote more than its start frame.
func (h *History) Reaches(bootID identity.BootID, end Position) bool {
	return slices.ContainsFunc(h.lastBoots, func(frame frameHeader) bool {
		return frame.bootID == bootID && frame.getEnd() >= end
	})
}

func (h *History) recordBoot(frame scannedFrame) {
	// The damaged bytes may have held the start frame of this process.
	if count := len(h.lastBoots); frame.followsDamage || count > 0 && h.lastBoots[count-1].bootID == frame.bootID {
		h.lastBoots = h.lastBoots[:0]
	}
	h.lastBoots = append(h.lastBoots, frame.frameHeader)
}

// Visitor receives whole records that begin at position. It must not retain them.
type Visitor func(position Position, records []byte) error

// Replay passes the unreleased part of the log in directory to visit, and changes
// nothing. The error wraps codec.ErrCorruption if unreleased bytes before the last
// frame are damaged, unreadable or missing. A log that has lost its end looks like an older log, which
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

// findLastFrame returns files up to the one that has the last intact frame.
func (r *logReader) findLastFrame(files []fileID) ([]fileID, error) {
	usedCount, h := len(files), r.history
	var syncedEnd Position // a frame is written only after its predecessor's sync
	for ; usedCount > 0; usedCount-- {
		nextFrameEnd := int64(headerBytes)
		err := r.scanFile(files[usedCount-1], func(frame scannedFrame) error {
			syncedEnd, nextFrameEnd = max(syncedEnd, frame.position), frame.offset+frame.getFrameBytes()
			if frame.isIntact {
				h.lastFrame, h.tailOffset = frame.frameHeader, nextFrameEnd
				nextFrameEnd += headerBytes
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if h.hasUnreadableEnd = h.hasUnreadableEnd || r.hasMissingPage(h.tailOffset, nextFrameEnd); h.tailOffset > 0 {
			break
		}
	}
	if syncedEnd > h.GetEnd() {
		return nil, fmt.Errorf("replay %q: the synced frame at position %d is damaged: %w", r.directory, h.GetEnd(), codec.ErrCorruption)
	}
	h.unusedFiles = files[usedCount:]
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
		var usedBytes int64
		err := r.scanFile(id, func(frame scannedFrame) error {
			if !frame.isIntact {
				return nil
			}
			r.history.recordBoot(frame)
			usedBytes = frame.offset + frame.getFrameBytes()
			position := max(frame.position, start)
			if position != next {
				return fmt.Errorf("replay %q: expected an intact frame at position %d, actual %d: %w",
					id.getPath(r.directory), next, frame.position, codec.ErrCorruption)
			}
			if frame.getEnd() <= position {
				return nil
			}
			next = frame.getEnd()
			return visit(position, frame.payload[position-frame.position:])
		})
		if err != nil {
			return err
		}
		r.history.usedFiles = append(r.history.usedFiles, usedFile{id: id, end: next, sizeBytes: int64(len(r.buffer)), usedBytes: usedBytes})
	}
	return nil
}
