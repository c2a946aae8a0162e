// Package volume tracks the free space of a data directory, holds its reserve, and detects stalled operations.
package volume

import (
	"cmp"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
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

	// NoSpaceRetryDelay is the time between two attempts of a write that lacks space.
	NoSpaceRetryDelay = 250 * time.Millisecond
	// noSpaceHoldTime is how long a failed write makes the disk exhausted whatever its
	// usage, which shows neither quotas nor inodes. It exceeds every retry interval.
	noSpaceHoldTime = 2 * time.Second
)

// Config holds the dependencies of a Volume.
type Config struct {
	FS vfs.FS
	// Directory is the data directory.
	Directory    string
	ReserveBytes int64
	Clock        sched.Clock
	// Queue runs the measurements that RecordGrowth causes.
	Queue sched.Queue
	// PostToLoop runs a task on the event loop, unless the store has stopped.
	PostToLoop func(task func())
	// OnUsage runs on the loop after each of those measurements.
	OnUsage func()
	Logger  *slog.Logger
}

// Volume is the file system of a data directory. Its methods run on the loop, unless their comments say otherwise.
type Volume struct {
	config  Config
	usage   atomic.Pointer[vfs.Usage]
	reserve reserveFile
	// These observe the operations outside the WAL. syncs has all that may take seconds on a healthy disk.
	opens, reads, writes, saves, syncs operationTracker

	level           DiskLevel
	noSpaceUntil    time.Time
	unmeasuredBytes int64
	fullFraction    float64 // 0 until SetFullFraction
}

// New returns a Volume whose usage is unknown until RefreshUsage.
func New(config Config) *Volume {
	return &Volume{config: config, reserve: reserveFile{fileSystem: config.FS, path: filepath.Join(config.Directory, reserveFileName), sizeBytes: config.ReserveBytes}}
}

// GetUsage returns the result of the last RefreshUsage. It is safe for concurrent use.
func (v *Volume) GetUsage() vfs.Usage { return *v.usage.Load() }

// RefreshUsage measures the volume. It blocks.
func (v *Volume) RefreshUsage() error {
	usage, err := v.config.FS.GetUsage(v.config.Directory)
	if err == nil {
		v.usage.Store(&usage)
	}
	return err
}

// SetFullFraction sets the usage at which the level is DiskFull.
func (v *Volume) SetFullFraction(fraction float64) {
	v.fullFraction = fraction
	v.UpdateDiskLevel()
}

// GetDiskLevel returns the current level of the data volume.
func (v *Volume) GetDiskLevel() DiskLevel { return v.level }

// IsExhausted reports whether the level is DiskExhausted.
func (v *Volume) IsExhausted() bool { return v.level == DiskExhausted }

// RecordGrowth announces a write to the data volume, so that a fast writer cannot
// pass a threshold unnoticed between two periodic measurements.
func (v *Volume) RecordGrowth(sizeBytes int64) {
	v.unmeasuredBytes += sizeBytes
	totalBytes := v.GetUsage().TotalBytes
	if totalBytes == 0 || float64(v.unmeasuredBytes) < maxUnmeasuredFraction*float64(totalBytes) {
		return
	}
	v.unmeasuredBytes = 0
	v.config.Queue.Post(func() {
		if v.RefreshUsage() == nil {
			v.config.PostToLoop(v.config.OnUsage)
		}
	})
}

// ReportNoSpace records that vfs.IsNoSpace held for a write. It is safe for concurrent use.
func (v *Volume) ReportNoSpace() {
	v.config.PostToLoop(func() {
		v.noSpaceUntil = v.config.Clock.Now().Add(noSpaceHoldTime)
		v.UpdateDiskLevel()
	})
}

// HasRecentNoSpace reports whether ReportNoSpace was called within noSpaceHoldTime.
func (v *Volume) HasRecentNoSpace() bool { return v.config.Clock.Now().Before(v.noSpaceUntil) }

// UpdateDiskLevel follows a RefreshUsage.
func (v *Volume) UpdateDiskLevel() {
	usage, previous := v.GetUsage(), v.level
	isAtLeast := func(level DiskLevel, threshold float64) bool {
		if previous >= level {
			threshold -= hysteresisFraction
		}
		return usage.GetUsedFraction() >= threshold
	}
	log, message := v.config.Logger.Warn, ""
	switch {
	case isAtLeast(DiskExhausted, exhaustedFraction) || v.HasRecentNoSpace():
		v.level, message = DiskExhausted, "the disk is exhausted: replicas fall behind unless their groups need them"
	case isAtLeast(DiskFull, cmp.Or(v.fullFraction, defaultFullFraction)):
		v.level, message = DiskFull, "the disk is full: groups that need this node refuse appends"
	default:
		v.level, log, message = DiskNormal, v.config.Logger.Info, "the disk has space again"
	}
	if v.level != previous {
		log(message, "available_bytes", usage.AvailableBytes, "total_bytes", usage.TotalBytes)
	}
}
