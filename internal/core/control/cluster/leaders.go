package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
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

// leaderFinder batches the queries of RefreshLeaders into one call per node and round.
type leaderFinder struct {
	directory       *directory
	hasContact      func() bool
	pendingGroupIDs map[identity.GroupID]bool // of the next round
	round           *sharedCall[struct{}]
	dials           pacer
}

func newLeaderFinder(d *directory, hasContact func() bool) *leaderFinder {
	f := &leaderFinder{directory: d, hasContact: hasContact, pendingGroupIDs: map[identity.GroupID]bool{}}
	f.round = newSharedCall(d.config.Loop, minLeaderQueryInterval, f.queryMembers)
	findLeadersMethod.Handle(d.config.Transport, f.handleQuery)
	return f
}

func (f *leaderFinder) queryMembers(done func(struct{}, error)) {
	d := f.directory
	queries := map[identity.NodeID][]identity.GroupID{}
	for _, groupID := range slices.Sorted(maps.Keys(f.pendingGroupIDs)) {
		for _, nodeID := range f.chooseMembers(groupID) {
			if d.soft.links[nodeID] || queries[nodeID] != nil || f.admitDial() {
				queries[nodeID] = append(queries[nodeID], groupID)
			}
		}
	}
	f.pendingGroupIDs = map[identity.GroupID]bool{}

	pending := newCountdown(func() { done(struct{}{}, nil) })
	defer pending.finish()
	for _, nodeID := range slices.Sorted(maps.Keys(queries)) {
		pending.add()
		findLeadersMethod.Call(d.config.Transport, nodeID, queries[nodeID], leaderQueryTimeout, func(update softUpdate, err error) {
			defer pending.finish()
			if err != nil {
				d.suspectNode(nodeID)
				return
			}
			d.mergeSoftUpdate(update, nodeID)
		})
	}
}

// admitDial refuses while the tree works, because that delivers a hint sooner than a new link.
func (f *leaderFinder) admitDial() bool {
	now := f.directory.now()
	if f.hasContact() || f.dials.getDelay(now) > 0 {
		return false
	}
	f.dials.addCost(now, leaderQueryDialCost)
	return true
}

func (f *leaderFinder) chooseMembers(groupID identity.GroupID) []identity.NodeID {
	d := f.directory
	group, _ := d.GetView().GetGroup(groupID)
	var nodeIDs []identity.NodeID
	for member := range group.Members() {
		if member.NodeID != d.GetNodeID() && d.IsLive(member.NodeID) {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	shuffleList(d.config.Random, nodeIDs)
	return nodeIDs[:min(len(nodeIDs), leaderQueryMemberCount)]
}

func (f *leaderFinder) handleQuery(_ identity.NodeID, groupIDs []identity.GroupID, respond func(softUpdate, error)) {
	hints := make([]leaderHint, len(groupIDs))
	for index, groupID := range groupIDs {
		hints[index] = leaderHint{GroupID: groupID, Leader: f.directory.GetLeader(groupID)}
	}
	respond(softUpdate{Leaders: hints}, nil)
}
