package lineage

import (
	"errors"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// ErrOutdatedAcceptor marks a dialed process that is accepted only if it dials in.
var ErrOutdatedAcceptor = errors.New("the peer is an old backup or belongs to the original of this cluster; " +
	"if it is a backup, restart it with the address of this node in --join")

var (
	errMayBeCopy = fmt.Errorf("the data directory may be a copy of a running node: %w", errcode.ErrUnavailable)
	// errLineageUnknown is routine for a moment after a commit, and lasts between two histories.
	errLineageUnknown = errcode.NewRetryable("lineage_unknown", "the cluster of this node has not committed the lineage of its peer")
)

// checkHistory refuses a peer that is superseded in view, or that belongs to another history.
func checkHistory(view *metadata.View, peer transport.Process, hasContact bool) error {
	node, exists := view.GetNode(peer.NodeID)
	commit := peer.Lineage.Commit
	var reason error
	switch {
	case view.ExcludesLineageCommit(commit):
		reason = transport.ErrCopiedCluster
	case exists && node.GetLineageID() == peer.Lineage.ID:
		return nil
	case commit.ViewVersion > view.Version && hasContact:
		reason = errLineageUnknown // a commit of this history arrives without the peer
	case commit.ViewVersion <= view.Version && exists && peer.Lineage.IsCommitted:
		reason = transport.ErrLineageSuperseded
	default:
		return nil
	}
	return describeRefusal(peer, reason)
}

// checkAcceptor refuses a dialed process that has missed a lineage of its own node, unless it is
// at the knownAddress of that node. To a copied cluster, an original that reboots looks like
// such an old backup. A real backup on a new address dials in by itself.
func checkAcceptor(view *metadata.View, peer transport.Process, knownAddress string) error {
	node, _ := view.GetNode(peer.NodeID)
	last := node.GetLastLineageCommit()
	if last.LineageID != peer.Lineage.ID && last.ViewVersion > peer.Lineage.Commit.ViewVersion && peer.PeerAddress != knownAddress {
		return fmt.Errorf("%w: %w", ErrOutdatedAcceptor, describeRefusal(peer, errLineageUnknown))
	}
	return nil
}

// mayBeCopiedSince reports whether view can belong to a cluster of copies that were taken at
// viewVersion. Its controller would have needed new lineages on a majority of its voters.
func mayBeCopiedSince(view *metadata.View, viewVersion uint64) bool {
	commitCount := 0
	for node := range view.Nodes() {
		if node.GetLastLineageCommit().ViewVersion > viewVersion {
			commitCount++
		}
	}
	group, _ := view.GetGroup(identity.ControllerGroupID)
	return commitCount > len(group.Voters)/2
}

func describeRefusal(peer transport.Process, reason error) error {
	return fmt.Errorf("lineage %016x of node ID %d at %s: %w", peer.Lineage.ID, peer.NodeID, peer.PeerAddress, reason)
}
