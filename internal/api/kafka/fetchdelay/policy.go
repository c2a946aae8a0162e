// Package fetchdelay spaces the responses to the many tailing consumers of a busy node.
//
// A consumer asks again at once, so thousands of them take all spare CPU time and packets for responses of one record.
// The delay is at most the median latency of appends, so it is large only where a reader is already that late.
// journal/fetch-delay.md has the measurements.
package fetchdelay

import (
	"sync/atomic"
	"time"
)

const (
	// From minFetchCount requests in progress, each adds delayPerFetch, so together they get at least 5,000 responses per second.
	minFetchCount = 32
	delayPerFetch = 200 * time.Microsecond
	// After 40 ms, Linux would acknowledge the request in a packet of its own.
	maxDelay = 30 * time.Millisecond
	// An append moves the estimate of the median by 1/medianStepDivisor of it, and at least by minMedianStep.
	medianStepDivisor = 256
	minMedianStep     = time.Microsecond
)

// Policy belongs to one server. The zero value delays nothing. It is safe for concurrent use.
type Policy struct {
	fetchCount atomic.Int64
	// medianAppendTime is at most maxDelay. A lost update only slows it down.
	medianAppendTime atomic.Int64
}

// RecordAppend takes the latency of a Produce request.
func (p *Policy) RecordAppend(latency time.Duration) {
	median := time.Duration(p.medianAppendTime.Load())
	step := max(median/medianStepDivisor, minMedianStep)
	if latency < median {
		step = -step
	}
	p.medianAppendTime.Store(int64(min(median+step, maxDelay)))
}

// StartFetch returns how long after a small response the next request of its consumer should start. EndFetch must follow.
func (p *Policy) StartFetch() time.Duration {
	fetchCount := p.fetchCount.Add(1)
	if fetchCount < minFetchCount {
		return 0
	}
	return min(time.Duration(fetchCount)*delayPerFetch, time.Duration(p.medianAppendTime.Load()))
}

// EndFetch follows the response.
func (p *Policy) EndFetch() { p.fetchCount.Add(-1) }
