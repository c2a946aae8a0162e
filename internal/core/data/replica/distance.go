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
)

func (p *peer) isDistant() bool { return p.distantSampleCount >= minDistantSampleCount }

func (p *peer) recordRoundTrip(roundTripTime time.Duration) {
	wasDistant := p.isDistant()
	if p.distantSampleCount++; roundTripTime < minDistantRoundTrip {
		p.distantSampleCount = 0
	}
	if p.isDistant() != wasDistant {
		for _, r := range p.replicas {
			r.updateDistance()
		}
	}
}

// updateDistance makes a group distant unless it can commit without distant or unhealthy followers.
func (r *replica) updateDistance() {
	r.proposals.flow.SetDistant(!r.group.HasHealthyQuorum(func(nodeID identity.NodeID) bool {
		p := r.host.peers[nodeID]
		return p != nil && !p.isDistant()
	}))
}
