package cluster

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// suspicionInterval is how often a node suspects again the peers that it cannot
// reach. That covers a peer whose link was never up, and an announcement that
// arrives after its sender has stopped.
const suspicionInterval = 3 * time.Second

func (a *Agent) suspectUnreachablePeers() {
	for _, nodeID := range a.reconciler.peerIDs {
		a.suspectNode(nodeID)
	}
	if a.controller != nil {
		for _, nodeID := range a.controller.ListUnreachableNodes() {
			a.suspectNode(nodeID)
		}
		a.probeForRetirement()
	}
}

// linkObserver is the Agent as a transport.Directory and transport.Observer.
type linkObserver struct{ agent *Agent }

func (o linkObserver) GetPeerAddress(nodeID identity.NodeID) string {
	return o.agent.GetAddresses(nodeID).Peer
}

func (o linkObserver) IsRetired(nodeID identity.NodeID) bool { return o.agent.isNodeExcluded(nodeID) }

func (o linkObserver) HandleRetirement() { o.agent.retire() }

func (o linkObserver) ObserveAddresses(nodeID identity.NodeID, addresses network.Addresses) {
	o.agent.guard.ObserveMember(nodeID, addresses.Peer)
	if a := o.agent; addresses != a.GetAddresses(nodeID) && !a.isNodeRetired(nodeID) {
		a.soft.setAddresses(nodeID, addresses)
		a.config.Transport.RefreshPeers()
	}
}

func (o linkObserver) HandlePeerUp(nodeID identity.NodeID) { o.agent.handleLinkChange(nodeID, true) }

func (o linkObserver) HandlePeerDown(nodeID identity.NodeID) { o.agent.handleLinkChange(nodeID, false) }

func (a *Agent) handleLinkChange(nodeID identity.NodeID, isUp bool) {
	a.soft.setLink(nodeID, isUp)
	// A link that nobody retains also closes when it is unused, which is no failure.
	if !isUp && (a.watchServer.removeWatcher(nodeID) || slices.Contains(a.reconciler.peerIDs, nodeID)) {
		a.suspectNode(nodeID)
	}
	if a.controller != nil {
		a.controller.HandleLivenessChange(nodeID)
	}
}

func (o linkObserver) GetViewPosition() identity.ViewPosition { return o.agent.GetView().GetPosition() }
