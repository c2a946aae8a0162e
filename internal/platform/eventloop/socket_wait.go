package eventloop

import (
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// maxReadsPerTask keeps a socket that always has input from occupying the loop.
const maxReadsPerTask = 4

// noDeadline is shared, so that it stays in the CPU's cache.
var noDeadline = new(time.Time)

// rawSocket is the syscall.RawConn of a Socket.
type rawSocket struct {
	syscall.RawConn
	// owned replaces RawConn once it is adopted.
	owned         ownedDescriptor
	input, output direction
	isInputClosed atomic.Bool
}

func (r *rawSocket) Control(use func(uintptr)) error {
	if !r.owned.isAdopted() {
		if err := r.RawConn.Control(use); err == nil || !r.owned.isAdopted() {
			return err
		}
	}
	return r.owned.control(use)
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
	if r.input.usesEvents() {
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

// direction waits until a socket is readable, or until it is writable. A coroutine is suspended until an event of its loop.
// While the runtime's poller watches the socket too, an offloaded coroutine or a goroutine blocks there.
type direction struct {
	coroutine     *Coroutine // nil before Bind
	beforeSuspend func()     // may be nil
	// owned is nil while the runtime's poller watches the socket.
	owned *ownedDescriptor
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
	d.deadline.Store(noDeadline)
	d.repeatBlocking = repeatBlocking
	d.callback = func(descriptor uintptr) bool {
		usesEvents := d.usesEvents()
		if usesEvents && d.hasEvent.Swap(false) {
			d.needsEvent = false
		}
		d.isDone = (!usesEvents || !d.needsEvent) && d.attempt(descriptor)
		return d.isDone || usesEvents
	}
}

func (d *direction) usesEvents() bool {
	return d.owned != nil || d.coroutine != nil && !d.coroutine.isOffloaded
}

// runCallback fails without a call if the socket is closed or the deadline has passed.
func (d *direction) runCallback() error {
	if d.owned == nil {
		return d.repeatBlocking(d.callback)
	}
	if !d.owned.acquire() {
		return net.ErrClosed
	}
	defer d.owned.release()
	if deadline := d.deadline.Load(); deadline != noDeadline && time.Until(*deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	d.callback(uintptr(d.owned.descriptor))
	return nil
}

// repeatAttempt calls attempt until it returns true, the deadline passes or the socket closes.
func (d *direction) repeatAttempt(attempt func(descriptor uintptr) (isDone bool)) error {
	d.attempt = attempt
	for {
		if err := d.runCallback(); err != nil || d.isDone {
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
	if deadline.IsZero() {
		d.deadline.Store(noDeadline)
	} else {
		d.deadline.Store(&deadline)
	}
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
