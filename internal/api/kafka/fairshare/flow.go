package fairshare

import (
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/ratelimit"
	"github.com/churnlog/churnlog/internal/base/quota"
)

const (
	// The cost of a request is in appended bytes. It includes requestCost, and a byte that is read counts
	// 1/fetchDivisor, because it is neither replicated nor written.
	requestCost  = 2 << 10
	fetchDivisor = 4
	// reportInterval keeps most requests of a busy connection off the mutex of the Scheduler.
	reportInterval = Interval / 5
)

// Flow is the requests of one connection in one direction. They belong to the tenant of the last one that has
// finished, because a request must wait before it is read. It is not safe for concurrent use.
type Flow struct {
	scheduler *Scheduler
	key       tenantKey
	// tenant is nil before the first report.
	tenant     *tenant
	unreported sample
	reportedAt time.Time
}

// Ticket is the turn of one request. The zero value does not wait.
type Ticket struct {
	tenant   *tenant
	position ratelimit.Position
	cost     float64
	deadline time.Time
}

// NewFlow returns the Flow of a connection. userName is empty without a login.
func (s *Scheduler) NewFlow(userName string, direction quota.Direction) *Flow {
	return &Flow{scheduler: s, key: tenantKey{userName: userName, direction: direction}}
}

// GetTopicName returns the topic of the flow's tenant.
func (f *Flow) GetTopicName() string { return f.key.topicName }

// IsLimited reports whether a request needs a Ticket. It takes no lock.
func (f *Flow) IsLimited() bool { return f.tenant != nil && f.tenant.isLimited.Load() }

func (f *Flow) getCost(sizeBytes int) float64 {
	if f.key.direction == quota.Fetch {
		sizeBytes /= fetchDivisor
	}
	return float64(requestCost + sizeBytes)
}

// TakeTicket queues a request of about sizeBytes behind those of its tenant.
func (f *Flow) TakeTicket(sizeBytes int, now time.Time) Ticket {
	if !f.IsLimited() {
		return Ticket{}
	}
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	if !f.IsLimited() {
		return Ticket{}
	}
	ticket := Ticket{tenant: f.tenant, position: f.tenant.bucket.GetEnd(), cost: f.getCost(sizeBytes), deadline: now.Add(maxWaitTime)}
	f.tenant.bucket.ChargeBytes(ticket.cost, now)
	return ticket
}

// GetDelay returns when to ask again, or 0 once the request may start.
func (f *Flow) GetDelay(ticket Ticket, now time.Time) time.Duration {
	if ticket.tenant == nil {
		return 0
	}
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	if f.scheduler.adjustIfDue(now); !ticket.tenant.isLimited.Load() || !now.Before(ticket.deadline) {
		return 0
	}
	delay := ticket.tenant.bucket.GetDelay(ticket.position, now)
	ticket.tenant.hasWaited = ticket.tenant.hasWaited || delay > 0
	return min(delay, max(Interval, delay/4)) // the rate changes
}

// CorrectTicket charges the difference between sizeBytes and the estimate for ticket.
func (f *Flow) CorrectTicket(ticket Ticket, sizeBytes int, now time.Time) {
	if ticket.tenant == nil {
		return
	}
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	ticket.tenant.bucket.ChargeBytes(f.getCost(sizeBytes)-ticket.cost, now)
}

// RecordRequest takes a request that has transferred sizeBytes, most of them for topicName. latency excludes its wait for a Ticket and its long poll.
func (f *Flow) RecordRequest(topicName string, sizeBytes int, latency time.Duration, now time.Time) {
	finished := newSample(f.getCost(sizeBytes), latency, f.scheduler.getBaseline(f.key.direction))
	f.unreported.add(&finished)
	if now.Sub(f.reportedAt) < reportInterval {
		return
	}
	s := f.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f.tenant == nil || f.tenant.isEvicted.Load() || topicName != f.key.topicName {
		f.key.topicName = topicName
		f.tenant = s.openTenant(f.key)
	}
	f.tenant.sample.add(&f.unreported)
	f.unreported, f.reportedAt = sample{}, now
	s.adjustIfDue(now)
}
