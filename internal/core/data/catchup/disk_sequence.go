package catchup

import (
	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// diskTask is blocking work and the callback that follows it on the loop.
type diskTask struct {
	run  func() error
	done func(error)
}

// maxBatchTasks bounds how long a diskSequence keeps a queue and withholds callbacks.
const maxBatchTasks = 8

// diskSequence runs tasks on a pool one at a time, in the order of submission. Tasks
// that have accumulated run as a batch, so that a busy loop does not limit their rate.
type diskSequence struct {
	pool      *sched.Pool
	waiting   deque.Deque[*diskTask]
	isRunning bool
}

func (s *diskSequence) submit(task *diskTask) {
	s.waiting.PushBack(task)
	s.startBatch()
}

// isLastWaiting reports whether task has not started, and no other follows it.
func (s *diskSequence) isLastWaiting(task *diskTask) bool {
	return s.waiting.Len() > 0 && s.waiting.Back() == task
}

func (s *diskSequence) startBatch() {
	if s.isRunning || s.waiting.Len() == 0 {
		return
	}
	s.isRunning = true
	tasks := make([]*diskTask, min(s.waiting.Len(), maxBatchTasks))
	for index := range tasks {
		tasks[index] = s.waiting.PopFront()
	}
	results := make([]error, len(tasks))
	s.pool.Run(func() error {
		for index, task := range tasks {
			results[index] = task.run()
		}
		return nil
	}, func(error) {
		s.isRunning = false
		s.startBatch()
		for index, task := range tasks {
			task.done(results[index])
		}
	})
}
