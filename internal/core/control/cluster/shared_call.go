package cluster

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// sharedCall lets concurrent callers share the runs of one operation. A caller
// receives the result of a run that started after it arrived, so sharing never
// makes a result stale. Each waiter belongs to one pending request, which bounds them.
type sharedCall[T any] struct {
	loop        sched.Queue
	minInterval time.Duration // between the starts of two runs
	operation   func(done func(T, error))

	waiters   []func(T, error) // of the next run
	isBusy    bool             // a run is scheduled or in progress
	nextRunAt time.Time
}

func newSharedCall[T any](loop sched.Queue, minInterval time.Duration, operation func(done func(T, error))) *sharedCall[T] {
	return &sharedCall[T]{loop: loop, minInterval: minInterval, operation: operation}
}

func (s *sharedCall[T]) call(done func(T, error)) {
	s.waiters = append(s.waiters, done)
	s.scheduleRun()
}

func (s *sharedCall[T]) scheduleRun() {
	if s.isBusy || len(s.waiters) == 0 {
		return
	}
	s.isBusy = true
	s.loop.PostAfter(max(s.nextRunAt.Sub(s.loop.Now()), 0), s.run)
}

func (s *sharedCall[T]) run() {
	waiters := s.waiters
	s.waiters, s.nextRunAt = nil, s.loop.Now().Add(s.minInterval)
	s.operation(func(result T, err error) {
		for _, done := range waiters {
			done(result, err)
		}
		s.isBusy = false
		s.scheduleRun()
	})
}
