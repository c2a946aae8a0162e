package lineage

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// oldCopyHoldTime lets the other copies of a drill dial in before the first is accepted.
	oldCopyHoldTime = 3 * time.Second
	// oldCopyTimeout is how long after its last handshake a copy still counts.
	oldCopyTimeout = 10 * time.Second
)

// ErrCopiedMajority marks one of several old copies that would take over the cluster of a node.
var ErrCopiedMajority = errcode.NewRetryable("copied_majority", "old copies of a majority of the controller group run on new addresses; "+
	"for a drill, remove the refusing node from their --join; if their originals are lost for good, restart the refusing node")

// oldCopies recognizes a drill that dials its original cluster. Its nodes have new addresses, and
// disks that precede the last process that this node has met. A restore of a minority has those too.
type oldCopies map[identity.NodeID]*voterRecord

// voterRecord belongs to a voter of the controller group.
type voterRecord struct {
	// original is the last process that was no old copy.
	original transport.Process
	// copySeenAt and copyLastSeenAt span the recent handshakes of old copies.
	copySeenAt, copyLastSeenAt time.Time
	// acceptedBootID is the last old copy that has passed the hold.
	acceptedBootID identity.BootID
}

func (r *voterRecord) isOldCopy(peer transport.Process) bool {
	disk, original := peer.Lineage, r.original.Lineage
	precedesOriginal := disk.WALEnd < original.WALEnd || disk.PreviousBootID == original.PreviousBootID
	return disk.PreviousBootID != 0 && disk.ID != original.ID && peer.PeerAddress != r.original.PeerAddress && precedesOriginal
}

// checkPeer refuses old copies while they are a majority, whether or not their originals run.
// linkedID is the lineage to which the node of peer has a link, or 0.
func (c oldCopies) checkPeer(view *metadata.View, peer transport.Process, linkedID identity.LineageID, now time.Time) error {
	group, _ := view.GetGroup(identity.ControllerGroupID)
	isVoter := func(nodeID identity.NodeID) bool {
		return slices.ContainsFunc(group.Voters, func(voter identity.Member) bool { return voter.NodeID == nodeID })
	}
	maps.DeleteFunc(c, func(nodeID identity.NodeID, _ *voterRecord) bool { return !isVoter(nodeID) })
	if !isVoter(peer.NodeID) {
		return nil
	}
	node, _ := view.GetNode(peer.NodeID)
	record := c[peer.NodeID]
	if record == nil || node.GetLineageID() == peer.Lineage.ID || !record.isOldCopy(peer) {
		if linkedID == 0 || linkedID == peer.Lineage.ID { // the transport refuses any other as a duplicate
			c[peer.NodeID] = &voterRecord{original: peer}
		}
		return nil
	}
	if now.Sub(record.copyLastSeenAt) > oldCopyTimeout {
		record.copySeenAt = now
	}
	record.copyLastSeenAt = now
	copyCount := 0
	for _, other := range c {
		if now.Sub(other.copyLastSeenAt) <= oldCopyTimeout {
			copyCount++
		}
	}
	switch {
	case copyCount > len(group.Voters)/2:
		return ErrCopiedMajority
	case peer.BootID != record.acceptedBootID && now.Sub(record.copySeenAt) < oldCopyHoldTime:
		return errMayBeCopy
	default:
		record.acceptedBootID = peer.BootID
		return nil
	}
}
