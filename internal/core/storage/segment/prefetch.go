package segment

import (
	"unsafe"

	"github.com/churnlog/churnlog/internal/base/prefetch"
)

// MaxPrefetchDepth is the length of the longest chain of pointers that Log.Prefetch follows.
const MaxPrefetchDepth = 4

// Prefetch loads what Append uses at depth pointers from l.
func (l *Log) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.Object(l)
	case 1:
		prefetch.Object(l.files)
		prefetch.End(l.layout.activeIndex.complete)
	case 2, 3, MaxPrefetchDepth:
		l.files.prefetchLastTail(depth - 2)
	}
}

// PrefetchReader loads what GetOffsets uses. It is safe for concurrent use.
func (l *Log) PrefetchReader() {
	const start = unsafe.Offsetof(l.layout)
	prefetch.Range(l, unsafe.Offsetof(l.mutex), start+unsafe.Offsetof(l.layout.remote))
	prefetch.Range(l, start+unsafe.Offsetof(l.layout.openOffset), start+unsafe.Sizeof(l.layout))
}

func (f *fileSet) prefetchLastTail(depth int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch lastIndex := len(f.tails) - 1; {
	case lastIndex < 0:
	case depth == 0:
		prefetch.End(f.tails)
	case depth == 1:
		prefetch.Object(f.tails[lastIndex])
	default:
		prefetch.End(f.tails[lastIndex].buffer.extents)
		prefetch.End(f.tails[lastIndex].buffer.chunk)
	}
}
