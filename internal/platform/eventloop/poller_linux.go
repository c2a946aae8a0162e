package eventloop

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerPoll = 256
	// maxBusyTime is how long the loop may run without letting the runtime schedule other goroutines.
	maxBusyTime = 2 * time.Millisecond
	// It does not while the loops leave minSpareProcessorCount processors to them.
	minSpareProcessorCount = 2
)

// poller is an epoll instance.
//
// It waits in the Go runtime's poller, and makes its own system calls behind the runtime's back.
// Blocking in epoll_wait would either stop garbage collections or, with the runtime's knowledge,
// wake its monitor thread after each event.
type poller struct {
	dispatch        func(descriptor int, events Events)
	epollDescriptor int
	file            *os.File // owns epollDescriptor
	rawFile         syscall.RawConn
	tryCollect      func(uintptr) bool // allocated once
	events          [maxEventsPerPoll]unix.EpollEvent
	// busySince is zero while the loop waits.
	busySince time.Time

	// timerDescriptor expires at timerDeadline. Starting a timer of the runtime wakes another thread.
	timerDescriptor int
	timerDeadline   time.Time
}

func newPoller(dispatch func(descriptor int, events Events)) (*poller, error) {
	p := &poller{dispatch: dispatch}
	p.tryCollect = func(uintptr) bool {
		hasEvents := p.collectEvents()
		if !hasEvents {
			p.markWaiting()
		}
		return hasEvents
	}
	var err error
	if p.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	modeErr := unix.SetNonblock(p.epollDescriptor, true) // makes os.NewFile register it with the runtime
	p.file = os.NewFile(uintptr(p.epollDescriptor), "epoll")
	p.rawFile, _ = p.file.SyscallConn() // fails only for a nil file
	p.timerDescriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err := errors.Join(err, modeErr, p.file.SetReadDeadline(time.Time{}), p.addDescriptor(p.timerDescriptor)); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() {
	p.markWaiting()
	p.file.Close()
	unix.Close(p.timerDescriptor)
}

func (p *poller) addDescriptor(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

func (p *poller) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // fails only for a closed one
}

// collectEvents dispatches the events that have occurred, and reports whether there were any.
func (p *poller) collectEvents() bool {
	p.limitBusyTime()
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&p.events)), maxEventsPerPoll, 0, 0, 0)
	if errno != 0 { // a call with a timeout of 0 is never interrupted
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	for _, event := range p.events[:eventCount] {
		var events Events
		if event.Events&^unix.EPOLLOUT != 0 {
			events |= Readable
		}
		if event.Events&^unix.EPOLLIN != 0 {
			events |= Writable
		}
		if event.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0 {
			events |= InputClosed
		}
		p.dispatch(int(event.Fd), events)
	}
	return eventCount > 0
}

// busyLoopCount is the number of pollers of the process whose busySince is set.
var busyLoopCount atomic.Int32

func (p *poller) markWaiting() {
	if !p.busySince.IsZero() {
		p.busySince = time.Time{}
		busyLoopCount.Add(-1)
	}
}

// limitBusyTime keeps loops that never wait from starving other goroutines. While those have processors of their own it
// does not yield, because the loop would then wait for the wake-up of another thread, and lose its cache.
func (p *poller) limitBusyTime() {
	if now := time.Now(); p.busySince.IsZero() {
		p.busySince = now
		busyLoopCount.Add(1)
	} else if now.Sub(p.busySince) > maxBusyTime {
		p.busySince = now
		if wakeMonitorThread(); runtime.GOMAXPROCS(0)-int(busyLoopCount.Load()) < minSpareProcessorCount {
			runtime.Gosched()
		}
	}
}

// waitForEvents returns after it has dispatched events, after interruptWait, or at deadline unless that is zero.
func (p *poller) waitForEvents(deadline time.Time) {
	if !deadline.Equal(p.timerDeadline) {
		p.setTimer(deadline)
	} else if !deadline.IsZero() && time.Until(deadline) <= 0 {
		return // the timer's only event may have been collected
	}
	if p.rawFile.Read(p.tryCollect) != nil {
		_ = p.file.SetReadDeadline(time.Time{}) // newPoller has checked it
	}
}

// interruptWait ends the current or next wait. It is safe for concurrent use, even with close.
func (p *poller) interruptWait() {
	_ = p.file.SetReadDeadline(time.Unix(1, 0)) // fails only after close
}

func (p *poller) setTimer(deadline time.Time) {
	var setting unix.ItimerSpec // zero disarms the timer
	if p.timerDeadline = deadline; !deadline.IsZero() {
		setting.Value = unix.NsecToTimespec(max(time.Until(deadline).Nanoseconds(), 1))
	}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timerDescriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno))
	}
}
