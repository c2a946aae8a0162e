package kafka

import (
	"time"

	"github.com/gammazero/deque"
)

const (
	// A shard with more than minSuspendingCount connections skips the next suspendedTickCount ticks
	// of each that has awaited a request for minSuspendedIdleTime, unless a request arrives.
	minSuspendingCount   = 64
	minSuspendedIdleTime = time.Second
	suspendedTickCount   = 25
)

// monitorQueue selects the connections of a shard that a tick of the monitor checks. It belongs to the strand.
type monitorQueue struct {
	active map[*connection]struct{}
	// suspended is ordered by tickNumber. An element is obsolete unless its connection has that suspendedTickNumber.
	suspended  deque.Deque[suspension]
	tickNumber int64
	// observedAt is the start of the last complete tick, at which all suspended connections awaited input.
	observedAt time.Time
}

type suspension struct {
	connection *connection
	tickNumber int64
}

func (q *monitorQueue) removeConnection(c *connection) {
	delete(q.active, c)
	c.suspendedTickNumber = 0
}

func (q *monitorQueue) suspendConnection(c *connection) {
	delete(q.active, c)
	c.suspendedTickNumber = q.tickNumber
	q.suspended.PushBack(suspension{c, q.tickNumber})
}

// resumeConnection gives a suspended connection the results of the ticks that it has skipped.
func (q *monitorQueue) resumeConnection(c *connection) {
	if c.suspendedTickNumber == 0 {
		return
	}
	for range q.tickNumber - c.suspendedTickNumber - 1 {
		c.input.AdvanceIdleTime()
	}
	c.abandonment.extendObservation(q.observedAt)
	q.active[c], c.suspendedTickNumber = struct{}{}, 0
}

// runTick calls check for the connections that are due, and pause after each step of its work.
func (q *monitorQueue) runTick(now time.Time, check func(*connection), pause func()) {
	q.tickNumber++
	// After a pause of the process, any connection may have a hidden close.
	resumesAll := now.Sub(q.observedAt) > maxUnobservedTime
	for q.suspended.Len() > 0 && (resumesAll || q.suspended.Front().tickNumber+suspendedTickCount <= q.tickNumber) {
		if oldest := q.suspended.PopFront(); oldest.connection.suspendedTickNumber == oldest.tickNumber {
			q.resumeConnection(oldest.connection)
		}
		pause()
	}
	for c := range q.active {
		check(c)
		if len(q.active)+q.suspended.Len() > minSuspendingCount && c.pipeline.callCount == 0 && c.input.IsAwaitingFirstByte() &&
			!c.output.IsWriting() && c.input.GetIdleTime() >= minSuspendedIdleTime {
			q.suspendConnection(c)
		}
		pause()
	}
	q.observedAt = now
}
