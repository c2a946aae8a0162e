package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/identity"
)

// transfer is a leader transfer in progress, or zero. The leader appends nothing
// meanwhile, so target stays a voter and its log stays complete.
type transfer struct {
	target            *follower
	deadline          time.Time
	hasSentTimeoutNow bool
}

// TransferLeadership starts to hand the group to target. The leader refuses proposals,
// waits until its whole log is committed and on target, and then has target start an
// election. It gives up after Limits.TransferTimeout. The call fails during another
// transfer, and unless target is a healthy voter within Limits.MaxLagBytes.
func (g *Group) TransferLeadership(target identity.ReplicaID, now time.Time) bool {
	f := g.leadership.findFollower(target)
	if f == nil || g.IsTransferring() || !f.isVoter || !f.isHealthy() || !g.isNearTail(f) {
		return false
	}
	g.leadership.transfer = transfer{target: f, deadline: now.Add(g.config.Limits.TransferTimeout)}
	return true
}

func (g *Group) isTimeoutNowDue(f *follower) bool {
	t := &g.leadership.transfer
	return t.target == f && min(f.matchIndex, g.commitIndex) == g.log.getLastIndex() && (!t.hasSentTimeoutNow || f.isMessageDue)
}
