package eventloop

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorLength bounds the parts of one system call, whose vector is on the stack.
const maxVectorLength = 128

// queuedInputRequest is FIONREAD.
const queuedInputRequest = syscall.TIOCINQ

// getQueuedOutputBytes returns the output of a TCP socket that is not yet acknowledged.
func getQueuedOutputBytes(descriptor uintptr) int {
	queuedBytes, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) // 0 after an error
	return queuedBytes
}

// isSendWindowOpen is false before Linux 5.4, which does not report the window.
func isSendWindowOpen(descriptor uintptr) bool {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Snd_wnd >= info.Snd_mss
}

// The calls below bypass the Go scheduler, which would wake its monitor thread for each, and
// another thread if one takes more than 20 µs.

// setLowWatermark sets SO_RCVLOWAT, which cannot fail for an open socket.
func setLowWatermark(descriptor uintptr, sizeBytes int) {
	setSocketOption(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, int32(sizeBytes))
}

// disableQuickAcknowledgements lasts until the next delayed acknowledgement times out.
func disableQuickAcknowledgements(descriptor uintptr) {
	setSocketOption(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}

func setSocketOption(descriptor, level, option uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, level, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

// readDescriptor reads from a non-blocking descriptor.
func readDescriptor(descriptor uintptr, destination []byte) (int, error) {
	return convertResult(syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(destination))), uintptr(len(destination))))
}

// canRetainInput means that peekDescriptor and discardInput work.
const canRetainInput = true

// peekDescriptor is readDescriptor for a socket, in which the input stays.
func peekDescriptor(descriptor uintptr, destination []byte) (int, error) {
	return convertResult(syscall.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(destination))), uintptr(len(destination)), unix.MSG_PEEK, 0, 0))
}

// discardInput removes up to sizeBytes from a TCP socket without a copy.
func discardInput(descriptor uintptr, sizeBytes int) (int, error) {
	return convertResult(syscall.RawSyscall6(unix.SYS_RECVFROM, descriptor, 0, uintptr(sizeBytes), unix.MSG_TRUNC, 0, 0))
}

// writeDescriptor writes a prefix of the concatenation of parts to a non-blocking descriptor.
func writeDescriptor(descriptor uintptr, parts [][]byte) (int, error) {
	var vector [maxVectorLength]syscall.Iovec
	parts = parts[:min(len(parts), maxVectorLength)]
	for index, part := range parts {
		vector[index].Base = unsafe.SliceData(part)
		vector[index].SetLen(len(part))
	}
	return convertResult(syscall.RawSyscall(syscall.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vector)), uintptr(len(parts))))
}

func convertResult(byteCount, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
