package tlsconn

import (
	"net"
	"syscall"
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
	hasHungUp := false
	if err == nil {
		err = rawSocket.Control(func(descriptor uintptr) { hasHungUp = pollHangup(descriptor) })
	}
	return err != nil || hasHungUp
}
