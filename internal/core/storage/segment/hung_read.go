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

// runningRead covers the positions from start to end of the file with baseOffset.
type runningRead struct {
	baseOffset, start, end int64
	startedAt              time.Time
}

// runRead is useFile for an operation that reads the positions from start to end.
func (f *fileSet) runRead(baseOffset, start, end int64, operation func(vfs.File) error) error {
	if err := f.checkNoHungRead(baseOffset, start, end); err != nil {
		return err
	}
	read := runningRead{baseOffset: baseOffset, start: start, end: end, startedAt: f.store.config.FileQueue.Now()}
	f.mutex.Lock()
	f.runningReads = append(f.runningReads, read)
	f.mutex.Unlock()
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		index := slices.Index(f.runningReads, read)
		f.runningReads = slices.Delete(f.runningReads, index, index+1)
	}()
	return f.useFile(baseOffset, f.store.config.FS.Open, operation)
}

// checkNoHungRead keeps each retry of a hung read from holding another thread, descriptor and buffer.
func (f *fileSet) checkNoHungRead(baseOffset, start, end int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, read := range f.runningReads {
		if read.baseOffset == baseOffset && read.start < end && start < read.end && f.store.config.FileQueue.Now().Sub(read.startedAt) >= overlapTimeout {
			return fmt.Errorf("a read of positions %d to %d has not returned within %s: %w", read.start, read.end, overlapTimeout, errcode.ErrUnavailable)
		}
	}
	return nil
}
