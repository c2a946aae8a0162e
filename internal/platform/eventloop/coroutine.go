package eventloop

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"runtime/pprof"
	"sync/atomic"
	"time"
)

// minOffloadBytes is the size from which copying and encrypting data delays the loop for longer
// than a round trip to another thread takes.
const minOffloadBytes = 64 << 10

// The values of Coroutine.state.
const (
	stateRunning int32 = iota
	// stateWoken makes the next or current Suspend return.
	stateWoken
	stateSuspended
	// stateBlocked is stateSuspended within Offload.
	stateBlocked
)

var offloadLabels = pprof.WithLabels(context.Background(), pprof.Labels("queue", "offload"))

// Coroutine is sequential code that runs as a series of the loop's tasks, and so may use what
// the loop owns. It must block only within Offload, and hold no mutex of the loop's other tasks
// while it is suspended. Only the coroutine itself calls methods other than Wake.
type Coroutine struct {
	loop   *Loop
	resume func()
	yield  func(struct{}) bool
	timer  timer

	state       atomic.Int32
	unblocked   chan struct{}
	isOffloaded bool
}

// Go runs body as a coroutine, starting in a later task.
func (l *Loop) Go(body func(*Coroutine)) *Coroutine {
	c := &Coroutine{loop: l, unblocked: make(chan struct{}, 1)}
	c.timer = timer{loop: l, task: c.Wake}
	l.coroutines.Add(1)
	l.Post(func() {
		// iter.Pull switches between two stacks without the scheduler.
		next, _ := iter.Pull(func(yield func(struct{}) bool) {
			defer l.coroutines.Done()
			defer addStackToPanic()
			c.yield = yield
			body(c)
		})
		c.resume = func() { next() }
		c.resume()
	})
	return c
}

// addStackToPanic is necessary because iter.Pull repeats a panic on the loop's stack.
func addStackToPanic() {
	if cause := recover(); cause != nil {
		panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
	}
}

// Wake ends the current Suspend, or else the next one. It is safe for concurrent use.
func (c *Coroutine) Wake() {
	switch c.state.Swap(stateWoken) {
	case stateSuspended:
		c.loop.Post(c.resume)
	case stateBlocked:
		c.unblocked <- struct{}{}
	}
}

// Suspend returns after a Wake. That may have had any cause, so the caller checks its
// condition before each call.
func (c *Coroutine) Suspend() {
	if c.isOffloaded && c.state.CompareAndSwap(stateRunning, stateBlocked) {
		<-c.unblocked
	} else if !c.isOffloaded && c.state.CompareAndSwap(stateRunning, stateSuspended) {
		c.yield(struct{}{})
	}
	c.state.Swap(stateRunning) // reads the state to synchronize with the last Wake
}

// SuspendUntil is a Suspend that also returns at deadline, unless that is zero.
func (c *Coroutine) SuspendUntil(deadline time.Time) {
	if !deadline.IsZero() {
		c.timer.start(deadline)
		defer c.timer.Stop()
	}
	c.Suspend()
}

// Yield lets the queued tasks run.
func (c *Coroutine) Yield() {
	if !c.isOffloaded {
		c.loop.Post(c.resume)
		c.yield(struct{}{})
	}
}

// Offload runs work on another goroutine, where it may block and must not use what the loop
// owns. The loop runs other tasks until work returns.
func (c *Coroutine) Offload(work func()) {
	if c.isOffloaded {
		work()
		return
	}
	c.isOffloaded = true
	go func() {
		pprof.SetGoroutineLabels(offloadLabels)
		wakeMonitorThread() // or work could keep the last free processor from the loop
		work()
		c.loop.Post(c.resume)
	}()
	c.yield(struct{}{})
	c.isOffloaded = false
}

// Process runs work, whose CPU time is proportional to sizeBytes, and offloads it if that is large.
func (c *Coroutine) Process(sizeBytes int, work func()) {
	if sizeBytes < minOffloadBytes {
		work()
	} else {
		c.Offload(work)
	}
}
