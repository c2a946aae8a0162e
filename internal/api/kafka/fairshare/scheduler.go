// Package fairshare divides an overloaded node among its tenants. A tenant is the appends or the reads of one user on one topic.
//
// Queues on disks, links and cores have no priorities, so a quiet tenant is fast only while they are short. When the node is saturated and
// quiet tenants are slow, the Scheduler therefore limits the total rate, and divides that equally among users, and within
// a user among its tenants. A tenant below its share never waits. The limit rises while quiet tenants are fast, and ends once nobody waits.
//
// The package performs no I/O and reads no clock. journal/fair-share.md has the reasons and the measurements.
package fairshare

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/ratelimit"
	"github.com/churnlog/churnlog/internal/base/quota"
)

const (
	// Interval separates the adjustments of the shares.
	Interval = 100 * time.Millisecond
	// rateWeight is the weight of one interval in the rate of a tenant.
	rateWeight = 0.2
	// A tenant may exceed its share for burstTime. maxWaitTime is below the request timeouts of default clients.
	burstTime   = 100 * time.Millisecond
	maxWaitTime = 8 * time.Second
	// Beyond maxTenantCount, the new tenants of a user share one for each direction.
	maxTenantCount   = 10_000
	maxIdleTime      = 10 * time.Second
	overloadHoldTime = time.Second
	// maxBaselineStep bounds the ratio of one interval's latency to the baseline, so that stalls hardly raise it.
	maxBaselineStep = 10
)

type tenantKey struct {
	userName, topicName string
	direction           quota.Direction
}

// tenant belongs to the mutex of the Scheduler, except for its key and atomic fields.
type tenant struct {
	key tenantKey
	// isHeavy means that the tenant has over half of its share, and isLimited that its requests pass bucket.
	isHeavy              bool
	isLimited, isEvicted atomic.Bool
	bucket               ratelimit.Bucket
	// hasWaited covers the current interval, like sample.
	hasWaited     bool
	sample        sample
	costPerSecond float64
	activeAt      time.Time
}

// Scheduler has the tenants of one node. It is safe for concurrent use.
type Scheduler struct {
	// baselines has, by direction, the time.Duration of a typical request without overload, or 0.
	baselines [quota.DirectionCount]atomic.Int64
	// isOverloaded holds for overloadHoldTime after overloadedAt, the last interval with saturation or a limit.
	isOverloaded atomic.Bool

	mutex                    sync.Mutex
	tenants                  map[tenantKey]*tenant
	adjustedAt, overloadedAt time.Time
	controller               controller
}

// NewScheduler returns a Scheduler for a node with bufferScale times the cores and memory of a small one.
func NewScheduler(bufferScale int) *Scheduler {
	return &Scheduler{tenants: map[tenantKey]*tenant{}, controller: controller{bufferScale: float64(bufferScale)}}
}

// GetRateLimit returns the cost per second that the node admits, or 0 without a limit.
func (s *Scheduler) GetRateLimit(now time.Time) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.adjustIfDue(now)
	return s.controller.rateLimit
}

// IsOverloaded reports whether requests have recently queued, even without a quiet tenant. It takes no lock.
func (s *Scheduler) IsOverloaded() bool { return s.isOverloaded.Load() }

// getBaseline never returns less for reads than for appends, because a read may have to confirm the leadership with a quorum.
func (s *Scheduler) getBaseline(direction quota.Direction) time.Duration {
	return time.Duration(max(s.baselines[quota.Produce].Load(), s.baselines[direction].Load()))
}

func (s *Scheduler) openTenant(key tenantKey) *tenant {
	if s.tenants[key] == nil && len(s.tenants) >= maxTenantCount {
		key.topicName = ""
	}
	if s.tenants[key] == nil {
		s.tenants[key] = &tenant{key: key}
	}
	return s.tenants[key]
}

func (s *Scheduler) adjustIfDue(now time.Time) {
	elapsed := now.Sub(s.adjustedAt)
	if elapsed < Interval {
		return
	}
	s.adjustedAt = now
	observed := s.sumSamples(elapsed, now)
	wasLimiting, isSaturated := s.controller.rateLimit > 0, s.controller.isSaturated(&observed)
	if isSaturated && !wasLimiting {
		s.assignShares(s.controller.costPerSecond*ownTopics.minRateFraction, now)
	}
	if isSaturated || wasLimiting {
		s.sumQuietSamples(&observed)
		s.overloadedAt = now
	}
	s.isOverloaded.Store(now.Sub(s.overloadedAt) < overloadHoldTime)
	s.updateBaselines(&observed, s.controller.isLatencyUsual(&observed, now))
	hasNewCapacity := s.controller.adjustLimit(&observed, now)
	if s.controller.rateLimit > 0 {
		s.assignShares(s.controller.rateLimit, now)
	}
	for _, t := range s.tenants {
		if s.controller.rateLimit == 0 {
			t.isLimited.Store(false)
		} else if hasNewCapacity && t.isHeavy { // lets the requests that have already started finish
			t.bucket.ChargeBytes(t.costPerSecond*min(observed.total.getWeightedLatency(), time.Second).Seconds(), now)
		}
		t.sample, t.hasWaited = sample{}, false
	}
}

// sumSamples also updates the rates, and evicts idle tenants.
func (s *Scheduler) sumSamples(elapsed time.Duration, now time.Time) observation {
	observed := observation{elapsed: elapsed, baseline: s.getBaseline(quota.Produce)}
	weight := 1 - math.Pow(1-rateWeight, float64(elapsed)/float64(Interval))
	maps.DeleteFunc(s.tenants, func(_ tenantKey, t *tenant) bool {
		t.costPerSecond += weight * (t.sample.cost/elapsed.Seconds() - t.costPerSecond)
		observed.byDirection[t.key.direction].add(&t.sample)
		observed.total.add(&t.sample)
		if t.hasWaited = t.isLimited.Load() && (t.hasWaited || t.bucket.GetDelay(t.bucket.GetEnd(), now) > 0); t.hasWaited {
			observed.waitingTenantCount++
		}
		if t.sample.requestCount > 0 || t.hasWaited {
			t.activeAt = now
		}
		if now.Sub(t.activeAt) <= maxIdleTime {
			return false
		}
		t.isLimited.Store(false)
		t.isEvicted.Store(true)
		return true
	})
	return observed
}

// updateBaselines follows a lower latency quickly, and a higher one slowly and only if isUsual.
func (s *Scheduler) updateBaselines(observed *observation, isUsual bool) {
	for direction := range observed.byDirection {
		sum, baseline := &observed.byDirection[direction], float64(s.baselines[direction].Load())
		switch mean := float64(sum.getMeanLatency()); {
		case sum.requestCount == 0:
		case baseline == 0:
			baseline = float64(sum.minLatency)
		case mean < baseline:
			baseline += recentWeight * (mean - baseline)
		case isUsual:
			baseline += usualWeight * (min(mean, maxBaselineStep*baseline) - baseline)
		}
		s.baselines[direction].Store(int64(baseline))
	}
}

func (s *Scheduler) sumQuietSamples(observed *observation) {
	isUserHeavy := map[string]bool{}
	for _, t := range s.tenants {
		if t.isHeavy {
			isUserHeavy[t.key.userName] = true
		}
	}
	for _, t := range s.tenants {
		switch {
		case t.isHeavy:
		case isUserHeavy[t.key.userName]:
			observed.ownTopics.add(&t.sample)
		default:
			observed.otherUsers.add(&t.sample)
		}
	}
}

// assignShares divides totalRate. It limits the heavy tenants if the controller has a limit.
func (s *Scheduler) assignShares(totalRate float64, now time.Time) {
	demandsByUser := map[string][]float64{}
	for _, t := range s.tenants {
		demand := t.costPerSecond
		if t.hasWaited {
			demand = totalRate
		}
		demandsByUser[t.key.userName] = append(demandsByUser[t.key.userName], demand)
	}
	userDemands := make([]float64, 0, len(demandsByUser))
	for _, demands := range demandsByUser {
		userDemands = append(userDemands, sumDemands(demands))
	}
	userShare, shares := computeShare(userDemands, totalRate), make(map[string]float64, len(demandsByUser))
	for userName, demands := range demandsByUser {
		shares[userName] = max(computeShare(demands, userShare), 1)
	}
	for _, t := range s.tenants {
		share := shares[t.key.userName]
		t.isHeavy = t.hasWaited || t.costPerSecond > share/2
		isLimited := t.isHeavy && s.controller.rateLimit > 0
		if wasLimited := t.isLimited.Swap(isLimited); wasLimited {
			t.bucket.SetRate(share, now)
		} else if isLimited {
			t.bucket = ratelimit.NewBucket(share, burstTime, maxWaitTime, now)
		}
	}
}

func sumDemands(demands []float64) (sum float64) {
	for _, demand := range demands {
		sum += demand
	}
	return sum
}

// computeShare returns the max-min fair share of capacity: the limit at which the demands use all of it, or else
// what the highest demand could grow to. It sorts demands.
func computeShare(demands []float64, capacity float64) float64 {
	slices.Sort(demands)
	for len(demands) > 1 && demands[0] < capacity/float64(len(demands)) {
		capacity, demands = capacity-demands[0], demands[1:]
	}
	return capacity / float64(max(len(demands), 1))
}
