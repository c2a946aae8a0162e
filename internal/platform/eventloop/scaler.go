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
	// relaxedReserveLoad replaces relaxedLoopLoad for a reserve, which so is deactivated first.
	relaxedReserveLoad = 0.6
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

// reservePolicy decides whether the worker of a second pool is active. That relieves a main loop which is
// still busy without the strands of the first pool.
type reservePolicy struct {
	isActive     bool
	relaxedCount int
}

func (p *reservePolicy) observeInterval(mainLoad, reserveLoad float64, hasActiveWorkers bool) (activeCount int) {
	if p.relaxedCount++; mainLoad+reserveLoad > relaxedReserveLoad {
		p.relaxedCount = 0
	}
	if p.isActive = hasActiveWorkers && p.relaxedCount < relaxedIntervalCount && (p.isActive || mainLoad > maxLoopLoad); p.isActive {
		return 1
	}
	return 0
}

// loadSampler measures the load of some loops.
type loadSampler struct {
	loops     []*Loop
	busyTime  time.Duration
	sampledAt time.Time
}

// takeLoad returns their sum since the last call.
func (s *loadSampler) takeLoad(now time.Time) float64 {
	previousTime, elapsed := s.busyTime, now.Sub(s.sampledAt)
	s.busyTime, s.sampledAt = 0, now
	for _, loop := range s.loops {
		s.busyTime += loop.meter.passes.GetSum()
	}
	return float64(s.busyTime-previousTime) / float64(elapsed)
}

// FollowLoad activates as many workers as the load needs, until Close. If that leaves the main loop busy, it also
// activates the first worker, if any, of reserve, which has the same main loop.
func (p *Pool) FollowLoad(reserve *Pool) {
	if len(p.workers) == 0 {
		return
	}
	policy, reserveState := scalePolicy{workerCount: len(p.workers)}, reservePolicy{}
	main, workers, reserved := loadSampler{loops: []*Loop{p.main}}, loadSampler{loops: p.workers}, loadSampler{loops: reserve.workers}
	observeLoad := func() {
		now, previousCount := time.Now(), policy.activeCount
		mainLoad, reserveLoad := main.takeLoad(now), reserved.takeLoad(now)
		activeCount := policy.observeInterval(mainLoad+reserveLoad, workers.takeLoad(now))
		if activeCount != previousCount {
			p.ActivateWorkers(activeCount)
			p.main.fork.maxHelperCount.Store(int32(min(activeCount, 1) * len(p.workers)))
		}
		reserve.ActivateWorkers(min(reserveState.observeInterval(mainLoad, reserveLoad, min(previousCount, activeCount) > 0), len(reserve.workers)))
	}
	p.main.Post(func() {
		for _, sampler := range []*loadSampler{&main, &workers, &reserved} {
			sampler.takeLoad(time.Now())
		}
		p.scaleTimer = sched.RepeatAligned(p.main, scaleInterval, observeLoad)
	})
}
