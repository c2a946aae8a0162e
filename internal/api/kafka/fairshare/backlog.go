package fairshare

import "time"

const (
	// A limit exceeds the capacity if the latency has risen in minGrowthCount saturated intervals
	// in a row, in which the node has finished less than maxFinishedFraction of that limit.
	minGrowthCount      = 3
	maxFinishedFraction = 0.95
)

// backlog recognizes a queue that grows despite a limit, because the node has become slower or its first
// burst has only filled buffers. A longer delay per request, which no limit cures, raises the latency only once.
type backlog struct {
	latency     time.Duration
	growthCount int
	cost        float64
	elapsed     time.Duration
}

// measureCapacity takes each interval under rateLimit. capacity is in cost per second, and valid if isExceeded.
func (b *backlog) measureCapacity(observed *observation, isSaturated bool, rateLimit float64) (capacity float64, isExceeded bool) {
	latency := observed.total.getWeightedLatency()
	if !isSaturated || latency <= b.latency {
		*b = backlog{latency: latency}
		return 0, false
	}
	b.latency, b.growthCount, b.cost, b.elapsed = latency, b.growthCount+1, b.cost+observed.total.cost, b.elapsed+observed.elapsed
	if capacity = b.cost / b.elapsed.Seconds(); b.growthCount < minGrowthCount || capacity >= maxFinishedFraction*rateLimit {
		return 0, false
	}
	*b = backlog{latency: latency}
	return capacity, true
}
