package tlsconn

import (
	"sync"
	"sync/atomic"
)

const (
	// bufferBytes holds the records of 256 KiB of plaintext.
	bufferBytes = 264 << 10
	// maxBufferCount bounds the buffers in use in the process. A connection that gets
	// none makes one system call per record.
	maxBufferCount = 128
)

type buffer [bufferBytes]byte

var buffers bufferPool

// bufferPool keeps one buffer outside its sync.Pool. That has a cache per processor, in each of which
// the heartbeats of an idle node would keep a buffer alive.
type bufferPool struct {
	usedCount atomic.Int32
	// primary is nil while it is in use.
	primary  atomic.Pointer[buffer]
	overflow sync.Pool
}

// acquireBuffer returns nil if maxBufferCount buffers are in use.
func (p *bufferPool) acquireBuffer() *buffer {
	switch usedCount := p.usedCount.Add(1); {
	case usedCount > maxBufferCount:
		p.usedCount.Add(-1)
		return nil
	case usedCount == 1: // busy loops keep the buffers that are in their own CPU caches
		if primary := p.primary.Swap(nil); primary != nil {
			return primary
		}
	}
	if pooled, isPooled := p.overflow.Get().(*buffer); isPooled {
		return pooled
	}
	return new(buffer)
}

func (p *bufferPool) releaseBuffer(released *buffer) {
	if p.primary.Load() != nil || !p.primary.CompareAndSwap(nil, released) {
		p.overflow.Put(released)
	}
	p.usedCount.Add(-1)
}

// heldBytes is a range of a shared buffer. The zero value holds none.
type heldBytes struct {
	buffer *buffer
	bytes  []byte
}

func (h *heldBytes) release() {
	if h.buffer != nil {
		buffers.releaseBuffer(h.buffer)
	}
	*h = heldBytes{}
}
