package replica

import (
	"container/heap"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// timer is a replica's entry in the timerHeap.
type timer struct {
	deadline  time.Time // zero while the replica is not in the heap
	heapIndex int
}

// timerSlack is how long an expired timer waits for an iteration that has another cause.
// On a busy node nearly all of them find one, and so need no wake-up.
const timerSlack = 2 * time.Millisecond

// timerHeap orders replicas by their deadlines. A deadline only moves earlier, since
// a busy replica postpones its own on every append and an early call is harmless.
type timerHeap struct{ replicas []*replica }

// schedule makes r expire at or before deadline, unless deadline is zero.
func (t *timerHeap) schedule(r *replica, deadline time.Time) {
	previous := r.timer.deadline
	r.timer.deadline = sched.GetEarlier(previous, deadline)
	switch {
	case r.timer.deadline.Equal(previous):
	case previous.IsZero():
		heap.Push(t, r)
	default:
		heap.Fix(t, r.timer.heapIndex)
	}
}

func (t *timerHeap) cancel(r *replica) {
	if !r.timer.deadline.IsZero() {
		heap.Remove(t, r.timer.heapIndex)
	}
}

// expireTimers runs at the start of each iteration.
func (t *timerHeap) expireTimers(now time.Time) {
	for len(t.replicas) > 0 && sched.IsDue(t.replicas[0].timer.deadline, now) {
		r := heap.Pop(t).(*replica)
		r.group.Tick(now)
		r.addToReadyList()
	}
}

// getDeadline returns when the heap needs an iteration, or zero if it is empty.
func (t *timerHeap) getDeadline() time.Time {
	if len(t.replicas) == 0 {
		return time.Time{}
	}
	return t.replicas[0].timer.deadline.Add(timerSlack)
}

// The methods below implement heap.Interface.

func (t *timerHeap) Len() int { return len(t.replicas) }

func (t *timerHeap) Less(i, j int) bool {
	return t.replicas[i].timer.deadline.Before(t.replicas[j].timer.deadline)
}

func (t *timerHeap) Swap(i, j int) {
	t.replicas[i], t.replicas[j] = t.replicas[j], t.replicas[i]
	t.replicas[i].timer.heapIndex, t.replicas[j].timer.heapIndex = i, j
}

func (t *timerHeap) Push(value any) {
	r := value.(*replica)
	r.timer.heapIndex = len(t.replicas)
	t.replicas = append(t.replicas, r)
}

func (t *timerHeap) Pop() any {
	lastIndex := len(t.replicas) - 1
	last := t.replicas[lastIndex]
	t.replicas[lastIndex] = nil
	t.replicas = t.replicas[:lastIndex]
	last.timer = timer{}
	return last
}
