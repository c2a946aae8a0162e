package catchup

import (
	"time"

	"github.com/churnlog/churnlog/internal/identity"
)

const (
	// minBytesPerSecond leaves a fifth of the promised 60 s per 10 GB for everything but the copy.
	minBytesPerSecond = 200 << 20
	// The rate changes by one of these factors once per adjustmentInterval.
	adjustmentInterval = 200 * time.Millisecond
	increaseFactor     = 1.15
	decreaseFactor     = 0.6
	// maxBurstTime is how much unused time the rate limit saves up, to absorb late timers.
	maxBurstTime = 10 * time.Millisecond
)

// pacer limits what a node receives. The rate rises until the copies delay clients, on
// this node or on most of its sources, and then falls to at least the promised one.
type pacer struct {
	bytesPerSecond float64
	nextRequestAt  time.Time

	// The chunks that arrived since adjustedAt.
	adjustedAt                  time.Time
	receivedBytes, delayedBytes int64
}

func (p *pacer) recordChunk(sizeBytes int64, delaysClients bool) {
	p.receivedBytes += sizeBytes
	if delaysClients {
		p.delayedBytes += sizeBytes
	}
}

func (p *pacer) chargeRequest(sizeBytes int64, now time.Time) {
	if earliest := now.Add(-maxBurstTime); p.nextRequestAt.Before(earliest) {
		p.nextRequestAt = earliest
	}
	p.nextRequestAt = p.nextRequestAt.Add(time.Duration(float64(sizeBytes) / p.bytesPerSecond * float64(time.Second)))
}

func (p *pacer) isAdjustmentDue(now time.Time) bool {
	return now.Sub(p.adjustedAt) >= adjustmentInterval
}

// adjustRate starts from the achieved rate, so a limit that was not reached does not grow.
func (p *pacer) adjustRate(minRate, maxRate float64, now time.Time) {
	factor := increaseFactor
	if 2*p.delayedBytes > p.receivedBytes {
		factor = decreaseFactor
	}
	achievedRate := float64(p.receivedBytes) / now.Sub(p.adjustedAt).Seconds()
	p.bytesPerSecond = min(max(factor*min(p.bytesPerSecond, 2*achievedRate), minRate), maxRate)
	p.adjustedAt, p.receivedBytes, p.delayedBytes = now, 0, 0
}

// getMinRate divides the promised rate between the nodes that receive one drain.
func (s *Service) getMinRate() float64 {
	groupIDs := make([]identity.GroupID, len(s.transfers))
	for index, t := range s.transfers {
		groupIDs[index] = t.request.GroupID
	}
	return minBytesPerSecond / float64(s.config.CountDrainTargets(groupIDs))
}
