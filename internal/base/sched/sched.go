// Package sched is the source of time and concurrency for the core of a node.
//
// Core packages start no goroutine and read no clock. They post tasks to serial
// queues and receive results as callbacks. Package ossched runs each queue on its
// own goroutine. Package schedtest runs the queues of a whole cluster on one
// goroutine, in an order that a seed determines.
//
// One queue per node, its event loop, owns all consensus state and never
// blocks. Tasks on other queues may block on the file system, but never on
// another task.
package sched

import (
	"context"
	"time"
)

// Clock reports the current time. It is safe for concurrent use.
//
// On a Scheduler or Queue, the difference of two results is monotonic. Their absolute value
// may be arbitrarily wrong, so a time that is stored or sent comes from package clustertime.
type Clock interface {
	Now() time.Time
}

// MachineClock reads both clocks of a machine.
type MachineClock interface {
	Clock
	// GetWallTime returns a time without a monotonic reading, which may jump in either direction.
	GetWallTime() time.Time
}

// Scheduler creates the queues of one process.
type Scheduler interface {
	MachineClock
	// NewQueue returns a running queue. The name labels it in profiles.
	NewQueue(name string) Queue
	// NewReadQueue is NewQueue for tasks that read files.
	NewReadQueue(name string) ReadQueue
}

// HungReadTimeout is the longest time for which one file read holds a resource that reads of other files need.
const HungReadTimeout = 10 * time.Second

// ReadQueue is like a Queue, but starts the next task beside one that has run for HungReadTimeout.
type ReadQueue interface {
	Post(task func())
	// Close does not wait for a task that has run for HungReadTimeout.
	Close()
}

// Queue runs tasks one at a time, in the order in which they were posted. It
// has no bound of its own: each producer bounds the work that it has queued.
type Queue interface {
	Clock
	// Post appends task to the queue. It never blocks and is safe for concurrent
	// use. A task that is posted after Close is dropped.
	Post(task func())
	// PostAfter appends task to the queue after delay. It is safe for concurrent use.
	PostAfter(delay time.Duration, task func()) Timer
	// Close returns after the tasks that are already queued have run. It must not
	// be called from a task of the same queue.
	Close()
}

// Timer is a task that waits for its delay to pass.
type Timer interface {
	// Stop cancels the task if it has not run. It must be called on the timer's queue.
	Stop()
}

// Await runs start on queue and blocks until the operation calls done or ctx
// ends. It is the bridge from goroutines outside the core, such as request
// handlers, to callback interfaces. The operation calls done at most once.
func Await[T any](ctx context.Context, queue Queue, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	finished := make(chan outcome, 1)
	queue.Post(func() {
		start(func(value T, err error) { finished <- outcome{value, err} })
	})
	select {
	case result := <-finished:
		return result.value, result.err
	case <-ctx.Done():
		var zero T
		return zero, context.Cause(ctx)
	}
}
