package eventloop

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/latency"
)

// Stats describes a Loop since its start.
type Stats struct {
	// Passes has the time from each poll of the sockets to the next, without waiting. Its sum is the busy time.
	Passes latency.Snapshot
	// QueueDelays has, for each batch of tasks, how long its first task waited.
	QueueDelays latency.Snapshot
	// WakeDelays has the time from a Post or a timer's deadline until the waiting loop ran, which is its wait for a core.
	WakeDelays latency.Snapshot
}

// meter measures a Loop. Its times are relative to startedAt, because time.Since is cheaper than time.Now.
type meter struct {
	startedAt                       time.Time
	passes, queueDelays, wakeDelays latency.Recorder
	// passStartedAt belongs to the loop.
	passStartedAt time.Duration
}

func (m *meter) readClock() time.Duration { return time.Since(m.startedAt) }

func (m *meter) endPass() {
	now := m.readClock()
	m.passes.Observe(now - m.passStartedAt)
	m.passStartedAt = now
}

// endWait takes the time of the Post that ended the wait, or 0, and the deadline of the wait.
func (m *meter) endWait(postedAt time.Duration, deadline time.Time) {
	now := m.readClock()
	dueAt := postedAt
	if timerDueAt := deadline.Sub(m.startedAt); !deadline.IsZero() && (dueAt == 0 || timerDueAt < dueAt) {
		dueAt = timerDueAt
	}
	if m.passStartedAt < dueAt && dueAt <= now {
		m.wakeDelays.Observe(now - dueAt)
	}
	m.passStartedAt = now
}

// GetStats is safe for concurrent use.
func (l *Loop) GetStats() Stats {
	m := &l.meter
	return Stats{Passes: m.passes.TakeSnapshot(), QueueDelays: m.queueDelays.TakeSnapshot(), WakeDelays: m.wakeDelays.TakeSnapshot()}
}
