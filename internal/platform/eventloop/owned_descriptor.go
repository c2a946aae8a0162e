package eventloop

import (
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// The bits of ownedDescriptor.state. The lower ones count the running calls of control.
const (
	descriptorIsOpen = 1 << (30 - iota)
	descriptorIsClosed
	useCountMask = descriptorIsClosed - 1
)

// ownedDescriptor is a socket that the runtime's poller does not watch. That would wake a thread for each packet, although
// only a loop waits for it. The zero value has no socket. Its methods are safe for concurrent use, except that adopt and close exclude each other.
type ownedDescriptor struct {
	state      atomic.Int32
	descriptor int
	// released is closed by the last control after close.
	released chan struct{}
}

// adopt replaces tcp with a duplicate. After a failure, as without a free descriptor, tcp stays usable.
func (d *ownedDescriptor) adopt(tcp net.Conn, raw syscall.RawConn) {
	var duplicateErr error
	if raw.Control(func(descriptor uintptr) {
		d.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	}) == nil && duplicateErr == nil {
		d.released = make(chan struct{})
		d.state.Store(descriptorIsOpen)
		tcp.Close()
	}
}

func (d *ownedDescriptor) isAdopted() bool { return d.state.Load() != 0 }

// control is syscall.RawConn.Control. It requires isAdopted.
func (d *ownedDescriptor) control(use func(descriptor uintptr)) error {
	if !d.acquire() {
		return net.ErrClosed
	}
	defer d.release()
	use(uintptr(d.descriptor))
	return nil
}

func (d *ownedDescriptor) acquire() (isOpen bool) {
	for {
		state := d.state.Load()
		if state&descriptorIsClosed != 0 {
			return false
		}
		if d.state.CompareAndSwap(state, state+1) {
			return true
		}
	}
}

func (d *ownedDescriptor) release() {
	if d.state.Add(-1) == descriptorIsOpen|descriptorIsClosed {
		close(d.released)
	}
}

// close waits for the running calls of control, which never block.
func (d *ownedDescriptor) close() error {
	previous := d.state.Or(descriptorIsClosed)
	if previous&descriptorIsClosed != 0 {
		return net.ErrClosed
	}
	if previous&useCountMask > 0 {
		<-d.released
	}
	return os.NewSyscallError("close", unix.Close(d.descriptor))
}
