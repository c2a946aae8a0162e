package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	// minThrottledBytesPerSecond is the lowest limit, with the exceptions of getRateLimit.
	minThrottledBytesPerSecond = 1 << 20
	// minCatchUpBytesPerSecond is the lowest rate for those exceptions. Half of it admits a batch of 1 MiB every 32 s.
	minCatchUpBytesPerSecond = 64 << 10
	// maxCatchUpRateAge ends the limit for a replica that receives nothing any more.
	maxCatchUpRateAge      = 30 * time.Second
	throttleRequestTimeout = 10 * time.Second
)

// throttleMethod tells a voter about a catch-up that may not gain on the producers.
var throttleMethod = transport.Method[throttleRequest, struct{}]{Name: "replica.throttle"}

// throttleRequest has either a ReplicaID or a Rate. An earlier release ignores the latter kind.
type throttleRequest struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// ReplicaID is that of a sender whose copy stagnates, although it never gets far enough to miss the log.
	ReplicaID identity.ReplicaID `cbor:"2,keyasint"`
	Rate      *catchUpRate       `cbor:"4,keyasint,omitempty"`
}

// catchUpRate is the rate at which a replica receives its backlog, from files or from the log.
type catchUpRate struct {
	ReplicaID      identity.ReplicaID `cbor:"1,keyasint"`
	BytesPerSecond int64              `cbor:"2,keyasint"`
	// IsLimitedBySetting means that a copy reaches at least half of `transfer-rate`.
	IsLimitedBySetting bool `cbor:"3,keyasint,omitempty"`
}

// slowCatchUp is the latest rate of a replica that has not been a third faster than the producers.
type slowCatchUp struct {
	catchUpRate
	receivedAt time.Time
}

// throttle limits a leader's append rate while producers outrun a catch-up: to half of the rate of
// that catch-up, and by another half at each miss or request. It ends when that follower has caught up.
type throttle struct {
	appliedBytes          int64 // at the last maintenance pass
	appliedBytesPerSecond int64 // before it
	// followerID is the cause of halvedBytesPerSecond. Both are 0 without such a limit.
	followerID           identity.ReplicaID
	halvedBytesPerSecond int64
	missCount            int // the highest CatchUpMissCount that the limit reflects
	// slowCatchUps is kept by every member, so that a new leader continues the limit.
	slowCatchUps []slowCatchUp
}

func (t *throttle) measureRate(appliedBytes int64) {
	t.appliedBytesPerSecond = int64(float64(appliedBytes-t.appliedBytes) / maintenanceInterval.Seconds())
	t.appliedBytes = appliedBytes
}

func (t *throttle) recordCatchUpRate(rate catchUpRate, now time.Time) {
	if index := slices.IndexFunc(t.slowCatchUps, func(slow slowCatchUp) bool { return slow.ReplicaID == rate.ReplicaID }); index >= 0 {
		t.slowCatchUps[index] = slowCatchUp{rate, now}
	} else if t.appliedBytesPerSecond > rate.BytesPerSecond/4*3 {
		t.slowCatchUps = append(t.slowCatchUps, slowCatchUp{rate, now})
	}
}

func (r *replica) halveRate(followerID identity.ReplicaID) {
	t := &r.throttle
	t.halvedBytesPerSecond = max(cmp.Or(t.halvedBytesPerSecond, t.appliedBytesPerSecond)/2, minThrottledBytesPerSecond)
	t.followerID = followerID
}

// updateThrottle ends the limits that have no more use, lowers the rate after a new miss, and applies the result.
func (r *replica) updateThrottle(now time.Time) {
	t := &r.throttle
	if t.followerID != 0 && !r.canThrottleFor(t.followerID) {
		t.followerID, t.halvedBytesPerSecond, t.missCount = 0, 0, 0
	}
	for follower := range r.group.Followers() {
		if follower.CatchUpMissCount > t.missCount && r.benefitsFromThrottle(follower) {
			t.missCount = follower.CatchUpMissCount
			r.halveRate(follower.Member.ReplicaID)
		}
	}
	t.slowCatchUps = slices.DeleteFunc(t.slowCatchUps, func(slow slowCatchUp) bool {
		follower, exists := r.findFollower(slow.ReplicaID)
		return exists && r.hasCaughtUp(follower) || now.Sub(slow.receivedAt) > maxCatchUpRateAge
	})
	r.proposals.flow.SetRate(r.getLowestRateLimit())
}

// getLowestRateLimit returns bytes per second, or 0 without a limit.
func (r *replica) getLowestRateLimit() (lowest int64) {
	t := &r.throttle
	if r.canThrottleFor(t.followerID) {
		lowest = t.halvedBytesPerSecond
	}
	for _, slow := range t.slowCatchUps {
		if follower, exists := r.findFollower(slow.ReplicaID); exists && r.benefitsFromThrottle(follower) {
			limit := r.getRateLimit(follower, slow.catchUpRate)
			lowest = min(cmp.Or(lowest, limit), limit)
		}
	}
	return lowest
}

// getRateLimit goes below minThrottledBytesPerSecond only where that has a lasting result: a required move ends, or a voter
// escapes `transfer-rate`. A voter with a slow link or disk would fall behind again, and so starve its group for good.
func (r *replica) getRateLimit(follower raft.FollowerStatus, rate catchUpRate) int64 {
	isNeeded := rate.IsLimitedBySetting
	if r.isMoveTarget(follower) {
		isNeeded = !r.assignment.IsMoveOptional
	}
	if isNeeded && rate.BytesPerSecond >= minCatchUpBytesPerSecond &&
		!r.host.config.Health.GetState(follower.Member.NodeID).IsFailed() {
		return rate.BytesPerSecond / 2
	}
	return max(rate.BytesPerSecond/2, minThrottledBytesPerSecond)
}

func (r *replica) isThrottled() bool { return r.getLowestRateLimit() > 0 }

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

// canThrottleFor applies to the limit of halveRate, which has no expiry and so ends at the tail.
func (r *replica) canThrottleFor(followerID identity.ReplicaID) bool {
	follower, exists := r.findFollower(followerID)
	return exists && !follower.IsHealthy && r.benefitsFromThrottle(follower)
}

// hasCaughtUp is false for the target of an open move, whose last steps need it to stay at the tail.
func (r *replica) hasCaughtUp(follower raft.FollowerStatus) bool {
	return follower.IsHealthy && !r.isMoveTarget(follower)
}

// benefitsFromThrottle is false for a follower that is behind because of its own disk.
func (r *replica) benefitsFromThrottle(follower raft.FollowerStatus) bool {
	p := r.host.peers[follower.Member.NodeID]
	return !r.hasCaughtUp(follower) && r.host.isReachable(follower.Member.NodeID) &&
		p != nil && p.diskLevel == storage.DiskNormal && p.announcedHealth != health.DiskFaulty
}

func (r *replica) requestThrottle() {
	if r.isFollowingLeader() {
		r.sendThrottleRequest(r.observed.leader.NodeID, throttleRequest{ReplicaID: r.assignment.ReplicaID})
	}
}

func (r *replica) announceCopyRate(bytesPerSecond, maxBytesPerSecond int64) {
	r.announceRate(r.catchUp.sources,
		catchUpRate{ReplicaID: r.assignment.ReplicaID, BytesPerSecond: bytesPerSecond, IsLimitedBySetting: bytesPerSecond >= maxBytesPerSecond/2})
}

func (r *replica) announceRate(members []identity.Member, rate catchUpRate) {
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
	if r := h.replicas[request.GroupID]; from != 0 && r != nil {
		r.updateThrottle(h.config.Loop.Now())
		if request.Rate != nil {
			r.throttle.recordCatchUpRate(*request.Rate, h.config.Loop.Now())
		} else if r.canThrottleFor(request.ReplicaID) {
			r.halveRate(request.ReplicaID)
		}
		r.proposals.flow.SetRate(r.getLowestRateLimit())
	}
	respond(struct{}{}, nil)
}
