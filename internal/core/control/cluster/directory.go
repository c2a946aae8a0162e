package cluster

import (
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// directory answers where nodes and leaders are, from the soft state and the view, and announces this node.
type directory struct {
	*membership
	config *Config
	soft   *softState
	sole   *soleReplicas
	// trustsViewAddresses is lineage.Guard.TrustsViewAddresses.
	trustsViewAddresses func() bool
	isDeparting         bool
}

// GetAddresses returns the last known addresses of a node. It is safe for concurrent use.
func (d *directory) GetAddresses(nodeID identity.NodeID) network.Addresses {
	addresses := d.soft.getAddresses(nodeID)
	if view := d.GetView(); addresses == (network.Addresses{}) && view != nil && d.trustsViewAddresses() {
		node, _ := view.GetNode(nodeID)
		return node.Addresses
	}
	return addresses
}

// IsLive reports whether a member is believed to run. It needs no controller, and
// is safe for concurrent use.
func (d *directory) IsLive(nodeID identity.NodeID) bool {
	// All peers refuse a retired node, which must still direct its clients to them.
	return !d.isNodeExcluded(nodeID) && (d.isRetired.Load() || d.soft.isLive(nodeID))
}

// IsDownForMoves implements raft.Config.IsNodeDown. It is false before cluster version 3,
// because the controller leader might never abort a move that waits for a dead voter.
func (d *directory) IsDownForMoves(nodeID identity.NodeID) bool {
	return d.GetView().Supports(version.DownVoterWait) && (!d.IsLive(nodeID) || d.config.Health.GetState(nodeID).IsFailed())
}

// GetSoftVersion returns a number that increases whenever addresses, liveness or leaders
// change without a new view. It is safe for concurrent use.
func (d *directory) GetSoftVersion() uint64 { return d.soft.version.Load() }

// AnnounceDeparture tells all nodes that this process is about to exit, so that they
// stop directing clients to it.
func (d *directory) AnnounceDeparture() {
	d.isDeparting = true
	d.sole.updateCommit()
	if nodeID := d.GetNodeID(); nodeID != 0 {
		d.announcePresence(d.soft.presences[nodeID].Generation)
	}
}

// IsDeparting reports whether the last known process of a node has called
// AnnounceDeparture. It is safe for concurrent use.
func (d *directory) IsDeparting(nodeID identity.NodeID) bool { return d.soft.isDeparting(nodeID) }

// HasAnnouncedPresence is false for a node that has not run since the last time at which all nodes were down.
func (d *directory) HasAnnouncedPresence(nodeID identity.NodeID) bool {
	return d.soft.presences[nodeID].Generation > 0
}

// ListLinkedNodes returns the peers whose link is up, sorted.
func (d *directory) ListLinkedNodes() []identity.NodeID {
	return slices.Sorted(maps.Keys(d.soft.links))
}

// ReportFailedCall makes IsLive false for a node, unless its link is up.
func (d *directory) ReportFailedCall(nodeID identity.NodeID) { d.suspectNode(nodeID) }

// GetLeader returns the last known leader of a group, whose term never decreases.
// It is safe for concurrent use.
func (d *directory) GetLeader(groupID identity.GroupID) replica.Leader {
	return d.soft.getLeader(groupID)
}

// CountLeaders returns the number of groups besides the controller group for which GetLeader names a node. It is safe for concurrent use.
func (d *directory) CountLeaders(nodeID identity.NodeID) int { return d.soft.countLeaders(nodeID) }

// HasPlausibleLeader reports whether RefreshLeaders would skip a group. It requires a
// view, and is safe for concurrent use.
func (d *directory) HasPlausibleLeader(groupID identity.GroupID) bool {
	group, exists := d.GetView().GetGroup(groupID)
	leaderID := d.GetLeader(groupID).NodeID
	_, isMember := group.FindMember(leaderID)
	return !exists || isMember && d.IsLive(leaderID)
}

// ObserveLeader records a leader that a replica of the group has named.
func (d *directory) ObserveLeader(groupID identity.GroupID, leader replica.Leader) {
	d.mergeLeaderHint(leaderHint{GroupID: groupID, Leader: leader}, 0)
}

// ObserveNewNode gives a retired node, which receives no metadata, the addresses of a member that has joined since.
func (d *directory) ObserveNewNode(nodeID identity.NodeID, addresses network.Addresses) {
	if view := d.GetView(); d.IsRetired() && addresses.Peer != "" && view != nil && nodeID > view.LastNodeID {
		d.soft.setAddresses(nodeID, addresses)
	}
}

// SetLeaderObserver sets a function that is called when another node replaces the known leader of a group.
func (d *directory) SetLeaderObserver(observer func(groupID identity.GroupID, leaderID identity.NodeID)) {
	d.soft.onLeaderChange = observer
}

// announcePresence publishes this node's addresses in a generation above
// supersededGeneration. The clock only saves the refutation after a restart.
func (d *directory) announcePresence(supersededGeneration uint64) {
	generation := max(supersededGeneration+1, uint64(d.now().UnixMilli()))
	commit := d.sole.soleCommits.latest
	if commit != (soleCommit{}) {
		commit.Generation = generation
	}
	d.soft.mergePresence(presence{
		NodeID: d.GetNodeID(), Generation: generation, Addresses: d.config.Addresses, IsDeparting: d.isDeparting, SoleCommit: commit,
	}, 0)
}

// describePresence returns this node's own presence, or nothing until it is a member.
func (d *directory) describePresence() softUpdate {
	if entry, exists := d.soft.presences[d.GetNodeID()]; exists {
		return softUpdate{Presences: []presence{entry}}
	}
	return softUpdate{}
}

func (d *directory) announceSoleCommit() {
	if d.sole.updateCommit() {
		d.announcePresence(d.soft.presences[d.GetNodeID()].Generation)
	}
}

// replaceObsoleteSoleCommit follows each view. A commit proves nothing once its group has other voters or is deleted.
func (d *directory) replaceObsoleteSoleCommit() {
	if commits := &d.sole.soleCommits; commits.applySequence != 0 && !d.sole.isSoleVoter(commits.latest.GroupID) {
		commits.latest, commits.applySequence = soleCommit{}, 0
		d.announceSoleCommit()
	}
}

// suspectNode tells the cluster that a node is down, unless its link is up or the fault is this node's.
func (d *directory) suspectNode(nodeID identity.NodeID) {
	if nodeID != d.GetNodeID() && !d.soft.links[nodeID] && !d.isNodeRetired(nodeID) && !d.config.Health.GetLocalState().HasFailedNetwork() {
		d.soft.mergePresence(presence{NodeID: nodeID, Generation: d.soft.presences[nodeID].Generation, IsSuspected: true}, 0)
	}
}

func (d *directory) mergeSoftUpdate(update softUpdate, origin identity.NodeID) {
	for _, entry := range update.Presences {
		switch {
		case entry.NodeID == d.GetNodeID():
			d.sole.soleCommits.inherited = selectLaterCommit(d.sole.soleCommits.inherited, entry.SoleCommit)
			if entry.supersedes(d.soft.presences[entry.NodeID]) {
				d.announcePresence(entry.Generation)
			}
		case !d.isNodeRetired(entry.NodeID):
			d.soft.mergePresence(entry, origin)
			d.config.Transport.RefreshPeers()
		}
	}
	for _, hint := range update.Leaders {
		d.mergeLeaderHint(hint, origin)
	}
}

// mergeLeaderHint ignores a retired group, whose hint nothing would delete. Even a
// local replica outlives its group until the view is durable.
func (d *directory) mergeLeaderHint(hint leaderHint, origin identity.NodeID) {
	if hint.Leader.Term <= d.soft.leaders[hint.GroupID].Term {
		return
	}
	if view := d.GetView(); view == nil || !view.IsGroupRetired(hint.GroupID) {
		d.soft.mergeLeader(hint, origin)
	}
}
