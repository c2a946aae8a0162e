package eventloop

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"runtime/pprof"
	"sync"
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

// executor is a Loop or a Strand.
type executor interface {
	Post(task func())
	// getLoop returns the loop on which the next tasks will run.
	getLoop() *Loop
}

// Coroutine is sequential code that runs as a series of tasks of a Loop or Strand, and so may use what
// that owns. It must block only within Offload, and hold no mutex of the loop's other tasks
// while it is suspended. Only the coroutine itself calls methods other than Wake.
type Coroutine struct {
	executor executor
	resume   func()
	yield    func(struct{}) bool
	timer    timer

	state       atomic.Int32
	unblocked   chan struct{}
	isOffloaded bool
}

// Go runs body as a coroutine, starting in a later task.
func (l *Loop) Go(body func(*Coroutine)) *Coroutine { return startCoroutine(l, &l.coroutines, body) }

func startCoroutine(owner executor, running *sync.WaitGroup, body func(*Coroutine)) *Coroutine {
	c := &Coroutine{executor: owner, unblocked: make(chan struct{}, 1)}
	c.timer.task = c.Wake
	running.Add(1)
	owner.Post(func() {
		// iter.Pull switches between two stacks without the scheduler.
		next, _ := iter.Pull(func(yield func(struct{}) bool) {
			defer running.Done()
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
		c.executor.Post(c.resume)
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
		c.timer.loop = c.executor.getLoop()
		c.timer.start(deadline)
		defer c.timer.Stop()
	}
	c.Suspend()
}

// Yield lets the queued tasks run.
func (c *Coroutine) Yield() {
	if !c.isOffloaded {
		c.executor.Post(c.resume)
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
		growStack(0)
		pprof.SetGoroutineLabels(offloadLabels)
		wakeMonitorThread() // or work could keep the last free processor from the loop
		work()
		c.executor.Post(c.resume)
	}()
	c.yield(struct{}{})
	c.isOffloaded = false
}

// growStack gives a new goroutine a stack for TLS and decoding while that is cheap. Each doubling
// within the work would adjust all of its frames.
//
//go:noinline
func growStack(index int) byte {
	var frame [5 << 10]byte
	return frame[index]
}

// RunOnMain is Strand.RunOnMain for a coroutine of a Strand, which may be offloaded.
func (c *Coroutine) RunOnMain(task func()) {
	if strand := c.executor.(*Strand); c.isOffloaded {
		strand.Post(func() { strand.RunOnMain(task) })
	} else {
		strand.RunOnMain(task)
	}
}

// IsOffloaded reports whether the caller is within Offload.
func (c *Coroutine) IsOffloaded() bool { return c.isOffloaded }

// IsOnMain is Strand.IsOnMain for a coroutine of a Strand.
func (c *Coroutine) IsOnMain() bool { return !c.isOffloaded && c.executor.(*Strand).isOnMain }

// Process runs work, whose CPU time is proportional to sizeBytes, and offloads it if that is large.
func (c *Coroutine) Process(sizeBytes int, work func()) {
	if sizeBytes < minOffloadBytes {
		work()
	} else {
		c.Offload(work)
	}
}
