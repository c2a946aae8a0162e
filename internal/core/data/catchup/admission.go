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
	// reservedBytesPerSecond copies 10 GB in 40 s. That leaves a third of the guaranteed 60 s
	// for the join, stalls and membership changes.
	reservedBytesPerSecond = 250e6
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

// getSizeRank orders transfers of equal priority. Groups that lack a voter go smallest first,
// which minimizes their total time at risk. Others go largest first, so that none is left to
// finish alone, and keep that rank until their last round.
func (t *Transfer) getSizeRank() int64 {
	if t.getPriority() == priorityNormal && t.policy.Priority >= pacing.PriorityPlanned {
		return -t.largestGapBytes
	}
	return t.getRemainingBytes()
}

func compareTransfers(left, right *Transfer) int {
	return cmp.Or(
		cmp.Compare(left.getPriority(), right.getPriority()),
		cmp.Compare(left.policy.Priority, right.policy.Priority),
		cmp.Compare(left.getSizeRank(), right.getSizeRank()))
}

// admitTransfers hands out window space in priority order. Admission is derived
// from that order on every run, so an urgent transfer preempts a running one
// between two chunks, and no slot has to be released.
func (s *Service) admitTransfers() {
	now, activeCount := s.config.Loop.Now(), 0
	if s.admission.IsAdjustmentDue(now) || slices.ContainsFunc(s.transfers, func(t *Transfer) bool { return t.policy == pacing.Policy{} }) {
		s.updatePolicies()
	}
	if len(s.transfers) > 0 && s.admission.IsAdjustmentDue(now) {
		s.admission.AdjustRate(s.getReservedRate(), float64(s.config.MaxBytesPerSecond), now)
	}
	slices.SortStableFunc(s.transfers, compareTransfers)
	s.stripeActiveTransfers()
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
			s.chargeChunk(t.round.requestChunk(), now)
		}
	}
}

// stripeActiveTransfers finds the sources of a transfer before its turn comes. It would otherwise
// request a whole window from its first source, on streams that are still in slow start.
func (s *Service) stripeActiveTransfers() {
	activeCount := 0
	for _, t := range s.transfers {
		if !t.hasLargeGap || t.round == nil || activeCount == s.config.MaxActiveTransfers {
			continue
		}
		if t.round.addStripeSources(); t.getRemainingBytes() > 0 {
			activeCount++
		}
	}
}

func (s *Service) updatePolicies() {
	groupIDs := make([]identity.GroupID, len(s.transfers))
	for index, t := range s.transfers {
		groupIDs[index] = t.request.GroupID
	}
	for index, policy := range s.config.ListPolicies(groupIDs) {
		s.transfers[index].policy = policy
	}
}

func (s *Service) getReservedRate() (bytesPerSecond float64) {
	for _, t := range s.transfers {
		bytesPerSecond = max(bytesPerSecond, t.policy.ReservedFraction*reservedBytesPerSecond)
	}
	return bytesPerSecond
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

func (s *Service) chargeChunk(sizeBytes int64, now time.Time) {
	a := &s.admission
	a.inFlightBytes += sizeBytes
	s.config.Volume.RecordGrowth(sizeBytes)
	a.ChargeBytes(sizeBytes, now)
}

func (s *Service) releaseChunk(sizeBytes int64) {
	s.admission.inFlightBytes -= sizeBytes
	s.admission.trigger.Schedule()
}
