package clustertime

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// maxAgreementWidth limits the range of an Agreement, and so the error that a wrong
	// clock can cause while the readings of other nodes are missing.
	maxAgreementWidth = 10 * time.Second
	// maxSampleAge is three times the interval of a node's reports.
	maxSampleAge = 15 * time.Second
	// cacheTimePerSample keeps the cost of evaluations per second independent of the node count.
	cacheTimePerSample = time.Millisecond
)

// Agreement bounds the cluster time at the moment of its creation. It is zero if no majority agrees.
type Agreement struct {
	// A majority of the clocks has reached EarliestUnixMillis, and a majority has not passed LatestUnixMillis.
	EarliestUnixMillis int64 `cbor:"1,keyasint,omitempty"`
	LatestUnixMillis   int64 `cbor:"2,keyasint,omitempty"`
	// MaxNodeCount is the size to which the cluster can grow while those clocks remain majorities.
	MaxNodeCount int `cbor:"3,keyasint,omitempty"`
}

// IsZero reports whether no majority agrees.
func (a Agreement) IsZero() bool { return a == Agreement{} }

// sample describes the wall clock of one node.
type sample struct {
	// offset is the node's wall clock minus the local monotonic time since Tally.origin, in milliseconds.
	offset        int64
	receivedAt    time.Time
	wallJumpCount uint64
	// The readings with this offset arrived between these values of Tally.readingCount. Both are 0 if the node sends none.
	firstReading, lastReading uint64
	// The clock had the offset from firstReading to confirmedReading, which is the reading before the last.
	// It may have changed while the last was in transit, but a node takes a reading only after the previous one has arrived.
	confirmedReading uint64
}

// Tally compares the wall clocks of all nodes on the controller leader. Its methods run on the event loop.
type Tally struct {
	clock       *Clock
	listNodeIDs func() []identity.NodeID

	origin             time.Time
	monotonicJumpCount int // of clock, when samples were taken
	samples            map[identity.NodeID]sample
	readingCount       uint64

	cached      Agreement // of offsets
	cachedUntil time.Time
}

// NewTally returns an empty Tally. listNodeIDs returns the members of which a majority must agree.
func NewTally(clock *Clock, listNodeIDs func() []identity.NodeID) *Tally {
	return &Tally{clock: clock, listNodeIDs: listNodeIDs}
}

// readMonotonicTime discards the samples if they are not comparable to its result.
func (t *Tally) readMonotonicTime() time.Time {
	now := t.clock.updateState().monotonic
	if t.samples == nil || t.monotonicJumpCount != t.clock.monotonicJumpCount {
		t.origin, t.cachedUntil, t.monotonicJumpCount = now, now, t.clock.monotonicJumpCount
		t.samples = map[identity.NodeID]sample{}
	}
	return now
}

// AddReading records the Exchange.WallUnixMillis of a member. It is 0 for a node of
// cluster version 1, which then counts toward no majority. If wallJumpCount has changed,
// the clock may have had another offset since the previous reading, even if both are equal.
func (t *Tally) AddReading(nodeID identity.NodeID, wallUnixMillis int64, wallJumpCount uint64) {
	now := t.readMonotonicTime()
	added := sample{receivedAt: now, wallJumpCount: wallJumpCount}
	if wallUnixMillis != 0 {
		t.readingCount++
		added.offset = wallUnixMillis - now.Sub(t.origin).Milliseconds()
		previous := t.samples[nodeID]
		added.firstReading, added.lastReading, added.confirmedReading = t.readingCount, t.readingCount, previous.lastReading
		isContinuous := previous.lastReading != 0 && previous.wallJumpCount == wallJumpCount
		if change := added.offset - previous.offset; isContinuous && max(change, -change) <= MaxSkew.Milliseconds() {
			added.firstReading = previous.firstReading
		}
	}
	t.samples[nodeID] = added
}

// GetAgreement returns the current bounds of the cluster time.
func (t *Tally) GetAgreement() Agreement {
	now := t.readMonotonicTime()
	if !now.Before(t.cachedUntil) {
		maps.DeleteFunc(t.samples, func(_ identity.NodeID, s sample) bool { return now.Sub(s.receivedAt) > maxSampleAge })
		t.cached, t.cachedUntil = t.findAgreement(now), now.Add(time.Duration(len(t.samples))*cacheTimePerSample)
	}
	agreement := t.cached
	if !agreement.IsZero() {
		agreement.EarliestUnixMillis += now.Sub(t.origin).Milliseconds()
		agreement.LatestUnixMillis += now.Sub(t.origin).Milliseconds()
	}
	return agreement
}

// findAgreement lets unconfirmed readings support the leader's agreed time, but not set or change it.
func (t *Tally) findAgreement(now time.Time) Agreement {
	if agreedTime := t.clock.GetAgreedTime(); !agreedTime.IsZero() {
		agreement := t.evaluateSamples(func(s sample) uint64 { return s.lastReading })
		offset := agreedTime.UnixMilli() - now.Sub(t.origin).Milliseconds()
		if max(agreement.EarliestUnixMillis-offset, offset-agreement.LatestUnixMillis) <= MaxSkew.Milliseconds() {
			return agreement
		}
	}
	return t.evaluateSamples(func(s sample) uint64 { return s.confirmedReading })
}

// evaluateSamples assumes that each clock had its offset until getEndReading.
func (t *Tally) evaluateSamples(getEndReading func(sample) uint64) Agreement {
	var samples []sample
	clockCount := 0
	for _, nodeID := range t.listNodeIDs() {
		switch s, hasReported := t.samples[nodeID]; {
		case !hasReported:
			clockCount++
		case s.lastReading != 0:
			clockCount++
			samples = append(samples, s)
		}
	}
	majority := clockCount/2 + 1
	if len(samples) < majority {
		return Agreement{}
	}
	if majority > 1 { // a single reading needs no evidence of simultaneity
		for index, s := range samples {
			samples[index].lastReading = getEndReading(s)
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.offset, b.offset) })
	earliest, latest := samples[len(samples)-majority].offset, samples[majority-1].offset
	supporterCount := min(
		countSimultaneous(samples, func(s sample) bool { return s.offset >= earliest-MaxSkew.Milliseconds() }),
		countSimultaneous(samples, func(s sample) bool { return s.offset <= latest+MaxSkew.Milliseconds() }),
	)
	if supporterCount < majority || latest-earliest > maxAgreementWidth.Milliseconds() {
		return Agreement{}
	}
	return Agreement{
		EarliestUnixMillis: earliest,
		LatestUnixMillis:   latest,
		MaxNodeCount:       t.clock.config.GetCluster().NodeCount + (2*supporterCount - 1 - clockCount),
	}
}

// countSimultaneous returns the largest number of selected clocks that are known to have had
// their offsets at the same time. Readings are seconds apart, so clocks that are wrong one
// after the other would otherwise form a majority.
func countSimultaneous(samples []sample, isSelected func(sample) bool) (maxCount int) {
	var starts, ends []uint64
	for _, s := range samples {
		if isSelected(s) && s.firstReading <= s.lastReading {
			starts, ends = append(starts, s.firstReading), append(ends, s.lastReading)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	for index, start := range starts {
		endedCount, _ := slices.BinarySearch(ends, start)
		maxCount = max(maxCount, index+1-endedCount)
	}
	return maxCount
}
