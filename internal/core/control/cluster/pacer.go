package cluster

import "time"

// pacerBurst is the cost that an idle pacer admits without a delay. It covers the
// changes that follow the crash of one node.
const pacerBurst = 400 * time.Millisecond

// pacer is a token bucket that is refilled by the passage of time. The zero value is full.
type pacer struct{ readyAt time.Time }

// getDelay returns the time until the next operation may start, which is at most 0 if it may now.
func (p *pacer) getDelay(now time.Time) time.Duration { return p.readyAt.Sub(now) }

// addCost records an operation, of which one per cost is sustainable.
func (p *pacer) addCost(now time.Time, cost time.Duration) {
	p.readyAt = now.Add(max(p.getDelay(now), -pacerBurst) + cost)
}
