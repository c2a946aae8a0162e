package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// This file confirms reads on the goroutines of their callers, so that a busy loop visits no replica for them.
// Groups with one read quorum digest share a sharedQuorum, for which the loop probes and publishes the confirmed round.
// It covers only serving groups whose probes succeed, and leaves all others to ConfirmReads.
// journal/reads-off-the-loop.md has the measurements.

// MaxProbeWaitTime is how long AwaitProbes waits for responses, which may be lost.
const MaxProbeWaitTime = 2 * probeRetryInterval

// sharedQuorum stands for the groups with one read quorum digest.
type sharedQuorum struct {
	confirmedRound, requestedRound atomic.Uint64
	// isRequested means that the quorum is in sharedProber.requested.
	isRequested atomic.Bool

	// The remaining fields belong to the loop.
	digest      uint64
	voters      *raft.ReadQuorum
	peerIDs     []identity.NodeID
	memberCount int
	// neededRound is the last requestedRound that the loop has taken. The responses to the probes
	// that were sent for probedRound can confirm at most possibleRound.
	neededRound, probedRound, possibleRound ReadRound
	isActive                                bool // in sharedProber.active
}

func (q *sharedQuorum) hasConfirmed(round ReadRound) bool {
	return uint64(round) <= q.confirmedRound.Load()
}

// ProbeWait names the probes that some reads lack.
type ProbeWait struct {
	round    ReadRound
	isUrgent bool
	// first is the first of quorums, or nil without any. Most checks of a wait need no other.
	first   *sharedQuorum
	quorums []*sharedQuorum

	deadline time.Time
	done     func()
}

// isDecided removes the confirmed quorums. It also holds if the first of the others has failed, or
// has lost its last group and so follows no further response.
func (w *ProbeWait) isDecided() bool {
	for w.first != nil && w.first.hasConfirmed(w.round) {
		if w.first, w.quorums = nil, w.quorums[1:]; len(w.quorums) > 0 {
			w.first = w.quorums[0]
		}
	}
	first := w.first
	if first == nil {
		return true
	}
	return first.memberCount == 0 || w.round <= first.probedRound && first.possibleRound < w.round
}

// sharedOutcome is a copy of a readState.
type sharedOutcome struct {
	quorum       *sharedQuorum
	leader       Leader
	appliedIndex raft.Index
	// confirmedRound was read while the group had quorum, so the responses up to it cover that leadership.
	confirmedRound ReadRound
}

func copyOutcome(state *readState) sharedOutcome {
	if state == nil {
		return sharedOutcome{}
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.quorum == nil {
		return sharedOutcome{}
	}
	return sharedOutcome{state.quorum, state.leader, state.appliedIndex, ReadRound(state.quorum.confirmedRound.Load())}
}

// TryConfirmReads is ConfirmReads for any goroutine, if it can give every read its outcome at once. Otherwise reads stay
// valid arguments of either method. With a wait, a second attempt after AwaitProbes normally succeeds.
func (h *Host) TryConfirmReads(reads []Read) (isDone bool, wait *ProbeWait) {
	const stackReadCount = 16
	arrivalRound, states := h.prober.getNextRound(), h.readTable.appendStates(make([]*readState, 0, stackReadCount), reads)
	outcomes, isDeferred := make([]sharedOutcome, 0, stackReadCount), true
	for index, state := range states {
		if index%stackReadCount == 0 {
			prefetchReaders(states[index:min(index+stackReadCount, len(states))])
		}
		if outcomes = append(outcomes, copyOutcome(state)); outcomes[index].quorum == nil {
			return false, nil
		}
		isDeferred = isDeferred && reads[index].IsLongPoll && isAtEnd(state.machine, reads[index].Offset)
	}
	for index, outcome := range outcomes {
		read := &reads[index]
		if read.PendingRound == 0 {
			read.PendingRound = arrivalRound
		}
		if read.PendingRound <= outcome.confirmedRound {
			continue
		}
		if h.sharedProber.requestRound(outcome.quorum, read.PendingRound); !isDeferred {
			wait = addToWait(wait, outcome.quorum, read)
		}
	}
	if wait != nil {
		return false, wait
	}
	for index, outcome := range outcomes {
		read := &reads[index]
		*read = Read{GroupID: read.GroupID, Machine: states[index].machine, AppliedIndex: outcome.appliedIndex, Leader: outcome.leader, IsProbed: !isDeferred}
		if isDeferred {
			read.PendingRound = arrivalRound
		}
	}
	return true, nil
}

// addToWait accepts a nil wait.
func addToWait(wait *ProbeWait, quorum *sharedQuorum, read *Read) *ProbeWait {
	if wait == nil {
		wait = &ProbeWait{first: quorum}
	}
	wait.round, wait.isUrgent = max(wait.round, read.PendingRound), wait.isUrgent || read.IsUrgent
	if !slices.Contains(wait.quorums, quorum) {
		wait.quorums = append(wait.quorums, quorum)
	}
	return wait
}

// AwaitProbes calls done when the probes of wait have succeeded or failed, at the latest after MaxProbeWaitTime.
func (h *Host) AwaitProbes(wait *ProbeWait, done func()) {
	wait.done = done
	h.sharedProber.addWait(wait, h.config.Loop.Now())
	h.iteration.Schedule()
}

// sharedProber sends the probes of the sharedQuorums through a readProber. Each goes to all voters, so none is repeated.
type sharedProber struct {
	prober  *readProber
	quorums map[uint64]*sharedQuorum // by digest
	// active has the quorums whose neededRound is neither confirmed nor failed.
	active []*sharedQuorum
	// waits is ordered by deadline.
	waits []ProbeWait
	// awaitedRound is the highest round of waits.
	awaitedRound  ReadRound
	lastAttemptAt time.Time
	// hasChanged means that a probeState, active or waits has changed since the last advance.
	hasChanged bool

	hasRequests  atomic.Bool
	requestMutex sync.Mutex // guards requested
	requested    []*sharedQuorum
}

// joinQuorum returns the quorum of group, which has digest. The caller must call leaveQuorum.
func (s *sharedProber) joinQuorum(digest uint64, group *raft.Group) *sharedQuorum {
	q := s.quorums[digest]
	if q == nil {
		q = &sharedQuorum{digest: digest, voters: raft.NewReadQuorum(group)}
		q.peerIDs, s.quorums[digest] = q.voters.ListPeerIDs(), q
	}
	q.memberCount++
	return q
}

func (s *sharedProber) leaveQuorum(q *sharedQuorum) {
	if q.memberCount--; q.memberCount == 0 {
		delete(s.quorums, q.digest)
		s.hasChanged = true
	}
}

// requestRound makes the next entries or attempt probe for q. It is safe for concurrent use.
func (s *sharedProber) requestRound(q *sharedQuorum, round ReadRound) {
	for {
		previous := q.requestedRound.Load()
		if uint64(round) <= previous {
			return
		}
		if q.requestedRound.CompareAndSwap(previous, uint64(round)) {
			break
		}
	}
	if !q.isRequested.Swap(true) {
		s.requestMutex.Lock()
		s.requested = append(s.requested, q)
		s.requestMutex.Unlock()
		s.hasRequests.Store(true)
	}
}

// takeRequests precedes the entries of an iteration.
func (s *sharedProber) takeRequests() {
	if !s.hasRequests.Load() {
		return
	}
	s.hasRequests.Store(false)
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	for _, q := range s.requested {
		q.isRequested.Store(false)
		s.activateQuorum(q, ReadRound(q.requestedRound.Load()))
	}
	s.requested = slices.Delete(s.requested, 0, len(s.requested))
}

func (s *sharedProber) activateQuorum(q *sharedQuorum, round ReadRound) {
	q.neededRound, s.prober.requestedRound = max(q.neededRound, round), max(s.prober.requestedRound, round)
	if !q.isActive {
		q.isActive, s.active, s.hasChanged = true, append(s.active, q), true
	}
}

func (s *sharedProber) addWait(wait *ProbeWait, now time.Time) {
	for _, q := range wait.quorums {
		if !q.hasConfirmed(wait.round) {
			s.activateQuorum(q, wait.round)
		}
	}
	wait.deadline = now.Add(MaxProbeWaitTime)
	s.waits, s.awaitedRound = append(s.waits, *wait), max(s.awaitedRound, wait.round)
	s.hasChanged = s.hasChanged || wait.round <= s.prober.lastRound
	if wait.isUrgent {
		// These probes precede the entries of the next iteration, so their responses wait for no disk.
		s.startAttempt(wait.round, wait.quorums, now)
	}
}

// startAttempt probes quorums, in a new round unless round has started.
func (s *sharedProber) startAttempt(round ReadRound, quorums []*sharedQuorum, now time.Time) {
	if round > s.prober.lastRound {
		s.prober.startRound()
		s.lastAttemptAt = now
	}
	for _, q := range quorums {
		s.probeQuorum(q)
	}
}

// probeQuorum covers the started rounds that q needs.
func (s *sharedProber) probeQuorum(q *sharedQuorum) {
	round := min(q.neededRound, s.prober.lastRound)
	if round <= q.probedRound || q.hasConfirmed(round) {
		return
	}
	q.probedRound, s.hasChanged = round, true
	for _, nodeID := range q.peerIDs {
		if !s.prober.mayConfirm(nodeID, round) {
			s.prober.probePeer(nodeID, false)
		}
	}
}

// advance follows readProber.advance, and has its pace. It returns when it needs the next iteration, or zero.
func (s *sharedProber) advance(now time.Time, hasStartedBatch bool, finish func(done func())) (deadline time.Time) {
	if len(s.active)+len(s.waits) == 0 {
		return time.Time{}
	}
	if s.awaitedRound > s.prober.lastRound && len(s.waits) > 0 {
		deadline = s.lastAttemptAt.Add(admission.PipelinedInterval)
		if batchDeadline := s.prober.getFirstAttemptTime(); batchDeadline.After(deadline) {
			deadline = batchDeadline
		}
		if hasStartedBatch || !now.Before(deadline) {
			s.startAttempt(s.awaitedRound, nil, now)
			deadline = time.Time{}
		}
	}
	for _, q := range s.active {
		s.probeQuorum(q)
	}
	if s.hasChanged || len(s.waits) > 0 && !now.Before(s.waits[0].deadline) {
		s.hasChanged = false
		s.active = slices.DeleteFunc(s.active, s.updateQuorum)
		s.finishDecidedWaits(now, finish)
	}
	if len(s.waits) == 0 {
		return time.Time{}
	}
	return sched.GetEarlier(deadline, s.waits[0].deadline)
}

func (s *sharedProber) finishDecidedWaits(now time.Time, finish func(done func())) {
	keptCount := 0
	for index := range s.waits {
		if wait := &s.waits[index]; wait.isDecided() || !now.Before(wait.deadline) {
			finish(wait.done)
			continue
		}
		if keptCount < index {
			s.waits[keptCount] = s.waits[index]
		}
		keptCount++
	}
	s.waits = slices.Delete(s.waits, keptCount, len(s.waits))
}

// updateQuorum publishes what the responses have confirmed, and reports whether q is no longer active.
func (s *sharedProber) updateQuorum(q *sharedQuorum) (isFinished bool) {
	confirmedRound := q.voters.ComputeRound(func(nodeID identity.NodeID) uint64 { return uint64(s.prober.getProbeState(nodeID).confirmedRound) })
	if confirmedRound > q.confirmedRound.Load() {
		q.confirmedRound.Store(confirmedRound)
	}
	if q.hasConfirmed(q.neededRound) {
		q.isActive = false
		return true
	}
	q.possibleRound = ReadRound(q.voters.ComputeRound(func(nodeID identity.NodeID) uint64 { return uint64(s.prober.getProbeState(nodeID).getPossibleRound()) }))
	q.isActive = q.memberCount > 0 && (q.probedRound < q.neededRound || q.neededRound <= q.possibleRound)
	return !q.isActive
}

// close ends all waits.
func (s *sharedProber) close(finish func(done func())) {
	for _, wait := range s.waits {
		finish(wait.done)
	}
	s.waits = nil
}
