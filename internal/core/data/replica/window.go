package replica

import (
	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// maxWindowBytes is the size of a node's uncommitted proposals from which further ones wait.
	maxWindowBytes = 4 << 20
	// maxExemptBytes is roughly what each group may have uncommitted outside the window, so
	// that small appends do not wait behind large ones.
	maxExemptBytes = 64 << 10
)

// proposalWindow keeps the excess of an overload out of the logs. There it would be copied
// to every follower and displace the tail, so that the slightest lag needed a catch-up.
// journal/breadth.md has the measurements.
type proposalWindow struct {
	// chargedBytes is the size of the unfinished proposals that were charged in this epoch.
	chargedBytes int
	epoch        uint64
	// isPaused means that the disk lagged when the current iteration began.
	isPaused bool
	// waiting lists the replicas whose proposals.awaitsWindow is set, in arrival order.
	waiting deque.Deque[*replica]
	// admitted is the replica that has just left waiting, or nil.
	admitted *replica
}

// windowCharge is a proposal's share of the window. The zero value is none.
type windowCharge struct {
	sizeBytes int
	epoch     uint64
}

// chargeProposal reports whether r may append proposal now. If not, r waits for admitNext.
func (w *proposalWindow) chargeProposal(r *replica, proposal *Proposal) bool {
	queue, sizeBytes := &r.proposals, len(proposal.Command)
	switch {
	case (queue.appended.Len()+1)*sizeBytes <= maxExemptBytes, r.assignment.Kind != statemachine.KindPartition:
		return true
	case w.hasSpace() && (w.waiting.Len() == 0 || w.admitted == r):
		w.chargedBytes += sizeBytes
		proposal.charge = windowCharge{sizeBytes: sizeBytes, epoch: w.epoch}
		return true
	case !queue.awaitsWindow:
		queue.awaitsWindow = true
		w.waiting.PushBack(r)
	}
	return false
}

func (w *proposalWindow) hasSpace() bool { return w.chargedBytes < maxWindowBytes && !w.isPaused }

func (w *proposalWindow) releaseCharge(proposal *Proposal) {
	if proposal.charge.epoch == w.epoch {
		w.chargedBytes -= proposal.charge.sizeBytes
	}
	proposal.charge = windowCharge{}
}

// admitNext makes the first waiting replica ready if the window has space, and reports whether it did.
func (w *proposalWindow) admitNext() bool {
	w.admitted = nil
	if w.waiting.Len() == 0 || !w.hasSpace() {
		return false
	}
	w.admitted = w.waiting.PopFront()
	w.admitted.proposals.awaitsWindow = false
	w.admitted.markReady()
	return true
}

// startEpoch runs once per maintenanceInterval. It cancels all charges, so that groups
// without a quorum do not block the others.
func (w *proposalWindow) startEpoch() {
	w.chargedBytes = 0
	w.epoch++
}
