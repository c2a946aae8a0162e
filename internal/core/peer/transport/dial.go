package transport

import (
	"errors"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/version"
)

const (
	minDialBackoff = 10 * time.Millisecond
	maxDialBackoff = 500 * time.Millisecond
	// redialInterval is how long an attempt may be unanswered before another starts.
	redialInterval = time.Second
)

var incompatibilities = []error{
	version.ErrUnsupported, ErrClusterMismatch, ErrHistoryMismatch, ErrCopiedCluster, ErrLineageSuperseded, ErrDuplicateNode,
}

// requestLink starts an attempt soon, unless there is one or the peer is up.
func (p *peer) requestLink() {
	switch {
	case p.link != nil:
	case len(p.candidates) > 0:
		p.redial.ScheduleAfter(redialInterval)
	default:
		p.redial.ScheduleAfter(min(p.dialBackoff, minDialBackoff))
	}
}

// dialLink starts one attempt. At most two are unanswered at a time. The oldest
// keeps its full handshake timeout, so that a slow path connects. The newest is
// replaced, so that a path that was losing packets is used soon after it recovers.
// A starved process has one attempt per peer.
func (p *peer) dialLink() {
	t := p.transport
	if p.link != nil || !p.isNeeded() || t.nodeID == 0 {
		return
	}
	p.dialedAddress = t.directory.GetPeerAddress(p.nodeID)
	if p.dialedAddress == "" {
		p.handleDialFailure(errNoAddress)
		return
	}
	if t.IsStarved() && len(p.candidates) > 0 || !t.starvation.takeDial() {
		p.redial.ScheduleAfter(redialInterval/2 + time.Duration(t.config.Random.Int64N(int64(redialInterval))))
		return
	}
	p.discardUnansweredDials(1)
	p.attachLink(t.dialConnection(p.dialedAddress, purposeLink, p.nodeID))
	p.redial.ScheduleAfter(redialInterval)
}

// discardUnansweredDials closes all but the oldest keepCount unanswered attempts.
func (p *peer) discardUnansweredDials(keepCount int) {
	for _, candidate := range slices.Clone(p.candidates) {
		switch {
		case candidate.isIdentified:
		case keepCount > 0:
			keepCount--
		default:
			candidate.discard()
		}
	}
}

func (p *peer) hasIdentifiedCandidate() bool {
	return slices.ContainsFunc(p.candidates, func(candidate *link) bool { return candidate.isIdentified })
}

// handleDialFailure follows the end of a connection that never became the link.
func (p *peer) handleDialFailure(err error) {
	if p.link != nil {
		return
	}
	// These need an operator. The backoff limits the warnings to a few per outage.
	if p.dialBackoff < maxDialBackoff && slices.ContainsFunc(incompatibilities, func(target error) bool { return errors.Is(err, target) }) {
		p.transport.config.Logger.Warn("peer is incompatible",
			"peer_node_id", p.nodeID, "address", p.dialedAddress, "error", err)
	}
	if len(p.candidates) == 0 {
		p.failCalls(err)
	}
	p.scheduleRedial()
}

// scheduleRedial doubles the backoff and dials after 50% to 100% of it.
func (p *peer) scheduleRedial() {
	p.dialBackoff = min(max(2*p.dialBackoff, minDialBackoff), maxDialBackoff)
	jitter := time.Duration(p.transport.config.Random.Int64N(int64(p.dialBackoff / 2)))
	p.redial.ScheduleAfter(p.dialBackoff - jitter)
}
