package tlsconn

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollHangup reports whether the peer has closed its side of a socket. It bypasses the Go scheduler, which
// would wake its monitor thread for each Produce request: a tenth of the CPU time of a lightly loaded node.
func pollHangup(descriptor uintptr) bool {
	polled, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}, unix.Timespec{}
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	}
	return polled.Revents != 0
}
