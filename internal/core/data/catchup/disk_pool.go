package catchup

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// maxHungTaskCount bounds the buffers that reclaimed queues leave behind on a disk where every read hangs.
const maxHungTaskCount = 64

// diskTask is blocking work and the callback that follows it on the loop.
type diskTask struct {
	run  func() error
	done func(error)
}

// diskQueue is one unit of a diskPool's concurrency.
type diskQueue struct {
	sched.ReadQueue
	// submittedAt is when the queue got its latest task.
	submittedAt time.Time
}

// diskPool bounds disk concurrency: each of its queues runs one task at a time.
// Its users bound the number of tasks that wait.
type diskPool struct {
	loop          sched.Queue
	queues        []*diskQueue
	idleQueues    []*diskQueue // empty while tasks wait
	waiting       deque.Deque[diskTask]
	hungTaskCount int
	isClosed      bool
}

func newDiskPool[Q sched.ReadQueue](loop sched.Queue, newQueue func(name string) Q, name string, queueCount int) *diskPool {
	queues := make([]*diskQueue, queueCount)
	for index := range queues {
		queues[index] = &diskQueue{ReadQueue: newQueue(name)}
	}
	return &diskPool{loop: loop, queues: queues, idleQueues: slices.Clone(queues)}
}

func (p *diskPool) hasIdleQueue() bool { return len(p.idleQueues) > 0 }

// reclaimHungQueues makes the queues idle whose task has run for sched.HungReadTimeout. No task may be waiting.
func (p *diskPool) reclaimHungQueues() {
	for index, queue := range p.queues {
		if p.hungTaskCount < maxHungTaskCount && !slices.Contains(p.idleQueues, queue) && p.loop.Now().Sub(queue.submittedAt) >= sched.HungReadTimeout {
			p.hungTaskCount++
			p.queues[index] = &diskQueue{ReadQueue: queue.ReadQueue}
			p.idleQueues = append(p.idleQueues, p.queues[index])
		}
	}
}

func (p *diskPool) submit(task diskTask) {
	if !p.hasIdleQueue() {
		p.waiting.PushBack(task)
		return
	}
	lastIndex := len(p.idleQueues) - 1
	queue := p.idleQueues[lastIndex]
	p.idleQueues = p.idleQueues[:lastIndex]
	queue.submittedAt = p.loop.Now()
	queue.Post(func() {
		err := task.run()
		p.loop.Post(func() { p.finishTask(queue, task, err) })
	})
}

func (p *diskPool) finishTask(queue *diskQueue, task diskTask, err error) {
	if p.isClosed {
		return
	}
	if slices.Contains(p.queues, queue) { // otherwise it has been reclaimed
		p.idleQueues = append(p.idleQueues, queue)
	} else {
		p.hungTaskCount--
	}
	if p.waiting.Len() > 0 {
		p.submit(p.waiting.PopFront())
	}
	task.done(err)
}

// close waits for the running tasks, except hung ones of Scheduler.NewReadQueue. No other task or callback runs afterwards.
func (p *diskPool) close() {
	p.isClosed = true
	for _, queue := range p.queues {
		queue.Close()
	}
}

// maxBatchTasks bounds how long a diskSequence keeps a queue and withholds callbacks.
const maxBatchTasks = 8

// diskSequence runs tasks on a diskPool one at a time, in the order of submission. Tasks
// that have accumulated run as a batch, so that a busy loop does not limit their rate.
type diskSequence struct {
	pool      *diskPool
	waiting   deque.Deque[diskTask]
	isRunning bool
}

func (s *diskSequence) submit(task diskTask) {
	s.waiting.PushBack(task)
	s.startBatch()
}

func (s *diskSequence) startBatch() {
	if s.isRunning || s.waiting.Len() == 0 {
		return
	}
	s.isRunning = true
	tasks := make([]diskTask, min(s.waiting.Len(), maxBatchTasks))
	for index := range tasks {
		tasks[index] = s.waiting.PopFront()
	}
	results := make([]error, len(tasks))
	s.pool.submit(diskTask{
		run: func() error {
			for index, task := range tasks {
				results[index] = task.run()
			}
			return nil
		},
		done: func(error) {
			s.isRunning = false
			s.startBatch()
			for index, task := range tasks {
				task.done(results[index])
			}
		},
	})
}
