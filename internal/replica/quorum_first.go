package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/raft"
)

// responseTimeSampleCount is the time constant of a responseTimer's moving average.
const responseTimeSampleCount = 8

// responseTimer estimates how quickly a peer acknowledges the entries that are sent to it at once.
type responseTimer struct {
	// sentAt is when the oldest unacknowledged one was sent, or zero.
	sentAt  time.Time
	average time.Duration
}

func (t *responseTimer) recordResponse(now time.Time) {
	if !t.sentAt.IsZero() {
		t.average += (now.Sub(t.sentAt) - t.average) / responseTimeSampleCount
		t.sentAt = time.Time{}
	}
}

// estimateDelay grows while the peer is silent, so that another one replaces it.
func (t *responseTimer) estimateDelay(now time.Time) time.Duration {
	if t.sentAt.IsZero() {
		return t.average
	}
	return max(t.average, now.Sub(t.sentAt))
}

// deferSlowFollower makes the entries for a follower outside the fastest quorum deferrable.
func (r *replica) deferSlowFollower(message *raft.Message, now time.Time) {
	p := r.host.peers[message.To.NodeID]
	if len(message.Entries) == 0 || p == nil {
		return
	}
	message.IsDeferrable = r.group.HasHealthyQuorum(func(nodeID identity.NodeID) bool {
		other := r.host.peers[nodeID]
		return other != nil && other.estimateDelay(now) < p.estimateDelay(now)
	})
	if !message.IsDeferrable && p.sentAt.IsZero() {
		p.sentAt = now
	}
}

// decayResponseTimes gives slow peers another attempt.
func (h *Host) decayResponseTimes() {
	for _, p := range h.peers {
		p.average -= p.average / responseTimeSampleCount
	}
}
