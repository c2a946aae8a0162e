package kafka

import (
	"math"
	"time"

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
	// producedBytes is the server's counter at sampledAt.
	producedBytes uint64
	sampledAt     time.Time
}

// awaitBacklogPause waits for the pause that the connection's previous responses require.
func (f *fetch) awaitBacklogPause() {
	c := f.connection
	if pause := c.backlog.GetPause(f.startTime); pause > 0 {
		c.sleepUntil(f.startTime.Add(pause))
		f.request.MaxBytes = min(f.request.MaxBytes, maxPacedFetchBytes)
		c.previousFetch.isBufferFull = true // the limit is the server's
	}
}

// chargeBacklogBytes accounts for the response.
func (f *fetch) chargeBacklogBytes() {
	if !f.hasMoreRecords || f.recordBytes < minBacklogBytes {
		return
	}
	server, pacer, now := f.connection.server, &f.connection.backlog, time.Now()
	if pacer.IsAdjustmentDue(now) {
		pacer.AdjustRate(pacer.computeMinRate(server.counters.producedBytes.Load(), now), math.Inf(1), now)
	}
	pacer.ChargeBytes(int64(f.recordBytes), now)
	pacer.RecordTransfer(int64(f.recordBytes), server.config.Replicas.ObserveBulkTransfer())
}

// computeMinRate is unlimited if nothing was appended since its last call.
func (p *backlogPacer) computeMinRate(producedBytes uint64, now time.Time) float64 {
	appendRate := float64(producedBytes-p.producedBytes) / now.Sub(p.sampledAt).Seconds()
	p.producedBytes, p.sampledAt = producedBytes, now
	if appendRate == 0 {
		return math.Inf(1)
	}
	return minBacklogBytesPerSecond + minBacklogSpeedup*appendRate
}
