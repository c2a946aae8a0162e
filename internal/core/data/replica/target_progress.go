package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// maxAdvanceAge is how long a target counts as advancing. It spans two reports to the controller leader.
const maxAdvanceAge = 10 * time.Second

// targetProgress is a leader's measurement of the target of its move, while that syncs a backlog from the log.
// Other entries bring the move no closer to its end, and arrive at the producers' rate instead of the target's.
type targetProgress struct {
	replicaID  identity.ReplicaID
	term       raft.Term
	matchIndex raft.Index
	// probeIndex was the last entry at probedAt, and is renewed when the target has synced it.
	// lastSyncTime is how long that took for the previous one.
	probeIndex   raft.Index
	probedAt     time.Time
	lastSyncTime time.Duration

	advancedAt     time.Time
	syncedBytes    int64
	sampler        pacing.RateSampler
	bytesPerSecond int64
}

func (r *replica) isMoveTarget(follower raft.FollowerStatus) bool {
	return follower.Member == r.assignment.Move.Add && r.group.HasOpenMove()
}

// hasBacklog reports whether the target is too far behind for its promotion or for a leader transfer.
func (r *replica) hasBacklog(target raft.FollowerStatus, now time.Time) bool {
	p := &r.targetProgress
	timeout := r.group.GetTransferTimeout(r.host.config.Health.GetRoundTripTime(target.Member.NodeID, now))
	needsLastEntry := target.IsVoter || !target.IsHealthy // for the transfer, or the end of its recovery
	return !r.group.IsWithinMaxLag(p.matchIndex) || needsLastEntry && max(p.lastSyncTime, now.Sub(p.probedAt)) > timeout
}

func (r *replica) measureTargetProgress(now time.Time) {
	p := &r.targetProgress
	if p.replicaID == 0 && r.assignment.Move.Add.IsZero() {
		return
	}
	target, exists := r.findFollower(r.assignment.Move.Add.ReplicaID)
	if !exists || !r.isMoveTarget(target) || target.IsCatchingUp || target.MatchIndex == 0 {
		*p = targetProgress{}
		return
	}
	if p.replicaID != target.Member.ReplicaID || p.term != r.group.GetTerm() || target.MatchIndex < p.matchIndex {
		*p = targetProgress{replicaID: target.Member.ReplicaID, term: r.group.GetTerm(), matchIndex: target.MatchIndex}
	}
	if target.MatchIndex > p.matchIndex {
		r.recordTargetAdvance(target, now)
	}
	if p.matchIndex >= p.probeIndex {
		p.probeIndex, p.probedAt = r.group.GetLastIndex(), now
	}
}

func (r *replica) recordTargetAdvance(target raft.FollowerStatus, now time.Time) {
	p, hasBacklog := &r.targetProgress, r.hasBacklog(target, now)
	if hasBacklog {
		p.advancedAt, r.host.advancingGroupIDs[r.assignment.GroupID] = now, true
	}
	if !hasBacklog || p.matchIndex < r.log.compactedIndex { // CountLogBytes omits compacted entries
		p.sampler = pacing.RateSampler{}
	}
	p.syncedBytes += r.group.CountLogBytes(p.matchIndex, target.MatchIndex)
	if rate := p.sampler.RecordArrival(p.syncedBytes, now); rate > 0 {
		if r.group.IsWithinMaxLag(p.matchIndex) { // latency may be the cause, and then the rate follows the throttle
			rate = max(rate, p.bytesPerSecond)
		}
		p.bytesPerSecond = rate
		r.announceRate(r.observed.configuration.ListMembers(), catchUpRate{ReplicaID: p.replicaID, BytesPerSecond: rate})
	}
	if p.matchIndex = target.MatchIndex; p.matchIndex >= p.probeIndex {
		p.lastSyncTime = now.Sub(p.probedAt)
	}
}

// ListAdvancingTargets describes the moves, of the groups that this node leads, whose
// target has recently synced a part of its backlog from the log.
func (h *Host) ListAdvancingTargets() []catchup.Progress {
	var targets []catchup.Progress
	now := h.config.Loop.Now()
	for _, groupID := range slices.Sorted(maps.Keys(h.advancingGroupIDs)) {
		r := h.replicas[groupID]
		if r == nil || r.targetProgress.replicaID == 0 || now.Sub(r.targetProgress.advancedAt) >= maxAdvanceAge {
			delete(h.advancingGroupIDs, groupID)
			continue
		}
		targets = append(targets, catchup.Progress{
			GroupID: groupID, HasGap: true, BytesPerSecond: r.targetProgress.bytesPerSecond,
			RemainingBytes: r.group.CountLogBytes(r.targetProgress.matchIndex, r.group.GetLastIndex()),
		})
	}
	return targets
}
