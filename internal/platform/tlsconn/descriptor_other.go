//go:build !linux

package tlsconn

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// hangupEvent is the poll event of a socket whose peer has closed its side.
const hangupEvent = unix.POLLHUP

func readDescriptor(descriptor uintptr, destination []byte) (int, error) {
	return syscall.Read(int(descriptor), destination)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
