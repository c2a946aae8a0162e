package osfs

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/platform/iowindow"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// Above maxPendingBytes the writers outrun the window. For overflowTime, ranges and syncs then go to the device at once.
	maxPendingBytes = 256 << 20
	overflowTime    = time.Second
	// Up to maxPostponedBytes wait while the disk is congested.
	maxPostponedBytes = maxPendingBytes / 2
)

// errWriteback replaces the cause, because a caller would repeat a write that lacks space, and these pages are lost.
var errWriteback = errors.New("writeback failed")

type writebackFile interface {
	StartWriteback(offset, length int64) error
	// finishWriteback also waits. A later sync does not report its error again.
	finishWriteback(offset, length int64) error
}

// pendingWriteback is the range of one open file that waits. The queue's mutex guards it.
type pendingWriteback struct {
	file       writebackFile
	start, end int64
	isQueued   bool
}

// writebackQueue passes dirty pages to the device through a window. Logs are flushed together,
// so the kernel alone would queue a second's appends at once; see journal/disk-scheduling.md.
// It is safe for concurrent use.
type writebackQueue struct {
	window    *iowindow.Window
	added     wakeup.Signal
	openFiles sharedFiles

	mutex         sync.Mutex
	files         deque.Deque[*pendingWriteback]
	pendingBytes  int64
	overflowUntil time.Time

	// A step holds stepMutex for reading until its error is in failure.
	stepMutex sync.RWMutex
	failure   atomic.Pointer[error]
}

func newWritebackQueue(window *iowindow.Window) *writebackQueue {
	return &writebackQueue{window: window, added: wakeup.NewSignal()}
}

// addRange does not wait for the device.
func (q *writebackQueue) addRange(pending *pendingWriteback, start, end int64) error {
	q.mutex.Lock()
	if pending.start < pending.end {
		start, end = min(start, pending.start), max(end, pending.end)
	}
	q.setRange(pending, start, end)
	if q.pendingBytes > maxPendingBytes {
		q.overflowUntil = time.Now().Add(overflowTime)
		q.setRange(pending, end, end)
		q.mutex.Unlock()
		return pending.file.StartWriteback(start, end-start)
	}
	if !pending.isQueued {
		pending.isQueued = true
		q.files.PushBack(pending)
	}
	q.mutex.Unlock()
	q.added.Notify()
	return q.getFailure()
}

// setRange requires the mutex.
func (q *writebackQueue) setRange(pending *pendingWriteback, start, end int64) {
	q.pendingBytes += (end - start) - (pending.end - pending.start)
	pending.start, pending.end = start, end
}

// cancelRange leaves the pages to the next sync.
func (q *writebackQueue) cancelRange(pending *pendingWriteback) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setRange(pending, 0, 0)
}

func (q *writebackQueue) getStart(pending *pendingWriteback) (start int64, isPending bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return pending.start, pending.start < pending.end
}

// syncFile writes the pending range in steps, and then calls runSync. It fails if any writeback has failed, because
// that may have consumed the error which runSync would report.
func (q *writebackQueue) syncFile(pending *pendingWriteback, runSync func() error) error {
	q.mutex.Lock()
	end := pending.end
	for pending.start < min(end, pending.end) && time.Now().After(q.overflowUntil) {
		q.runStep(pending)
	}
	q.setRange(pending, 0, 0)
	q.mutex.Unlock()
	err := runSync()
	q.stepMutex.Lock()
	defer q.stepMutex.Unlock()
	if failure := q.getFailure(); failure != nil {
		return failure
	}
	return err
}

// serveRanges takes the files in turn, until ctx ends.
func (q *writebackQueue) serveRanges(ctx context.Context) {
	for ctx.Err() == nil {
		if pendingBytes := q.getPendingBytes(); pendingBytes > 0 && pendingBytes < maxPostponedBytes && q.window.IsCongested() {
			wakeup.Sleep(ctx, congestedStepDelay)
		} else if !q.serveFirstRange() {
			q.added.Wait(ctx)
		}
	}
}

func (q *writebackQueue) getPendingBytes() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.pendingBytes
}

func (q *writebackQueue) serveFirstRange() (hasServed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.files.Len() == 0 {
		return false
	}
	pending := q.files.PopFront()
	if pending.start < pending.end {
		q.runStep(pending)
	}
	if pending.isQueued = pending.start < pending.end; pending.isQueued {
		q.files.PushBack(pending)
	}
	return true
}

// runStep requires the mutex, and releases it while it waits and writes.
func (q *writebackQueue) runStep(pending *pendingWriteback) {
	requestedBytes := pending.end - pending.start
	q.mutex.Unlock()
	defer q.mutex.Lock()
	q.window.RunStep(requestedBytes, func(grantedBytes int64) {
		q.mutex.Lock()
		start, length := pending.start, min(grantedBytes, pending.end-pending.start)
		q.setRange(pending, start+length, pending.end)
		q.mutex.Unlock()
		if length > 0 {
			q.writeRange(pending.file, start, length)
		}
	})
}

func (q *writebackQueue) writeRange(file writebackFile, offset, length int64) {
	q.stepMutex.RLock()
	defer q.stepMutex.RUnlock()
	if err := file.finishWriteback(offset, length); isSystemError(err) {
		failure := fmt.Errorf("%w: %s", errWriteback, err.Error())
		q.failure.CompareAndSwap(nil, &failure)
	}
}

// isSystemError reports whether a system call has failed. Any other error means that the descriptor has been closed.
func isSystemError(err error) bool { return errors.As(err, new(syscall.Errno)) }

func (q *writebackQueue) getFailure() error {
	if failure := q.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
