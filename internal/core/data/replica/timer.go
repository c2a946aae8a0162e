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

// timerHeap wakes replicas at their deadlines with a single timer. A deadline only
// moves earlier, since a busy replica postpones its own on every append and an
// early wake-up is harmless.
type timerHeap struct {
	clock    sched.Clock
	trigger  *sched.Trigger
	replicas []*replica
}

func newTimerHeap(loop sched.Queue) *timerHeap {
	timers := &timerHeap{clock: loop}
	timers.trigger = sched.NewTrigger(loop, timers.fireTimers)
	return timers
}

// schedule calls r.handleTimer at or before deadline, unless deadline is zero.
func (t *timerHeap) schedule(r *replica, deadline time.Time) {
	previous := r.timer.deadline
	r.timer.deadline = sched.GetEarlier(previous, deadline)
	switch {
	case r.timer.deadline.Equal(previous):
		return
	case previous.IsZero():
		heap.Push(t, r)
	default:
		heap.Fix(t, r.timer.heapIndex)
	}
	if r.timer.heapIndex == 0 {
		t.trigger.ScheduleAfter(deadline.Sub(t.clock.Now()))
	}
}

func (t *timerHeap) cancel(r *replica) {
	if !r.timer.deadline.IsZero() {
		heap.Remove(t, r.timer.heapIndex)
	}
}

func (t *timerHeap) fireTimers() {
	now := t.clock.Now()
	for len(t.replicas) > 0 {
		first := t.replicas[0]
		if !sched.IsDue(first.timer.deadline, now) {
			t.trigger.ScheduleAfter(first.timer.deadline.Sub(now))
			return
		}
		heap.Pop(t)
		first.handleTimer(now)
	}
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
