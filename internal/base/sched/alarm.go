package sched

import "time"

// Alarm runs a task at a deadline that can move in both directions, so a timeout that is
// no longer needed causes no wake-up. All methods must be called on the alarm's queue.
type Alarm struct {
	queue    Queue
	runTask  func()
	timer    Timer
	deadline time.Time // zero unless timer is pending
}

// NewAlarm returns an Alarm without a deadline that runs task on queue.
func NewAlarm(queue Queue, task func()) *Alarm {
	alarm := &Alarm{queue: queue}
	alarm.runTask = func() {
		alarm.deadline = time.Time{}
		task()
	}
	return alarm
}

// Set replaces the deadline. Zero cancels the task.
func (a *Alarm) Set(deadline time.Time) {
	if deadline.Equal(a.deadline) {
		return
	}
	if !a.deadline.IsZero() {
		a.timer.Stop()
	}
	if a.deadline = deadline; !deadline.IsZero() {
		a.timer = a.queue.PostAfter(deadline.Sub(a.queue.Now()), a.runTask)
	}
}
