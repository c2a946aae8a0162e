package kafka

import (
	"math"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

const (
	// minBacklogBytes is the size from which a response that leaves records unread is a bulk transfer.
	minBacklogBytes = 512 << 10
	// maxPacedFetchBytes bounds a response that had to wait, which shortens the bursts.
	maxPacedFetchBytes = 1 << 20
	// A connection may always read at minBacklogBytesPerSecond plus minBacklogSpeedup times
	// the node's append rate, so that its consumer gains on the producers.
	minBacklogBytesPerSecond = 16 << 20
	minBacklogSpeedup        = 2
)

// backlogPacer slows down a consumer that is far behind, while it delays appends.
type backlogPacer struct {
	pacing.Limiter
	reservedRate float64
	// producedBytes is the server's counter at sampledAt.
	producedBytes uint64
	sampledAt     time.Time
}

// planFetch returns how long a fetch that arrives now must wait, and the limit that replaces maxBytes.
func (p *backlogPacer) planFetch(maxBytes int32, now time.Time) (pause time.Duration, pacedMaxBytes int32) {
	if pause = p.GetPause(now); pause > 0 {
		return pause, min(maxBytes, maxPacedFetchBytes)
	}
	return 0, maxBytes
}

// chargeResponse accounts for recordBytes of a backlog. producedBytes is the server's counter.
func (p *backlogPacer) chargeResponse(recordBytes int, producedBytes uint64, observe func(bool) bool, now time.Time) {
	if p.IsAdjustmentDue(now) {
		p.reservedRate = math.Inf(1) // without producers, there is nothing to yield to
		if producedBytes > p.producedBytes {
			appendRate := float64(producedBytes-p.producedBytes) / now.Sub(p.sampledAt).Seconds()
			p.reservedRate = minBacklogBytesPerSecond + minBacklogSpeedup*appendRate
		}
		p.producedBytes, p.sampledAt = producedBytes, now
	}
	p.ChargeStep(int64(recordBytes), p.reservedRate, observe, now)
}

// awaitBacklogPause waits for the pause that the connection's previous responses require.
func (f *fetch) awaitBacklogPause() {
	c := f.connection
	var pause time.Duration
	if pause, f.request.MaxBytes = c.backlog.planFetch(f.request.MaxBytes, f.startTime); pause > 0 {
		c.sleepUntil(f.startTime.Add(pause))
		c.previousFetch.isBufferFull = true // the limit is the server's
	}
}

// awaitTailDelay lets records accumulate for a long poll whose previous response was small and complete, while the core loop is busy.
func (f *fetch) awaitTailDelay(delay time.Duration) {
	c := f.connection
	previous := c.previousFetch
	if delay > 0 && f.request.MinBytes > 0 && previous.recordBytes < minUrgentFetchBytes && !previous.hasMoreRecords && !c.writer.IsOnMain() {
		c.sleepUntil(sched.GetEarlier(c.lastResponseTime.Add(delay), f.startTime.Add(clampMillis(f.request.MaxWaitMillis, 0, maxFetchWait))))
	}
}

// chargeBacklogBytes accounts for the response.
func (f *fetch) chargeBacklogBytes() {
	if c := f.connection; f.hasMoreRecords && f.recordBytes >= minBacklogBytes {
		observe := func(exceedsReservation bool) bool {
			return c.server.core.observeTransfer(c.closeContext, c.writer, exceedsReservation)
		}
		c.backlog.chargeResponse(f.recordBytes, c.server.counters.producedBytes.Load(), observe, time.Now())
	}
}
