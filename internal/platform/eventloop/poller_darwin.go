package eventloop

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const maxEventsPerPoll = 256

// poller is a kqueue. poller_linux.go documents its methods.
type poller struct {
	dispatch func(descriptor int, events Events)
	file     *os.File
	rawFile  syscall.RawConn
	events   [maxEventsPerPoll]unix.Kevent_t
}

func newPoller(dispatch func(descriptor int, events Events)) (*poller, error) {
	descriptor, err := unix.Kqueue()
	if err != nil {
		return nil, os.NewSyscallError("kqueue", err)
	}
	p := &poller{dispatch: dispatch, file: os.NewFile(uintptr(descriptor), "kqueue")}
	p.rawFile, _ = p.file.SyscallConn() // fails only for a nil file
	if err := p.applyChanges(unix.Kevent_t{Filter: unix.EVFILT_USER, Flags: unix.EV_ADD | unix.EV_CLEAR}); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() { p.file.Close() }

func (p *poller) addDescriptor(descriptor int) error {
	return p.applyChanges(
		unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR},
		unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_WRITE, Flags: unix.EV_ADD | unix.EV_CLEAR},
	)
}

func (p *poller) removeDescriptor(descriptor int) {
	_ = p.applyChanges(
		unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: unix.EV_DELETE},
		unix.Kevent_t{Ident: uint64(descriptor), Filter: unix.EVFILT_WRITE, Flags: unix.EV_DELETE},
	)
}

func (p *poller) collectEvents() { p.waitForEvents(time.Now()) }

func (p *poller) waitForEvents(deadline time.Time) {
	var timeout *unix.Timespec
	if !deadline.IsZero() {
		timeout = new(unix.NsecToTimespec(max(time.Until(deadline).Nanoseconds(), 0)))
	}
	eventCount, err := p.callKevent(nil, p.events[:], timeout)
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(err)
	}
	for _, event := range p.events[:max(eventCount, 0)] {
		switch {
		case event.Flags&unix.EV_EOF != 0:
			p.dispatch(int(event.Ident), Readable|Writable|InputClosed)
		case event.Filter == unix.EVFILT_READ:
			p.dispatch(int(event.Ident), Readable)
		case event.Filter == unix.EVFILT_WRITE:
			p.dispatch(int(event.Ident), Writable)
		}
	}
}

func (p *poller) interruptWait() {
	_ = p.applyChanges(unix.Kevent_t{Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER}) // fails only after close
}

func (p *poller) applyChanges(changes ...unix.Kevent_t) error {
	_, err := p.callKevent(changes, nil, nil)
	return err
}

func (p *poller) callKevent(changes, events []unix.Kevent_t, timeout *unix.Timespec) (eventCount int, err error) {
	closedErr := p.rawFile.Control(func(descriptor uintptr) { eventCount, err = unix.Kevent(int(descriptor), changes, events, timeout) })
	return eventCount, errors.Join(closedErr, os.NewSyscallError("kevent", err))
}
