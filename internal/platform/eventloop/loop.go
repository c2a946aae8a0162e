// Package eventloop is the event loop of a real process: a sched.Queue that also waits for
// descriptors and runs coroutines.
//
// Waking a thread costs more CPU time than handling a request. So one goroutine reads a
// socket, runs the core and writes the result, and only blocking or long work leaves it.
// journal/run-to-completion.md has the measurements.
package eventloop

import (
	"context"
	"fmt"
	"os"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"
)

// maxBatchesPerPoll lets input cause an iteration of the core, and that its output, before
// the loop looks for more input.
const maxBatchesPerPoll = 4

// Events is a set of operations that may no longer block on a descriptor.
type Events uint8

// An error or a hang-up sets all events.
const (
	Readable Events = 1 << iota
	Writable
	// InputClosed means that no further event will announce input or its end.
	InputClosed
)

// Loop implements sched.Queue. Its methods are safe for concurrent use.
type Loop struct {
	poller     *poller
	coroutines sync.WaitGroup
	finished   chan struct{}
	meter      meter
	fork       forkState

	mutex sync.Mutex
	tasks []func()
	// firstPostedAt is the meter's time of tasks[0], and interruptedAt that of the Post that ended the last wait.
	firstPostedAt time.Duration
	interruptedAt atomic.Int64
	timers        timerQueue
	handlers      map[int]func(Events) // by descriptor
	// isWaiting means that the loop sees new work only if the poller is interrupted.
	isWaiting bool
	isClosed  bool
}

// New returns a running Loop.
func New() (*Loop, error) { return newLoop("loop") }

// newLoop labels the loop with name in profiles.
func newLoop(name string) (*Loop, error) {
	l := &Loop{finished: make(chan struct{}), timers: newTimerQueue(), handlers: map[int]func(Events){}}
	l.meter.startedAt = time.Now()
	var err error
	if l.poller, err = newPoller(l.dispatchEvents); err != nil {
		return nil, fmt.Errorf("create the event loop: %w", err)
	}
	go pprof.Do(context.Background(), pprof.Labels("queue", name), l.run)
	return l, nil
}

// Now implements sched.Clock.
func (*Loop) Now() time.Time { return time.Now() }

func (l *Loop) getLoop() *Loop { return l }

// Post implements sched.Queue.
func (l *Loop) Post(task func()) { l.postAll(task) }

func (l *Loop) postAll(tasks ...func()) {
	l.mutex.Lock()
	if !l.isClosed {
		if len(l.tasks) == 0 {
			l.firstPostedAt = l.meter.readClock()
		}
		if l.isWaiting {
			l.interruptedAt.Store(int64(l.firstPostedAt))
		}
		l.tasks = append(l.tasks, tasks...)
	}
	l.unlockAndWake()
}

// Close implements sched.Queue. It first waits for all coroutines, which their owners must end.
func (l *Loop) Close() {
	l.coroutines.Wait()
	l.mutex.Lock()
	l.isClosed = true
	l.unlockAndWake()
	<-l.finished
}

// Watch calls handle on the loop when descriptor becomes ready. Events are edge-triggered and
// may be spurious. The caller calls stop before it closes descriptor.
func (l *Loop) Watch(descriptor int, handle func(Events)) (stop func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err = os.ErrClosed; !l.isClosed {
		err = l.poller.addDescriptor(descriptor)
	}
	if err != nil {
		return nil, fmt.Errorf("watch descriptor %d: %w", descriptor, err)
	}
	l.handlers[descriptor] = handle
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if delete(l.handlers, descriptor); !l.isClosed {
			l.poller.removeDescriptor(descriptor)
		}
	}), nil
}

func (l *Loop) unlockAndWake() {
	wasWaiting := l.isWaiting
	l.isWaiting = false
	l.mutex.Unlock()
	if wasWaiting {
		l.poller.interruptWait()
	}
}

func (l *Loop) run(context.Context) {
	defer close(l.finished)
	defer l.poller.close()
	var batch []func()
	for l.pollEvents() {
		// Input precedes timers, so that a pause of this process does not look like a silent peer.
		batch = l.runBatch(batch)
		l.runDueTimers()
		for range maxBatchesPerPoll - 1 {
			batch = l.runBatch(batch)
		}
	}
}

// pollEvents waits only if no task is queued. It returns false if the loop has finished.
func (l *Loop) pollEvents() bool {
	l.meter.endPass()
	l.mutex.Lock()
	hasTasks, isClosed, deadline := len(l.tasks) > 0, l.isClosed, l.timers.getDeadline()
	l.isWaiting = !hasTasks && !isClosed
	l.mutex.Unlock()
	switch {
	case isClosed:
		return hasTasks
	case hasTasks:
		l.poller.collectEvents()
	default:
		l.poller.waitForEvents(deadline)
		l.meter.endWait(time.Duration(l.interruptedAt.Swap(0)), deadline)
	}
	return true
}

func (l *Loop) dispatchEvents(descriptor int, events Events) {
	l.mutex.Lock()
	handle := l.handlers[descriptor]
	l.isWaiting = false
	l.mutex.Unlock()
	if handle != nil {
		handle(events)
	}
}

// runBatch exchanges the queued tasks for the empty slice spare, runs them, and returns their slice empty.
func (l *Loop) runBatch(spare []func()) []func() {
	l.mutex.Lock()
	batch, postedAt := l.tasks, l.firstPostedAt
	l.tasks, l.isWaiting = spare, false
	l.mutex.Unlock()
	if len(batch) > 0 {
		l.meter.queueDelays.Observe(l.meter.readClock() - postedAt)
	}
	return runTasks(batch, nil)
}
