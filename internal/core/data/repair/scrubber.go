package repair

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	cursorFileName      = "scrub"
	cursorFormatVersion = 1

	// scrubStepChunks is the size of one read. A shorter read takes the same time,
	// which also limits the operations per second.
	scrubStepChunks = 4
	// maxStartDelay keeps the scrub out of a restart.
	maxStartDelay = time.Minute
	// cursorIntervalSteps bounds what a restart reads again: a minute at the highest default rate.
	cursorIntervalSteps = 240

	// A pass that needs less than half of its interval is slowed by up to maxScrubSlowdown.
	maxScrubSlowdown = 16
	// typicalFileCount estimates the reads per replica that the end of a file shortens.
	typicalFileCount = 8
)

// scrubCursor is the progress of the scrub, which a restart resumes.
type scrubCursor struct {
	// StartMillis is when the latest pass began, and LastEndMillis when one last ended.
	StartMillis   int64 `cbor:"1,keyasint,omitempty"`
	LastEndMillis int64 `cbor:"2,keyasint,omitempty"`
	// The remaining fields locate the next read. GroupID is 0 between passes.
	GroupID  identity.GroupID `cbor:"3,keyasint,omitempty"`
	FileName string           `cbor:"4,keyasint,omitempty"`
	Offset   int64            `cbor:"5,keyasint,omitempty"`
}

// scrubber reads all files of the node, in the order of their groups. It ignores the
// results, because a machine reports the damage that a read finds.
type scrubber struct {
	*Service
	trigger          *sched.Trigger
	reads            *sched.Pool
	cursor           scrubCursor
	unsavedStepCount int

	// buffers lets the collector free the buffer during the pauses, which are most of a pass.
	buffers sync.Pool
	// The remaining fields are zero between passes.
	pause    time.Duration      // after each read
	groupIDs []identity.GroupID // not yet begun
	machine  statemachine.Machine
	files    []statemachine.File // of machine, from the cursor on
}

func startScrubber(service *Service) *scrubber {
	s := &scrubber{Service: service, reads: service.newReadPool()}
	s.trigger = sched.NewTrigger(s.config.Loop, s.runStep)
	var stored scrubCursor
	s.runOnDisk(func() (err error) {
		stored, err = vfs.ReadDocument[scrubCursor](s.config.FS, s.getCursorPath(), cursorFormatVersion)
		return err
	}, func(err error) {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("discarded the scrub cursor", "error", err)
		}
		s.cursor = stored
		scheduleStart := func() { s.trigger.ScheduleAfter(min(s.config.ScrubInterval, maxStartDelay)) }
		if err != nil {
			s.saveCursor(scheduleStart) // so that the set of files does not depend on the node's age
		} else {
			scheduleStart()
		}
	})
	return s
}

func (s *scrubber) getCursorPath() string {
	return filepath.Join(s.config.DataDirectory, cursorFileName)
}

func (s *scrubber) runStep() {
	switch {
	case s.pause == 0:
		s.startPassIfDue()
	case len(s.files) > 0:
		s.readNextRange()
	case len(s.groupIDs) > 0:
		s.openNextGroup()
	default:
		s.finishPass()
	}
}

func (s *scrubber) startPassIfDue() {
	if now := s.config.Loop.Now(); s.cursor.GroupID == 0 {
		// A start in the future means that the clock was wrong.
		if elapsed := now.Sub(time.UnixMilli(s.cursor.StartMillis)); elapsed >= 0 && elapsed < s.config.ScrubInterval {
			s.trigger.ScheduleAfter(s.config.ScrubInterval - elapsed)
			return
		}
		s.cursor.StartMillis = now.UnixMilli()
	}
	stepCount, stepBytes := int64(1), s.getStepBytes()
	s.config.Host.ScanStandings(func(standing replica.Standing) {
		stepCount += standing.SizeBytes/stepBytes + typicalFileCount
		if standing.GroupID >= s.cursor.GroupID && standing.SizeBytes > 0 {
			s.groupIDs = append(s.groupIDs, standing.GroupID)
		}
	}, func() {
		minPause := max(time.Duration(stepBytes)*time.Second/time.Duration(s.config.ScrubBytesPerSecond), 1)
		s.pause = min(max(s.config.ScrubInterval/2/time.Duration(stepCount), minPause), maxScrubSlowdown*minPause)
		s.trigger.Schedule()
	})
}

func (s *scrubber) getStepBytes() int64 { return scrubStepChunks * s.config.ChunkBytes }

// readRange keeps its buffer for as long as the read hangs.
func (s *scrubber) readRange(machine statemachine.Machine, fileName string, offset, sizeBytes int64) error {
	buffer, _ := s.buffers.Get().(*[]byte)
	if buffer == nil || int64(len(*buffer)) < sizeBytes {
		buffer = new(make([]byte, sizeBytes))
	}
	defer s.buffers.Put(buffer)
	return machine.ReadFile(fileName, offset, (*buffer)[:sizeBytes])
}

func (s *scrubber) openNextGroup() {
	status, exists := s.config.Host.GetStatus(s.groupIDs[0])
	s.groupIDs = s.groupIDs[1:]
	if !exists {
		s.trigger.Schedule()
		return
	}
	s.listFiles(status.Machine, func(files []statemachine.File) {
		// If retention has deleted the cursor's file, all remaining ones follow it.
		index := slices.IndexFunc(files, func(file statemachine.File) bool { return file.Name == s.cursor.FileName })
		if index < 0 || status.GroupID != s.cursor.GroupID {
			index, s.cursor.GroupID, s.cursor.FileName = 0, status.GroupID, ""
		}
		s.machine, s.files = status.Machine, files[index:]
		s.trigger.Schedule()
	})
}

func (s *scrubber) readNextRange() {
	if status, _ := s.config.Host.GetStatus(s.cursor.GroupID); status.Machine != s.machine {
		s.files = nil // the replica was deleted
		s.trigger.Schedule()
		return
	}
	machine, file := s.machine, s.files[0]
	if file.Name != s.cursor.FileName {
		s.cursor.FileName, s.cursor.Offset = file.Name, 0
	}
	offset := min(s.cursor.Offset, file.SizeBytes)
	sizeBytes := min(s.getStepBytes(), file.SizeBytes-offset)
	s.reads.Run(func() error { return s.readRange(machine, file.Name, offset, sizeBytes) }, func(err error) {
		s.stats.ScrubbedBytes += uint64(sizeBytes)
		s.cursor.Offset = offset + sizeBytes
		isFinished := errors.Is(err, fs.ErrNotExist) || errors.Is(err, codec.ErrCorruption) // the repair reads the rest
		if err != nil && !isFinished {
			s.config.Logger.Warn("the scrub cannot read a file", "group_id", s.cursor.GroupID, "file", file.Name, "byte_offset", offset, "error", err)
		}
		isHung := errors.Is(err, errcode.ErrUnavailable) // this read or an overlapping one, so the next range may hang too
		if isFinished || isHung || s.cursor.Offset == file.SizeBytes {
			s.files = s.files[1:]
		}
		s.pauseAfterRead()
	})
}

// pauseAfterRead halves the rate while appends are delayed. A pass that was planned for half
// of its interval still ends in time.
func (s *scrubber) pauseAfterRead() {
	pause := s.pause
	if s.config.Host.ObserveTransfer(false) {
		pause *= 2
	}
	if s.unsavedStepCount++; s.unsavedStepCount < cursorIntervalSteps {
		s.trigger.ScheduleAfter(pause)
		return
	}
	s.saveCursor(func() { s.trigger.ScheduleAfter(pause) })
}

func (s *scrubber) finishPass() {
	s.stats.ScrubPassCount++
	s.cursor = scrubCursor{StartMillis: s.cursor.StartMillis, LastEndMillis: s.config.Loop.Now().UnixMilli()}
	s.pause, s.groupIDs, s.machine, s.files = 0, nil, nil, nil
	s.saveCursor(s.trigger.Schedule)
}

// saveCursor tolerates a failure, which only makes the next process repeat some reads.
func (s *scrubber) saveCursor(done func()) {
	cursor := s.cursor
	s.unsavedStepCount = 0
	s.runOnDisk(func() error { return vfs.WriteDocument(s.config.FS, s.getCursorPath(), cursorFormatVersion, cursor) }, func(err error) {
		if err != nil {
			s.config.Logger.Warn("cannot save the scrub cursor", "error", err)
		}
		done()
	})
}
