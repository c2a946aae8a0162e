package ossched

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// NewReadQueue implements Scheduler.
func (s System) NewReadQueue(name string) sched.ReadQueue {
	return &readQueue{dispatcher: s.NewQueue(name)}
}

// readQueue runs each task on its own goroutine, for which dispatcher waits up to sched.HungReadTimeout.
type readQueue struct {
	dispatcher sched.Queue
}

func (q *readQueue) Post(task func()) {
	q.dispatcher.Post(func() {
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			task()
		}()
		select {
		case <-finished:
		case <-time.After(sched.HungReadTimeout):
		}
	})
}

func (q *readQueue) Close() { q.dispatcher.Close() }
