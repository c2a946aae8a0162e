package tlsconn

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two garbage collections empty a sync.Pool, so that each use finds it as another processor would.
func TestSequentialUsesShareOneBuffer(t *testing.T) {
	var pool bufferPool
	first := pool.acquireBuffer()
	pool.releaseBuffer(first)
	runtime.GC()
	runtime.GC()

	require.Same(t, first, pool.acquireBuffer())
	require.NotSame(t, first, pool.acquireBuffer(), "a buffer that is in use")
}
