package replica

import (
	"cmp"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	// minThrottledBytesPerSecond is the lowest limit, with the exception of getRateLimit.
	minThrottledBytesPerSecond = 1 << 20
	// minCatchUpBytesPerSecond is the lowest rate for that exception. Half of it admits a batch of 1 MiB every 32 s.
	minCatchUpBytesPerSecond = 64 << 10
	// maxCatchUpRateAge ends the limit for a replica that receives nothing any more.
	maxCatchUpRateAge      = 30 * time.Second
	throttleRequestTimeout = 10 * time.Second
)

// throttleMethod tells a voter about the target of a move that may not gain on the producers.
var throttleMethod = transport.Method[throttleRequest, struct{}]{Name: "replica.throttle"}

// throttleRequest has either a ReplicaID or a Rate. An earlier release ignores the latter kind.
type throttleRequest struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// ReplicaID is that of a sender whose copy stagnates, although it never gets far enough to miss the log.
	ReplicaID identity.ReplicaID `cbor:"2,keyasint"`
	Rate      *catchUpRate       `cbor:"4,keyasint,omitempty"`
}

// catchUpRate is the rate at which a replica receives its backlog, from files or from the log. Key 3 is retired.
type catchUpRate struct {
	ReplicaID      identity.ReplicaID `cbor:"1,keyasint"`
	BytesPerSecond int64              `cbor:"2,keyasint"`
}

// throttle limits a leader's append rate while producers outrun the target of a required move: to half of the
// target's rate, and by another half at each miss or request. No other replica throttles, because a slow node
// must not cost more than a dead one. The controller replaces a voter that stays behind.
type throttle struct {
	appliedBytes          int64 // at the last maintenance pass
	appliedBytesPerSecond int64 // before it
	// targetID is the replica to which the remaining fields belong.
	targetID             identity.ReplicaID
	halvedBytesPerSecond int64 // 0 without such a limit
	missCount            int   // the highest CatchUpMissCount that the limit reflects
	// targetBytesPerSecond is the latest rate of a target that has not been a third faster than the producers, or 0.
	// Every member keeps it, so that a new leader continues the limit.
	targetBytesPerSecond int64
	rateReceivedAt       time.Time
}

func (t *throttle) measureRate(appliedBytes int64) {
	t.appliedBytesPerSecond = int64(float64(appliedBytes-t.appliedBytes) / maintenanceInterval.Seconds())
	t.appliedBytes = appliedBytes
}

func (t *throttle) recordTargetRate(bytesPerSecond int64, now time.Time) {
	if t.targetBytesPerSecond > 0 || t.appliedBytesPerSecond > bytesPerSecond/4*3 {
		t.targetBytesPerSecond, t.rateReceivedAt = max(bytesPerSecond, 1), now
	}
}

func (t *throttle) halveRate() {
	t.halvedBytesPerSecond = max(cmp.Or(t.halvedBytesPerSecond, t.appliedBytesPerSecond)/2, minThrottledBytesPerSecond)
}

// getRequiredTargetID returns the replica that a required move adds, or 0.
func (r *replica) getRequiredTargetID() identity.ReplicaID {
	if r.assignment.IsMoveOptional || r.assignment.Move.IsAborting {
		return 0
	}
	return r.assignment.Move.Add.ReplicaID
}

// updateThrottle ends the limits that have no more use, lowers the rate after a new miss, and applies the result.
func (r *replica) updateThrottle(now time.Time) {
	t := &r.throttle
	if targetID := r.getRequiredTargetID(); targetID != t.targetID {
		*t = throttle{appliedBytes: t.appliedBytes, appliedBytesPerSecond: t.appliedBytesPerSecond, targetID: targetID}
	} else if targetID == 0 {
		return
	}
	// The limit of halveRate has no expiry, and so ends at the tail.
	if target, benefits := r.findThrottlingTarget(); !benefits || target.IsHealthy {
		t.halvedBytesPerSecond, t.missCount = 0, 0
	} else if target.CatchUpMissCount > t.missCount {
		t.missCount = target.CatchUpMissCount
		t.halveRate()
	}
	if now.Sub(t.rateReceivedAt) > maxCatchUpRateAge {
		t.targetBytesPerSecond = 0
	}
	r.proposals.flow.SetRate(r.getRateLimit())
}

// findThrottlingTarget returns the target of the open move, and whether a lower append rate would help it.
// That is false for one that is behind because of its own disk. It stays true at the tail, which the last steps of the move need.
func (r *replica) findThrottlingTarget() (target raft.FollowerStatus, benefits bool) {
	target, exists := r.findFollower(r.throttle.targetID)
	if !exists || !r.isMoveTarget(target) {
		return target, false
	}
	p := r.host.peers[target.Member.NodeID]
	return target, r.host.isReachable(target.Member.NodeID) && p != nil && p.diskLevel == storage.DiskNormal && p.announcedHealth != health.DiskFaulty
}

// getRateLimit returns bytes per second, or 0 without a limit. It goes below minThrottledBytesPerSecond only where that ends the move.
func (r *replica) getRateLimit() (limit int64) {
	t := &r.throttle
	target, benefits := r.findThrottlingTarget()
	if !benefits {
		return 0
	}
	if t.targetBytesPerSecond > 0 {
		limit = t.targetBytesPerSecond / 2
		if t.targetBytesPerSecond < minCatchUpBytesPerSecond || r.host.config.Health.GetState(target.Member.NodeID).IsFailed() {
			limit = max(limit, minThrottledBytesPerSecond)
		}
	}
	if t.halvedBytesPerSecond > 0 && !target.IsHealthy {
		limit = min(cmp.Or(limit, t.halvedBytesPerSecond), t.halvedBytesPerSecond)
	}
	return limit
}

func (r *replica) isThrottled() bool { return r.getRateLimit() > 0 }

// GetRateLimit returns the bytes per second to which this node limits the appends of a group that it leads, or 0.
func (h *Host) GetRateLimit(groupID identity.GroupID) int64 {
	if r := h.replicas[groupID]; r != nil {
		return r.getRateLimit()
	}
	return 0
}

func (r *replica) findFollower(replicaID identity.ReplicaID) (raft.FollowerStatus, bool) {
	if replicaID != 0 {
		for follower := range r.group.Followers() {
			if follower.Member.ReplicaID == replicaID {
				return follower, true
			}
		}
	}
	return raft.FollowerStatus{}, false
}

func (r *replica) requestThrottle() {
	if r.isFollowingLeader() && r.getRequiredTargetID() == r.assignment.ReplicaID {
		r.sendThrottleRequest(r.observed.leader.NodeID, throttleRequest{ReplicaID: r.assignment.ReplicaID})
	}
}

func (r *replica) announceCopyRate(bytesPerSecond, _ int64) {
	r.announceRate(r.catchUp.sources, catchUpRate{ReplicaID: r.assignment.ReplicaID, BytesPerSecond: bytesPerSecond})
}

func (r *replica) announceRate(members []identity.Member, rate catchUpRate) {
	if rate.ReplicaID != r.getRequiredTargetID() {
		return
	}
	for _, member := range members {
		r.sendThrottleRequest(member.NodeID, throttleRequest{Rate: &rate})
	}
}

// sendThrottleRequest ignores the outcome, because every request is repeated.
func (r *replica) sendThrottleRequest(to identity.NodeID, request throttleRequest) {
	request.GroupID = r.assignment.GroupID
	throttleMethod.Call(r.host.config.Transport, to, request, throttleRequestTimeout, func(struct{}, error) {})
}

func (h *Host) handleThrottleRequest(from identity.NodeID, request throttleRequest, respond func(struct{}, error)) {
	if r := h.replicas[request.GroupID]; from != 0 && r != nil && r.getRequiredTargetID() != 0 {
		t, now := &r.throttle, h.config.Loop.Now()
		r.updateThrottle(now)
		if request.Rate != nil && request.Rate.ReplicaID == t.targetID {
			t.recordTargetRate(request.Rate.BytesPerSecond, now)
		} else if request.ReplicaID == t.targetID {
			t.halveRate()
		}
		r.updateThrottle(now)
	}
	respond(struct{}{}, nil)
}
