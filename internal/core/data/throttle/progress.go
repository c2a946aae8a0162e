package throttle

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// maxAdvanceAge is how long a target counts as advancing. It spans two reports to the controller leader.
const maxAdvanceAge = 10 * time.Second

// Progress is a leader's measurement of the target of its move, while that syncs a backlog from the log.
// Other entries bring the move no closer to its end, and arrive at the producers' rate instead of the target's.
type Progress struct {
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

// HasTarget reports whether the last Measure had a target that syncs from the log.
func (p *Progress) HasTarget() bool { return p.replicaID != 0 }

// Measure follows each output of group, whose entries up to compactedIndex have left its memory. It returns a new rate of target, or 0.
func (p *Progress) Measure(group *raft.Group, target Target, compactedIndex raft.Index, now time.Time) (bytesPerSecond int64) {
	if target.IsCatchingUp || target.MatchIndex == 0 {
		*p = Progress{}
		return 0
	}
	if p.replicaID != target.Member.ReplicaID || p.term != group.GetTerm() || target.MatchIndex < p.matchIndex {
		*p = Progress{replicaID: target.Member.ReplicaID, term: group.GetTerm(), matchIndex: target.MatchIndex}
	}
	if target.MatchIndex > p.matchIndex {
		bytesPerSecond = p.recordAdvance(group, target, compactedIndex, now)
	}
	if p.matchIndex >= p.probeIndex {
		p.probeIndex, p.probedAt = group.GetLastIndex(), now
	}
	return bytesPerSecond
}

func (p *Progress) recordAdvance(group *raft.Group, target Target, compactedIndex raft.Index, now time.Time) (bytesPerSecond int64) {
	hasBacklog := p.hasBacklog(group, target, now)
	if hasBacklog {
		p.advancedAt = now
	}
	if !hasBacklog || p.matchIndex < compactedIndex { // CountLogBytes omits compacted entries
		p.sampler = pacing.RateSampler{}
	}
	p.syncedBytes += group.CountLogBytes(p.matchIndex, target.MatchIndex)
	if bytesPerSecond = p.sampler.RecordArrival(p.syncedBytes, now); bytesPerSecond > 0 {
		if group.IsWithinMaxLag(p.matchIndex) { // latency may be the cause, and then the rate follows the throttle
			bytesPerSecond = max(bytesPerSecond, p.bytesPerSecond)
		}
		p.bytesPerSecond = bytesPerSecond
	}
	if p.matchIndex = target.MatchIndex; p.matchIndex >= p.probeIndex {
		p.lastSyncTime = now.Sub(p.probedAt)
	}
	return bytesPerSecond
}

// hasBacklog reports whether the target is too far behind for its promotion or for a leader transfer.
func (p *Progress) hasBacklog(group *raft.Group, target Target, now time.Time) bool {
	needsLastEntry := target.IsVoter || !target.IsHealthy // for the transfer, or the end of its recovery
	return !group.IsWithinMaxLag(p.matchIndex) ||
		needsLastEntry && max(p.lastSyncTime, now.Sub(p.probedAt)) > group.GetTransferTimeout(target.RoundTripTime)
}

// IsAdvancing reports whether the target has recently synced a part of its backlog.
func (p *Progress) IsAdvancing(now time.Time) bool {
	return p.HasTarget() && now.Sub(p.advancedAt) < maxAdvanceAge
}

// GetBacklog returns what the target has yet to sync of group, and its last rate.
func (p *Progress) GetBacklog(group *raft.Group) (remainingBytes, bytesPerSecond int64) {
	return group.CountLogBytes(p.matchIndex, group.GetLastIndex()), p.bytesPerSecond
}
