package objectstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const progressCheckInterval = time.Second

// PoolConfig describes a Pool.
type PoolConfig struct {
	Scheduler sched.Scheduler
	Loop      sched.Queue
	// Name labels the queues.
	Name string
	// MaxRunningCount bounds the operations that run at the same time, timed-out ones included.
	MaxRunningCount int
	// MaxRunningBytes is the size of the running calls of RunTransfer from which no further one starts.
	MaxRunningBytes int64
	// ProgressTimeout ends an operation that has neither finished a request nor transferred a byte for that long.
	ProgressTimeout time.Duration
}

// Pool runs blocking operations on a Store, in FIFO order. Each caller bounds the operations that it has
// queued. An unused Pool has no queue and no timer. Its methods and callbacks run on the event loop.
type Pool struct {
	config        PoolConfig
	idleQueues    []sched.ReadQueue
	running       []*operation
	runningBytes  int64
	waiting       deque.Deque[*operation]
	progressCheck *sched.Trigger
	isClosed      bool
}

type operation struct {
	session   Session
	cancel    context.CancelFunc
	sizeBytes int64
	run       func(*Session) error
	done      func(error) // nil once it was called

	queue        sched.ReadQueue
	lastProgress uint64
	progressedAt time.Time
}

// NewPool returns an idle Pool.
func NewPool(config PoolConfig) *Pool {
	pool := &Pool{config: config}
	pool.progressCheck = sched.NewTrigger(config.Loop, pool.checkProgress)
	return pool
}

// Run calls run off the loop, and then done in a task of its own. After a timeout, run may still be
// running, so done must use its results only if err is nil. done is not called after Close.
func (p *Pool) Run(ctx context.Context, store *Store, run func(*Session) error, done func(err error)) {
	p.RunTransfer(ctx, store, 0, run, done)
}

// RunTransfer is Run for an operation whose sizeBytes count toward PoolConfig.MaxRunningBytes.
func (p *Pool) RunTransfer(ctx context.Context, store *Store, sizeBytes int64, run func(*Session) error, done func(err error)) {
	if p.isClosed {
		return
	}
	if store.openErr != nil {
		p.config.Loop.Post(func() { done(store.openErr) })
		return
	}
	pending := &operation{session: Session{store: store}, sizeBytes: sizeBytes, run: run, done: done}
	pending.session.ctx, pending.cancel = context.WithCancel(ctx)
	p.waiting.PushBack(pending)
	p.startOperations()
}

// Close cancels all operations, and waits up to sched.HungReadTimeout for each that is running.
func (p *Pool) Close() {
	p.isClosed = true
	p.progressCheck.Stop()
	for _, running := range p.running {
		running.cancel()
		p.idleQueues = append(p.idleQueues, running.queue)
	}
	for _, queue := range p.idleQueues {
		queue.Close()
	}
}

func (p *Pool) startOperations() {
	for p.waiting.Len() > 0 && len(p.running) < p.config.MaxRunningCount && p.runningBytes < max(p.config.MaxRunningBytes, 1) {
		next := p.waiting.PopFront()
		p.runningBytes += next.sizeBytes
		if lastIndex := len(p.idleQueues) - 1; lastIndex >= 0 {
			next.queue, p.idleQueues = p.idleQueues[lastIndex], p.idleQueues[:lastIndex]
		} else {
			next.queue = p.config.Scheduler.NewReadQueue(p.config.Name)
		}
		next.progressedAt, p.running = p.config.Loop.Now(), append(p.running, next)
		next.queue.Post(func() {
			err := next.session.ctx.Err()
			if err == nil {
				err = next.run(&next.session)
			}
			p.config.Loop.Post(func() { p.handleReturn(next, err) })
		})
	}
	if len(p.running) > 0 {
		p.progressCheck.ScheduleAfter(progressCheckInterval)
	}
}

func (p *Pool) handleReturn(returned *operation, err error) {
	if p.isClosed {
		return
	}
	p.running = slices.DeleteFunc(p.running, func(other *operation) bool { return other == returned })
	p.idleQueues, p.runningBytes = append(p.idleQueues, returned.queue), p.runningBytes-returned.sizeBytes
	p.startOperations()
	returned.finish(err)
}

// checkProgress also fails the waiting operations while the store makes none, so that
// their time to fail does not grow with the length of the queue.
func (p *Pool) checkProgress() {
	now := p.config.Loop.Now()
	var failed []*operation
	for _, running := range p.running {
		if progress := running.session.progress.Load(); progress != running.lastProgress && running.done != nil {
			running.lastProgress, running.progressedAt = progress, now
		} else if now.Sub(running.progressedAt) >= p.config.ProgressTimeout {
			failed = append(failed, running)
		}
	}
	for len(failed) >= len(p.running) && p.waiting.Len() > 0 {
		failed = append(failed, p.waiting.PopFront())
	}
	p.startOperations()
	for _, pending := range failed {
		pending.finish(fmt.Errorf("%w: no progress for %v", ErrUnavailable, p.config.ProgressTimeout))
	}
}

func (o *operation) finish(err error) {
	o.cancel()
	if done := o.done; done != nil {
		o.done = nil
		done(err)
	}
}
