package tlsconn

import (
	"errors"

	"golang.org/x/sys/unix"
)

// pollHangup reports whether the peer has closed its side of a socket.
func pollHangup(descriptor uintptr) bool {
	polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLHUP}}
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll(polled, 0)
	}
	return polled[0].Revents != 0
}
