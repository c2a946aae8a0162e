// Package ossched implements package sched with goroutines and the operating system's clock.
package ossched

import (
	"context"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// System is the Scheduler of a real process: the operating system's clock and
// one goroutine per queue.
type System struct{}

// Now implements Clock.
func (System) Now() time.Time { return time.Now() }

// GetWallTime implements MachineClock.
func (System) GetWallTime() time.Time { return time.Now().Round(0) }

// NewQueue implements Scheduler.
func (System) NewQueue(name string) sched.Queue {
	queue := &systemQueue{finished: make(chan struct{})}
	queue.changed.L = &queue.mutex
	go pprof.Do(context.Background(), pprof.Labels("queue", name), queue.runTasks)
	return queue
}

type systemQueue struct {
	System
	finished chan struct{}

	mutex    sync.Mutex
	changed  sync.Cond
	tasks    []func()
	isClosed bool
}

func (q *systemQueue) Post(task func()) {
	q.mutex.Lock()
	if !q.isClosed {
		q.tasks = append(q.tasks, task)
	}
	q.mutex.Unlock()
	q.changed.Signal()
}

func (q *systemQueue) PostAfter(delay time.Duration, task func()) sched.Timer {
	timer := &systemTimer{task: task}
	timer.timer = time.AfterFunc(delay, func() { q.Post(timer.run) })
	return timer
}

func (q *systemQueue) Close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.changed.Signal()
	<-q.finished
}

func (q *systemQueue) runTasks(context.Context) {
	defer close(q.finished)
	for batch := q.takeTasks(nil); len(batch) > 0; batch = q.takeTasks(batch[:0]) {
		for _, task := range batch {
			task()
		}
		clear(batch)
	}
}

// takeTasks waits for tasks and exchanges them for the empty slice spare. It
// returns no tasks only when the queue is closed.
func (q *systemQueue) takeTasks(spare []func()) []func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.tasks) == 0 && !q.isClosed {
		q.changed.Wait()
	}
	batch := q.tasks
	q.tasks = spare
	return batch
}

type systemTimer struct {
	timer *time.Timer
	task  func() // nil after Stop, which may come after the timer has posted run
}

func (t *systemTimer) Stop() {
	t.timer.Stop()
	t.task = nil
}

func (t *systemTimer) run() {
	if t.task != nil {
		t.task()
	}
}
