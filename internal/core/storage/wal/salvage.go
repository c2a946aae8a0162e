package wal

import (
	"errors"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// Gap is a part of the stream that no intact frame holds.
type Gap struct {
	// IsReleased means that Replay does not need it.
	IsReleased bool
	// DamagedRecords is its content, if that is the payload of one frame with an intact header.
	DamagedRecords []byte
}

// Salvage passes every intact frame in directory to visit, released or not, and what lies
// between them to visitGap. It changes nothing. The first byte of a frame starts a record.
func Salvage(fileSystem vfs.FS, directory string, visit Visitor, visitGap func(Gap)) error {
	files, err := listFiles(fileSystem, directory)
	if err != nil {
		return err
	}
	reader := logReader{fileSystem: fileSystem, directory: directory, history: &History{}}
	// If this error is not one of a damaged end, the scan repeats it.
	_, endErr := reader.findLastFrame(files)
	var next Position
	for _, id := range files {
		var previous scannedFrame
		err := reader.scanFile(id, func(frame scannedFrame) error {
			defer func() { previous = frame }()
			if !frame.isIntact || frame.position < next {
				return nil
			}
			if frame.position > next {
				gap := Gap{IsReleased: frame.position <= reader.history.lastFrame.replayStart}
				if previous.position == next && previous.getEnd() == frame.position {
					gap.DamagedRecords = previous.payload
				}
				visitGap(gap)
			}
			next = frame.getEnd()
			return visit(frame.position, frame.payload)
		})
		if err != nil {
			return err
		}
	}
	if endErr != nil || reader.history.hasUnreadableEnd {
		visitGap(Gap{})
	}
	return nil
}

// ConsumeFiles passes the intact frames of each file in directory to visit, oldest first. It then
// calls commit with the file's path, and deletes the file unless that fails.
func ConsumeFiles(fileSystem vfs.FS, directory string, visit Visitor, commit func(path string) error) error {
	files, err := listFiles(fileSystem, directory)
	if err != nil {
		return err
	}
	reader := logReader{fileSystem: fileSystem, directory: directory}
	for _, id := range files {
		err := reader.scanFile(id, func(frame scannedFrame) error {
			if !frame.isIntact {
				return nil
			}
			return visit(frame.position, frame.payload)
		})
		if err != nil {
			return err
		}
		path := id.getPath(directory)
		if err := commit(path); err != nil {
			return err
		}
		if err := errors.Join(fileSystem.Remove(path), fileSystem.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}

// FileLabel is the random part of the files that AppendFile writes. With equal labels, a
// repeated call overwrites the temporary file of a failed one.
type FileLabel struct {
	BootID identity.BootID `cbor:"1,keyasint"`
	Salt   uint64          `cbor:"2,keyasint"`
}

// AppendFile atomically and durably adds a file with one frame to the log in directory, which is
// not open. It updates history, which is then valid only for further calls.
func AppendFile(fileSystem vfs.FS, directory string, history *History, label FileLabel, records []byte) error {
	id := fileID{number: history.lastFileNumber + 1, salt: label.Salt}
	header := frameHeader{
		position: history.GetEnd(), payloadBytes: uint64(len(records)), payloadChecksum: codec.Checksum(records),
		bootID: label.BootID, version: formatVersion,
	}
	if err := vfs.ReplaceFile(fileSystem, id.getPath(directory), append(appendHeader(nil, id.salt, header), records...)); err != nil {
		return err
	}
	history.lastFrame, history.lastFileNumber = header, id.number
	return nil
}

// ListUnusableFiles returns the names of the files of AppendFile in directory, from the first one
// that is damaged or follows a missing one.
func ListUnusableFiles(fileSystem vfs.FS, directory string) (names []string, err error) {
	files, err := listFiles(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	reader := logReader{fileSystem: fileSystem, directory: directory}
	var next Position
	for _, id := range files {
		start := next
		err := reader.scanFile(id, func(frame scannedFrame) error {
			if frame.isIntact && frame.position == next {
				next = frame.getEnd()
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if next == start {
			names = append(names, id.getPath(""))
		}
	}
	return names, nil
}
