package tlsconn

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hangupEvent is the poll event of a socket whose peer has closed its side.
const hangupEvent = unix.POLLRDHUP

func readDescriptor(descriptor uintptr, destination []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, destination)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

// transferBytes requires a non-blocking descriptor. It bypasses the Go scheduler, which would wake its
// monitor thread for the call, and another thread if the call takes more than 20 µs.
func transferBytes(systemCall, descriptor uintptr, buffer []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return -1, errno
	}
	return int(byteCount), nil
}
