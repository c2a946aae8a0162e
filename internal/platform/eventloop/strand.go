package eventloop

import (
	"sync"
	"sync/atomic"
)

// Strand runs tasks one at a time and in order, on the loop to which its Pool currently assigns it.
// It can therefore own state as a Loop does.
type Strand struct {
	main *Loop
	loop atomic.Pointer[Loop]
	// runOnMain and runOnWorker are allocated once.
	runOnMain, runOnWorker func()

	mutex sync.Mutex
	tasks []func()
	// isScheduled means that a loop has runBatch in its queue, or is running it.
	isScheduled bool

	// Only the running batch uses the remaining fields.
	isOnMain                    bool
	spare, outbox, afterHandoff []func()
}

func newStrand(main *Loop) *Strand {
	s := &Strand{main: main}
	s.loop.Store(main)
	s.runOnMain, s.runOnWorker = func() { s.runBatch(true) }, func() { s.runBatch(false) }
	return s
}

func (s *Strand) getLoop() *Loop { return s.loop.Load() }

// Post appends task to the strand. It is safe for concurrent use.
func (s *Strand) Post(task func()) {
	s.mutex.Lock()
	wasScheduled := s.isScheduled
	s.tasks, s.isScheduled = append(s.tasks, task), true
	s.mutex.Unlock()
	if !wasScheduled {
		s.scheduleBatch()
	}
}

// Go runs body as a coroutine, starting in a later task. It is safe for concurrent use.
func (s *Strand) Go(body func(*Coroutine)) *Coroutine {
	return startCoroutine(s, &s.main.coroutines, body)
}

// RunOnMain runs task on the pool's main loop, in the order of the calls. If the strand is on that loop,
// task runs at once. Otherwise the tasks of a batch share one wake-up after it. Only the strand calls it.
func (s *Strand) RunOnMain(task func()) {
	if s.isOnMain {
		task()
	} else {
		s.outbox = append(s.outbox, task)
	}
}

// IsOnMain reports whether RunOnMain would run its task at once. Only the strand calls it.
func (s *Strand) IsOnMain() bool { return s.isOnMain }

// RunAfterHandoff runs task on the strand when the main loop has queued every earlier task of
// RunOnMain, and before any later call of that. Only the strand calls it, and task must call neither.
func (s *Strand) RunAfterHandoff(task func()) { s.afterHandoff = append(s.afterHandoff, task) }

func (s *Strand) scheduleBatch() {
	if loop := s.getLoop(); loop == s.main {
		loop.Post(s.runOnMain)
	} else {
		loop.Post(s.runOnWorker)
	}
}

func (s *Strand) runBatch(isOnMain bool) {
	s.mutex.Lock()
	batch := s.tasks
	s.tasks, s.isOnMain = s.spare, isOnMain
	s.mutex.Unlock()
	s.spare = runTasks(batch, &s.main.fork)
	if len(s.outbox) > 0 {
		s.main.postAll(s.outbox...)
		clear(s.outbox)
		s.outbox = s.outbox[:0]
	}
	s.afterHandoff = runTasks(s.afterHandoff, &s.main.fork)

	s.mutex.Lock()
	hasTasks := len(s.tasks) > 0
	s.isScheduled = hasTasks
	s.mutex.Unlock()
	if hasTasks {
		s.scheduleBatch()
	}
}

// runTasks returns the slice empty. Before each task it helps fork, unless that is nil.
func runTasks(tasks []func(), fork *forkState) []func() {
	for _, task := range tasks {
		if fork != nil {
			fork.help()
		}
		task()
	}
	clear(tasks)
	return tasks[:0]
}
