package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	leaderQueryTimeout     = 250 * time.Millisecond
	minLeaderQueryInterval = 10 * time.Millisecond
	// leaderQueryMemberCount is the number of members that are asked about one group.
	leaderQueryMemberCount = 2
	// leaderQueryDialCost keeps a node that knows no leader from dialing the whole cluster.
	leaderQueryDialCost = 50 * time.Millisecond
)

var findLeadersMethod = transport.Method[[]identity.GroupID, softUpdate]{Name: "cluster.find_leaders"}

// GetLeader returns the last known leader of a group, whose term never decreases.
// It is safe for concurrent use.
func (a *Agent) GetLeader(groupID identity.GroupID) replica.Leader { return a.soft.getLeader(groupID) }

// CountLeaders returns the number of groups besides the controller group for which GetLeader names a node. It is safe for concurrent use.
func (a *Agent) CountLeaders(nodeID identity.NodeID) int { return a.soft.countLeaders(nodeID) }

// ObserveLeader records a leader that a replica of the group has named.
func (a *Agent) ObserveLeader(groupID identity.GroupID, leader replica.Leader) {
	a.mergeLeaderHint(leaderHint{GroupID: groupID, Leader: leader}, 0)
}

// ObserveNewNode gives a retired node, which receives no metadata, the addresses of a member that has joined since.
func (a *Agent) ObserveNewNode(nodeID identity.NodeID, addresses network.Addresses) {
	if view := a.GetView(); a.IsRetired() && addresses.Peer != "" && view != nil && nodeID > view.LastNodeID {
		a.soft.setAddresses(nodeID, addresses)
	}
}

// SetLeaderObserver sets a function that is called when another node replaces the known leader of a group.
func (a *Agent) SetLeaderObserver(observer func(groupID identity.GroupID, leaderID identity.NodeID)) {
	a.soft.onLeaderChange = observer
}

// RefreshLeaders asks the members of those groups whose leader is unknown, not live
// or no longer a member. If there is no such group it calls done before it returns.
// It needs no controller.
func (a *Agent) RefreshLeaders(groupIDs []identity.GroupID, done func()) {
	f, view, needsQuery := a.leaderFinder, a.GetView(), false
	if view != nil && !a.isStopped {
		for _, groupID := range groupIDs {
			if !a.HasPlausibleLeader(groupID) {
				f.pendingGroupIDs[groupID], needsQuery = true, true
			}
		}
	}
	if !needsQuery {
		done()
		return
	}
	f.round.call(func(struct{}, error) { done() })
}

// HasPlausibleLeader reports whether RefreshLeaders would skip a group. It requires a
// view, and is safe for concurrent use.
func (a *Agent) HasPlausibleLeader(groupID identity.GroupID) bool {
	group, exists := a.GetView().GetGroup(groupID)
	leaderID := a.GetLeader(groupID).NodeID
	_, isMember := group.FindMember(leaderID)
	return !exists || isMember && a.IsLive(leaderID)
}

// leaderFinder batches the queries of RefreshLeaders into one call per node and round.
type leaderFinder struct {
	agent           *Agent
	pendingGroupIDs map[identity.GroupID]bool // of the next round
	round           *sharedCall[struct{}]
	dials           pacer
}

func newLeaderFinder(a *Agent) *leaderFinder {
	f := &leaderFinder{agent: a, pendingGroupIDs: map[identity.GroupID]bool{}}
	f.round = newSharedCall(a.config.Loop, minLeaderQueryInterval, f.queryMembers)
	findLeadersMethod.Handle(a.config.Transport, f.handleQuery)
	return f
}

func (f *leaderFinder) queryMembers(done func(struct{}, error)) {
	a := f.agent
	queries := map[identity.NodeID][]identity.GroupID{}
	for _, groupID := range slices.Sorted(maps.Keys(f.pendingGroupIDs)) {
		for _, nodeID := range f.chooseMembers(groupID) {
			if a.soft.links[nodeID] || queries[nodeID] != nil || f.admitDial() {
				queries[nodeID] = append(queries[nodeID], groupID)
			}
		}
	}
	f.pendingGroupIDs = map[identity.GroupID]bool{}

	pending := newCountdown(func() { done(struct{}{}, nil) })
	defer pending.finish()
	for _, nodeID := range slices.Sorted(maps.Keys(queries)) {
		pending.add()
		findLeadersMethod.Call(a.config.Transport, nodeID, queries[nodeID], leaderQueryTimeout, func(update softUpdate, err error) {
			defer pending.finish()
			if err != nil {
				a.suspectNode(nodeID)
				return
			}
			a.mergeSoftUpdate(update, nodeID)
		})
	}
}

// admitDial refuses while the tree works, because that delivers a hint sooner than a new link.
func (f *leaderFinder) admitDial() bool {
	now := f.agent.now()
	if f.agent.watcher.hasContact() || f.dials.getDelay(now) > 0 {
		return false
	}
	f.dials.addCost(now, leaderQueryDialCost)
	return true
}

func (f *leaderFinder) chooseMembers(groupID identity.GroupID) []identity.NodeID {
	a := f.agent
	group, _ := a.GetView().GetGroup(groupID)
	var nodeIDs []identity.NodeID
	for member := range group.Members() {
		if member.NodeID != a.GetNodeID() && a.IsLive(member.NodeID) {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	shuffleList(a.config.Random, nodeIDs)
	return nodeIDs[:min(len(nodeIDs), leaderQueryMemberCount)]
}

func (f *leaderFinder) handleQuery(_ identity.NodeID, groupIDs []identity.GroupID, respond func(softUpdate, error)) {
	hints := make([]leaderHint, len(groupIDs))
	for index, groupID := range groupIDs {
		hints[index] = leaderHint{GroupID: groupID, Leader: f.agent.GetLeader(groupID)}
	}
	respond(softUpdate{Leaders: hints}, nil)
}
