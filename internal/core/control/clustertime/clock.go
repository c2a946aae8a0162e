// Package clustertime provides the time on which a majority of a cluster's wall clocks
// agree. Everything that expires state uses it, so a minority of wrong clocks has no effect.
//
// A node adds a reading of its wall clock to its reports to the controller leader. The leader's
// Tally answers with an Agreement, and the node's Clock advances that on the monotonic clock.
// The package has no timers and sends no messages. journal/cluster-time.md describes the protocol.
package clustertime

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// MaxSkew is the largest difference between two clocks that count as equal.
	MaxSkew = 2 * time.Second
	// CheckInterval is the time between two calls of Clock.Check.
	CheckInterval = time.Second
	// maxCheckGap is the largest advance of a local clock between two checks that is not
	// a jump. A pause of the process cannot be distinguished from a jump.
	maxCheckGap = CheckInterval + MaxSkew
	// maxRoundTrip limits the duration of an exchange, which adds to the error of its result.
	maxRoundTrip = 5 * time.Second
	// Without an agreed time, the delay between exchanges doubles up to that of periodic reports.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// minSupportDelay replaces minRetryDelay on a node that has the time while the leader needs more readings.
	minSupportDelay = 250 * time.Millisecond
	// MaxPendingTime is how long after a start or a jump IsAgreementPending can hold. It covers a controller election.
	MaxPendingTime = 10 * time.Second
)

// Cluster is what a Clock needs from the node's metadata. It is zero without metadata.
type Cluster struct {
	NodeCount int
	// AcceptsUnknownTime means that all replicas can apply a command with the zero time.
	AcceptsUnknownTime bool
}

// Config holds the dependencies of a Clock. They must be safe for concurrent use.
type Config struct {
	Local      sched.MachineClock
	Logger     *slog.Logger
	GetCluster func() Cluster
}

// Clock is one node's copy of the cluster time. Check, GetHealth, StartExchange and
// FinishExchange run on the event loop. The other methods are safe for concurrent use.
type Clock struct {
	config Config
	state  atomic.Pointer[clockState]
	// wallJumpCount increases whenever a reading shows that the wall clock has jumped.
	wallJumpCount atomic.Uint64

	// monotonicJumpCount increases whenever monotonic readings stop being comparable to earlier ones.
	monotonicJumpCount int
	retryDelay         time.Duration // 0 if the last exchange had an agreement and left an agreed time
	hasLoggedSkew      bool
}

// clockState holds simultaneous readings of the three clocks. It is immutable once stored.
type clockState struct {
	monotonic, wall, cluster time.Time
	// maxNodeCount is that of the last Agreement, or 0 if a local clock has jumped since.
	maxNodeCount int
	// resetAt is the monotonic time of the start, or of the last jump.
	resetAt time.Time
}

// NewClock returns a Clock without an agreed time.
func NewClock(config Config) *Clock {
	c, monotonic, wall := &Clock{config: config}, config.Local.Now(), config.Local.GetWallTime()
	c.state.Store(&clockState{monotonic: monotonic, wall: wall, cluster: wall, resetAt: monotonic})
	return c
}

// Now implements sched.Clock with the best estimate of the cluster time, which is the
// local wall clock until the first agreement. Nothing may expire by it.
func (c *Clock) Now() time.Time { return c.readState().cluster }

// GetAgreedTime returns the cluster time, or the zero time while it is unknown.
func (c *Clock) GetAgreedTime() time.Time {
	if state := c.readState(); max(c.config.GetCluster().NodeCount, 1) <= state.maxNodeCount {
		return state.cluster
	}
	return time.Time{}
}

// IsAgreementPending reports whether no agreement has followed a recent start or jump. A decision that must
// not depend on the controller for long can wait while it holds, and then use Now.
func (c *Clock) IsAgreementPending() bool {
	state := c.readState()
	return state.maxNodeCount == 0 && state.monotonic.Sub(state.resetAt) < MaxPendingTime
}

// GetCommandTime returns the time to store in a client's command. That is GetAgreedTime,
// unless the cluster version requires a time in every command.
func (c *Clock) GetCommandTime() time.Time {
	now := c.GetAgreedTime()
	if now.IsZero() && !c.config.GetCluster().AcceptsUnknownTime {
		return c.Now()
	}
	return now
}

// GetSkew returns how far the local wall clock is ahead of Now.
func (c *Clock) GetSkew() time.Duration {
	state := c.readState()
	return state.wall.Sub(state.cluster)
}

// Health describes a Clock to operators.
type Health struct {
	// Skew is the result of GetSkew.
	Skew time.Duration `cbor:"1,keyasint,omitempty"`
	// LacksAgreement means that several seconds of exchanges have produced no agreed time.
	LacksAgreement bool `cbor:"2,keyasint,omitempty"`
}

// GetHealth must be called on the event loop.
func (c *Clock) GetHealth() Health {
	return Health{Skew: c.GetSkew(), LacksAgreement: c.retryDelay == maxRetryDelay && c.GetAgreedTime().IsZero()}
}

// IsSkewed reports whether a result of GetSkew indicates a wrong clock.
func IsSkewed(skew time.Duration) bool { return skew.Abs() > MaxSkew }

// readState advances the stored state to the present. A jump of the wall clock also ends the
// agreement, because it is the only evidence of a suspend, during which the monotonic clock stops.
func (c *Clock) readState() clockState {
	last := c.state.Load()
	state := clockState{monotonic: c.config.Local.Now(), wall: c.config.Local.GetWallTime()}
	elapsed := state.monotonic.Sub(last.monotonic)
	state.cluster, state.resetAt = last.cluster.Add(elapsed), state.monotonic
	if IsSkewed(state.wall.Sub(last.wall.Add(elapsed))) {
		c.wallJumpCount.Add(1)
	} else if !isJump(elapsed) {
		state.maxNodeCount, state.resetAt = last.maxNodeCount, last.resetAt
	}
	return state
}

func isJump(sinceLastCheck time.Duration) bool {
	return sinceLastCheck < 0 || sinceLastCheck > maxCheckGap
}

func (c *Clock) updateState() clockState {
	state := c.readState()
	if c.config.GetCluster().NodeCount == 0 {
		state.resetAt = state.monotonic // exchanges begin only once the node has joined
	}
	if last := c.state.Swap(&state); isJump(state.monotonic.Sub(last.monotonic)) {
		c.monotonicJumpCount++
	}
	return state
}

// Check keeps the agreed time valid unless a local clock has jumped, and reports whether
// an exchange should start before the next periodic one.
func (c *Clock) Check() (needsExchange bool) {
	c.updateState()
	c.logSkewChange()
	return c.retryDelay == 0 && c.GetAgreedTime().IsZero()
}

func (c *Clock) logSkewChange() {
	skew := c.GetSkew()
	switch {
	case IsSkewed(skew) && !c.hasLoggedSkew:
		c.config.Logger.Warn("the clock of this machine differs from the cluster time", "skew", skew.Round(time.Second))
	case !IsSkewed(skew) && c.hasLoggedSkew:
		c.config.Logger.Info("the clock of this machine matches the cluster time again")
	}
	c.hasLoggedSkew = IsSkewed(skew)
}

// Exchange is one round trip to the controller leader.
type Exchange struct {
	// WallUnixMillis and WallJumpCount are the reading for Tally.AddReading.
	WallUnixMillis     int64
	WallJumpCount      uint64
	startTime          time.Time
	monotonicJumpCount int
}

// StartExchange reads the local clocks for a request that is sent at once.
func (c *Clock) StartExchange() Exchange {
	state := c.updateState()
	return Exchange{
		WallUnixMillis: state.wall.UnixMilli(), WallJumpCount: c.wallJumpCount.Load(),
		startTime: state.monotonic, monotonicJumpCount: c.monotonicJumpCount,
	}
}

// FinishExchange applies a response, and returns the delay after which to repeat the exchange, or 0.
// agreement is nil if a node of cluster version 1 has answered or relayed the request.
func (c *Clock) FinishExchange(exchange Exchange, agreement *Agreement) (retryDelay time.Duration) {
	c.applyAgreement(exchange, agreement)
	hasTime, minDelay := !c.GetAgreedTime().IsZero(), minRetryDelay
	if hasTime {
		minDelay = minSupportDelay
	}
	if hasTime && (agreement == nil || !agreement.IsZero()) {
		c.retryDelay = 0
	} else if c.retryDelay = min(max(2*c.retryDelay, minDelay), maxRetryDelay); c.retryDelay < maxRetryDelay {
		return c.retryDelay
	}
	return 0
}

// applyAgreement makes the smallest correction that is consistent with agreement. If that
// is nil, the local wall clock is the only source.
func (c *Clock) applyAgreement(exchange Exchange, agreement *Agreement) {
	state := c.updateState()
	switch roundTrip := state.monotonic.Sub(exchange.startTime); {
	case agreement == nil:
		state.cluster, state.maxNodeCount = state.wall, c.config.GetCluster().NodeCount
	case agreement.IsZero() || roundTrip > maxRoundTrip || exchange.monotonicJumpCount != c.monotonicJumpCount:
		return
	default:
		earliest, latest := time.UnixMilli(agreement.EarliestUnixMillis), time.UnixMilli(agreement.LatestUnixMillis).Add(roundTrip)
		if state.cluster.Before(earliest) {
			state.cluster = earliest
		} else if state.cluster.After(latest) {
			state.cluster = latest
		}
		state.maxNodeCount = agreement.MaxNodeCount
	}
	c.state.Store(&state)
}
