package storage

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// DiskLevel says how short of space a data volume is. Its values are part of the peer protocol.
type DiskLevel uint8

const (
	// DiskNormal imposes no limit.
	DiskNormal DiskLevel = iota
	// DiskFull means that no client's append may depend on this disk. Its replicas
	// stay current, so that disks which fill up together lose no redundancy.
	DiskFull
	// DiskExhausted means that the remaining space is kept for elections, retention
	// and membership changes.
	DiskExhausted
)

const (
	defaultFullFraction = 0.95
	exhaustedFraction   = 0.98
	// hysteresisFraction is how far usage must fall below a threshold to leave its level.
	hysteresisFraction = 0.005
	// maxUnmeasuredFraction is the growth after which usage is measured ahead of schedule.
	maxUnmeasuredFraction = 0.002

	noSpaceRetryDelay = 250 * time.Millisecond
	// noSpaceHoldTime is how long a failed write makes the disk exhausted whatever its
	// usage, which shows neither quotas nor inodes. It exceeds every retry interval.
	noSpaceHoldTime = 2 * time.Second

	// The reserve has 1/reserveDivisor of the size of a WAL file.
	reserveDivisor = 8
)

// spaceState belongs to the loop.
type spaceState struct {
	level           DiskLevel
	noSpaceUntil    time.Time
	unmeasuredBytes int64
	fullFraction    float64 // 0 until SetFullFraction
}

// SetFullFraction sets the usage at which the level is DiskFull.
func (s *Store) SetFullFraction(fraction float64) {
	s.space.fullFraction = fraction
	s.updateDiskLevel()
}

// GetDiskLevel returns the current level of the data volume.
func (s *Store) GetDiskLevel() DiskLevel { return s.space.level }

// IsExhausted reports whether the level is DiskExhausted.
func (s *Store) IsExhausted() bool { return s.space.level == DiskExhausted }

// RecordGrowth announces a write to the data volume, so that a fast writer cannot
// pass a threshold unnoticed between two periodic measurements.
func (s *Store) RecordGrowth(sizeBytes int64) {
	s.space.unmeasuredBytes += sizeBytes
	totalBytes := s.GetUsage().TotalBytes
	if totalBytes == 0 || float64(s.space.unmeasuredBytes) < maxUnmeasuredFraction*float64(totalBytes) {
		return
	}
	s.space.unmeasuredBytes = 0
	s.documentQueue.Post(func() {
		if s.refreshUsage() == nil {
			s.postToLoop(s.applyUsage)
		}
	})
}

// applyUsage follows a measurement.
func (s *Store) applyUsage() {
	s.updateDiskLevel()
	s.checkpoints.limitWALToFreeSpace()
}

// ReportNoSpace records that vfs.IsNoSpace held for a write. It is safe for concurrent use.
func (s *Store) ReportNoSpace() {
	s.postToLoop(func() {
		s.space.noSpaceUntil = s.config.Loop.Now().Add(noSpaceHoldTime)
		s.updateDiskLevel()
	})
}

func (s *Store) hasRecentNoSpace() bool { return s.config.Loop.Now().Before(s.space.noSpaceUntil) }

func (s *Store) updateDiskLevel() {
	usage, previous := s.GetUsage(), s.space.level
	isAtLeast := func(level DiskLevel, threshold float64) bool {
		if previous >= level {
			threshold -= hysteresisFraction
		}
		return usage.GetUsedFraction() >= threshold
	}
	log, message := s.config.Logger.Warn, ""
	switch {
	case isAtLeast(DiskExhausted, exhaustedFraction) || s.hasRecentNoSpace():
		s.space.level, message = DiskExhausted, "the disk is exhausted: replicas fall behind unless their groups need them"
	case isAtLeast(DiskFull, cmp.Or(s.space.fullFraction, defaultFullFraction)):
		s.space.level, message = DiskFull, "the disk is full: groups that need this node refuse appends"
	default:
		s.space.level, log, message = DiskNormal, s.config.Logger.Info, "the disk has space again"
	}
	if s.space.level != previous {
		log(message, "available_bytes", usage.AvailableBytes, "total_bytes", usage.TotalBytes)
	}
}

// saveDocument runs on documentQueue. It repeats write while the disk has no space,
// and then calls done on the loop or fails the store.
func (s *Store) saveDocument(description string, write func() error, done func()) {
	switch err := s.writeWithReserve(write); {
	case vfs.IsNoSpace(err):
		s.documentQueue.PostAfter(noSpaceRetryDelay, func() { s.saveDocument(description, write, done) })
	case err != nil:
		s.Fail(fmt.Errorf("save %s: %w", description, err))
	default:
		s.postToLoop(done)
	}
}

// writeWithReserve repeats write with the space of the reserve, if it needs that. It blocks.
func (s *Store) writeWithReserve(write func() error) error {
	defer s.saves.startOperation().finishOperation()
	err := write()
	if vfs.IsNoSpace(err) && s.reclaimSpace() {
		defer s.reserve.allocate() // before another program takes the rest
		return write()
	}
	return err
}

// allocateReserve keeps a node from joining a cluster without its reserve.
func (s *Store) allocateReserve() error {
	if s.reserve.allocate(); s.reserve.isIncomplete.Load() && s.identity.NodeID == 0 {
		return vfs.NewNoSpaceError(s.config.getPath(reserveFileName))
	}
	return nil
}

// reclaimSpace follows a failed write that freeing space depends on. It reports
// whether an immediate retry may succeed. It blocks and is safe for concurrent use.
func (s *Store) reclaimSpace() bool {
	s.ReportNoSpace()
	return s.reserve.release()
}

// reserveFile holds space for the WAL and the view on a disk that something else
// fills. Without them the node could not even delete a replica. Its methods block and
// are safe for concurrent use.
type reserveFile struct {
	config *Config
	// isIncomplete means that any free space belongs to the reserve.
	isIncomplete atomic.Bool

	mutex       sync.Mutex
	isAllocated bool
}

// allocate extends the file toward its size. It syncs nothing, since the next process repeats it.
func (r *reserveFile) allocate() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isAllocated {
		err := r.extendFile()
		r.isAllocated = err == nil
		r.isIncomplete.Store(vfs.IsNoSpace(err))
	}
}

func (r *reserveFile) extendFile() error {
	file, err := r.config.FS.OpenOrCreate(r.config.getPath(reserveFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if missingBytes := r.config.WALFileBytes/reserveDivisor - sizeBytes; err == nil && missingBytes > 0 {
		_, err = file.WriteAt(make([]byte, missingBytes), sizeBytes)
	}
	return err
}

// release reports whether it removed the file.
func (r *reserveFile) release() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAllocated = false
	r.isIncomplete.Store(true)
	path := r.config.getPath(reserveFileName)
	if file, err := r.config.FS.Open(path); err == nil {
		_ = file.Truncate(0) // Remove frees the space too, but possibly after the caller's retry
		file.Close()
	}
	return r.config.FS.Remove(path) == nil
}
