package replica

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// probeRetryInterval is how long a read waits before it replaces probes that may be lost.
const probeRetryInterval = 50 * time.Millisecond

// readProber confirms the reads of all groups with one probe per peer. The response holds
// the peer's followedDigest. If that equals the local ledDigest, then after the reads
// arrived the peer was still in the leader's term in every group that the two share.
//
// A read that the responses cannot confirm, as while digests differ during a membership
// change, falls back to a round of its own group.
type readProber struct {
	host        *Host
	calls       []pendingReads // in the order of their rounds
	lastRound   uint64
	lastRoundAt time.Time
	// hasChanged means that a probeState or the observation of a replica changed since finishDecidedCalls.
	hasChanged bool
}

// pendingReads is the unfinished suffix of one call of ConfirmReads.
type pendingReads struct {
	reads   []Read
	request *request
	// round is the first one that starts after the call. Any later one confirms the reads too.
	round uint64
	// probeAt is when the reads need a round. It is zero until their first.
	probeAt time.Time
	// deadline is the latest result of getReadDeadline for the first of reads.
	deadline time.Time
}

// probeState is what a node keeps per peer for probes.
// Invariant: confirmedRound <= answeredRound <= probedRound.
type probeState struct {
	probedRound, answeredRound, confirmedRound uint64
}

// abandonProbes stops waiting for responses.
func (s *probeState) abandonProbes() { s.answeredRound = s.probedRound }

func (p *readProber) add(reads []Read, parent *request) {
	p.calls = append(p.calls, pendingReads{reads: reads, request: parent, round: p.lastRound + 1, deadline: parent.deadline})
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

// advance runs once per iteration, and returns when it needs the next one, or zero.
//
// A round shares the frames of a batch of proposals. Between batches it starts only if neither
// a batch nor a round is in flight, so responses set the pace of both. It never delays a proposal.
func (p *readProber) advance(now time.Time, hasStartedBatch bool) (deadline time.Time) {
	p.finishDecidedCalls(now)
	if len(p.calls) == 0 {
		return time.Time{}
	}
	if hasStartedBatch || !now.Before(p.getNextRoundTime()) {
		p.startRoundIfDue(now)
		p.finishDecidedCalls(now) // those that need no peer, or can reach too few
	}
	nextRoundAt := p.getNextRoundTime()
	for index := range p.calls {
		if pending := &p.calls[index]; pending.probeAt.After(now) {
			deadline = sched.GetEarlier(deadline, sched.GetEarlier(pending.probeAt, pending.deadline))
		} else {
			deadline = sched.GetEarlier(deadline, nextRoundAt)
		}
	}
	return deadline
}

// getNextRoundTime returns when the batch and the round in flight stop delaying a round, or zero without either.
func (p *readProber) getNextRoundTime() time.Time {
	batchDeadline, roundDeadline := p.host.admission.GetBatchDeadline(), p.lastRoundAt.Add(admission.PipelinedInterval)
	if len(p.calls) > 0 && p.calls[0].round <= p.lastRound && roundDeadline.After(batchDeadline) {
		return roundDeadline
	}
	return batchDeadline
}

// finishDecidedCalls examines only the calls that may have an outcome, because most iterations change none.
func (p *readProber) finishDecidedCalls(now time.Time) {
	for index := 0; index < len(p.calls) && p.calls[index].round <= p.lastRound; index++ {
		if pending := &p.calls[index]; p.hasChanged || !now.Before(pending.deadline) {
			p.finishDecidedReads(pending, now)
		}
	}
	p.hasChanged = false
	p.calls = slices.DeleteFunc(p.calls, func(pending pendingReads) bool { return len(pending.reads) == 0 })
}

func (p *readProber) startRoundIfDue(now time.Time) {
	round := p.lastRound + 1
	for index := range p.calls {
		pending := &p.calls[index]
		if pending.probeAt.After(now) {
			continue
		}
		p.lastRound, p.lastRoundAt, p.hasChanged = round, now, true
		pending.probeAt = now.Add(probeRetryInterval)
		for index := range pending.reads {
			if r := p.host.replicas[pending.reads[index].GroupID]; r != nil && r.reads.probedRound != round && r.observed.isServing {
				p.probePeers(r)
			}
		}
	}
}

// probePeers sends the last round to those peers of r that have not had it.
func (p *readProber) probePeers(r *replica) {
	r.reads.probedRound = p.lastRound
	for _, nodeID := range r.peerIDs {
		state := &p.host.peers[nodeID].probeState
		if state.probedRound == p.lastRound {
			continue
		}
		state.probedRound = p.lastRound
		if !p.host.sendProbeMessage(nodeID, &raft.Message{Kind: raft.MessageReadProbe, ReadRound: p.lastRound}) {
			state.abandonProbes()
			continue
		}
		p.host.stats.ReadProbeCount++
	}
}

// finishDecidedReads stops at the first read that depends on a missing response, so
// that it examines each other read only once.
func (p *readProber) finishDecidedReads(pending *pendingReads, now time.Time) {
	peers := p.host.peers
	hasConfirmed := func(nodeID identity.NodeID) bool {
		state := peers[nodeID]
		return state != nil && state.confirmedRound >= pending.round
	}
	mayConfirm := func(nodeID identity.NodeID) bool {
		state := peers[nodeID]
		return hasConfirmed(nodeID) || state != nil && state.answeredRound < pending.round && pending.round <= state.probedRound
	}
	for ; len(pending.reads) > 0; pending.reads = pending.reads[1:] {
		read := &pending.reads[0]
		switch r := p.host.replicas[read.GroupID]; {
		case r != nil && (pending.round <= r.reads.confirmedProbeRound || r.group.HasReadQuorum(hasConfirmed)):
			r.reads.confirmedProbeRound = max(r.reads.confirmedProbeRound, pending.round)
			r.finishRead(readWaiter{read: read, request: pending.request}, Read{Machine: r.machine, AppliedIndex: r.appliedIndex})
		case r != nil && r.group.HasReadQuorum(mayConfirm) && now.Before(r.getReadDeadline(pending.request, now)):
			pending.deadline = r.getReadDeadline(pending.request, now)
			return
		default:
			p.host.queueRead(read, pending.request)
		}
	}
}

// sendProbeMessage addresses message to the peer's current process, and reports whether the link took it.
func (h *Host) sendProbeMessage(to identity.NodeID, message *raft.Message) bool {
	outbox := h.config.Transport.GetOutbox(to, getMaxMessageDelay(message))
	if outbox == nil {
		return false
	}
	message.FromBootID, message.ToBootID = h.config.BootID, h.config.Transport.GetBootID(to)
	raft.AppendMessage(outbox, message)
	return true
}

// handleProbeMessage lets the response to a probe that followsEntries in its frame wait for their acknowledgement.
func (h *Host) handleProbeMessage(message *raft.Message, followsEntries bool) {
	from := message.From.NodeID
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
		h.sendProbeMessage(from, &response)
	case p != nil && message.ReadRound <= p.probedRound:
		p.answeredRound, h.prober.hasChanged = max(p.answeredRound, message.ReadRound), true
		if message.Digest == p.ledDigest {
			p.confirmedRound = max(p.confirmedRound, message.ReadRound)
		}
	}
	h.iteration.Schedule()
}
