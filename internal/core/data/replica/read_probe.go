package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// probeRetryInterval is how long a read waits before it replaces probes that may be lost.
	probeRetryInterval = 50 * time.Millisecond
	// minHedgeDelay and two round trips are how long a read waits for the quorum that it has probed first.
	minHedgeDelay = 2 * time.Millisecond
	// hedgedAttempt is the first attempt that probes all peers of a group.
	hedgedAttempt = 2
)

// readProber confirms the reads of all groups with one probe per peer. The response holds
// the peer's followedDigest. If that equals the local ledDigest, then after the reads
// arrived the peer was still in the leader's term in every group that the two share.
//
// While a read waits, each frame of entries carries a probe, and the acknowledgement carries the response. Other
// probes need frames of their own, so they go to the nearest peers that complete a quorum, and later to all.
// A read that the responses cannot confirm, as while digests differ during a membership
// change, falls back to a round of its own group. journal/read-probes.md has the measurements.
type readProber struct {
	host  *Host
	calls []pendingReads
	// lastRound is the number that probes have now. A read needs a round that starts after its arrival.
	lastRound, requestedRound ReadRound
	lastAttemptAt             time.Time
	// publishedRound is lastRound for other goroutines.
	publishedRound atomic.Uint64
	// hasChanged means that a call, a probeState or the observation of a replica changed since finishDecidedCalls.
	hasChanged bool
	// framePeerIDs are the nodes to which this iteration has sent entries, and that lack a probe for requestedRound.
	framePeerIDs []identity.NodeID
	// deferredIDs are the groups of long polls that wait for the next entries or attempt. Their deferredRound is set.
	deferredIDs []identity.GroupID

	candidateIDs []identity.NodeID // scratch space of probeQuorum
}

// pendingReads is the unfinished suffix of one call of ConfirmReads.
type pendingReads struct {
	reads   []Read
	request *request
	// round is the first one that started after the reads arrived. Any later one confirms them too.
	round        ReadRound
	attemptCount int
	// probeAt is when the reads need their next attempt. It is zero until their first.
	probeAt time.Time
	// deadline is the latest result of getReadDeadline for the first of reads.
	deadline time.Time
}

// probeState is what a node keeps per peer for probes.
// Invariant: confirmedRound <= answeredRound <= probedRound.
type probeState struct {
	probedRound, answeredRound, confirmedRound ReadRound
}

// abandonProbes stops waiting for responses.
func (s *probeState) abandonProbes() { s.answeredRound = s.probedRound }

// getPossibleRound returns the highest round that the peer has confirmed, or still may.
func (s probeState) getPossibleRound() ReadRound {
	if s.answeredRound < s.probedRound {
		return s.probedRound
	}
	return s.confirmedRound
}

func (p *readProber) getProbeState(nodeID identity.NodeID) probeState {
	if state := p.host.peers[nodeID]; state != nil {
		return state.probeState
	}
	return probeState{}
}

// startRound precedes the first probe of a round.
func (p *readProber) startRound() {
	p.lastRound++
	p.publishedRound.Store(uint64(p.lastRound))
}

// getNextRound returns the round that a read which arrives now needs. It is safe for concurrent use.
func (p *readProber) getNextRound() ReadRound { return ReadRound(p.publishedRound.Load() + 1) }

// requestRound returns the round that a read which arrives now needs.
func (p *readProber) requestRound() ReadRound {
	p.requestedRound = p.lastRound + 1
	return p.requestedRound
}

func (p *readProber) add(reads []Read, parent *request) {
	pending, isUrgent := pendingReads{reads: reads, request: parent, deadline: parent.deadline}, false
	for index := range reads {
		read := &reads[index]
		if read.PendingRound == 0 {
			read.PendingRound = p.requestRound()
		}
		pending.round, isUrgent = max(pending.round, read.PendingRound), isUrgent || read.IsUrgent
	}
	p.requestedRound = max(p.requestedRound, pending.round) // it may be from TryConfirmReads
	p.calls, p.hasChanged = append(p.calls, pending), p.hasChanged || pending.round <= p.lastRound
	if isUrgent {
		// These probes precede the entries of the next iteration, so their responses wait for no disk.
		p.startAttempts(parent.startTime, func(other *pendingReads) bool { return other.request == parent })
	}
}

// close passes all reads to their replicas.
func (p *readProber) close() {
	for _, pending := range p.calls {
		for index := range pending.reads {
			p.host.queueRead(&pending.reads[index], pending.request)
		}
	}
	p.calls = nil
}

// observeEntries reports that the outbox of nodeID has got entries.
func (p *readProber) observeEntries(nodeID identity.NodeID) {
	if state := p.host.peers[nodeID]; state != nil && state.probedRound < p.requestedRound && !slices.Contains(p.framePeerIDs, nodeID) {
		p.framePeerIDs = append(p.framePeerIDs, nodeID)
	}
}

// advance runs once per iteration, after the entries were sent, and returns when it needs the next one, or zero.
//
// A read that is not urgent waits for the frames of the next batch of proposals. Between batches its first attempt
// starts only if neither a batch nor an attempt is in flight, so responses set the pace of both. It never delays a proposal.
func (p *readProber) advance(now time.Time, hasStartedBatch bool) (deadline time.Time) {
	p.probeWithEntries()
	p.finishDecidedCalls(now)
	if len(p.calls) == 0 {
		return time.Time{}
	}
	isFirstAttemptDue := hasStartedBatch || !now.Before(p.getFirstAttemptTime())
	p.startAttempts(now, func(pending *pendingReads) bool { return isFirstAttemptDue || pending.attemptCount > 0 })
	p.finishDecidedCalls(now) // those that need no peer, or can reach too few
	firstAttemptAt := p.getFirstAttemptTime()
	for index := range p.calls {
		if pending := &p.calls[index]; pending.attemptCount > 0 {
			deadline = sched.GetEarlier(deadline, sched.GetEarlier(pending.probeAt, pending.deadline))
		} else {
			deadline = sched.GetEarlier(deadline, cmp.Or(firstAttemptAt, now))
		}
	}
	return deadline
}

// probeWithEntries adds a probe to each frame with entries.
func (p *readProber) probeWithEntries() {
	if len(p.framePeerIDs) == 0 {
		return
	}
	p.startRound()
	for _, nodeID := range p.framePeerIDs {
		p.probePeer(nodeID, true)
	}
	p.framePeerIDs = p.framePeerIDs[:0]
	p.probeDeferredGroups()
}

// probeDeferredGroups completes the quorums of all waiting long polls. One that the next commit ends is then confirmed at about the same time.
func (p *readProber) probeDeferredGroups() {
	for _, groupID := range p.deferredIDs {
		if r := p.host.replicas[groupID]; r != nil && r.reads.deferredRound != 0 {
			p.probeQuorum(r, r.reads.deferredRound)
			r.reads.deferredRound = 0
		}
	}
	p.deferredIDs = p.deferredIDs[:0]
}

// getFirstAttemptTime returns when the batch and the attempt in flight stop delaying a read, or zero without either.
func (p *readProber) getFirstAttemptTime() time.Time {
	batchDeadline, attemptDeadline := p.host.admission.GetBatchDeadline(), p.lastAttemptAt.Add(admission.PipelinedInterval)
	if len(p.calls) > 0 && p.calls[0].attemptCount > 0 && attemptDeadline.After(batchDeadline) {
		return attemptDeadline
	}
	return batchDeadline
}

// finishDecidedCalls examines only the calls that may have an outcome, because most iterations change none.
func (p *readProber) finishDecidedCalls(now time.Time) {
	for index := range p.calls {
		if pending := &p.calls[index]; pending.round <= p.lastRound && (p.hasChanged || !now.Before(pending.deadline)) {
			p.finishDecidedReads(pending, now)
		}
	}
	p.hasChanged = false
	p.calls = slices.DeleteFunc(p.calls, func(pending pendingReads) bool { return len(pending.reads) == 0 })
}

// startAttempts probes for the selected calls whose attempt is due.
func (p *readProber) startAttempts(now time.Time, isSelected func(*pendingReads) bool) {
	round := p.lastRound + 1
	for index := range p.calls {
		pending := &p.calls[index]
		if pending.probeAt.After(now) || !isSelected(pending) {
			continue
		}
		if p.lastRound < round {
			p.startRound()
		}
		p.lastAttemptAt, p.hasChanged = now, true
		pending.attemptCount++
		pending.probeAt = now.Add(probeRetryInterval)
		for index := range pending.reads {
			prefetchReadGroups(p.host.replicas, pending.reads, index)
			switch r := p.host.replicas[pending.reads[index].GroupID]; {
			case r == nil || !r.observed.isServing:
			case pending.attemptCount >= hedgedAttempt:
				p.probeUnconfirmedPeers(r, pending.round)
			default:
				p.probeQuorum(r, pending.round)
				if index == 0 {
					pending.probeAt = now.Add(minHedgeDelay + 2*r.group.GetQuorumRoundTripTime())
				}
			}
		}
		p.probeDeferredGroups()
	}
}

// probeQuorum probes the fastest healthy voters of r until those that may confirm round are a quorum.
func (p *readProber) probeQuorum(r *replica, round ReadRound) {
	mayConfirm := func(nodeID identity.NodeID) bool { return p.mayConfirm(nodeID, round) }
	if round <= r.reads.probedRound {
		return
	}
	if r.reads.probedRound = round; r.group.HasReadQuorum(mayConfirm) {
		return
	}
	p.candidateIDs = p.candidateIDs[:0]
	for follower := range r.group.Followers() {
		if follower.IsVoter && follower.IsHealthy && !mayConfirm(follower.Member.NodeID) {
			p.candidateIDs = append(p.candidateIDs, follower.Member.NodeID)
		}
	}
	slices.SortStableFunc(p.candidateIDs, func(left, right identity.NodeID) int {
		return cmp.Compare(p.estimateResponseTime(left), p.estimateResponseTime(right))
	})
	for _, nodeID := range p.candidateIDs {
		if p.probePeer(nodeID, false); r.group.HasReadQuorum(mayConfirm) {
			return
		}
	}
}

// estimateResponseTime adds the stalls of a peer to its last round trip, which has usually missed them.
func (p *readProber) estimateResponseTime(nodeID identity.NodeID) time.Duration {
	if state := p.host.peers[nodeID]; state != nil {
		return p.host.getRoundTripTime(nodeID) + state.stallReport.EstimateDelay()
	}
	return 0
}

func (p *readProber) probeUnconfirmedPeers(r *replica, round ReadRound) {
	hasConfirmed := func(nodeID identity.NodeID) bool { return p.hasConfirmed(nodeID, round) }
	if r.group.HasReadQuorum(hasConfirmed) {
		return
	}
	for _, nodeID := range r.peerIDs {
		if !hasConfirmed(nodeID) {
			p.probePeer(nodeID, false)
		}
	}
}

// probePeer sends the last round to a peer, unless that has had it.
func (p *readProber) probePeer(nodeID identity.NodeID, followsEntries bool) {
	state := p.host.peers[nodeID]
	if state == nil || state.probedRound == p.lastRound {
		return
	}
	state.probedRound = p.lastRound
	if !p.host.sendProbeMessage(nodeID, &raft.Message{Kind: raft.MessageReadProbe, ReadRound: uint64(p.lastRound)}, followsEntries) {
		state.abandonProbes()
		return
	}
	p.host.stats.ReadProbeCount++
}

func (p *readProber) hasConfirmed(nodeID identity.NodeID, round ReadRound) bool {
	state := p.host.peers[nodeID]
	return state != nil && round <= state.confirmedRound
}

// mayConfirm reports whether a peer has confirmed round, or has yet to answer a probe that can.
func (p *readProber) mayConfirm(nodeID identity.NodeID, round ReadRound) bool {
	state := p.host.peers[nodeID]
	return state != nil && (round <= state.confirmedRound || state.answeredRound < round && round <= state.probedRound)
}

// finishDecidedReads stops at the first read that depends on a missing response, so
// that it examines each other read only once.
func (p *readProber) finishDecidedReads(pending *pendingReads, now time.Time) {
	hasConfirmed := func(nodeID identity.NodeID) bool { return p.hasConfirmed(nodeID, pending.round) }
	mayConfirm := func(nodeID identity.NodeID) bool { return p.mayConfirm(nodeID, pending.round) }
	for reads := pending.reads; len(pending.reads) > 0; pending.reads = pending.reads[1:] {
		if finishedCount := len(reads) - len(pending.reads); finishedCount > 0 { // most calls stop at their first read
			prefetchReadGroups(p.host.replicas, reads[1:], finishedCount-1)
		}
		read := &pending.reads[0]
		r := p.host.replicas[read.GroupID]
		if r != nil && (pending.round <= r.reads.confirmedProbeRound || r.group.HasReadQuorum(hasConfirmed)) {
			r.reads.confirmedProbeRound = max(r.reads.confirmedProbeRound, pending.round)
			r.getResponder().finishRead(readWaiter{read: read, request: pending.request}, Read{Machine: r.machine, AppliedIndex: r.appliedIndex})
			continue
		}
		if r != nil && r.observed.isServing && now.Before(r.getReadDeadline(pending.request, now)) {
			pending.deadline = r.getReadDeadline(pending.request, now)
			switch {
			case pending.attemptCount == 0 || r.group.HasReadQuorum(mayConfirm):
				return
			case pending.attemptCount < hedgedAttempt:
				pending.probeAt = now
				return
			}
		}
		p.host.queueRead(read, pending.request)
	}
}

// sendProbeMessage addresses message to the peer's current process, and reports whether the link took it.
func (h *Host) sendProbeMessage(to identity.NodeID, message *raft.Message, followsEntries bool) bool {
	var outbox *codec.Gather
	if followsEntries {
		outbox = h.config.Transport.GetOutbox(to, getMaxMessageDelay(message))
	} else {
		outbox = h.config.Transport.GetUrgentOutbox(to)
	}
	if outbox == nil {
		return false
	}
	message.FromBootID, message.ToBootID = h.config.BootID, h.config.Transport.GetBootID(to)
	raft.AppendMessage(outbox, message)
	return true
}

// handleProbeMessage lets the response to a probe that followsEntries in its frame wait for their acknowledgement.
func (h *Host) handleProbeMessage(message *raft.Message, followsEntries bool) {
	from, round := message.From.NodeID, ReadRound(message.ReadRound)
	// Each process numbers its rounds from 1, so a message of another process proves nothing.
	if message.ToBootID != h.config.BootID || message.FromBootID != h.config.Transport.GetBootID(from) {
		h.stats.StaleMessageCount++
		return
	}
	switch p := h.peers[from]; {
	case message.Kind == raft.MessageReadProbe:
		response := raft.Message{Kind: raft.MessageReadProbeResponse, ReadRound: message.ReadRound, IsDeferrable: followsEntries}
		if p != nil {
			response.Digest = p.followedDigest
		}
		h.sendProbeMessage(from, &response, followsEntries)
	case p != nil && round <= p.probedRound:
		p.answeredRound, h.prober.hasChanged, h.sharedProber.hasChanged = max(p.answeredRound, round), true, true
		if message.Digest == p.ledDigest {
			p.confirmedRound = max(p.confirmedRound, round)
		}
	}
	h.iteration.Schedule()
}
