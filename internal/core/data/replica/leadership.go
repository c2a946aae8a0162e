package replica

import (
	"math"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// minLeadershipTime is how long a leader serves before it yields to the preferred
	// one. It keeps two nodes whose metadata differs from passing a group back and forth.
	minLeadershipTime = time.Second
	// transferRetryInterval separates two attempts to transfer the same leadership.
	transferRetryInterval = 2 * time.Second
	handoverPollInterval  = 5 * time.Millisecond
	// preferenceRank is the bit of a result of rankLeader that marks the preferred leader.
	preferenceRank = 1
)

// leadershipTimes belong to one term of a leader.
type leadershipTimes struct {
	// earliestYieldAt enforces minLeadershipTime. A change of the assignment clears it,
	// which allows one more transfer per change and so cannot cause a loop.
	earliestYieldAt time.Time
	nextTransferAt  time.Time
	// wasLeader is the result of isLeader at the last detectLeadershipLoss.
	wasLeader bool
	turn      transferTurn
}

// HandOverLeadership makes the node decline leadership from now on. It calls done
// once the node leads no group that another node could take. The caller sets a deadline.
func (h *Host) HandOverLeadership(done func()) {
	h.isStopping = true
	h.config.Transport.SendHeartbeats()
	for _, r := range h.sortedReplicas {
		if r.isLeader() {
			r.markReady()
		}
	}
	h.pollWhile(func() bool { return slices.ContainsFunc(h.sortedReplicas, (*replica).isHandingOver) }, done)
}

func (h *Host) pollWhile(condition func() bool, done func()) {
	if condition() {
		h.config.Loop.PostAfter(handoverPollInterval, func() { h.pollWhile(condition, done) })
		return
	}
	done()
}

// NotifyNoPeerRemains calls done once every node that shares a group with this one is
// stopping or unreachable, so that its clients have no leader to move to. A node without
// replicas cannot tell, and never calls done.
func (h *Host) NotifyNoPeerRemains(done func()) {
	h.pollWhile(func() bool { return len(h.replicas) == 0 || h.hasRemainingPeer() }, done)
}

func (h *Host) hasRemainingPeer() bool {
	for nodeID, p := range h.peers {
		if !p.declinesLeadership && h.isReachable(nodeID) {
			return true
		}
	}
	return false
}

// isHandingOver reports whether the replica has yet to transfer its leadership, or to
// learn the result of an election, which it passes on to clients.
func (r *replica) isHandingOver() bool {
	return r.holdDeadline.After(r.host.config.Loop.Now()) || (r.isLeader() && !r.chooseSuccessor().IsZero())
}

func (h *Host) declinesLeadership() bool { return h.isStopping || h.isDiskStalled() }

// isLeaving reports whether the open move or the configuration removes member.
func (r *replica) isLeaving(member identity.Member) bool {
	move := r.assignment.Move
	return (move.Remove == member && !move.IsAborting) || !slices.Contains(r.observed.configuration.Voters, member)
}

// mustYield reports whether any other healthy voter would be a better leader.
func (r *replica) mustYield() bool {
	self := identity.Member{ReplicaID: r.assignment.ReplicaID, NodeID: r.host.nodeID}
	return r.host.declinesLeadership() || r.isLeaving(self)
}

func (r *replica) isLeadershipMisplaced() bool {
	return r.assignment.PreferredLeader != r.host.nodeID && !(ledPartition{r}).avoidsPreferredLeader() ||
		r.mustYield() || r.space.isLocalDiskFull() || r.host.config.Health.GetLocalState() != health.Healthy
}

// detectLeadershipLoss reports a leadership that has ended without a transfer to the health monitor.
func (r *replica) detectLeadershipLoss(now time.Time) {
	if r.leadership.wasLeader && !r.isLeader() && !now.Before(r.leadership.nextTransferAt) {
		r.host.config.Health.RecordLeadershipLoss(now)
	}
	r.leadership.wasLeader = r.isLeader()
}

// isTransferDue changes nothing, because lanes call it in parallel.
func (r *replica) isTransferDue(now time.Time) bool {
	return r.canServe() && r.isLeadershipMisplaced() && !now.Before(r.leadership.nextTransferAt) &&
		(!r.leadership.turn.isPostponed(now) || (pacedTransfer{r}).isUrgent())
}

func (r *replica) transferMisplacedLeadership(now time.Time) {
	r.detectLeadershipLoss(now)
	if !r.isTransferDue(now) {
		return
	}
	if yieldAt := r.getYieldTime(); now.Before(yieldAt) {
		r.host.timers.schedule(r, yieldAt)
		return
	}
	isWorking := func(nodeID identity.NodeID) bool { return !r.host.getHealth(nodeID).IsFailed() }
	// A transfer waits for the whole log, which a delayed node may append faster than it can replicate.
	if r.isQuorumDelayed(now) && r.hasBetterCandidate() && r.group.Resign(isWorking, now) {
		return
	}
	if successor := r.chooseSuccessor(); (pacedTransfer{r}).takeTurn(!successor.IsZero(), now) {
		r.startTransfer(successor, now)
	}
}

func (r *replica) startTransfer(successor identity.Member, now time.Time) (isStarted bool) {
	if !r.group.TransferLeadership(successor.ReplicaID, r.host.config.Health.GetRoundTripTime(successor.NodeID, now), now) {
		return false
	}
	r.leadership.nextTransferAt = now.Add(transferRetryInterval)
	r.host.peers[successor.NodeID].transferDeadline = r.leadership.nextTransferAt
	r.host.stats.LeaderTransferCount++
	return true
}

// getYieldTime returns the earliest start of a transfer. Proposals that only wait for
// the next batch enter the log before it, and need no retry.
func (r *replica) getYieldTime() (yieldAt time.Time) {
	if held := &r.proposals.held; held.Len() > 0 {
		yieldAt = held.Front().request.startTime.Add(admission.MaxBatchInterval)
	}
	if !r.mustYield() && yieldAt.Before(r.leadership.earliestYieldAt) {
		return r.leadership.earliestYieldAt
	}
	return yieldAt
}

// chooseSuccessor returns one of the best voters that can lead, or zero if there is none
// or the leader is as good and need not yield.
func (r *replica) chooseSuccessor() identity.Member {
	minRank := r.getMinSuccessorRank()
	var candidates []identity.Member
	for follower := range r.group.Followers() {
		rank := r.rankLeader(follower.Member.NodeID)
		if rank < minRank || !follower.IsHealthy || !r.canLead(follower) || (pacedTransfer{r}).wouldOverload(follower.Member.NodeID) {
			continue
		}
		if rank > minRank {
			minRank, candidates = rank, candidates[:0]
		}
		candidates = append(candidates, follower.Member)
	}
	if len(candidates) == 0 {
		return identity.Member{}
	}
	// A random choice spreads the groups of this node over its peers.
	return candidates[r.host.config.Random.IntN(len(candidates))]
}

// hasBetterCandidate reports whether a voter that has not failed should lead, however far its log lags.
func (r *replica) hasBetterCandidate() bool {
	minRank := r.getMinSuccessorRank()
	for follower := range r.group.Followers() {
		nodeID := follower.Member.NodeID
		if r.host.isReachable(nodeID) && !r.host.getHealth(nodeID).IsFailed() && r.rankLeader(nodeID) >= minRank && r.canLead(follower) {
			return true
		}
	}
	return false
}

func (r *replica) getMinSuccessorRank() int {
	if r.mustYield() {
		return 0
	}
	return r.rankLeader(r.host.nodeID) + 1
}

// rankLeader orders this node and its peers: by free disk space, without which a leader
// takes no appends, then by health, then by being outside a maintenance, and then by the controller's preference.
func (r *replica) rankLeader(nodeID identity.NodeID) int {
	const healthRankCount = math.MaxUint8 + 1
	diskLevel := r.host.config.Store.GetDiskLevel()
	if p := r.host.peers[nodeID]; p != nil {
		diskLevel = p.diskLevel
	}
	rank := healthRankCount - 1 - int(r.host.getHealth(nodeID))
	if diskLevel < r.space.getRefusalLevel() || !r.space.isDiskLimited() {
		rank += healthRankCount
	}
	if rank *= 2; !r.host.config.IsInMaintenance(nodeID) {
		rank++
	}
	if rank *= 2; nodeID == r.assignment.PreferredLeader {
		rank += preferenceRank
	}
	return rank
}

func (r *replica) canLead(follower raft.FollowerStatus) bool {
	p := r.host.peers[follower.Member.NodeID]
	return follower.IsVoter && r.canAdvanceMove(follower.Member) && p != nil && !p.declinesLeadership &&
		!r.space.isWithholdingFrom(follower.Member.NodeID)
}

// canAdvanceMove reports whether a transfer to member brings the group closer to a healthy leader that stays.
func (r *replica) canAdvanceMove(member identity.Member) bool {
	isFailed := r.host.getHealth(member.NodeID).IsFailed()
	if r.isLeaving(member) {
		// It may be the only voter that a failed leader reaches.
		return !isFailed && r.host.config.Health.GetLocalState().IsFailed()
	}
	// A leaving leader can carry out its move up to the joint configuration, which a failed one may not.
	return !isFailed || r.observed.configuration.IsJoint() || r.host.declinesLeadership()
}
