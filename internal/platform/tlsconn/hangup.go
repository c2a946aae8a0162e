package tlsconn

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// IsClosed reports whether either end has closed conn, a socket with or without TLS. It asks
// the kernel, so it sees the peer's close behind input that no goroutine has read yet, as
// after a pause of the process. It does not block, and is safe during a Read.
func IsClosed(conn net.Conn) bool {
	if encrypted, isEncrypted := conn.(*Conn); isEncrypted {
		conn = encrypted.socket.tcp
	}
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	rawSocket, err := socket.SyscallConn()
	polled := []unix.PollFd{{Events: hangupEvent}}
	if err == nil {
		err = rawSocket.Control(func(descriptor uintptr) {
			polled[0].Fd = int32(descriptor)
			for pollErr := error(unix.EINTR); errors.Is(pollErr, unix.EINTR); {
				_, pollErr = unix.Poll(polled, 0)
			}
		})
	}
	return err != nil || polled[0].Revents != 0
}
