package stall

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// probeInterval is the period of the timer whose lateness reveals stalls. It runs only from
	// minEntriesPerSecond, so an idle node gets no further wake-up.
	probeInterval       = 10 * time.Millisecond
	minEntriesPerSecond = 50
	// Leaders are reviewed at most once per reviewInterval, which hands over at most maxHandoversPerReview.
	reviewInterval        = 200 * time.Millisecond
	maxHandoversPerReview = 16
	// After maxHandoverBurst, a node hands over handoversPerSecond. Each change costs every node and client some work.
	maxHandoverBurst   = 256
	handoversPerSecond = 8
	// Above maxBusyFraction of its loop, a node causes its own stalls, and its partitions would cause them on any
	// other. It hands them over only for a backlog. Above maxAcceptingBusyFraction it has no capacity for more.
	maxBusyFraction          = 0.75
	maxAcceptingBusyFraction = 0.5
)

// Report is what a node that measures its stalls announces to its peers.
type Report struct {
	Score Score `cbor:"1,keyasint"`
	// LedBytesPerSecond is the append rate of the groups that the node leads.
	LedBytesPerSecond int64 `cbor:"2,keyasint,omitempty"`
	// AcceptsHandovers means that it has capacity for the partitions of stalled leaders.
	AcceptsHandovers bool  `cbor:"3,keyasint,omitempty"`
	Delay            Delay `cbor:"4,keyasint,omitzero"`
	// AcceptsBacklog means that it takes partitions from a leader with a much longer Delay, however busy it is.
	AcceptsBacklog bool `cbor:"5,keyasint,omitempty"`

	// These are of the receiving node at the arrival. Comparing values of one age keeps stalls that begin on all nodes at once from favoring any.
	receiverScore Score
	receiverDelay Delay
}

// EstimateDelay returns the mean time that stalls add to a round trip to the node. r may be nil.
func (r *Report) EstimateDelay() time.Duration {
	if r == nil {
		return 0
	}
	return time.Duration(r.Score.getCost() * float32(maxCountedLateness))
}

// Policy is what the cluster's metadata allows a node. With the zero value, leadership only follows placement.
type Policy struct {
	// IsEnabled lets the node hand over leaderships for its stalls, and keep them for those of others.
	IsEnabled bool
	// AcceptsHandovers is false while the node has other work, such as a refill.
	AcceptsHandovers bool
}

// Successor is a follower that could take the leadership now.
type Successor struct {
	// Report is that of its node. The Balancer adds the rate of each partition that it hands over.
	Report      *Report
	IsPreferred bool
	// StartTransfer reports whether the transfer has started.
	StartTransfer func() bool
}

// Partition is one with appends that the node has recently led.
type Partition interface {
	GetGroupID() identity.GroupID
	GetBytesPerSecond() int64
	// ListSuccessors returns none unless the node may hand the partition over now.
	ListSuccessors() []Successor
}

// Config holds the dependencies of a Balancer.
type Config struct {
	Loop      sched.Queue
	GetPolicy func() Policy
	// GetBusyTime returns how long Loop has worked.
	GetBusyTime func() time.Duration
	// PeerReports yields the last Report of each peer, or nil, in any order.
	PeerReports iter.Seq[*Report]
}

// Balancer measures the stalls of one node, and hands over its partitions. Its methods must be called on Config.Loop.
type Balancer struct {
	config   Config
	probe    *sched.Trigger
	pacer    *pacer
	isExempt func(identity.GroupID) bool

	// isMeasuring means that probe is due at probedAt plus probeInterval.
	isMeasuring          bool
	probedAt, reviewedAt time.Time
	score                Score
	delay                delayMeter
	isStalling           atomic.Bool

	// These are as of the last RecordActivity.
	activityAt        time.Time
	entryCount        uint64
	busyTime          time.Duration
	busyFraction      float64
	partitions        []Partition
	ledBytesPerSecond int64
	policy            Policy

	// recentHandoverCount falls by handoversPerSecond.
	handoverCount       uint64
	recentHandoverCount int
}

// NewBalancer returns a Balancer that is idle until RecordActivity shows traffic.
func NewBalancer(config Config) *Balancer {
	b := &Balancer{config: config, isExempt: func(identity.GroupID) bool { return false }, activityAt: config.Loop.Now(), probedAt: config.Loop.Now()}
	b.probe, b.pacer = sched.NewTrigger(config.Loop, b.runProbe), newPacer(config.Loop)
	return b
}

// SetExemption makes the node keep the partitions for which isExempt returns true, despite its stalls.
func (b *Balancer) SetExemption(isExempt func(identity.GroupID) bool) { b.isExempt = isExempt }

// Close stops the measurement, and grants no further turn.
func (b *Balancer) Close() {
	b.probe.Stop()
	b.pacer.step.Stop()
}

// RequestTurn reports whether a leader transfer that is not urgent may start now. Otherwise it
// calls useTurn once, in a later task. That reports whether the transfer still needs its turn.
func (b *Balancer) RequestTurn(useTurn func() bool) (hasTurn bool) {
	return b.pacer.requestTurn(useTurn)
}

// RecordActivity is called once a second with the total of applied entries and the led partitions, of which it takes ownership.
func (b *Balancer) RecordActivity(entryCount uint64, partitions []Partition, now time.Time) {
	elapsed, wasMeasuring := now.Sub(b.activityAt), b.isMeasuring
	if elapsed <= 0 {
		b.activityAt = now
		return
	}
	minRate := float64(minEntriesPerSecond)
	if wasMeasuring {
		minRate /= 2
	}
	b.isMeasuring = float64(entryCount-b.entryCount) >= minRate*elapsed.Seconds()
	b.activityAt, b.entryCount, b.partitions, b.ledBytesPerSecond = now, entryCount, partitions, 0
	for _, partition := range partitions {
		b.ledBytesPerSecond += partition.GetBytesPerSecond()
	}
	b.recentHandoverCount = max(b.recentHandoverCount-handoversPerSecond, 0)
	defer func() { b.pacer.setLoad(b.isMeasuring, b.busyFraction) }()
	if !b.isMeasuring {
		return
	}
	previousBusyTime := b.busyTime
	b.policy, b.busyTime, b.busyFraction = b.config.GetPolicy(), b.config.GetBusyTime(), 0
	if wasMeasuring {
		b.busyFraction = (b.busyTime - previousBusyTime).Seconds() / elapsed.Seconds()
		return
	}
	b.score.addSample(now.Sub(b.probedAt), 0)
	b.delay = delayMeter{}
	b.probedAt = now
	b.probe.ScheduleAfter(probeInterval)
}

func (b *Balancer) runProbe() {
	if !b.isMeasuring {
		b.isStalling.Store(false)
		return
	}
	now := b.config.Loop.Now()
	interval := now.Sub(b.probedAt)
	b.score.addSample(interval, interval-probeInterval)
	b.delay.addSample(interval, interval-probeInterval)
	b.isStalling.Store(b.score.justifiesHandover(Score{}) || b.delay.Peak >= minBacklogDelay)
	b.probedAt = now
	b.probe.ScheduleAfter(probeInterval)
	if now.Sub(b.reviewedAt).Abs() < reviewInterval || !b.policy.IsEnabled {
		return
	}
	switch maxBacklogCount := maxHandoverBurst + len(b.partitions); {
	case b.isActive() && b.score.justifiesHandover(Score{}) && b.recentHandoverCount < maxHandoverBurst && b.hasBetterPeer((*Report).stallsLess):
		b.reviewedAt = now
		b.handOverPartitions((*Report).stallsLess, math.MaxInt64, min(maxHandoversPerReview, maxHandoverBurst-b.recentHandoverCount))
	case b.delay.Recent > minBacklogDelay && b.recentHandoverCount < maxBacklogCount && b.hasBetterPeer((*Report).relievesBacklog):
		b.reviewedAt = now
		stepCount := max(transfersPerStep, len(b.partitions)/backlogReviewCount)
		b.handOverPartitions((*Report).relievesBacklog, max(b.ledBytesPerSecond/minSpreadCount, minHotBytesPerSecond), min(stepCount, maxBacklogCount-b.recentHandoverCount))
	}
}

// IsStalling reports whether the node would hand its partitions to one without stalls. It is safe for concurrent use.
func (b *Balancer) IsStalling() bool { return b.isStalling.Load() }

func (b *Balancer) isActive() bool { return b.isEnabled() && b.busyFraction <= maxBusyFraction }

func (b *Balancer) isEnabled() bool { return b.isMeasuring && b.policy.IsEnabled }

func (b *Balancer) hasBetterPeer(isBetter func(*Report) bool) bool {
	for report := range b.config.PeerReports {
		if isBetter(report) {
			return true
		}
	}
	return false
}

// handOverPartitions starts with the busiest of those with at most maxBytesPerSecond, and ends after maxCount.
func (b *Balancer) handOverPartitions(isBetter func(*Report) bool, maxBytesPerSecond int64, maxCount int) {
	slices.SortStableFunc(b.partitions, func(left, right Partition) int {
		return cmp.Compare(right.GetBytesPerSecond(), left.GetBytesPerSecond())
	})
	for _, partition := range b.partitions {
		if partition.GetBytesPerSecond() > maxBytesPerSecond {
			continue
		}
		if successor := chooseSuccessor(partition.ListSuccessors(), isBetter); successor != nil && !b.isExempt(partition.GetGroupID()) && successor.StartTransfer() {
			successor.Report.LedBytesPerSecond += partition.GetBytesPerSecond()
			b.handoverCount++
			b.recentHandoverCount++
			if maxCount--; maxCount == 0 {
				return
			}
		}
	}
}

// chooseSuccessor returns nil unless isBetter holds for one. Of those that are similar to the best,
// it returns the preferred leader, which saves a later transfer, or else the one that leads the least traffic.
func chooseSuccessor(successors []Successor, isBetter func(*Report) bool) *Successor {
	successors = slices.DeleteFunc(successors, func(s Successor) bool { return !isBetter(s.Report) })
	if len(successors) == 0 {
		return nil
	}
	best := slices.MinFunc(successors, func(left, right Successor) int {
		return cmp.Compare(left.Report.Score.getCost(), right.Report.Score.getCost())
	}).Report.Score
	var chosen *Successor
	for index := range successors {
		switch s := &successors[index]; {
		case !s.Report.Score.isSimilarOrBetter(best):
		case s.IsPreferred:
			return s
		case chosen == nil || s.Report.LedBytesPerSecond < chosen.Report.LedBytesPerSecond:
			chosen = s
		}
	}
	return chosen
}

// stallsLess and relievesBacklog report whether the node of r, which may be nil, would be a much better leader than the receiver.
func (r *Report) stallsLess() bool {
	return r != nil && r.AcceptsHandovers && r.receiverScore.justifiesHandover(r.Score)
}

func (r *Report) relievesBacklog() bool {
	return r != nil && r.AcceptsBacklog && r.receiverDelay.justifiesHandover(r.Delay)
}

// AvoidsLeader reports whether this node should keep a partition although placement prefers the node of report, which may be nil.
func (b *Balancer) AvoidsLeader(report *Report) bool {
	return report != nil && (b.isActive() && !report.Score.isSimilarOrBetter(b.score) || b.isEnabled() && b.delay.avoidsLeader(report.Delay))
}

// SharesBacklog reports whether load has made this node slow, and would only make the node of report, which may be nil, slower.
func (b *Balancer) SharesBacklog(report *Report) bool {
	return report != nil && b.isEnabled() && b.delay.sharesBacklog(report.Delay)
}

// ReceiveReport prepares the report of a peer, which may be nil, for its use by this node, and returns it.
func (b *Balancer) ReceiveReport(report *Report) *Report {
	if report != nil {
		report.receiverScore, report.receiverDelay = b.score, b.delay.Delay
	}
	return report
}

// BuildReport returns nil while the node does not measure its stalls.
func (b *Balancer) BuildReport() *Report {
	if !b.isMeasuring {
		return nil
	}
	accepts := b.policy.IsEnabled && b.policy.AcceptsHandovers
	report := &Report{
		Score: b.score, LedBytesPerSecond: b.ledBytesPerSecond,
		AcceptsHandovers: accepts && b.busyFraction <= maxAcceptingBusyFraction, AcceptsBacklog: accepts,
	}
	if b.delay.Peak >= minReportedDelay {
		report.Delay = b.delay.Delay
	}
	return report
}

// Stats describes a Balancer.
type Stats struct {
	// StalledFraction is the recent mean of Score, or 0 while the node does not measure it.
	StalledFraction float64
	HandoverCount   uint64
}

// GetStats returns the current values.
func (b *Balancer) GetStats() Stats {
	stats := Stats{HandoverCount: b.handoverCount}
	if b.isMeasuring {
		stats.StalledFraction = float64(b.score.Recent)
	}
	return stats
}
