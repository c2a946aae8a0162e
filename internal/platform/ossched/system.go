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
// one goroutine per queue that is in use.
type System struct{}

// Now implements Clock.
func (System) Now() time.Time { return time.Now() }

// GetWallTime implements MachineClock.
func (System) GetWallTime() time.Time { return time.Now().Round(0) }

// NewQueue implements Scheduler.
func (System) NewQueue(name string) sched.Queue {
	queue := &systemQueue{labels: pprof.Labels("queue", name)}
	queue.changed.L = &queue.mutex
	return queue
}

// idleTimeout is how long a goroutine outlives the tasks of its queue, at least. Most queues
// belong to pools for bursts of work, and their stacks would otherwise stay forever.
const idleTimeout = 5 * time.Second

type systemQueue struct {
	System
	labels pprof.LabelSet
	worker sync.WaitGroup

	mutex    sync.Mutex
	changed  sync.Cond
	tasks    []func()
	isClosed bool
	// hasWorker holds while a goroutine will take the tasks. wasUsed means that a task was posted since the last checkIdleness.
	hasWorker, wasUsed, isIdle bool
	idleCheck                  *time.Timer
}

func (q *systemQueue) Post(task func()) {
	q.mutex.Lock()
	if !q.isClosed {
		q.tasks, q.wasUsed, q.isIdle = append(q.tasks, task), true, false
		if !q.hasWorker {
			q.hasWorker, q.idleCheck = true, time.AfterFunc(idleTimeout, q.checkIdleness)
			q.worker.Go(func() { pprof.Do(context.Background(), q.labels, q.runTasks) })
		}
	}
	q.mutex.Unlock()
	q.changed.Signal()
}

func (q *systemQueue) checkIdleness() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isIdle, q.wasUsed = !q.wasUsed, false; q.hasWorker {
		q.idleCheck.Reset(idleTimeout)
	}
	if q.isIdle {
		q.changed.Signal()
	}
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
	q.worker.Wait()
}

func (q *systemQueue) runTasks(context.Context) {
	for batch := q.takeTasks(nil); len(batch) > 0; batch = q.takeTasks(batch[:0]) {
		for _, task := range batch {
			task()
		}
		clear(batch)
	}
}

// takeTasks waits for tasks and exchanges them for the empty slice spare. It
// returns no tasks only when the queue is closed or idle, and the goroutine must then end.
func (q *systemQueue) takeTasks(spare []func()) []func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.tasks) == 0 && !q.isClosed && !q.isIdle {
		q.changed.Wait()
	}
	if len(q.tasks) == 0 {
		q.tasks, q.hasWorker = nil, false
		q.idleCheck.Stop()
		return nil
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
