package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/data/throttle"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// getRequiredTargetID returns the replica that a required move adds, or 0.
func (a *Assignment) getRequiredTargetID() identity.ReplicaID {
	if a.IsMoveOptional || a.Move.IsAborting {
		return 0
	}
	return a.Move.Add.ReplicaID
}

// announceRate tells members how fast replicaID catches up, if a required move adds it.
func (a *Assignment) announceRate(links *transport.Transport, members []identity.Member, replicaID identity.ReplicaID, bytesPerSecond int64) {
	if replicaID != a.getRequiredTargetID() {
		return
	}
	request := throttle.Request{GroupID: a.GroupID, Rate: &throttle.CatchUpRate{ReplicaID: replicaID, BytesPerSecond: bytesPerSecond}}
	for _, member := range members {
		request.Send(links, member.NodeID)
	}
}

func (r *replica) findMoveTarget() throttle.Target {
	h, nodeID := r.host, r.assignment.Move.Add.NodeID
	for follower := range r.group.Followers() {
		if follower.Member == r.assignment.Move.Add && r.group.HasOpenMove() {
			p := h.peers[nodeID]
			return throttle.Target{
				FollowerStatus: follower, IsFailed: h.config.Health.GetState(nodeID).IsFailed(), RoundTripTime: h.GetMeasuredRoundTripTime(nodeID),
				Benefits: h.isReachable(nodeID) && p != nil && p.diskLevel == storage.DiskNormal && p.announcedHealth != health.DiskFaulty,
			}
		}
	}
	return throttle.Target{}
}

func (r *replica) hasMoveTarget() bool {
	return !r.assignment.Move.Add.IsZero() || r.throttle.HasTarget() || r.targetProgress.HasTarget()
}

// updateMoveTarget measures the target of the open move, and limits the append rate for it.
func (r *replica) updateMoveTarget(now time.Time) {
	if !r.hasMoveTarget() {
		return
	}
	target := r.findMoveTarget()
	if bytesPerSecond := r.targetProgress.Measure(r.group, target, r.log.compactedIndex, now); bytesPerSecond > 0 {
		r.assignment.announceRate(r.host.config.Transport, r.observed.configuration.ListMembers(), target.Member.ReplicaID, bytesPerSecond)
	}
	if r.targetProgress.IsAdvancing(now) {
		r.host.advancingGroupIDs[r.assignment.GroupID] = true
	}
	r.updateThrottle(target, now)
}

func (r *replica) updateThrottle(target throttle.Target, now time.Time) {
	r.throttle.Update(r.assignment.getRequiredTargetID(), target, now)
	r.proposals.flow.SetRate(r.throttle.GetLimit(target))
}

func (r *replica) requestThrottle() {
	if a := &r.assignment; r.isFollowingLeader() && a.getRequiredTargetID() == a.ReplicaID {
		throttle.Request{GroupID: a.GroupID, ReplicaID: a.ReplicaID}.Send(r.host.config.Transport, r.observed.leader.NodeID)
	}
}

func (h *Host) handleThrottleRequest(from identity.NodeID, request throttle.Request, respond func(struct{}, error)) {
	if r := h.replicas[request.GroupID]; from != 0 && r != nil && r.assignment.getRequiredTargetID() != 0 {
		target, now := r.findMoveTarget(), h.config.Loop.Now()
		r.updateThrottle(target, now)
		r.throttle.HandleRequest(request, now)
		r.updateThrottle(target, now)
	}
	respond(struct{}{}, nil)
}

// GetRateLimit returns the bytes per second to which this node limits the appends of a group that it leads, or 0.
func (h *Host) GetRateLimit(groupID identity.GroupID) int64 {
	if r := h.replicas[groupID]; r != nil {
		return r.throttle.GetLimit(r.findMoveTarget())
	}
	return 0
}

// ListAdvancingTargets describes the moves, of the groups that this node leads, whose
// target has recently synced a part of its backlog from the log.
func (h *Host) ListAdvancingTargets() []catchup.Progress {
	var targets []catchup.Progress
	now := h.config.Loop.Now()
	for _, groupID := range slices.Sorted(maps.Keys(h.advancingGroupIDs)) {
		r := h.replicas[groupID]
		if r == nil || !r.targetProgress.IsAdvancing(now) {
			delete(h.advancingGroupIDs, groupID)
			continue
		}
		remainingBytes, bytesPerSecond := r.targetProgress.GetBacklog(r.group)
		targets = append(targets, catchup.Progress{GroupID: groupID, HasGap: true, BytesPerSecond: bytesPerSecond, RemainingBytes: remainingBytes})
	}
	return targets
}
