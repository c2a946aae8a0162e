package wal

import (
	"errors"
	"io"
	"slices"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// Follower reads a log that another component writes, and changes nothing. No write
// may run during one of its calls.
type Follower struct {
	fileSystem vfs.FS
	directory  string
	fileNames  []string // as of history
	history    *History // nil until a replay has succeeded
}

// NewFollower returns a Follower of the log in directory.
func NewFollower(fileSystem vfs.FS, directory string) *Follower {
	return &Follower{fileSystem: fileSystem, directory: directory}
}

// ReadRecords has the effect of reset followed by Replay. If the log has only gained
// frames in its last file since the previous call, it visits just those instead.
func (f *Follower) ReadRecords(reset func(), visit Visitor) error {
	// Replay reports the error, unless it means an empty log.
	fileNames, _ := f.fileSystem.List(f.directory)
	if f.history != nil && len(f.history.usedFiles) > 0 && slices.Equal(fileNames, f.fileNames) {
		if isComplete, err := f.readAppendedFrames(visit); isComplete || err != nil {
			return err
		}
	}
	reset()
	history, err := Replay(f.fileSystem, f.directory, visit)
	f.history, f.fileNames = history, fileNames
	return err
}

func (f *Follower) readAppendedFrames(visit Visitor) (isComplete bool, err error) {
	h := f.history
	for _, id := range h.unusedFiles {
		if _, payload, err := f.readFrame(id, 0); payload != nil || err != nil {
			return false, err
		}
	}
	for {
		header, payload, err := f.readFrame(h.usedFiles[len(h.usedFiles)-1].id, h.tailOffset)
		if payload == nil || err != nil {
			return true, err
		}
		if header.position != h.GetEnd() || header.replayStart != h.lastFrame.replayStart {
			return false, nil
		}
		h.lastFrame, h.tailOffset = header, h.tailOffset+header.getFrameBytes()
		if err := visit(header.position, payload); err != nil {
			return false, err
		}
	}
}

// readFrame returns a nil payload if no intact frame begins at offset.
func (f *Follower) readFrame(id fileID, offset int64) (header frameHeader, payload []byte, err error) {
	file, err := f.fileSystem.Open(id.getPath(f.directory))
	if err != nil {
		return header, nil, err
	}
	defer file.Close()
	content := make([]byte, headerBytes)
	_, err = file.ReadAt(content, offset)
	header, isIntact := parseHeader(content, id.salt)
	if err == nil && isIntact {
		content = make([]byte, header.getFrameBytes())
		if _, err = file.ReadAt(content, offset); err == nil {
			payload, isIntact = parsePayload(content, header)
		}
	}
	if errors.Is(err, io.EOF) || err == nil && !isIntact {
		return header, nil, nil
	}
	return header, payload, err
}
