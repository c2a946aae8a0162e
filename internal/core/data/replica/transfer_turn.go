package replica

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// successorSearchInterval separates the searches of a slow leader that has found no successor.
const successorSearchInterval = time.Second

// transferTurn is the state of a leader in the queue of stall.Balancer.RequestTurn.
type transferTurn struct {
	isRequested, isGranted bool
	nextSearchAt           time.Time
}

func (t *transferTurn) isPostponed(now time.Time) bool {
	return t.isRequested || now.Before(t.nextSearchAt) && t.nextSearchAt.Sub(now) <= successorSearchInterval
}

// pacedTransfer decides when a leader whose leadership is misplaced starts its transfer.
type pacedTransfer struct{ *replica }

// isUrgent reports whether the group cannot wait for the transfers of others.
func (t pacedTransfer) isUrgent() bool {
	self := identity.Member{ReplicaID: t.assignment.ReplicaID, NodeID: t.host.nodeID}
	hasFault := t.host.config.Health.GetLocalState() != health.Healthy && !t.isNodeSlow()
	return hasFault || !ledPartition(t).followsStalls() || t.host.declinesLeadership() || t.space.isLocalDiskFull() ||
		!slices.Contains(t.observed.configuration.Voters, self)
}

// isNodeSlow reports whether the node has one of the states that its load alone can cause.
func (t pacedTransfer) isNodeSlow() bool {
	state := t.host.config.Health.GetLocalState()
	return state == health.Slow || state == health.DiskSlow
}

// wouldOverload reports whether a transfer would only move the slowness of this node to nodeID. All leaders of a
// copyset would then pass from node to node. nodeID must be a peer.
func (t pacedTransfer) wouldOverload(nodeID identity.NodeID) bool {
	return t.isNodeSlow() && !t.mustYield() && !t.isUrgent() && t.host.stalls.SharesBacklog(t.host.peers[nodeID].stallReport)
}

// takeTurn reports whether the transfer may start now. The replica becomes ready at its turn.
func (t pacedTransfer) takeTurn(hasSuccessor bool, now time.Time) bool {
	turn := &t.leadership.turn
	isGranted := turn.isGranted
	turn.isGranted = false
	switch {
	case !hasSuccessor:
		if t.isNodeSlow() {
			turn.nextSearchAt = now.Add(successorSearchInterval)
		}
		return false
	case isGranted || t.isUrgent():
		return true
	default:
		turn.isRequested = !t.host.stalls.RequestTurn(t.useTurn)
		return !turn.isRequested
	}
}

func (t pacedTransfer) useTurn() (isNeeded bool) {
	turn := &t.leadership.turn
	turn.isRequested = false
	if isNeeded = !t.isClosed && t.isTransferDue(t.host.config.Loop.Now()) && !t.chooseSuccessor().IsZero(); isNeeded {
		turn.isGranted = true
		t.markReady()
	}
	return isNeeded
}
