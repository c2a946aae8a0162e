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
	minThrottledBytesPerSecond = 1 << 20
	throttleRequestTimeout     = 10 * time.Second
	// learnerReviewInterval is the time in which a learner that follows the log must gain on the producers.
	learnerReviewInterval = 5 * time.Second
)

// throttleMethod tells a leader that a copy does not gain on the producers, although it
// never gets far enough to miss the log.
var throttleMethod = transport.Method[throttleRequest, struct{}]{Name: "replica.throttle"}

type throttleRequest struct {
	GroupID   identity.GroupID   `cbor:"1,keyasint"`
	ReplicaID identity.ReplicaID `cbor:"2,keyasint"` // of the sender
}

// throttle limits a leader's append rate while producers outrun a catch-up. Each miss, request or
// failed review of a learner halves the rate, and the limit ends when that follower reaches the tail.
type throttle struct {
	appliedBytes          int64 // at the last maintenance pass
	appliedBytesPerSecond int64 // before it
	// followerID is the cause of the limit, or 0 without one.
	followerID identity.ReplicaID
	missCount  int // the highest CatchUpMissCount that the limit reflects
	learner    learnerSample
}

// learnerSample is the position of a learner that follows the log and has not reached its tail.
type learnerSample struct {
	replicaID                identity.ReplicaID // 0 without such a learner
	matchIndex, appliedIndex raft.Index
	takenAt                  time.Time
}

func (t *throttle) measureRate(appliedBytes int64) {
	t.appliedBytesPerSecond = int64(float64(appliedBytes-t.appliedBytes) / maintenanceInterval.Seconds())
	t.appliedBytes = appliedBytes
}

func (r *replica) halveRate(followerID identity.ReplicaID) {
	flow := r.proposals.flow
	flow.SetRate(max(cmp.Or(flow.GetRate(), r.throttle.appliedBytesPerSecond)/2, minThrottledBytesPerSecond))
	r.throttle.followerID = followerID
}

// updateThrottle ends a limit that has no more use, and lowers it after a new miss.
func (r *replica) updateThrottle() {
	t := &r.throttle
	if t.followerID != 0 && !r.isThrottled() {
		t.followerID, t.missCount = 0, 0
		r.proposals.flow.SetRate(0)
	}
	for follower := range r.group.Followers() {
		if follower.CatchUpMissCount > t.missCount && r.benefitsFromThrottle(follower) {
			t.missCount = follower.CatchUpMissCount
			r.halveRate(follower.Member.ReplicaID)
		}
		if !follower.IsVoter {
			r.reviewLearner(follower)
		}
	}
}

// reviewLearner lowers the rate for a learner that advances, but not faster than the producers. Its
// copies may all succeed and so cause no miss, but it would never become a voter.
func (r *replica) reviewLearner(learner raft.FollowerStatus) {
	sample, now := &r.throttle.learner, r.host.config.Loop.Now()
	if !r.benefitsFromThrottle(learner) {
		*sample = learnerSample{}
		return
	}
	if sample.replicaID == learner.Member.ReplicaID && learner.MatchIndex >= sample.matchIndex {
		if !learner.IsCatchingUp && now.Sub(sample.takenAt) < learnerReviewInterval {
			return
		}
		if syncedCount := learner.MatchIndex - sample.matchIndex; syncedCount > 0 && syncedCount <= r.appliedIndex-sample.appliedIndex {
			r.halveRate(sample.replicaID)
		}
	}
	if *sample = (learnerSample{}); !learner.IsCatchingUp && learner.MatchIndex > 0 {
		*sample = learnerSample{learner.Member.ReplicaID, learner.MatchIndex, r.appliedIndex, now}
	}
}

func (r *replica) isThrottled() bool {
	return r.throttle.followerID != 0 && r.canThrottleFor(r.throttle.followerID)
}

func (r *replica) canThrottleFor(followerID identity.ReplicaID) bool {
	for follower := range r.group.Followers() {
		if follower.Member.ReplicaID == followerID {
			return r.benefitsFromThrottle(follower)
		}
	}
	return false
}

// benefitsFromThrottle is false for a follower that is behind because of its own disk.
func (r *replica) benefitsFromThrottle(follower raft.FollowerStatus) bool {
	p := r.host.peers[follower.Member.NodeID]
	return !follower.IsHealthy && r.host.isReachable(follower.Member.NodeID) &&
		p != nil && p.diskLevel == storage.DiskNormal && p.announcedHealth != health.DiskFaulty
}

// requestThrottle ignores the outcome, because the transfer repeats its call.
func (r *replica) requestThrottle() {
	if r.isFollowingLeader() {
		request := throttleRequest{GroupID: r.assignment.GroupID, ReplicaID: r.assignment.ReplicaID}
		throttleMethod.Call(r.host.config.Transport, r.observed.leader.NodeID, request, throttleRequestTimeout, func(struct{}, error) {})
	}
}

func (h *Host) handleThrottleRequest(from identity.NodeID, request throttleRequest, respond func(struct{}, error)) {
	if r := h.replicas[request.GroupID]; from != 0 && r != nil && r.canThrottleFor(request.ReplicaID) {
		r.updateThrottle()
		r.halveRate(request.ReplicaID)
	}
	respond(struct{}{}, nil)
}
