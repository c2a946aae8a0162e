package consumergroup

import (
	"maps"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// waitingHeartbeatInterval is that of a member that waits for partitions.
	waitingHeartbeatInterval = 200 * time.Millisecond
	// minHeartbeatInterval is that of the others right after a rebalance, which another often follows.
	minHeartbeatInterval = 500 * time.Millisecond
)

// Timers is what the leader of a shard knows about the members of one group beyond their replicated state.
// Its times start at its first Review, so a new leader evicts no member early. The zero value is ready to use.
type Timers struct {
	members map[string]*memberTimes
	// epoch is the Group.Epoch of the last Review, and changedAt the time of the last one that found it changed.
	epoch     int32
	changedAt time.Time
}

type memberTimes struct {
	contactAt time.Time
	// revokingSince is zero unless the member has partitions to release, and has had them at revokingEpoch.
	revokingSince time.Time
	revokingEpoch int32
}

// ExtendSession ignores a member that no Review has seen.
func (t *Timers) ExtendSession(memberID string, now time.Time) {
	if times := t.members[memberID]; times != nil {
		times.contactAt = now
	}
}

// Review follows each change of g. It returns the members that have timed out, and when the next one may.
func (t *Timers) Review(g *Group, now time.Time) (evictions []Eviction, deadline time.Time) {
	if t.members == nil {
		t.members = map[string]*memberTimes{}
		if g.Epoch == g.TargetEpoch { // a new leader
			t.epoch = g.Epoch
		}
	}
	if t.epoch != g.Epoch {
		t.epoch, t.changedAt = g.Epoch, now
	}
	for index := range g.Members {
		m := &g.Members[index]
		if t.members[m.ID] == nil {
			t.members[m.ID] = &memberTimes{contactAt: now}
		}
		if memberDeadline := t.members[m.ID].updateDeadline(m, now); sched.IsDue(memberDeadline, now) {
			evictions = append(evictions, Eviction{MemberID: m.ID, Epoch: m.Epoch})
		} else {
			deadline = sched.GetEarlier(deadline, memberDeadline)
		}
	}
	if len(t.members) > len(g.Members) {
		maps.DeleteFunc(t.members, func(memberID string, _ *memberTimes) bool { return g.FindMember(memberID) == nil })
	}
	return evictions, deadline
}

func (t *memberTimes) updateDeadline(m *Member, now time.Time) time.Time {
	sessionDeadline, mustRelease, timeout := t.contactAt.Add(m.Client.SessionTimeout), len(m.Revoking) > 0, m.Client.RebalanceTimeout
	if m.IsClassic() && !m.IsReconciled() { // its revocation starts only when it joins again, after its next heartbeat
		_, untargeted := splitPartitions(m.Assigned, m.Target)
		mustRelease, timeout = mustRelease || len(untargeted) > 0, timeout+m.Client.SessionTimeout
	}
	if !mustRelease {
		t.revokingSince = time.Time{}
		return sessionDeadline
	}
	if t.revokingSince.IsZero() || t.revokingEpoch != m.Epoch {
		t.revokingSince, t.revokingEpoch = now, m.Epoch
	}
	return sched.GetEarlier(sessionDeadline, t.revokingSince.Add(timeout))
}

// GetHeartbeatInterval returns when the member that gets result should send its next heartbeat. t may be nil.
func (t *Timers) GetHeartbeatInterval(result *Result, now time.Time) time.Duration {
	switch {
	case result.IsWaiting:
		return waitingHeartbeatInterval
	case t == nil || t.changedAt.IsZero():
		return MaxHeartbeatInterval
	default:
		return min(max(now.Sub(t.changedAt), minHeartbeatInterval), MaxHeartbeatInterval)
	}
}
