package wal

import (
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
