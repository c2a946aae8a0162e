package sched

import (
	"fmt"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// ErrHungRead is the result of a task of NewReadPool that has run for HungReadTimeout. The task
// continues, so the caller must not use the memory to which it writes.
var ErrHungRead = fmt.Errorf("a disk operation has not returned within %s: %w", HungReadTimeout, errcode.ErrUnavailable)

// Pool runs blocking tasks off a loop, a bounded number at a time and in the order of
// submission. Its users bound the tasks that wait. Its methods and callbacks run on the loop.
type Pool struct {
	loop            Queue
	newQueue        func() ReadQueue
	maxRunningCount int

	idleQueues []ReadQueue
	running    []*poolTask // oldest first
	waiting    deque.Deque[*poolTask]
	isClosed   bool

	timeoutCheck            *Trigger // nil if tasks have no timeout
	hungCount, maxHungCount int
}

type poolTask struct {
	work      func() error
	done      func(error)
	queue     ReadQueue
	startedAt time.Time
}

// NewPool returns a Pool whose tasks have no timeout, as writes need. The name labels its queues.
func NewPool(scheduler Scheduler, loop Queue, name string, maxRunningCount int) *Pool {
	return &Pool{loop: loop, newQueue: func() ReadQueue { return scheduler.NewQueue(name) }, maxRunningCount: maxRunningCount}
}

// NewReadPool returns a Pool whose tasks end with ErrHungRead after HungReadTimeout, and then count as hung
// instead of running. Each of those holds a thread and its buffers, so no task starts while maxHungCount exist.
func NewReadPool(scheduler Scheduler, loop Queue, name string, maxRunningCount, maxHungCount int) *Pool {
	p := NewPool(scheduler, loop, name, maxRunningCount)
	p.newQueue = func() ReadQueue { return scheduler.NewReadQueue(name) }
	p.timeoutCheck, p.maxHungCount = NewTrigger(loop, p.checkTimeouts), maxHungCount
	return p
}

// CanStart reports whether another task would start at once.
func (p *Pool) CanStart() bool {
	return !p.isClosed && len(p.running) < p.maxRunningCount && (p.timeoutCheck == nil || p.hungCount < p.maxHungCount)
}

// Run calls work off the loop, and then done with its result.
func (p *Pool) Run(work func() error, done func(error)) {
	p.waiting.PushBack(&poolTask{work: work, done: done})
	p.startTasks()
}

// Close waits for the running tasks, but not for hung ones. No other task and no callback runs afterwards.
func (p *Pool) Close() {
	p.isClosed = true
	if p.timeoutCheck != nil {
		p.timeoutCheck.Stop()
	}
	for _, task := range p.running {
		task.queue.Close()
	}
	for _, queue := range p.idleQueues {
		queue.Close()
	}
}

func (p *Pool) startTasks() {
	for p.waiting.Len() > 0 && p.CanStart() {
		task := p.waiting.PopFront()
		if lastIndex := len(p.idleQueues) - 1; lastIndex >= 0 {
			task.queue, p.idleQueues = p.idleQueues[lastIndex], p.idleQueues[:lastIndex]
		} else {
			task.queue = p.newQueue()
		}
		task.startedAt, p.running = p.loop.Now(), append(p.running, task)
		task.queue.Post(func() {
			err := task.work()
			p.loop.Post(func() { p.finishTask(task, err) })
		})
	}
	if p.timeoutCheck != nil && len(p.running) > 0 {
		p.timeoutCheck.ScheduleAfter(p.running[0].startedAt.Add(HungReadTimeout).Sub(p.loop.Now()))
	}
}

func (p *Pool) finishTask(task *poolTask, err error) {
	if p.isClosed {
		return
	}
	index := slices.Index(p.running, task)
	if index < 0 {
		p.hungCount--
		p.startTasks()
		return
	}
	p.running = slices.Delete(p.running, index, index+1)
	p.idleQueues = append(p.idleQueues, task.queue) // a ReadQueue continues beside a hung task
	p.startTasks()
	task.done(err)
}

func (p *Pool) checkTimeouts() {
	if len(p.running) > 0 && p.loop.Now().Sub(p.running[0].startedAt) >= HungReadTimeout {
		p.hungCount++
		p.finishTask(p.running[0], ErrHungRead)
	} else {
		p.startTasks() // schedules the next check
	}
}
