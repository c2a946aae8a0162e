package eventloop

import "time"

// This file saves packets that carry only a TCP acknowledgement. journal/packets.md has the measurements.

const (
	// maxRetainedInputBytes is the largest read that stays in the kernel. Longer input is acknowledged at once in any case.
	maxRetainedInputBytes = 16 << 10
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

// RetainShortInput saves packets where both ends send small requests, for one more system call per read.
// If the process ends without Close, the other end sees a reset.
func (s *Socket) RetainShortInput() {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.retained.isEnabled = canRetainInput
}

// stopRetainingInput precedes a close, which would otherwise reset the connection.
func (s *Socket) stopRetainingInput(descriptor uintptr) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.retained.isEnabled = false
	_ = s.retained.discard(descriptor) // fails only for a broken connection
}

// retainedInput leaves the bytes of a short read in the kernel until the next read.
//
// Linux sends a packet with only an acknowledgement when a read empties the receive queue, and two small
// segments have arrived since the last write. On a connection where both ends send requests, that holds for
// every second request, although its response follows within a millisecond.
type retainedInput struct {
	isEnabled bool
	// wasLong means that the last read exceeded maxRetainedInputBytes, so the next saves a system call.
	wasLong   bool
	sizeBytes int
}

// read is readDescriptor.
func (r *retainedInput) read(descriptor uintptr, destination []byte) (readBytes int, err error) {
	if err := r.discard(descriptor); err != nil {
		return 0, err
	}
	if !r.isEnabled || r.wasLong {
		readBytes, err = readDescriptor(descriptor, destination)
	} else {
		readBytes, err = peekDescriptor(descriptor, destination)
		r.sizeBytes = readBytes
	}
	if err != nil {
		return 0, err
	}
	if r.wasLong = readBytes > maxRetainedInputBytes; r.wasLong {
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
