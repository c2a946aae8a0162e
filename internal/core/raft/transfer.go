package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// transfer is a leader transfer in progress, or zero. The leader appends no
// configuration meanwhile, so target stays a voter.
type transfer struct {
	target       *follower
	deadline     time.Time
	phaseTimeout time.Duration
	// startIndex is the leader's last index when the transfer was requested.
	startIndex Index
	// refusesProposals is set once target has synced startIndex. A slow target never gets
	// that far before the deadline, so it delays no client.
	refusesProposals  bool
	hasSentTimeoutNow bool
}

// TransferLeadership starts to hand the group to target. Once target has synced the
// present log, the leader refuses proposals, waits until its whole log is committed and
// on target, and then has target start an election. It gives up if either phase exceeds
// Limits.TransferTimeout plus twice roundTripTime, which is that of the link to target. The call
// fails during another transfer, and unless target is a healthy voter within Limits.MaxLagBytes.
func (g *Group) TransferLeadership(target identity.ReplicaID, roundTripTime time.Duration, now time.Time) bool {
	f := g.leadership.findFollower(target)
	if f == nil || g.leadership.transfer.target != nil || !f.isVoter || !f.isHealthy() || !g.isNearTail(f) {
		return false
	}
	timeout := g.GetTransferTimeout(roundTripTime)
	g.leadership.transfer = transfer{target: f, deadline: now.Add(timeout), phaseTimeout: timeout, startIndex: g.log.getLastIndex()}
	g.leadership.advanceTransfer(now)
	return true
}

// GetTransferTimeout returns the time for each phase of a transfer over a link with roundTripTime.
func (r *localState) GetTransferTimeout(roundTripTime time.Duration) time.Duration {
	return r.config.Limits.TransferTimeout + 2*roundTripTime
}

// Resign makes a leader step down, if its followers on eligible nodes are a quorum. Its pre-vote
// tells them so. Unlike a transfer this waits for no follower to catch up, but it leaves the group
// without a leader for one message delay, and may discard uncommitted entries.
func (g *Group) Resign(isEligible func(identity.NodeID) bool, now time.Time) bool {
	canBeReplaced := g.leadership != nil && hasQuorum(g.getConfiguration(), func(replicaID identity.ReplicaID) (bool, diskProof) {
		f := g.leadership.findFollower(replicaID)
		return f != nil && f.canVote() && isEligible(f.member.NodeID), proofComplete
	})
	if canBeReplaced {
		g.delayCandidacy(now)
		g.stepDown(now)
		if g.Campaign(now); g.candidacy != nil {
			g.candidacy.isDeferred = true
		}
	}
	return canBeReplaced
}

func (l *leadership) advanceTransfer(now time.Time) {
	switch t := &l.transfer; {
	case t.target == nil:
	case !t.target.isHealthy():
		*t = transfer{}
	case !t.refusesProposals && t.target.matchIndex >= t.startIndex:
		t.refusesProposals, t.deadline = true, now.Add(t.phaseTimeout)
	}
}

func (l *leadership) isTimeoutNowDue(f *follower) bool {
	t := &l.transfer
	return t.target == f && min(f.matchIndex, l.local.commitIndex) == l.local.log.getLastIndex() && (!t.hasSentTimeoutNow || f.isMessageDue)
}

// reachesQuorum reports whether the links to a majority of the voters are up. Otherwise the
// election of a transfer's target, which has no pre-vote, would only depose the leader.
func (r *localState) reachesQuorum() bool {
	return r.ReachesQuorumOf(func(identity.NodeID) bool { return true })
}

// ReachesQuorumOf reports whether the voters on eligible nodes to which a link is up, this one included, are a majority.
func (r *localState) ReachesQuorumOf(isEligible func(identity.NodeID) bool) bool {
	configuration := r.getConfiguration()
	members := configuration.ListMembers()
	return hasQuorum(configuration, func(replicaID identity.ReplicaID) (bool, diskProof) {
		voter := members[findMember(members, replicaID)]
		return isEligible(voter.NodeID) && (voter == r.config.Self || r.config.Peers.GetBootID(voter.NodeID) != 0), proofComplete
	})
}
