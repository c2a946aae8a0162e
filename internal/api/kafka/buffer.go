package kafka

import (
	"math/bits"
	"sync"
)

// bufferPools holds at index n the free buffers of 2^n bytes, up to maxMediumBytes.
var bufferPools = make([]sync.Pool, bits.Len(maxMediumBytes))

// buffer is a byte slice that is reused after release.
type buffer struct {
	bytes []byte
	pool  *sync.Pool // nil above maxMediumBytes
}

// allocateBuffer returns a buffer of length sizeBytes with arbitrary contents.
func allocateBuffer(sizeBytes int) *buffer {
	if sizeBytes > maxMediumBytes {
		return &buffer{bytes: make([]byte, sizeBytes)}
	}
	exponent := bits.Len(uint(max(sizeBytes, 1) - 1))
	pool := &bufferPools[exponent]
	if reused, ok := pool.Get().(*buffer); ok {
		reused.bytes = reused.bytes[:sizeBytes]
		return reused
	}
	return &buffer{bytes: make([]byte, sizeBytes, 1<<exponent), pool: pool}
}

// release ends the use of b and of every slice of b.bytes.
func (b *buffer) release() {
	if b.pool != nil {
		b.pool.Put(b)
	}
}
