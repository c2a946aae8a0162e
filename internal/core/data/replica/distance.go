package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/admission"
)

const (
	// A peer is distant if its last minDistantSampleCount heartbeats all measured at least
	// minDistantRoundTrip. Load lengthens the mean round trip, but hardly the shortest, so
	// a busy cluster keeps its large batches.
	minDistantRoundTrip   = 2 * admission.MaxBatchInterval
	minDistantSampleCount = 5
	// maxHeartbeatGap is the time since a heartbeat, two of its intervals, after which the next one is overdue.
	maxHeartbeatGap = 400 * time.Millisecond
)

// roundTrip is the round trip of a link as of the peer's last heartbeat.
type roundTrip struct {
	duration   time.Duration
	measuredAt time.Time
}

// getOverdueTime returns for how long the peer's next heartbeat has been overdue. The transport closes
// a silent link, so on one that stays up the heartbeat is queued behind a frame that is still arriving.
func (r roundTrip) getOverdueTime(now time.Time) time.Duration {
	return max(now.Sub(r.measuredAt)-maxHeartbeatGap, 0)
}

// getRoundTripTime implements raft.Config.GetRoundTripTime.
func (h *Host) getRoundTripTime(nodeID identity.NodeID) time.Duration {
	p := h.peers[nodeID]
	if p == nil {
		return 0
	}
	return p.roundTrip.duration + p.roundTrip.getOverdueTime(h.config.Loop.Now())
}

// GetMeasuredRoundTripTime returns the latest round trip of the link to any node, or 0 without a link.
func (h *Host) GetMeasuredRoundTripTime(nodeID identity.NodeID) time.Duration {
	return h.config.Health.GetRoundTripTime(nodeID, h.config.Loop.Now())
}

func (p *peer) isDistant() bool { return p.distantSampleCount >= minDistantSampleCount }

func (h *Host) recordRoundTrip(p *peer, roundTripTime time.Duration) {
	wasDistant := p.isDistant()
	if p.distantSampleCount++; roundTripTime < minDistantRoundTrip {
		p.distantSampleCount = 0
	}
	if p.isDistant() != wasDistant {
		h.distanceEpoch++
	}
}

// updateDistance makes a group distant unless it can commit without distant or unhealthy followers.
func (r *replica) updateDistance() {
	r.proposals.distanceEpoch = r.host.distanceEpoch
	r.proposals.flow.SetDistant(!r.group.HasHealthyQuorum(func(nodeID identity.NodeID) bool {
		p := r.host.peers[nodeID]
		return p != nil && !p.isDistant()
	}))
}
