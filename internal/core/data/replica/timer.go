package replica

import (
	"container/heap"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// timer is a replica's state in the timerHeap.
type timer struct {
	// dueAt is the earliest deadline that was scheduled since the last reset, or zero.
	dueAt time.Time
	// checkAt is the key of the replica's element, or zero without one. It is not after a dueAt.
	checkAt   time.Time
	heapIndex int
	// isElectionQueued means that the replica is in the electionQueue.
	isElectionQueued bool
}

// reset precedes the processing of a replica, which schedules all deadlines that still apply.
func (t *timer) reset() { t.dueAt = time.Time{} }

// setDeadline follows reset, and reports whether timerHeap.schedule must follow.
func (t *timer) setDeadline(deadline time.Time) (needsHeap bool) {
	t.dueAt = deadline
	return !deadline.IsZero() && (t.checkAt.IsZero() || deadline.Before(t.checkAt))
}

// timerSlack is how long an expired timer waits for an iteration that has another cause.
// On a busy node nearly all of them find one, and so need no wake-up.
const timerSlack = 2 * time.Millisecond

// timerHeap orders replicas by their deadlines. A busy replica postpones its own on every
// append, so an element moves only for an earlier deadline, or when it reaches the top.
type timerHeap struct {
	elements  []timerElement
	elections electionQueue
}

// timerElement repeats timer.checkAt, so that a comparison loads no replica.
type timerElement struct {
	checkAt time.Time
	replica *replica
}

// schedule makes r expire at or before deadline, unless deadline is zero.
func (t *timerHeap) schedule(r *replica, deadline time.Time) {
	if r.awaitsElectionTurn() {
		return
	}
	state := &r.timer
	state.dueAt = sched.GetEarlier(state.dueAt, deadline)
	switch {
	case deadline.IsZero():
	case state.checkAt.IsZero():
		state.checkAt = deadline
		heap.Push(t, r)
	case deadline.Before(state.checkAt):
		t.moveElement(r, deadline)
	}
}

func (t *timerHeap) moveElement(r *replica, checkAt time.Time) {
	r.timer.checkAt, t.elements[r.timer.heapIndex].checkAt = checkAt, checkAt
	heap.Fix(t, r.timer.heapIndex)
}

func (t *timerHeap) cancel(r *replica) {
	if !r.timer.checkAt.IsZero() {
		heap.Remove(t, r.timer.heapIndex)
	}
}

// expireTimers runs at the start of each iteration, and leaves all but MaxScanStepCount replicas to the next.
func (t *timerHeap) expireTimers(now time.Time) {
	var expired []*replica
	for len(t.elements) > 0 && sched.IsDue(t.elements[0].checkAt, now) && len(expired) < MaxScanStepCount {
		r := t.elements[0].replica
		switch dueAt := r.timer.dueAt; {
		case dueAt.After(now):
			t.moveElement(r, dueAt)
		case dueAt.IsZero():
			heap.Pop(t)
		default:
			expired = append(expired, heap.Pop(t).(*replica))
		}
	}
	for window := range slices.Chunk(expired, maxPrefetchedReplicaCount) {
		prefetchGroups(window)
		for _, r := range window {
			if !t.elections.deferElection(r, now) {
				r.group.Tick(now)
			}
			r.isSteady = r.isSteady && raft.IsSteady(r.group) // most timers only announce a commit index
			r.addToReadyList()
		}
	}
	t.elections.startElections(now)
}

// getDeadline returns when the heap needs an iteration, or zero if it is empty.
func (t *timerHeap) getDeadline() time.Time {
	if len(t.elements) == 0 {
		return t.elections.nextStepAt
	}
	return sched.GetEarlier(t.elements[0].checkAt.Add(timerSlack), t.elections.nextStepAt)
}

// The methods below implement heap.Interface.

func (t *timerHeap) Len() int { return len(t.elements) }

func (t *timerHeap) Less(i, j int) bool { return t.elements[i].checkAt.Before(t.elements[j].checkAt) }

func (t *timerHeap) Swap(i, j int) {
	t.elements[i], t.elements[j] = t.elements[j], t.elements[i]
	t.elements[i].replica.timer.heapIndex, t.elements[j].replica.timer.heapIndex = i, j
}

func (t *timerHeap) Push(value any) {
	r := value.(*replica)
	r.timer.heapIndex = len(t.elements)
	t.elements = append(t.elements, timerElement{r.timer.checkAt, r})
}

func (t *timerHeap) Pop() any {
	lastIndex := len(t.elements) - 1
	last := t.elements[lastIndex].replica
	t.elements[lastIndex] = timerElement{}
	t.elements = t.elements[:lastIndex]
	last.timer = timer{isElectionQueued: last.timer.isElectionQueued}
	return last
}
