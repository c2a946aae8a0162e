package segment

import (
	"slices"
	"sync"
)

// maxPooledScratchBytes keeps the buffers of unusually large batches out of the pool.
const maxPooledScratchBytes = 4 << 20

// scratch is a buffer for the duration of one read or write.
type scratch struct{ data []byte }

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func acquireScratch() *scratch { return scratchPool.Get().(*scratch) }

// resize returns sizeBytes of arbitrary content, and invalidates earlier results.
func (s *scratch) resize(sizeBytes int64) []byte {
	s.data = slices.Grow(s.data[:0], int(sizeBytes))[:sizeBytes]
	return s.data
}

func (s *scratch) release() {
	if cap(s.data) <= maxPooledScratchBytes {
		scratchPool.Put(s)
	}
}
