package eventloop

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// maxReadsPerTask keeps a socket that always has input from occupying the loop.
const maxReadsPerTask = 4

// rawSocket is the syscall.RawConn of a Socket.
type rawSocket struct {
	syscall.RawConn
	input, output direction
	isInputClosed atomic.Bool
}

func (r *rawSocket) Read(attempt func(uintptr) bool) error {
	if r.input.operationCount++; r.input.operationCount%maxReadsPerTask == 0 {
		r.input.yieldCoroutine()
	}
	return r.input.repeatAttempt(attempt)
}

func (r *rawSocket) Write(attempt func(uintptr) bool) error { return r.output.repeatAttempt(attempt) }

// recordShortRead saves the system call that would find no further input.
func (r *rawSocket) recordShortRead() {
	if r.input.isOnLoop() {
		r.input.needsEvent = !r.isInputClosed.Load()
	}
}

// handleEvents may run beside the coroutines, on the loop that their Strand has left.
func (r *rawSocket) handleEvents(events Events) {
	if events&InputClosed != 0 {
		r.isInputClosed.Store(true)
	}
	if events&Readable != 0 {
		r.input.recordEvent()
	}
	if events&Writable != 0 {
		r.output.recordEvent()
	}
}

// direction waits until a socket is readable, or until it is writable. A coroutine on the loop
// is suspended. Any other caller blocks in the runtime's poller, which watches the socket too.
type direction struct {
	coroutine     *Coroutine // nil before Bind
	beforeSuspend func()     // may be nil
	// hasEvent covers the time since the start of the last attempt.
	hasEvent, isSuspended atomic.Bool
	// needsEvent means that an attempt would fail unless hasEvent is set. Only the coroutine uses it.
	needsEvent bool
	deadline   atomic.Pointer[time.Time]
	// operationCount restarts at each suspension.
	operationCount int

	// repeatBlocking is the Read or Write of the runtime's syscall.RawConn.
	repeatBlocking func(func(uintptr) bool) error
	// callback is allocated once. It stores the result of attempt in isDone.
	callback, attempt func(descriptor uintptr) bool
	isDone            bool
}

func (d *direction) initialize(repeatBlocking func(func(uintptr) bool) error) {
	d.deadline.Store(new(time.Time))
	d.repeatBlocking = repeatBlocking
	d.callback = func(descriptor uintptr) bool {
		isOnLoop := d.isOnLoop()
		if isOnLoop && d.hasEvent.Swap(false) {
			d.needsEvent = false
		}
		d.isDone = (!isOnLoop || !d.needsEvent) && d.attempt(descriptor)
		return d.isDone || isOnLoop
	}
}

func (d *direction) isOnLoop() bool { return d.coroutine != nil && !d.coroutine.isOffloaded }

// repeatAttempt calls attempt until it returns true, the deadline passes or the socket closes.
func (d *direction) repeatAttempt(attempt func(descriptor uintptr) (isDone bool)) error {
	d.attempt = attempt
	for {
		if err := d.repeatBlocking(d.callback); err != nil || d.isDone {
			return err
		}
		deadline := *d.deadline.Load()
		if !deadline.IsZero() && time.Until(deadline) <= 0 {
			return os.ErrDeadlineExceeded
		}
		if d.beforeSuspend != nil {
			d.beforeSuspend()
		}
		if d.isSuspended.Store(true); !d.hasEvent.Load() {
			d.coroutine.SuspendUntil(deadline)
			d.operationCount = 0
		}
		d.isSuspended.Store(false)
	}
}

func (d *direction) recordEvent() {
	if d.hasEvent.Store(true); d.isSuspended.Load() {
		d.coroutine.Wake()
	}
}

func (d *direction) setDeadline(deadline time.Time) {
	d.deadline.Store(&deadline)
	d.wakeCoroutine()
}

func (d *direction) yieldCoroutine() {
	if d.coroutine != nil {
		d.coroutine.Yield()
	}
}

func (d *direction) wakeCoroutine() {
	if d.coroutine != nil {
		d.coroutine.Wake()
	}
}
