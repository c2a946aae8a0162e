package catchup

import (
	"errors"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

const (
	// reservedBytesPerSecond copies 10 GB in 40 s. That leaves a third of the guaranteed 60 s
	// for the join, stalls and membership changes.
	reservedBytesPerSecond = 250e6
	// A copy with only a part of that rate still reserves minAppendRateFactor times the append rate of its group.
	// Its rounds would otherwise not shrink, and the leader would throttle the producers of a hot partition.
	minAppendRateFactor = 3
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
	// startSlotCount bounds the transfers that have a round and have found no large gap. Thousands
	// of them would all take the time of all, and so end with checkpoints behind the leader's log.
	startSlotCount = 256
)

var errDiskExhausted = errors.New("the disk is exhausted")

// admission is the node-wide state that decides which transfer starts, and which requests the next chunk.
type admission struct {
	trigger *sched.Trigger // runs admitTransfers
	// waiting need a start slot. requesting have a round with unrequested bytes or a large gap.
	waiting, requesting transferQueue
	unstartedCount      int // those of waiting that are not in Service.transfers
	usedStartSlotCount  int
	inFlightBytes       int64
	pacing.Limiter
}

// admitTransfers hands out window space in rank order. Admission is derived from that order
// on every run, so an urgent transfer preempts a running one between two chunks.
func (s *Service) admitTransfers() {
	now, activeCount := s.config.Loop.Now(), 0
	s.startTransfers()
	if len(s.transfers) > 0 && s.admission.IsAdjustmentDue(now) {
		s.updatePolicies(s.transfers)
		s.adjustRate(s.getReservedRate(), now)
	}
	if s.admission.inFlightBytes > 0 && s.schedule.bytesPerSecond > 0 {
		s.admission.trigger.ScheduleAfter(scheduleCheckInterval)
		if s.isOverdue() {
			s.config.Disk.Expedite()
		}
	}
	s.stripeActiveTransfers()
	// A request only lowers the rank of its transfer, so none is visited twice.
	for next, exists := s.admission.requesting.Min(); exists; next, exists = s.admission.requesting.findNext(next.rank) {
		t := next.transfer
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
			t.updateRank()
		}
	}
}

// startTransfers fills the start slots. The controller's transfer needs none.
func (s *Service) startTransfers() {
	a, startedCount := &s.admission, len(s.transfers)
	for next, exists := a.waiting.Min(); exists; next, exists = a.waiting.Min() {
		if a.usedStartSlotCount >= startSlotCount && next.rank.priority != priorityController {
			break
		}
		t := next.transfer
		t.needsStartSlot, t.hasStartSlot = false, true
		a.usedStartSlotCount++
		t.markStarted()
		t.startRound()
	}
	if len(s.transfers) > startedCount {
		s.updatePolicies(s.transfers[startedCount:])
	}
}

func (t *Transfer) markStarted() {
	if !t.isStarted {
		t.service.admission.unstartedCount--
		t.isStarted, t.service.transfers = true, append(t.service.transfers, t)
	}
}

// releaseStartSlot is called when a transfer ends, fails or finds a large gap.
func (t *Transfer) releaseStartSlot() {
	if t.hasStartSlot {
		t.hasStartSlot = false
		t.service.admission.usedStartSlotCount--
	}
}

// stripeActiveTransfers finds the sources of a transfer before its turn comes. It would otherwise
// request a whole window from its first source, on streams that are still in slow start.
func (s *Service) stripeActiveTransfers() {
	for _, t := range s.listActiveTransfers() {
		t.round.addStripeSources()
	}
}

// listActiveTransfers returns the transfers with a large gap that no others preempt.
func (s *Service) listActiveTransfers() (active []*Transfer) {
	activeCount := 0
	s.admission.requesting.Ascend(func(next rankedTransfer) bool {
		if t := next.transfer; t.hasLargeGap {
			if active = append(active, t); t.getRemainingBytes() > 0 {
				activeCount++
			}
		}
		return activeCount < s.config.MaxActiveTransfers
	})
	return active
}

func (s *Service) updatePolicies(transfers []*Transfer) {
	groupIDs := make([]identity.GroupID, len(transfers))
	for index, t := range transfers {
		groupIDs[index] = t.request.GroupID
	}
	for index, policy := range s.config.ListPolicies(groupIDs) {
		if t := transfers[index]; t.policy != policy {
			t.policy = policy
			t.updateRank()
		}
	}
}

func (s *Service) getReservedRate() (bytesPerSecond float64) {
	var tailFraction float64
	var tailBytes int64
	for _, t := range s.transfers {
		if t.round != nil && t.policy.Priority != pacing.PriorityBalance {
			bytesPerSecond = max(bytesPerSecond, min(minAppendRateFactor*float64(t.round.manifest.AppendBytesPerSecond), reservedBytesPerSecond))
		}
		if t.policy.IsShortTail {
			tailFraction, tailBytes = max(tailFraction, t.policy.ReservedFraction), tailBytes+t.largestGapBytes
		} else {
			bytesPerSecond = max(bytesPerSecond, t.policy.ReservedFraction*reservedBytesPerSecond)
		}
	}
	return max(bytesPerSecond, chooseTailRate(tailBytes, tailFraction))
}

// hasDiskSpace reports whether the round may continue. An exhausted disk takes only
// what a group cannot do without or what frees more than it takes, and gives it at most half of its space.
func (t *Transfer) hasDiskSpace() bool {
	volume, remainingBytes := t.service.config.Volume, t.getRemainingBytes()
	return remainingBytes == 0 || !volume.IsExhausted() ||
		(t.request.Target.IsUrgent || t.round.freedBytes > t.round.gapBytes) && remainingBytes <= volume.GetUsage().AvailableBytes/2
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
