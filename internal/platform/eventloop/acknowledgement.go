package eventloop

import (
	"sync/atomic"
	"time"
)

// This file saves packets that carry only a TCP acknowledgement. journal/packets.md has the measurements.

const (
	// maxRetainedInputBytes is the largest read that stays in the kernel.
	maxRetainedInputBytes = 8 << 10
	// After maxRetainedReadCount reads without a write, the kernel acknowledges as usual. The sender's congestion window may be four segments.
	maxRetainedReadCount = 2
	// Linux delays an acknowledgement for 40 ms. minLateResponseTime allows for its clock ticks and the wait for the read.
	minLateResponseTime = 30 * time.Millisecond
)

// PrepareResponse precedes the write of a response that took responseTime. After one that outlasts the delayed
// acknowledgement of its request, Linux would acknowledge the next request at once.
func (s *Socket) PrepareResponse(responseTime time.Duration) {
	if responseTime >= minLateResponseTime {
		_ = s.raw.Control(disableQuickAcknowledgements) // fails only for a closed socket
	}
}

// RetainShortInput saves packets where both ends send small requests, for one more system call per read. The caller must
// write periodically: retained input occupies the receive buffer, so in theory it can stop the sender until then.
// If the process ends without Close, the other end sees a reset.
func (s *Socket) RetainShortInput() { s.retained.isEnabled.Store(canRetainInput) }

// discardRetainedInput lets the next maxRetainedReadCount reads retain input if mayRetain.
func (s *Socket) discardRetainedInput(descriptor uintptr, mayRetain bool) {
	r := &s.retained
	if !r.isEnabled.Load() {
		return
	}
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if r.remainingCount = 0; mayRetain {
		r.remainingCount = maxRetainedReadCount
	}
	_ = r.discard(descriptor) // the next read repeats it after a failure
}

// retainedInput leaves the bytes of a short read in the kernel until the next read or write. Socket.readMutex guards it.
//
// Linux sends a packet with only an acknowledgement when a read empties the receive queue, and two small
// segments have arrived since the last write. On a connection where both ends send requests, that holds for
// every second request, although its response follows within a millisecond.
type retainedInput struct {
	isEnabled atomic.Bool
	// hadBacklog means that the last read was long or may have left input. The rest of a long segment
	// is never retained, because the kernel counts all of that segment against the receive window.
	hadBacklog bool
	sizeBytes  int
	// remainingCount is the number of reads that may retain their input. It is 0 while a write is blocked.
	remainingCount int
}

// read is readDescriptor.
func (r *retainedInput) read(descriptor uintptr, destination []byte) (readBytes int, err error) {
	if err := r.discard(descriptor); err != nil {
		return 0, err
	}
	if r.hadBacklog || r.remainingCount == 0 {
		readBytes, err = readDescriptor(descriptor, destination)
	} else {
		readBytes, err = peekDescriptor(descriptor, destination)
		r.sizeBytes = readBytes
	}
	if err != nil {
		return 0, err
	}
	r.remainingCount = max(r.remainingCount-1, 0)
	if r.hadBacklog = readBytes > maxRetainedInputBytes || readBytes == len(destination); r.hadBacklog {
		_ = r.discard(descriptor) // the next read repeats it after a failure
	}
	return readBytes, nil
}

func (r *retainedInput) discard(descriptor uintptr) error {
	for r.sizeBytes > 0 {
		discardedBytes, err := discardInput(descriptor, r.sizeBytes)
		if err != nil {
			return err
		}
		if r.sizeBytes -= discardedBytes; discardedBytes == 0 {
			r.sizeBytes = 0 // the kernel has dropped the queue
		}
	}
	return nil
}
