package eventloop

import (
	"cmp"
	"time"

	"github.com/google/btree"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const timerTreeDegree = 8

// timer implements sched.Timer. The loop's mutex guards deadline and sequence.
type timer struct {
	loop     *Loop
	task     func()
	deadline time.Time
	// sequence orders equal deadlines.
	sequence uint64
}

// PostAfter implements sched.Queue.
func (l *Loop) PostAfter(delay time.Duration, task func()) sched.Timer {
	started := &timer{loop: l, task: task}
	started.start(time.Now().Add(delay))
	return started
}

// start requires a timer that is not in the queue.
func (t *timer) start(deadline time.Time) {
	queue := &t.loop.timers
	t.loop.mutex.Lock()
	queue.lastSequence++
	t.deadline, t.sequence = deadline, queue.lastSequence
	queue.ReplaceOrInsert(t)
	t.loop.unlockAndWake()
}

func (t *timer) Stop() {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	t.loop.timers.Delete(t)
}

func (l *Loop) runDueTimers() {
	now := time.Now()
	for due := l.takeDueTimer(now); due != nil; due = l.takeDueTimer(now) {
		due.task()
	}
}

func (l *Loop) takeDueTimer(now time.Time) (due *timer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isClosed && sched.IsDue(l.timers.getDeadline(), now) {
		due, _ = l.timers.DeleteMin()
	}
	return due
}

// timerQueue holds the pending timers, earliest first.
type timerQueue struct {
	*btree.BTreeG[*timer]
	lastSequence uint64
}

func newTimerQueue() timerQueue {
	return timerQueue{BTreeG: btree.NewG(timerTreeDegree, func(left, right *timer) bool {
		return cmp.Or(left.deadline.Compare(right.deadline), cmp.Compare(left.sequence, right.sequence)) < 0
	})}
}

// getDeadline returns zero if the queue is empty.
func (q timerQueue) getDeadline() time.Time {
	if first, exists := q.Min(); exists {
		return first.deadline
	}
	return time.Time{}
}
