package eventloop

import "time"

const (
	// A pass of at least minLongPassTime delays requests for much longer than the wake-up of a worker would.
	minLongPassTime = time.Millisecond
	// The main loop needs workers above maxLongPassLoad, or above saturatedLoad for saturatedIntervalCount intervals.
	maxLongPassLoad        = 0.5
	saturatedLoad          = 0.9
	saturatedIntervalCount = 2
	// Loops that share the work wake each other, so the sum of their loads exceeds that of a single loop. The strands return
	// if the means of that sum over relaxedIntervalCount intervals are at most these.
	maxReturnLoad         = 1.3
	maxReturnLongPassLoad = maxLongPassLoad / 2
	// A return has failed if workers are active again within minReturnIntervalCount intervals.
	// The next one then waits for returnBackoffIntervalCount intervals.
	minReturnIntervalCount     = 3 * relaxedIntervalCount
	returnBackoffIntervalCount = int(time.Minute / scaleInterval)
)

// loopLoad is in busy seconds per second. longPasses is the part of total in passes of at least minLongPassTime.
type loopLoad struct{ total, longPasses float64 }

func (l loopLoad) add(other loopLoad) loopLoad {
	return loopLoad{l.total + other.total, l.longPasses + other.longPasses}
}

// singleLoopPolicy keeps the strands on a main loop that is busy with short passes. Such a loop has spare
// capacity, because its batches grow with the load. journal/io-loops.md has the measurements.
type singleLoopPolicy struct {
	saturatedCount int
	// windowLoad is the sum over the last windowCount intervals with workers.
	windowLoad  loopLoad
	windowCount int
	// trialCount and backoffCount are the remaining intervals of minReturnIntervalCount and returnBackoffIntervalCount.
	trialCount, backoffCount int
}

// observeInterval takes the sum over all loops. If it returns false, scalePolicy decides.
func (p *singleLoopPolicy) observeInterval(load loopLoad, hasActiveWorkers bool) (usesSingleLoop bool) {
	p.trialCount, p.backoffCount = max(p.trialCount-1, 0), max(p.backoffCount-1, 0)
	if !hasActiveWorkers {
		if p.saturatedCount++; load.total <= saturatedLoad {
			p.saturatedCount = 0
		}
		p.windowLoad, p.windowCount = loopLoad{}, 0
		return load.longPasses <= maxLongPassLoad && p.saturatedCount < saturatedIntervalCount
	}
	if p.trialCount > 0 {
		p.trialCount, p.backoffCount = 0, returnBackoffIntervalCount
	}
	if p.windowLoad, p.windowCount = p.windowLoad.add(load), p.windowCount+1; p.windowCount < relaxedIntervalCount {
		return false
	}
	if p.backoffCount == 0 && p.windowLoad.total <= maxReturnLoad*relaxedIntervalCount && p.windowLoad.longPasses <= maxReturnLongPassLoad*relaxedIntervalCount {
		p.trialCount = minReturnIntervalCount
	}
	p.windowLoad, p.windowCount, p.saturatedCount = loopLoad{}, 0, 0
	return p.trialCount > 0
}
