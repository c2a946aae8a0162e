package wal

import (
	"os"
	"sort"
	"sync"
)

// Shared lets segments read their batches from this process's log, which is never recycled.
var Shared = sharedLog{ends: map[*byte]Position{}}

type sharedLog struct {
	ends map[*byte]Position // by the last byte of a payload; the loop owns it

	mutex  sync.RWMutex
	frames []sharedFrame
	files  []*os.File
	lastID fileID
	end    Position
}

type sharedFrame struct {
	position          Position
	offset, fileIndex int64
}

// TakeEnd returns the position after an appended payload that ends with suffix.
func (s *sharedLog) TakeEnd(suffix []byte) (Position, bool) {
	end, exists := s.ends[&suffix[len(suffix)-1]]
	delete(s.ends, &suffix[len(suffix)-1])
	return end, exists
}

// GetEnd returns the position up to which Locate works.
func (s *sharedLog) GetEnd() Position {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.end
}

// Locate returns the file and offset of position.
func (s *sharedLog) Locate(position Position) (*os.File, int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	frame := s.frames[sort.Search(len(s.frames), func(index int) bool { return s.frames[index].position > position })-1]
	return s.files[frame.fileIndex], frame.offset + int64(position-frame.position)
}

func (s *sharedLog) addFrame(directory string, file *logFile, header frameHeader) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file.id != s.lastID {
		opened, err := os.Open(file.id.getPath(directory))
		if err != nil {
			return err
		}
		s.files, s.lastID = append(s.files, opened), file.id
	}
	s.frames = append(s.frames, sharedFrame{header.position, file.offset - int64(header.payloadBytes), int64(len(s.files) - 1)})
	s.end = header.getEnd()
	return nil
}
