package cluster

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// suspicionInterval is how often a node suspects again the peers that it cannot
// reach. That covers a peer whose link was never up, and an announcement that
// arrives after its sender has stopped.
const suspicionInterval = 3 * time.Second

// GetAddresses returns the last known addresses of a node. It is safe for concurrent use.
func (a *Agent) GetAddresses(nodeID identity.NodeID) network.Addresses {
	addresses := a.soft.getAddresses(nodeID)
	if view := a.GetView(); addresses == (network.Addresses{}) && view != nil && a.guard.TrustsViewAddresses() {
		node, _ := view.GetNode(nodeID)
		return node.Addresses
	}
	return addresses
}

// IsLive reports whether a member is believed to run. It needs no controller, and
// is safe for concurrent use.
func (a *Agent) IsLive(nodeID identity.NodeID) bool {
	// All peers refuse a retired node, which must still direct its clients to them.
	return !a.isNodeExcluded(nodeID) && (a.isRetired.Load() || a.soft.isLive(nodeID))
}

// IsDownForMoves implements raft.Config.IsNodeDown. It is false before cluster version 3,
// because the controller leader might never abort a move that waits for a dead voter.
func (a *Agent) IsDownForMoves(nodeID identity.NodeID) bool {
	return a.GetView().Supports(version.DownVoterWait) && (!a.IsLive(nodeID) || a.config.Health.GetState(nodeID).IsFailed())
}

// GetSoftVersion returns a number that increases whenever addresses, liveness or leaders
// change without a new view. It is safe for concurrent use.
func (a *Agent) GetSoftVersion() uint64 { return a.soft.version.Load() }

// AnnounceDeparture tells all nodes that this process is about to exit, so that they
// stop directing clients to it.
func (a *Agent) AnnounceDeparture() {
	a.isDeparting = true
	a.updateSoleCommit()
	if nodeID := a.GetNodeID(); nodeID != 0 {
		a.announcePresence(a.soft.presences[nodeID].Generation)
	}
}

// IsDeparting reports whether the last known process of a node has called
// AnnounceDeparture. It is safe for concurrent use.
func (a *Agent) IsDeparting(nodeID identity.NodeID) bool { return a.soft.isDeparting(nodeID) }

// HasAnnouncedPresence is false for a node that has not run since the last time at which all nodes were down.
func (a *Agent) HasAnnouncedPresence(nodeID identity.NodeID) bool {
	return a.soft.presences[nodeID].Generation > 0
}

func (a *Agent) isNodeRetired(nodeID identity.NodeID) bool {
	view := a.GetView()
	return view != nil && view.IsNodeRetirementFinal(nodeID)
}

// announcePresence publishes this node's addresses in a generation above
// supersededGeneration. The clock only saves the refutation after a restart.
func (a *Agent) announcePresence(supersededGeneration uint64) {
	generation := max(supersededGeneration+1, uint64(a.now().UnixMilli()))
	commit := a.soleCommits.latest
	if commit != (soleCommit{}) {
		commit.Generation = generation
	}
	a.soft.mergePresence(presence{
		NodeID: a.GetNodeID(), Generation: generation, Addresses: a.config.Addresses, IsDeparting: a.isDeparting, SoleCommit: commit,
	}, 0)
}

// suspectNode tells the cluster that a node is down, unless its link is up or the fault is this node's.
func (a *Agent) suspectNode(nodeID identity.NodeID) {
	if nodeID != a.GetNodeID() && !a.soft.links[nodeID] && !a.isNodeRetired(nodeID) && !a.config.Health.GetLocalState().HasFailedNetwork() {
		a.soft.mergePresence(presence{NodeID: nodeID, Generation: a.soft.presences[nodeID].Generation, IsSuspected: true}, 0)
	}
}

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

func (a *Agent) mergeSoftUpdate(update softUpdate, origin identity.NodeID) {
	for _, entry := range update.Presences {
		switch {
		case entry.NodeID == a.GetNodeID():
			a.soleCommits.inherited = selectLaterCommit(a.soleCommits.inherited, entry.SoleCommit)
			if entry.supersedes(a.soft.presences[entry.NodeID]) {
				a.announcePresence(entry.Generation)
			}
		case !a.isNodeRetired(entry.NodeID):
			a.soft.mergePresence(entry, origin)
			a.config.Transport.RefreshPeers()
		}
	}
	for _, hint := range update.Leaders {
		a.mergeLeaderHint(hint, origin)
	}
}

// mergeLeaderHint ignores a retired group, whose hint nothing would delete. Even a
// local replica outlives its group until the view is durable.
func (a *Agent) mergeLeaderHint(hint leaderHint, origin identity.NodeID) {
	if hint.Leader.Term <= a.soft.leaders[hint.GroupID].Term {
		return
	}
	if view := a.GetView(); view == nil || !view.IsGroupRetired(hint.GroupID) {
		a.soft.mergeLeader(hint, origin)
	}
}

// directory is the Agent as a transport.Directory and transport.Observer.
type directory struct{ agent *Agent }

func (d directory) GetPeerAddress(nodeID identity.NodeID) string {
	return d.agent.GetAddresses(nodeID).Peer
}

func (d directory) IsRetired(nodeID identity.NodeID) bool { return d.agent.isNodeExcluded(nodeID) }

func (d directory) HandleRetirement() { d.agent.retire() }

func (d directory) ObserveAddresses(nodeID identity.NodeID, addresses network.Addresses) {
	d.agent.guard.ObserveMember(nodeID, addresses.Peer)
	if a := d.agent; addresses != a.GetAddresses(nodeID) && !a.isNodeRetired(nodeID) {
		a.soft.setAddresses(nodeID, addresses)
		a.config.Transport.RefreshPeers()
	}
}

func (d directory) HandlePeerUp(nodeID identity.NodeID) { d.agent.handleLinkChange(nodeID, true) }

func (d directory) HandlePeerDown(nodeID identity.NodeID) { d.agent.handleLinkChange(nodeID, false) }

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
