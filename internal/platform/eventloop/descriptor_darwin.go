package eventloop

import (
	"errors"

	"golang.org/x/sys/unix"
)

// maxVectorLength is IOV_MAX.
const maxVectorLength = 1024

// queuedInputRequest is FIONREAD.
const queuedInputRequest = 0x4004667f

// readDescriptor reads from a non-blocking descriptor.
func readDescriptor(descriptor uintptr, destination []byte) (int, error) {
	readBytes, err := unix.Read(int(descriptor), destination)
	return max(readBytes, 0), err
}

// canRetainInput is false, because only Linux discards input without a copy.
const canRetainInput = false

func peekDescriptor(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func discardInput(uintptr, int) (int, error) { return 0, errors.ErrUnsupported }

// writeDescriptor writes a prefix of the concatenation of parts to a non-blocking descriptor.
func writeDescriptor(descriptor uintptr, parts [][]byte) (int, error) {
	writtenBytes, err := unix.Writev(int(descriptor), parts[:min(len(parts), maxVectorLength)])
	return max(writtenBytes, 0), err
}

// getQueuedOutputBytes returns the output of a TCP socket that is not yet acknowledged.
func getQueuedOutputBytes(descriptor uintptr) int {
	queuedBytes, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_NWRITE) // 0 after an error
	return queuedBytes
}

func isSendWindowOpen(descriptor uintptr) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.Snd_wnd >= info.Maxseg
}

// setLowWatermark does nothing, because only Linux enlarges the receive buffer for SO_RCVLOWAT.
func setLowWatermark(uintptr, int) {}

// disableQuickAcknowledgements does nothing, because only Linux has TCP_QUICKACK.
func disableQuickAcknowledgements(uintptr) {}
