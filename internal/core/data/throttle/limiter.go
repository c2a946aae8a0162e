// Package throttle limits a leader's append rate while producers outrun the target of a required move: to half of the
// target's rate, and by another half at each miss or request. No other replica throttles, because a slow node
// must not cost more than a dead one. The controller replaces a voter that stays behind.
package throttle

import (
	"cmp"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// minThrottledBytesPerSecond is the lowest limit, with the exception of GetLimit.
	minThrottledBytesPerSecond = 1 << 20
	// minCatchUpBytesPerSecond is the lowest rate for that exception. Half of it admits a batch of 1 MiB every 32 s.
	minCatchUpBytesPerSecond = 64 << 10
	// maxCatchUpRateAge ends the limit for a replica that receives nothing any more.
	maxCatchUpRateAge = 30 * time.Second
)

// Target is what a leader knows about the replica that its open move adds. It is zero without one, and on other replicas.
type Target struct {
	raft.FollowerStatus
	// Benefits means that a lower append rate would help it. That is false for one that is behind because
	// of its own disk. It stays true at the tail, which the last steps of the move need.
	Benefits      bool
	IsFailed      bool
	RoundTripTime time.Duration
}

// Limiter belongs to one replica. The zero value has no limit.
type Limiter struct {
	appliedBytes          int64 // at the last MeasureRate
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

// MeasureRate takes the replica's total of applied bytes, once per interval.
func (l *Limiter) MeasureRate(appliedBytes int64, interval time.Duration) {
	l.appliedBytesPerSecond = int64(float64(appliedBytes-l.appliedBytes) / interval.Seconds())
	l.appliedBytes = appliedBytes
}

// GetAppliedRate returns the bytes per second of the last MeasureRate.
func (l *Limiter) GetAppliedRate() int64 { return l.appliedBytesPerSecond }

// HasTarget reports whether the last Update had a requiredID.
func (l *Limiter) HasTarget() bool { return l.targetID != 0 }

// Update ends the limits that have no more use, and lowers the rate after a new miss. requiredID is the replica that a required move adds, or 0.
func (l *Limiter) Update(requiredID identity.ReplicaID, target Target, now time.Time) {
	if requiredID != l.targetID {
		*l = Limiter{appliedBytes: l.appliedBytes, appliedBytesPerSecond: l.appliedBytesPerSecond, targetID: requiredID}
	}
	// The limit of halveRate has no expiry, and so ends at the tail.
	if !l.isUsefulTo(target) || target.IsHealthy {
		l.halvedBytesPerSecond, l.missCount = 0, 0
	} else if target.CatchUpMissCount > l.missCount {
		l.missCount = target.CatchUpMissCount
		l.halveRate()
	}
	if now.Sub(l.rateReceivedAt) > maxCatchUpRateAge {
		l.targetBytesPerSecond = 0
	}
}

// HandleRequest needs an Update with a requiredID before it, and another after it.
func (l *Limiter) HandleRequest(request Request, now time.Time) {
	switch rate := request.Rate; {
	case rate != nil && rate.ReplicaID == l.targetID:
		if l.targetBytesPerSecond > 0 || l.appliedBytesPerSecond > rate.BytesPerSecond/4*3 {
			l.targetBytesPerSecond, l.rateReceivedAt = max(rate.BytesPerSecond, 1), now
		}
	case request.ReplicaID == l.targetID:
		l.halveRate()
	}
}

// GetLimit returns bytes per second, or 0 without a limit. It goes below minThrottledBytesPerSecond only where that ends the move.
func (l *Limiter) GetLimit(target Target) (limit int64) {
	if !l.isUsefulTo(target) {
		return 0
	}
	if l.targetBytesPerSecond > 0 {
		limit = l.targetBytesPerSecond / 2
		if l.targetBytesPerSecond < minCatchUpBytesPerSecond || target.IsFailed {
			limit = max(limit, minThrottledBytesPerSecond)
		}
	}
	if l.halvedBytesPerSecond > 0 && !target.IsHealthy {
		limit = min(cmp.Or(limit, l.halvedBytesPerSecond), l.halvedBytesPerSecond)
	}
	return limit
}

func (l *Limiter) isUsefulTo(target Target) bool {
	return target.Benefits && target.Member.ReplicaID == l.targetID
}

func (l *Limiter) halveRate() {
	l.halvedBytesPerSecond = max(cmp.Or(l.halvedBytesPerSecond, l.appliedBytesPerSecond)/2, minThrottledBytesPerSecond)
}
