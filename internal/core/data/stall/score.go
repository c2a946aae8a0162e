// Package stall moves the leadership of busy partitions off a machine that does not run its node in time,
// as when a host withholds its cores. A quorum hides such a follower, but not such a leader.
//
// Each node measures its own stalls and announces them in its heartbeats. A leader compares itself with
// its followers and needs no controller, so it acts within about a second. journal/stalled-leaders.md has the measurements.
package stall

import (
	"math"
	"time"
)

const (
	// toleratedLateness is within the length of a busy loop's pass, and no stall.
	toleratedLateness = 2 * time.Millisecond
	// maxCountedLateness keeps a single pause, which predicts no further one, from moving a leader.
	maxCountedLateness = 40 * time.Millisecond

	recentTimeConstant    = 2 * time.Second
	sustainedTimeConstant = 15 * time.Second

	// A leader hands over once one of its means exceeds handoverRatio times the cost of a follower by the margin
	// of that mean. The margins equal about three and six of the longest stalls, so chance rarely exceeds them.
	handoverRatio   = 2.5
	recentMargin    = 0.05
	sustainedMargin = 0.015
	// Two costs are similar within similarRatio and similarMargin, well below the limits of a handover.
	similarRatio  = 1.5
	similarMargin = 0.005
)

// Score has two exponentially weighted means of the fraction of time for which a node was stalled.
type Score struct {
	Recent    float32 `cbor:"1,keyasint,omitempty"`
	Sustained float32 `cbor:"2,keyasint,omitempty"`
}

// addSample takes an interval that ended with a stall of lateness.
func (s *Score) addSample(interval, lateness time.Duration) {
	stalledSeconds := min(max(lateness-toleratedLateness, 0), maxCountedLateness).Seconds()
	update := func(mean float32, timeConstant time.Duration) float32 {
		return float32(float64(mean)*math.Exp(-max(interval, 0).Seconds()/timeConstant.Seconds()) + stalledSeconds/timeConstant.Seconds())
	}
	s.Recent, s.Sustained = update(s.Recent, recentTimeConstant), update(s.Sustained, sustainedTimeConstant)
}

// getCost rises with the first stalls, and falls only long after the last.
func (s Score) getCost() float32 { return max(s.Recent, s.Sustained) }

func (s Score) justifiesHandover(successor Score) bool {
	limit := handoverRatio * successor.getCost()
	return s.Recent > limit+recentMargin || s.Sustained > limit+sustainedMargin
}

func (s Score) isSimilarOrBetter(other Score) bool {
	return s.getCost() <= similarRatio*other.getCost()+similarMargin
}
