package schedtest

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// maxWakeUpDelay bounds the random time between a post to an idle queue and the
// start of its task. The delay is what varies the interleaving of queues.
const maxWakeUpDelay = 100 * time.Microsecond

// Process is the sched.Scheduler of one simulated process.
type Process struct {
	simulator   *Simulator
	clockOffset time.Duration
	wallOffset  time.Duration
	getDelay    func(queueName string) time.Duration // may be nil
	isKilled    bool
}

// NewProcess returns a running process without queues.
func (s *Simulator) NewProcess() *Process { return &Process{simulator: s} }

// Now implements sched.Clock.
func (p *Process) Now() time.Time { return p.simulator.now.Add(p.clockOffset) }

// GetWallTime implements sched.MachineClock.
func (p *Process) GetWallTime() time.Time { return p.simulator.now.Add(p.wallOffset) }

// NewQueue implements sched.Scheduler.
func (p *Process) NewQueue(name string) sched.Queue {
	q := &queue{process: p, name: name}
	q.wakeUp = q.runTasks
	return q
}

// NewReadQueue implements sched.Scheduler. A simulated task takes no time, so it never hangs.
func (p *Process) NewReadQueue(name string) sched.ReadQueue { return p.NewQueue(name) }

// SetClockOffset sets how far both clocks of the process are ahead of the simulator's.
// After the first task, that is a fault of the monotonic clock.
func (p *Process) SetClockOffset(offset time.Duration) { p.clockOffset, p.wallOffset = offset, offset }

// SetWallOffset sets how far the wall clock is ahead of the simulator's. It does not affect Now.
func (p *Process) SetWallOffset(offset time.Duration) { p.wallOffset = offset }

// SetDelay makes an idle queue wait for the result of getDelay before it runs a newly
// posted task. That simulates a slow or stalled disk, or a paused process.
func (p *Process) SetDelay(getDelay func(queueName string) time.Duration) { p.getDelay = getDelay }

// Kill drops the queued and future tasks of the process, as SIGKILL would.
func (p *Process) Kill() { p.isKilled = true }

type queue struct {
	process  *Process
	name     string
	wakeUp   func() // q.runTasks, allocated once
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
		delay := time.Duration(simulator.random.Int64N(int64(maxWakeUpDelay)))
		if q.process.getDelay != nil {
			delay += q.process.getDelay(q.name)
		}
		simulator.Schedule(delay, q.wakeUp)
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
