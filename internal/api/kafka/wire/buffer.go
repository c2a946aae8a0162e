package wire

import (
	"math/bits"
	"sync"
)

// bufferPools holds at index n the free buffers of 2^n bytes, up to MaxMediumBytes.
var bufferPools = make([]sync.Pool, bits.Len(MaxMediumBytes))

// Buffer is a byte slice that is reused after Release.
type Buffer struct {
	Bytes []byte
	pool  *sync.Pool // nil above MaxMediumBytes
}

// AllocateBuffer returns a buffer of length sizeBytes with arbitrary contents.
func AllocateBuffer(sizeBytes int) *Buffer {
	if sizeBytes > MaxMediumBytes {
		return &Buffer{Bytes: make([]byte, sizeBytes)}
	}
	exponent := bits.Len(uint(max(sizeBytes, 1) - 1))
	pool := &bufferPools[exponent]
	if reused, ok := pool.Get().(*Buffer); ok {
		reused.Bytes = reused.Bytes[:sizeBytes]
		return reused
	}
	return &Buffer{Bytes: make([]byte, sizeBytes, 1<<exponent), pool: pool}
}

// Release ends the use of b and of every slice of b.Bytes.
func (b *Buffer) Release() {
	if b.pool != nil {
		b.pool.Put(b)
	}
}
