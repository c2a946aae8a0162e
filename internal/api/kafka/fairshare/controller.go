package fairshare

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/quota"
)

const (
	// These are the weights of one interval in the means of about one second, and of half a minute.
	recentWeight = 0.1
	usualWeight  = 0.003
	// Clients that wait for other nodes send in bursts, so an overloaded node may be saturated in only a third of the intervals.
	unsaturatedWeight = 0.5
	// A limit leaves usualRateFactor times the rate from before the overload, up to maxMinRateFraction of the
	// capacity. The usual load could otherwise keep waiting for the limit once the overload has ended.
	usualRateFactor    = 1.25
	maxMinRateFraction = 0.9

	// Per interval, the limit changes by gain times the difference of the allowed and the actual fraction of slow
	// requests, and by at most maxChange.
	gain      = 0.4
	maxChange = 0.15
	// Below the minimum for the first capacity, which a short stall may have replaced, it rises by recoveryChange.
	recoveryChange = 0.05
	// After quietTimeout without a quiet request, nobody needs protection.
	quietTimeout = 2 * time.Second
	// The limit ends after minUnusedCount intervals in which nobody has waited.
	minUnusedCount = 10

	// A limit that stays at its minimum must lower the quiet latency to maxLatencyRatio of that at its start. Otherwise load
	// is not the cause. Each review covers reviewCount intervals, and the first starts after settleCount.
	maxLatencyRatio = 2.0 / 3
	settleCount     = 10
	reviewCount     = 20
	// After a failed review no limit starts for a backoff, which doubles.
	// From minLearningBackoff on, the latency during the backoff counts as usual.
	minBackoff         = time.Second
	minLearningBackoff = 4 * minBackoff
	maxBackoff         = 5 * time.Minute

	protectionCount = 2
)

// protection is what a class of quiet tenants is entitled to.
type protection struct {
	index int
	// The target latency is baselineFactor times the baseline, plus slack.
	baselineFactor      float64
	slack               time.Duration
	allowedSlowFraction float64
	// A limit starts after minSaturatedCount intervals with a mean of minQueuedCost per buffer scale in progress, which
	// a slow disk alone does not queue. It leaves minRateFraction of the rate at that time.
	minSaturatedCount              float64
	minQueuedCost, minRateFraction float64
}

var (
	// ownTopics is for the quiet tenants of a heavy user, who pays for their latency with its own throughput.
	ownTopics = protection{
		index: 0, baselineFactor: 3, slack: 25 * time.Millisecond, allowedSlowFraction: 0.05,
		minSaturatedCount: 10, minQueuedCost: 6 << 20, minRateFraction: 0.7,
	}
	otherUsers = protection{
		index: 1, baselineFactor: 1.5, slack: 3 * time.Millisecond, allowedSlowFraction: 0.01,
		minSaturatedCount: 3, minQueuedCost: 2 << 20, minRateFraction: 0.5,
	}
)

func (p *protection) getTarget(baseline time.Duration) time.Duration {
	return time.Duration(p.baselineFactor*float64(baseline)) + p.slack
}

// observation describes one interval.
type observation struct {
	elapsed, baseline time.Duration
	total             sample
	byDirection       [quota.DirectionCount]sample
	// The quiet tenants are in these samples if the node is saturated or has a limit.
	ownTopics, otherUsers sample
	waitingTenantCount    int
}

// controller chooses the total rate.
type controller struct {
	bufferScale float64
	// usualCostPerSecond omits overloads.
	costPerSecond, usualCostPerSecond float64
	// rateLimit is 0 without a limit.
	rateLimit float64
	episode
	backoff      time.Duration
	backoffUntil time.Time
}

// episode covers the time from the first saturated interval to the end of the limit.
type episode struct {
	// These describe the time before the limit. saturatedCount falls with each interval that is not saturated.
	saturatedCount                  float64
	saturatedTime                   time.Duration
	total, ownTopics, otherUsers    sample
	capacity, initialCapacity       float64
	initialLatency                  time.Duration
	limitedCount, unusedCount       int
	quietAt, otherUserAt            time.Time
	reviewed                        sample
	hasLeftMinimum, hasPassedReview bool
	// isTargetUnreachable means that most quiet requests have been slow at the minimum during the last review.
	isTargetUnreachable bool
	backlog             backlog
}

func (c *controller) isSaturated(observed *observation) bool {
	return observed.total.costSeconds/observed.elapsed.Seconds() >= c.bufferScale*otherUsers.minQueuedCost &&
		observed.total.getWeightedLatency() > ownTopics.getTarget(observed.baseline)
}

// isLatencyUsual reports whether an interval may raise the baselines.
func (c *controller) isLatencyUsual(observed *observation, now time.Time) bool {
	if c.rateLimit > 0 {
		return c.isTargetUnreachable
	}
	return !c.isSaturated(observed) || c.backoff >= minLearningBackoff && now.Before(c.backoffUntil)
}

// adjustLimit reports whether it has measured the capacity, which implies a queue that must drain.
func (c *controller) adjustLimit(observed *observation, now time.Time) (hasNewCapacity bool) {
	c.costPerSecond += recentWeight * (observed.total.cost/observed.elapsed.Seconds() - c.costPerSecond)
	if c.rateLimit == 0 {
		c.detectOverload(observed, now)
		return c.rateLimit > 0
	}
	if c.unusedCount++; observed.waitingTenantCount > 0 {
		c.unusedCount = 0
	}
	selected := c.selectProtection(observed, now)
	if capacity, isExceeded := c.backlog.measureCapacity(observed, c.isSaturated(observed), c.rateLimit); isExceeded {
		c.capacity, c.initialLatency = capacity, max(c.initialLatency, observed.total.getWeightedLatency())
		c.rateLimit, c.limitedCount, c.unusedCount, c.reviewed = c.getMinRate(selected), 0, 0, sample{}
		return true
	}
	minRate := c.getMinRate(selected)
	if change := c.computeChange(selected, observed, now); change < 0 || c.unusedCount == 0 {
		c.rateLimit *= 1 + change
	}
	c.rateLimit = max(c.rateLimit, minRate)
	switch {
	case !c.reviewLimit(selected, observed, minRate):
		if c.hasPassedReview { // the capacity has changed
			c.backoff = 0
		}
		c.backoff = min(max(2*c.backoff, minBackoff), maxBackoff)
		c.rateLimit, c.episode, c.backoffUntil = 0, episode{}, now.Add(c.backoff)
	case c.unusedCount >= minUnusedCount:
		c.rateLimit, c.episode = 0, episode{}
	}
	return false
}

func (c *controller) getMinRate(p *protection) float64 {
	return max(p.minRateFraction*c.capacity, min(usualRateFactor*c.usualCostPerSecond, maxMinRateFraction*c.capacity))
}

func (c *controller) detectOverload(observed *observation, now time.Time) {
	if now.Sub(c.backoffUntil) > maxBackoff {
		c.backoff = 0
	}
	isSaturated := c.isSaturated(observed)
	if !isSaturated {
		c.usualCostPerSecond += usualWeight * (c.costPerSecond - c.usualCostPerSecond)
	}
	if !isSaturated || now.Before(c.backoffUntil) {
		if c.saturatedCount -= unsaturatedWeight; c.saturatedCount <= 0 {
			c.episode = episode{}
		}
		return
	}
	c.saturatedCount, c.saturatedTime = c.saturatedCount+1, c.saturatedTime+observed.elapsed
	c.total.add(&observed.total)
	c.ownTopics.add(&observed.ownTopics)
	c.otherUsers.add(&observed.otherUsers)
	selected, quiet := &ownTopics, &c.ownTopics
	if c.otherUsers.getSlowFraction(&otherUsers) >= 0.5 {
		selected, quiet = &otherUsers, &c.otherUsers
	}
	switch queuedCost := c.total.costSeconds / c.saturatedTime.Seconds(); {
	case c.saturatedCount >= selected.minSaturatedCount && queuedCost >= c.bufferScale*selected.minQueuedCost && quiet.getSlowFraction(selected) >= 0.5:
		c.capacity = max(c.total.cost/c.saturatedTime.Seconds(), c.costPerSecond)
		c.rateLimit, c.initialCapacity, c.initialLatency, c.quietAt = c.getMinRate(selected), c.capacity, quiet.getMeanLatency(), now
		if selected == &otherUsers {
			c.otherUserAt = now
		}
	case c.saturatedCount >= 2*ownTopics.minSaturatedCount: // old samples must not hide a tenant that starts to suffer
		c.episode = episode{}
	}
}

func (c *controller) selectProtection(observed *observation, now time.Time) *protection {
	if observed.otherUsers.requestCount > 0 {
		c.otherUserAt = now
	}
	if now.Sub(c.otherUserAt) < quietTimeout {
		return &otherUsers
	}
	return &ownTopics
}

// computeChange returns the fraction by which the limit should rise.
func (c *controller) computeChange(selected *protection, observed *observation, now time.Time) float64 {
	slowFraction := max(observed.ownTopics.getSlowFraction(&ownTopics), observed.otherUsers.getSlowFraction(&otherUsers))
	switch {
	case observed.ownTopics.requestCount+observed.otherUsers.requestCount > 0:
		c.quietAt = now
	case now.Sub(c.quietAt) < quietTimeout:
		return 0
	case observed.waitingTenantCount < 2:
		return maxChange
	case c.isSaturated(observed): // heavy tenants get equal shares only while the queue is here
		slowFraction = 0.1
	}
	if slowFraction == 0 && c.rateLimit < selected.minRateFraction*c.initialCapacity {
		return recoveryChange
	}
	return max(gain*(selected.allowedSlowFraction-slowFraction), -maxChange)
}

// reviewLimit reports false if the limit does not help.
func (c *controller) reviewLimit(selected *protection, observed *observation, minRate float64) bool {
	if c.limitedCount++; c.limitedCount <= settleCount {
		return true
	}
	c.reviewed.add(&observed.ownTopics)
	c.reviewed.add(&observed.otherUsers)
	c.hasLeftMinimum = c.hasLeftMinimum || c.rateLimit > minRate*(1+maxChange)
	if (c.limitedCount-settleCount)%reviewCount != 0 {
		return true
	}
	isHelpful := c.hasLeftMinimum || float64(c.reviewed.getMeanLatency()) < maxLatencyRatio*float64(c.initialLatency)
	c.isTargetUnreachable = !c.hasLeftMinimum && c.reviewed.getSlowFraction(selected) >= 0.5
	c.reviewed, c.hasLeftMinimum, c.hasPassedReview = sample{}, false, c.hasPassedReview || isHelpful
	return isHelpful
}
