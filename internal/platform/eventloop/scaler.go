package eventloop

import (
	"math"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

// Loads are in busy seconds per second, so a saturated loop has a load of 1.
const (
	scaleInterval = 200 * time.Millisecond
	// Above maxLoopLoad, requests wait longer for a loop than they would for a wake-up of another.
	maxLoopLoad = 0.7
	// Workers are deactivated if the remaining loops would have at most relaxedLoopLoad, for relaxedIntervalCount intervals.
	relaxedLoopLoad      = 0.5
	relaxedIntervalCount = 10
)

// scalePolicy selects the number of active workers.
type scalePolicy struct {
	workerCount, activeCount int
	// relaxedCount counts the consecutive intervals that needed fewer workers, and relaxedMaxCount is their highest need.
	relaxedCount, relaxedMaxCount int
}

// observeInterval takes the load of the main loop, and the sum over the workers.
func (p *scalePolicy) observeInterval(mainLoad, workerLoad float64) (activeCount int) {
	relaxedNeed := 0
	if mainLoad+workerLoad > relaxedLoopLoad {
		relaxedNeed = max(int(math.Ceil(workerLoad/relaxedLoopLoad)), 1)
	}
	switch {
	case p.activeCount == 0 && mainLoad > maxLoopLoad, workerLoad > maxLoopLoad*float64(p.activeCount) && p.activeCount > 0:
		p.activeCount, p.relaxedCount = min(max(relaxedNeed, 2), p.workerCount), 0
	case relaxedNeed >= p.activeCount:
		p.relaxedCount = 0
	default:
		if p.relaxedCount++; p.relaxedCount == 1 || relaxedNeed > p.relaxedMaxCount {
			p.relaxedMaxCount = relaxedNeed
		}
		if p.relaxedCount == relaxedIntervalCount {
			p.activeCount, p.relaxedCount = p.relaxedMaxCount, 0
		}
	}
	return p.activeCount
}

// FollowLoad activates as many workers as the load needs, until Close.
func (p *Pool) FollowLoad() {
	if len(p.workers) == 0 {
		return
	}
	policy, sampledAt := scalePolicy{workerCount: len(p.workers)}, time.Now()
	var mainTotal, workerTotal time.Duration
	observeLoad := func() {
		previousMain, previousWorkers, previousCount, elapsed := mainTotal, workerTotal, policy.activeCount, time.Since(sampledAt)
		mainTotal, workerTotal, sampledAt = p.main.meter.passes.GetSum(), 0, sampledAt.Add(elapsed)
		for _, worker := range p.workers {
			workerTotal += worker.meter.passes.GetSum()
		}
		activeCount := policy.observeInterval(float64(mainTotal-previousMain)/float64(elapsed), float64(workerTotal-previousWorkers)/float64(elapsed))
		if activeCount != previousCount {
			p.ActivateWorkers(activeCount)
		}
	}
	p.main.Post(func() {
		mainTotal = p.main.meter.passes.GetSum()
		p.scaleTimer = sched.RepeatAligned(p.main, scaleInterval, observeLoad)
	})
}
