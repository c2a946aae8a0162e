package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

const (
	// minBytesPerSecond leaves a fifth of the promised 60 s per 10 GB for everything but the copy.
	minBytesPerSecond = 200 << 20
	// The promise counts from the process start, and so does the average rate of transfers that
	// begin within maxStartupTime. They also run ahead by completionTime, which covers the
	// final rounds and membership changes. A fifth of a short copy does not.
	maxStartupTime = 10 * time.Second
	completionTime = time.Second
	// smallGapChunks is the largest gap that needs no admission.
	smallGapChunks = 4
	// A chunk is in flight from its request until it is written. These two bound the chunks in
	// flight, and so the receiver's memory. Their excess over maxPendingChunks keeps the
	// network busy while later chunks wait for a delayed one, or for the disk.
	transferWindowChunks = 96
	nodeWindowChunks     = 128
	// Only transfers that precede priorityNormal get reservedChunks, beyond the requestWindow and
	// within nodeWindowChunks. One silent source can make the others use all the rest.
	reservedChunks = 4
)

var errDiskExhausted = errors.New("the disk is exhausted")

// admission is the node-wide state that decides which transfer requests the next chunk.
type admission struct {
	trigger       *sched.Trigger // runs admitTransfers
	inFlightBytes int64
	// largestLeadBytes is how much more the largest transfer has requested than the others.
	largestLeadBytes int64
	deficit          *pacing.Deficit // nil while there are no transfers
	pacing.Limiter
}

// priority orders transfers; a lower value goes first.
type priority int

const (
	priorityController priority = iota
	prioritySmallGap            // delays the others by almost nothing, and may be a final round
	priorityUrgent
	priorityNormal
)

func (t *Transfer) getPriority() priority {
	switch {
	case t.request.GroupID == identity.ControllerGroupID:
		return priorityController
	case !t.hasLargeGap:
		return prioritySmallGap
	case t.request.Target.IsUrgent:
		return priorityUrgent
	default:
		return priorityNormal
	}
}

func compareTransfers(left, right *Transfer) int {
	return cmp.Or(
		cmp.Compare(left.getPriority(), right.getPriority()),
		cmp.Compare(left.getRemainingBytes(), right.getRemainingBytes()))
}

// sortTransfers orders the transfers for admission and returns the largest one of normal
// priority, if any. That one gets half of the bytes. Otherwise it would run last and alone,
// when the node already follows all other groups and has the least capacity.
func (s *Service) sortTransfers() (largest *Transfer) {
	slices.SortStableFunc(s.transfers, compareTransfers)
	index := slices.IndexFunc(s.transfers, func(t *Transfer) bool { return t.getPriority() == priorityNormal })
	if index < 0 || s.config.MaxActiveTransfers == 1 {
		return nil
	}
	largest = s.transfers[len(s.transfers)-1]
	if s.admission.largestLeadBytes < 0 {
		s.transfers = slices.Insert(s.transfers[:len(s.transfers)-1], index, largest)
	}
	return largest
}

// admitTransfers hands out window space in priority order. Admission is derived
// from that order on every run, so an urgent transfer preempts a running one
// between two chunks, and no slot has to be released.
func (s *Service) admitTransfers() {
	if len(s.transfers) == 0 {
		s.admission.deficit = nil
		return
	}
	if s.admission.deficit == nil {
		s.admission.deficit = s.createDeficit()
	}
	largest := s.sortTransfers()
	now, activeCount := s.config.Loop.Now(), 0
	if s.admission.IsAdjustmentDue(now) {
		s.admission.AdjustRate(s.admission.deficit.ComputeRate(s.getMinRate(), now), float64(s.config.MaxBytesPerSecond), now)
	}
	for _, t := range s.transfers {
		if !t.hasDiskSpace() {
			t.scheduleRetry(errDiskExhausted)
			continue
		}
		if t.hasLargeGap && t.getRemainingBytes() > 0 {
			if activeCount == s.config.MaxActiveTransfers {
				return
			}
			activeCount++
		}
		for t.getRemainingBytes() > 0 && s.canFitRequest(t.round.inFlightBytes, transferWindowChunks) {
			if !s.canRequestChunk(t.getPriority(), now) {
				return
			}
			s.chargeChunk(t.round.requestChunk(), t == largest, now)
		}
	}
}

// createDeficit starts the average rate of a series of transfers.
func (s *Service) createDeficit() *pacing.Deficit {
	if now := s.config.Loop.Now(); now.Sub(s.startedAt) > maxStartupTime {
		return pacing.NewDeficit(now)
	}
	deficit := pacing.NewDeficit(s.startedAt.Add(-completionTime))
	deficit.RecordTransfer(int64(s.stats.ReceivedBytes))
	return deficit
}

// getMinRate returns the node's share of the promised rate.
func (s *Service) getMinRate() float64 {
	groupIDs := make([]identity.GroupID, len(s.transfers))
	for index, t := range s.transfers {
		groupIDs[index] = t.request.GroupID
	}
	return minBytesPerSecond / float64(s.config.GetMinRateDivisor(groupIDs))
}

// hasDiskSpace reports whether the round may continue. An exhausted disk takes only
// what a group cannot do without, and gives it at most half of its space.
func (t *Transfer) hasDiskSpace() bool {
	volume, remainingBytes := t.service.config.Volume, t.getRemainingBytes()
	return remainingBytes == 0 || !volume.IsExhausted() ||
		t.request.Target.IsUrgent && remainingBytes <= volume.GetUsage().AvailableBytes/2
}

// canFitRequest reports whether usedBytes stays within limitChunks after another request.
func (s *Service) canFitRequest(usedBytes, limitChunks int64) bool {
	return usedBytes+s.window.getRequestBytes() <= limitChunks*s.config.ChunkBytes
}

// canRequestChunk schedules another run if only the rate limit prevents a request.
func (s *Service) canRequestChunk(level priority, now time.Time) bool {
	a := &s.admission
	var windowChunks, extraRequestCount int64 = nodeWindowChunks - reservedChunks, 0
	if level != priorityNormal {
		windowChunks, extraRequestCount = nodeWindowChunks, reservedChunks
	}
	if !s.canFitRequest(a.inFlightBytes, windowChunks) || s.window.isFull(extraRequestCount) {
		return false
	}
	if pause := a.GetPause(now); pause > 0 {
		a.trigger.ScheduleAfter(pause)
		return false
	}
	return true
}

func (s *Service) chargeChunk(sizeBytes int64, isOfLargest bool, now time.Time) {
	a := &s.admission
	if maxLeadBytes := maxPendingChunks * s.config.ChunkBytes; isOfLargest {
		a.largestLeadBytes = min(a.largestLeadBytes+sizeBytes, maxLeadBytes)
	} else {
		a.largestLeadBytes = max(a.largestLeadBytes-sizeBytes, -maxLeadBytes)
	}
	a.inFlightBytes += sizeBytes
	s.config.Volume.RecordGrowth(sizeBytes)
	a.ChargeBytes(sizeBytes, now)
	a.deficit.RecordTransfer(sizeBytes)
}

func (s *Service) releaseChunk(sizeBytes int64) {
	s.admission.inFlightBytes -= sizeBytes
	s.admission.trigger.Schedule()
}
