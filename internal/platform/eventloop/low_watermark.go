package eventloop

import "sync/atomic"

// maxLowWatermarkBytes is far below the default limit of a receive buffer, which the kernel enlarges to hold it.
const maxLowWatermarkBytes = 512 << 10

// lowWatermark keeps the kernel from waking a reader for each packet of a long message. Each such
// wake-up also reaches the loop and the runtime's monitor thread. Only the reader uses it, except for isRaised.
type lowWatermark struct {
	// endPosition is a value of Socket.GetReadBytes that the reader must reach before it can act.
	endPosition int64
	sizeBytes   int // of SO_RCVLOWAT, or 0 for the default
	isRaised    atomic.Bool
}

// prepareWait follows a read that has found no input at readPosition.
func (w *lowWatermark) prepareWait(descriptor uintptr, readPosition int64) {
	if sizeBytes := int(min(max(w.endPosition-readPosition, 0), maxLowWatermarkBytes)); sizeBytes != w.sizeBytes {
		w.sizeBytes = sizeBytes
		w.isRaised.Store(sizeBytes > 0)
		setLowWatermark(descriptor, max(sizeBytes, 1))
	}
}

// ReadUntil calls read, which must be offloaded and must not return before GetReadBytes
// has reached endPosition or the socket has failed. Its waits end only for much input or for that position.
func (s *Socket) ReadUntil(endPosition int64, read func()) {
	s.watermark.endPosition = endPosition
	read()
	if s.watermark.endPosition = 0; s.watermark.sizeBytes > 0 {
		_ = s.raw.Control(func(descriptor uintptr) { s.watermark.prepareWait(descriptor, 0) }) // fails only for a closed socket
		s.raw.input.needsEvent = false
	}
}

// GetWithheldBytes returns the input that the kernel holds during ReadUntil. It is safe for concurrent use.
func (s *Socket) GetWithheldBytes() int64 {
	if !s.watermark.isRaised.Load() {
		return 0
	}
	return s.getQueuedInputBytes()
}
