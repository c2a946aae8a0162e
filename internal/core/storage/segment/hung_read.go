package segment

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// overlapTimeout is how long a read runs before other reads of its bytes fail. It is below
// sched.HungReadTimeout, so that a retry does not hang with the permit or queue that it takes over.
const overlapTimeout = sched.HungReadTimeout / 2

// readSemaphore limits concurrent reads, but a hung read does not keep its permit.
type readSemaphore struct {
	permits      chan struct{}
	releaseCount atomic.Uint64
}

func newReadSemaphore(permitCount int) *readSemaphore {
	return &readSemaphore{permits: make(chan struct{}, permitCount)}
}

// acquire returns the function that releases the permit. Otherwise that happens after sched.HungReadTimeout.
// The waiting reads may hang too, so it returns without a permit if no read has released one for that long.
//
//nolint:forbidigo // a simulation has no concurrent reads, so it never waits
func (s *readSemaphore) acquire() (release func()) {
	for {
		releaseCount := s.releaseCount.Load()
		select {
		case s.permits <- struct{}{}:
			releasePermit := sync.OnceFunc(func() { <-s.permits })
			expiry := time.AfterFunc(sched.HungReadTimeout, releasePermit)
			return func() {
				expiry.Stop()
				s.releaseCount.Add(1)
				releasePermit()
			}
		case <-time.After(sched.HungReadTimeout):
			if s.releaseCount.Load() == releaseCount {
				return func() {}
			}
		}
	}
}

// runningRead covers the positions from start to end of the file with key.
type runningRead struct {
	key        fileKey
	start, end int64
	startedAt  time.Time
}

// runningReads is the set of the file reads of one log that have not returned. It is safe for concurrent use.
type runningReads struct {
	mutex sync.Mutex
	reads []runningRead
}

func (r *runningReads) add(read runningRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reads = append(r.reads, read)
}

func (r *runningReads) remove(read runningRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.reads, read)
	r.reads = slices.Delete(r.reads, index, index+1)
}

// checkNoneHung keeps each retry of a hung read from holding another thread, descriptor and buffer.
func (r *runningReads) checkNoneHung(next runningRead) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, read := range r.reads {
		if read.key == next.key && read.start < next.end && next.start < read.end && next.startedAt.Sub(read.startedAt) >= overlapTimeout {
			return fmt.Errorf("a read of positions %d to %d has not returned within %s: %w", read.start, read.end, overlapTimeout, errcode.ErrUnavailable)
		}
	}
	return nil
}

func (f *fileSet) describeRead(key fileKey, start, end int64) runningRead {
	return runningRead{key: key, start: start, end: end, startedAt: f.store.config.FileQueue.Now()}
}

// runRead is useFile for an operation that reads the positions from start to end.
func (f *fileSet) runRead(key fileKey, start, end int64, operation func(vfs.File) error) error {
	read := f.describeRead(key, start, end)
	if err := f.runningReads.checkNoneHung(read); err != nil {
		return err
	}
	f.runningReads.add(read)
	defer f.runningReads.remove(read)
	return f.useFile(key, f.store.config.FS.Open, operation)
}
