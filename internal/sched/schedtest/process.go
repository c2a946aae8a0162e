package schedtest

import (
	"time"

	"github.com/churnlog/churnlog/internal/sched"
)

// maxWakeUpDelay bounds the random time between a post to an idle queue and the
// start of its task. The delay is what varies the interleaving of queues.
const maxWakeUpDelay = 100 * time.Microsecond

// Process is the sched.Scheduler of one simulated process.
type Process struct {
	simulator *Simulator
	isKilled  bool
}

// NewProcess returns a running process without queues.
func (s *Simulator) NewProcess() *Process { return &Process{simulator: s} }

// Now implements sched.Clock.
func (p *Process) Now() time.Time { return p.simulator.now }

// NewQueue implements sched.Scheduler.
func (p *Process) NewQueue(string) sched.Queue { return &queue{process: p} }

// Kill drops the queued and future tasks of the process, as SIGKILL would.
func (p *Process) Kill() { p.isKilled = true }

type queue struct {
	process  *Process
	tasks    []func()
	isClosed bool
}

func (q *queue) Now() time.Time { return q.process.Now() }

func (q *queue) Post(task func()) {
	if q.isClosed || q.process.isKilled {
		return
	}
	if len(q.tasks) == 0 {
		simulator := q.process.simulator
		simulator.Schedule(time.Duration(simulator.random.Int64N(int64(maxWakeUpDelay))), q.runTasks)
	}
	q.tasks = append(q.tasks, task)
}

func (q *queue) PostAfter(delay time.Duration, task func()) sched.Timer {
	pending := &timer{task: task}
	q.process.simulator.Schedule(delay, func() {
		if pending.task != nil {
			q.Post(pending.run)
		}
	})
	return pending
}

func (q *queue) Close() {
	q.isClosed = true
	q.runTasks()
}

func (q *queue) runTasks() {
	batch := q.tasks
	q.tasks = nil
	for _, task := range batch {
		if q.process.isKilled {
			return
		}
		task()
	}
}

type timer struct {
	task func() // nil after Stop
}

func (t *timer) Stop() { t.task = nil }

func (t *timer) run() {
	if t.task != nil {
		t.task()
	}
}
