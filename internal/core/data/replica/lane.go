package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// A busy loop divides the inputs of an iteration by group into lanes, which run in parallel while nothing else of the
// core does. A lane changes only its own replicas and its own buffers. The loop then merges the buffers in the order
// of the lanes, so there is one WAL, one order on each link, and no dependence on the timing of the cores.
// A lane takes only steady replicas and routine messages, and leaves the rest to the loop. journal/lanes.md has the measurements.
const (
	// From defaultMinForkInputCount messages and ready replicas, the lanes take longer than a helper needs to start.
	defaultMinForkInputCount = 64
	// Lanes are small, because the loop waits for the last one.
	inputsPerLane = 16
	maxLaneCount  = 32
)

// lane has the inputs and the effects of some replicas. It is empty between two calls of laneSet.run.
type lane struct {
	// messageIndexes are into the inbox.
	messageIndexes []int32
	ready          []*replica

	// leftIndexes are the messages, and leftReplicas the ready replicas, that need the loop.
	leftIndexes  []int32
	leftReplicas []*replica

	writes   storage.Batch
	outboxes outboxSet
	spans    []tailSpan
	applied  appliedEffects
	// timedReplicas need a change of the timerHeap.
	timedReplicas []*replica
	// These are changes of the Host's totals.
	storedBytes, logBytes int64
	counts                messageCounts

	output raft.Output // scratch space
	_      [64]byte    // keeps the next lane off the last cache line
}

// laneSet runs the lanes of a Host.
type laneSet struct {
	lanes []*lane
}

// run takes the messages of the inbox and the ready replicas, and leaves those that need the loop.
func (s *laneSet) run(h *Host, now time.Time) {
	laneCount := min(max((len(h.inbox.messages)+len(h.readyReplicas))/inputsPerLane, 2), maxLaneCount)
	for len(s.lanes) < laneCount {
		s.lanes = append(s.lanes, new(lane))
	}
	lanes := s.lanes[:laneCount]
	for _, index := range h.inbox.pendingIndexes {
		l := selectLane(lanes, h.inbox.messages[index].GroupID)
		l.messageIndexes = append(l.messageIndexes, index)
	}
	for _, r := range h.readyReplicas {
		l := selectLane(lanes, r.groupID)
		l.ready = append(l.ready, r)
	}
	h.inbox.pendingIndexes, h.readyReplicas = h.inbox.pendingIndexes[:0], emptySlice(h.readyReplicas)
	h.stats.ForkCount++
	h.forker.Fork(laneCount, func(index int) { lanes[index].run(h, now) })
	for _, l := range lanes {
		l.merge(h, now)
	}
}

// selectLane uses a hash, because the IDs of the groups on one node often have a fixed stride.
func selectLane(lanes []*lane, groupID identity.GroupID) *lane {
	const multiplier = 0x9e3779b97f4a7c15
	return lanes[(uint64(groupID)*multiplier>>32)*uint64(len(lanes))>>32]
}

func emptySlice[Element any](elements []Element) []Element {
	clear(elements)
	return elements[:0]
}

// run may only read h.
func (l *lane) run(h *Host, now time.Time) {
	for index, r := range h.inbox.listReceivers(l.messageIndexes, h.replicas) {
		message := &h.inbox.messages[index]
		if r != nil && r.isSteady {
			r.isSteady = raft.IsRoutine(r.group, message) // the later messages of r must not overtake this one
		}
		if r == nil || !r.isSteady {
			l.leftIndexes = append(l.leftIndexes, index)
			continue
		}
		r.stepGroup(message, &l.counts, now)
		if clear(message.Entries); !r.isReady {
			r.isReady, l.ready = true, append(l.ready, r)
		}
		if len(l.ready) >= maxWarmReplicaCount {
			l.processReadyReplicas(now)
		}
	}
	l.messageIndexes = l.messageIndexes[:0]
	l.processReadyReplicas(now)
}

func (l *lane) processReadyReplicas(now time.Time) {
	for window := range slices.Chunk(l.ready, maxPrefetchedReplicaCount) {
		prefetchReadyReplicas(window)
		for _, r := range window {
			if r.isSteady && l.processReplica(r, now) {
				r.isReady = false
			} else {
				r.isSteady, l.leftReplicas = false, append(l.leftReplicas, r)
			}
		}
	}
	l.ready = emptySlice(l.ready)
}

// processReplica is replica.process for a steady replica. Unless isFinished, that must follow.
func (l *lane) processReplica(r *replica, now time.Time) (isFinished bool) {
	r.takeInputs(now)
	output := &l.output
	r.group.TakeOutput(now, output)
	r.traceOutput(output)
	if output.Write.Sequence != 0 {
		l.writes.Add(r.storage, &output.Write)
		if len(output.Write.Entries) > 0 {
			l.spans = append(l.spans, r.host.tail.newSpan(r, output.Write.Entries, now))
		}
	}
	for index := range output.Messages {
		l.outboxes.addMessage(r, &output.Messages[index], &l.counts)
	}
	if len(output.Committed) > 0 {
		r.applyEntries(output.Committed, &l.applied, now)
	}
	if r.needsLoop(now) {
		return false
	}
	deadline := r.group.GetDeadline()
	switch {
	case !r.observed.isServing:
		r.retention.ObserveFollower(r.group, r.appliedIndex, now)
	case r.proposals.countPending() > 0:
		deadline = sched.GetEarlier(deadline, r.requestDeadline)
	default:
		r.requestDeadline = time.Time{}
	}
	if r.timer.setDeadline(deadline) {
		l.timedReplicas = append(l.timedReplicas, r)
	}
	l.logBytes += r.compactLog()
	l.storedBytes, r.totals.storedBytes = l.storedBytes+r.sizeBytes-r.totals.storedBytes, r.sizeBytes
	r.idlePassCount, r.awaitsFollowers = 0, raft.AwaitsFollowers(r.group)
	if r.host.config.OnOutput != nil {
		r.checkLaneInvariants()
	}
	return true
}

// merge carries out the effects.
func (l *lane) merge(h *Host, now time.Time) {
	h.config.Store.AppendBatch(&l.writes)
	for _, span := range l.spans {
		h.tail.addSpan(span)
	}
	l.outboxes.send(h, &l.counts)
	l.applied.finish(&h.completions, now)
	for _, r := range l.timedReplicas {
		h.timers.schedule(r, r.timer.dueAt)
	}
	h.totals.storedBytes += l.storedBytes
	h.tail.logBytes += l.logBytes
	l.counts.moveTo(&h.stats)
	h.inbox.pendingIndexes, h.readyReplicas = append(h.inbox.pendingIndexes, l.leftIndexes...), append(h.readyReplicas, l.leftReplicas...)
	l.spans, l.timedReplicas, l.leftReplicas, l.leftIndexes = emptySlice(l.spans), emptySlice(l.timedReplicas), emptySlice(l.leftReplicas), l.leftIndexes[:0]
	l.storedBytes, l.logBytes, l.output = 0, 0, raft.Output{Messages: emptySlice(l.output.Messages)}
}

// mayUseLane follows process, and reports whether routine inputs need none of the steps that lane.processReplica omits.
func (r *replica) mayUseLane() bool {
	return r.assignment.Kind == statemachine.KindPartition && !r.isClosed && !r.isSealed && raft.IsSteady(r.group) && r.storage.CanBatch() &&
		r.catchUp.transfer == nil && !r.catchUp.isStopping && !r.retention.HasUnappliedDeletion() && !r.hasMoveTarget() && r.reads.waiters.Len() == 0 && r.holdDeadline.IsZero() &&
		r.leadership.wasLeader == r.isLeader() && (r.isLeader() || !r.hasRequests())
}

// needsLoop follows the output of a steady replica, and reports whether that or the time has given one of those steps work.
func (r *replica) needsLoop(now time.Time) bool {
	return r.isSealed || r.observed.isServing && (r.group.CountHealthyVoters() != r.observed.healthyVoterCount || r.isTransferDue(now) ||
		r.proposals.countPending() > 0 && !now.Before(r.requestDeadline) || r.proposals.held.Len() > 0 && !r.proposals.flow.IsWaiting())
}

// checkLaneInvariants lets a simulation verify what a lane assumes instead of computing it.
func (r *replica) checkLaneInvariants() {
	if current := r.computeObservation(); !current.equal(&r.observed) || r.group.GetReadQuorumDigest() != r.watches.quorumDigest ||
		r.computeTotals() != r.totals || !r.getDeadline().Equal(r.timer.dueAt) || !r.mayUseLane() {
		panic(fmt.Sprintf("group %d: routine inputs have changed a steady replica from %+v to %+v", r.groupID, r.observed, current))
	}
}
