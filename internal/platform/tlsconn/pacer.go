package tlsconn

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The bounds of the interval between two connections, for one processor. The upper one keeps
	// logins going on a node that other work saturates.
	minAcceptInterval = 2 * time.Millisecond
	maxAcceptInterval = 20 * time.Millisecond
	// queueDelayFactor gives logins about a third of a processor.
	queueDelayFactor = 3
	// queueDelaySampleCount is the length of the moving average.
	queueDelaySampleCount = 8
	// These limit the handshakes that can be ahead of the event loop in the run queue.
	burstCountPerProcessor = 4
	maxBurstCount          = 16
)

// acceptPacer limits the share of the CPU that logins take, on a machine of any speed. A fixed
// rate that suits a fast core lets the run queue of a slow one grow until appends stall.
type acceptPacer struct {
	processorCount int
	limiter        *rate.Limiter
	queueDelay     time.Duration
}

func newAcceptPacer(processorCount int) *acceptPacer {
	p := &acceptPacer{processorCount: processorCount}
	p.limiter = rate.NewLimiter(p.getRate(), min(burstCountPerProcessor*processorCount, maxBurstCount))
	return p
}

func (p *acceptPacer) getRate() rate.Limit {
	return rate.Limit(p.processorCount) * rate.Every(min(max(queueDelayFactor*p.queueDelay, minAcceptInterval), maxAcceptInterval))
}

func (p *acceptPacer) recordQueueDelay(delay time.Duration) {
	p.queueDelay += (min(delay, maxAcceptInterval) - p.queueDelay) / queueDelaySampleCount
	p.limiter.SetLimit(p.getRate())
}

// waitForTurn returns early if ctx ends. Unless a processor is idle, its yield lasts for the
// handshake of the previous connection and whatever else is runnable.
func (p *acceptPacer) waitForTurn(ctx context.Context) {
	startTime := time.Now()
	runtime.Gosched()
	p.recordQueueDelay(time.Since(startTime))
	_ = p.limiter.Wait(ctx) // fails only if ctx has ended
}
