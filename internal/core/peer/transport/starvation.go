package transport

import (
	"math/bits"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// A process is starved while minLateTickCount of its last 32 ticks were late by a whole interval.
	// Half of that keeps it starved. A single pause of any length is one late tick.
	minLateTickCount = 4
	// starvedTimeoutFactor multiplies the timeouts whose expiry causes a dial.
	starvedTimeoutFactor = 5
	// A starved process may dial once per ticksPerDial ticks, and once more for each peersPerDial retained peers.
	// Ticks become rarer with the CPU time that it gets, and so do its dials.
	ticksPerDial = 3
	peersPerDial = 16
	maxDialBurst = 3
)

// starvation detects that the process gets too little CPU time, and then rations its dials. Each costs
// both ends a TLS handshake, so redialing would sustain an overload after its cause has ended.
type starvation struct {
	nextTickAt time.Time
	lateTicks  uint32 // one bit per tick
	dialCredit float64
}

func (s *starvation) recordTick(now time.Time, interval time.Duration, retainedPeerCount int) {
	minLateness := interval
	if s.isStarved() {
		minLateness /= 2
	}
	if s.lateTicks <<= 1; !s.nextTickAt.IsZero() && now.Sub(s.nextTickAt) >= minLateness {
		s.lateTicks |= 1
	}
	s.nextTickAt = now.Add(sched.GetAlignedDelay(now, interval))
	gain := float64(1+retainedPeerCount/peersPerDial) / ticksPerDial
	s.dialCredit = min(s.dialCredit+gain, maxDialBurst+gain)
}

func (s *starvation) isStarved() bool { return bits.OnesCount32(s.lateTicks) >= minLateTickCount }

// takeDial reports whether the process may dial now.
func (s *starvation) takeDial() bool {
	if !s.isStarved() {
		return true
	}
	if s.dialCredit < 1 {
		return false
	}
	s.dialCredit--
	return true
}

// IsStarved reports whether the event loop has repeatedly been late. A missing answer then says little about a peer.
func (t *Transport) IsStarved() bool { return t.starvation.isStarved() }

// ScaleTimeout returns timeout, or a multiple of it while the process IsStarved.
func (t *Transport) ScaleTimeout(timeout time.Duration) time.Duration {
	if t.IsStarved() {
		return starvedTimeoutFactor * timeout
	}
	return timeout
}

func (t *Transport) tick() {
	retainedPeerCount := 0
	for _, p := range t.peerList {
		retainedPeerCount += min(p.retainCount, 1)
	}
	wasStarved := t.IsStarved()
	if t.starvation.recordTick(t.config.Loop.Now(), t.config.HeartbeatInterval, retainedPeerCount); t.IsStarved() && !wasStarved {
		t.config.Logger.Warn("the process gets too little CPU time: dialing less and waiting longer for peers")
	}
	t.visitPeers((*peer).tick)
}
