package sched

import "time"

// alignmentStep is well below a second, so that the maintenance passes of a group's nodes,
// and the syncs that those start, do not all coincide.
const alignmentStep = 200 * time.Millisecond

// Trigger coalesces requests to run one task: however often it is scheduled,
// the task runs once, at the earliest requested time. All methods must be called
// on the trigger's queue.
type Trigger struct {
	queue     Queue
	task      func()
	runTask   func() // t.run, allocated once
	isPosted  bool
	isStopped bool
	timer     Timer
	deadline  time.Time // of timer
}

// NewTrigger returns a Trigger that runs task on queue.
func NewTrigger(queue Queue, task func()) *Trigger {
	trigger := &Trigger{queue: queue, task: task}
	trigger.runTask = trigger.run
	return trigger
}

// Schedule runs the task after the tasks that are queued now, so that it can
// process their combined effects as one batch.
func (t *Trigger) Schedule() {
	if t.isPosted || t.isStopped {
		return
	}
	t.stopTimer()
	t.isPosted = true
	t.queue.Post(t.runTask)
}

// ScheduleAfter runs the task after delay, unless it is scheduled to run earlier.
func (t *Trigger) ScheduleAfter(delay time.Duration) {
	if delay <= 0 {
		t.Schedule()
		return
	}
	deadline := t.queue.Now().Add(delay)
	if t.isPosted || t.isStopped || (t.timer != nil && !deadline.Before(t.deadline)) {
		return
	}
	t.stopTimer()
	t.timer, t.deadline = t.queue.PostAfter(delay, t.runTask), deadline
}

// Stop cancels the pending run and ignores later requests.
func (t *Trigger) Stop() {
	t.isStopped = true
	t.stopTimer()
}

func (t *Trigger) stopTimer() {
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}

func (t *Trigger) run() {
	t.isPosted, t.timer = false, nil
	if !t.isStopped {
		t.task()
	}
}

// Repeat runs task on queue every interval until the returned Timer is stopped.
// It must be called on queue.
func Repeat(queue Queue, interval time.Duration, task func()) Timer {
	return repeatTask(queue, func() time.Duration { return interval }, task)
}

// RepeatAligned is Repeat with the delays of GetAlignedDelay.
func RepeatAligned(queue Queue, interval time.Duration, task func()) Timer {
	return repeatTask(queue, func() time.Duration { return GetAlignedDelay(queue.Now(), interval) }, task)
}

// GetAlignedDelay returns the delay closest to interval that ends at a multiple of
// alignmentStep on the wall clock, or of a shorter interval. The CPU time of an idle process
// is mostly that of waking up. Aligned timers share a wake-up with each other, and with the
// heartbeats of nodes whose clocks agree.
func GetAlignedDelay(now time.Time, interval time.Duration) time.Duration {
	return now.Add(interval).Round(min(interval, alignmentStep)).Sub(now)
}

func repeatTask(queue Queue, getDelay func() time.Duration, task func()) Timer {
	var trigger *Trigger
	trigger = NewTrigger(queue, func() {
		trigger.ScheduleAfter(getDelay())
		task()
	})
	trigger.ScheduleAfter(getDelay())
	return trigger
}
