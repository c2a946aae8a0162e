package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

const (
	// A rate is the mean over the last one to two rateWindows.
	rateWindow = 3 * time.Second
	// minReportedFailureCount hides the failures that a change of source resolves.
	minReportedFailureCount = 3
)

// Progress describes one transfer for operators.
type Progress struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// RemainingBytes is what the latest round has not received. It is valid if HasGap.
	RemainingBytes int64 `cbor:"2,keyasint"`
	HasGap         bool  `cbor:"3,keyasint"`
	BytesPerSecond int64 `cbor:"4,keyasint"`
	// Failure is the last error of a transfer that fails repeatedly, and otherwise empty.
	Failure string `cbor:"5,keyasint,omitempty"`
	// IsPaused means that Config.MaxBytesPerSecond delays the next chunk by more than rateWindow. It requires version.V3.
	IsPaused bool `cbor:"6,keyasint,omitempty"`
}

// progressMeter records what Progress reports. No decision depends on it.
type progressMeter struct {
	remainingBytes int64
	hasGap         bool
	lastErr        error
	// The rate counts the bytes that arrived after older.time. Both times are zero before the first chunk.
	receivedBytes int64
	older, newer  byteSample
}

type byteSample struct {
	time          time.Time
	receivedBytes int64
}

func (m *progressMeter) recordGap(sizeBytes int64) { m.remainingBytes, m.hasGap = sizeBytes, true }

func (m *progressMeter) recordChunk(sizeBytes int64, now time.Time) {
	m.remainingBytes -= sizeBytes
	m.receivedBytes += sizeBytes
	if sample := (byteSample{now, m.receivedBytes}); m.newer.time.IsZero() {
		m.older, m.newer = sample, sample
	} else if now.Sub(m.newer.time) >= rateWindow {
		m.older, m.newer = m.newer, sample
	}
}

func (m *progressMeter) getRate(now time.Time) int64 {
	if !now.After(m.older.time) {
		return 0
	}
	return int64(float64(m.receivedBytes-m.older.receivedBytes) / now.Sub(m.older.time).Seconds())
}

// ListProgress describes the transfers that this node receives.
func (s *Service) ListProgress() []Progress {
	transfers, active := s.listTransfers(), s.listActiveTransfers()
	slices.SortFunc(transfers, func(left, right *Transfer) int { return compareRanks(left.rank, right.rank) })
	list, now := make([]Progress, len(transfers)), s.config.Loop.Now()
	isPaused := s.admission.GetPause(now) > rateWindow && s.config.Transport.GetMinVersion() >= version.V3
	for index, t := range transfers {
		m := &t.progress
		list[index] = Progress{GroupID: t.request.GroupID, RemainingBytes: m.remainingBytes, HasGap: m.hasGap, IsPaused: isPaused}
		if !t.hasLargeGap || slices.Contains(active, t) { // a preempted transfer has no rate
			list[index].BytesPerSecond = m.getRate(now)
		}
		if t.failureCount >= minReportedFailureCount {
			list[index].Failure = m.lastErr.Error()
		}
	}
	return list
}

// ComputeMaxPause returns the longest time between two chunks that Config.MaxBytesPerSecond causes.
func ComputeMaxPause(maxBytesPerSecond int64) time.Duration {
	return maxChunkBytes * time.Second / time.Duration(cmp.Or(maxBytesPerSecond, defaultMaxBytesPerSecond))
}

// SetLimits replaces Config.MaxBytesPerSecond and Config.MaxActiveTransfers, also for
// the transfers that are running.
func (s *Service) SetLimits(maxBytesPerSecond int64, maxActiveTransfers int) {
	s.config.MaxBytesPerSecond = cmp.Or(maxBytesPerSecond, defaultMaxBytesPerSecond)
	s.config.MaxActiveTransfers = maxActiveTransfers
	s.admission.Limiter = pacing.Limiter{} // ends a pause that the old rate imposed
	s.admission.trigger.Schedule()
}
