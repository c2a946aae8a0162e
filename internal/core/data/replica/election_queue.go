package replica

import (
	"time"

	"github.com/gammazero/deque"
	"golang.org/x/time/rate"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// The timers of a node start at most electionsPerSecond elections of partitions, after a burst. The retries of many
// leaderless groups would otherwise fill the loop, and delay the responses beyond the next retries.
const (
	electionsPerSecond = 5000
	electionBurstCount = 1024
	electionStepDelay  = 16 * time.Millisecond
)

// electionQueue has the replicas whose election timers have expired and wait for their turn. The zero value is empty.
type electionQueue struct {
	limiter  *rate.Limiter
	replicas deque.Deque[*replica]
	// nextStepAt is zero while replicas is empty.
	nextStepAt time.Time
}

func (q *electionQueue) takeToken(now time.Time) bool {
	if q.limiter == nil {
		q.limiter = rate.NewLimiter(electionsPerSecond, electionBurstCount)
	}
	return q.limiter.AllowN(now, 1)
}

// awaitsElectionTurn reports whether the only deadline of r is one that the electionQueue has taken over.
func (r *replica) awaitsElectionTurn() bool {
	return r.timer.isElectionQueued && r.group.GetLeader().IsZero() && !r.hasRequests()
}

func (r *replica) isElectionDue(now time.Time) bool {
	return !r.isClosed && r.group.GetLeader().IsZero() && sched.IsDue(r.group.GetDeadline(), now)
}

// deferElection reports whether the tick of r must wait. Internal groups and those that a client waits for never do.
func (q *electionQueue) deferElection(r *replica, now time.Time) bool {
	if r.assignment.Kind != statemachine.KindPartition || !r.isElectionDue(now) || r.hasRequests() ||
		q.replicas.Len() == 0 && q.takeToken(now) {
		return false
	}
	if !r.timer.isElectionQueued {
		r.timer.isElectionQueued = true
		q.replicas.PushBack(r)
	}
	return true
}

// startElections sets nextStepAt.
func (q *electionQueue) startElections(now time.Time) {
	if q.replicas.Len() == 0 || now.Before(q.nextStepAt) {
		return
	}
	for range min(q.replicas.Len(), MaxScanStepCount) {
		r := q.replicas.Front()
		if r.isElectionDue(now) {
			if !q.takeToken(now) {
				break
			}
			r.group.Tick(now)
		}
		q.replicas.PopFront().timer.isElectionQueued = false
		r.addToReadyList()
	}
	if q.nextStepAt = now.Add(electionStepDelay); q.replicas.Len() == 0 {
		q.nextStepAt = time.Time{}
	}
}
