package cluster

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	minDiscoveryDelay = 100 * time.Millisecond
	maxDiscoveryDelay = time.Second
	// restartTimeout is how long a restarted node that has a source waits for contact.
	restartTimeout = 10 * time.Second
	// discoveryProbeCount is the number of join addresses, and of members, per round.
	discoveryProbeCount = 2
	// maxSearcherCount is the expected number of nodes that probe in a round although others
	// precede them. Without a controller leader, all would otherwise dial the join addresses.
	maxSearcherCount = 16
)

// startDiscovery first gives the tree time to form, if peers can find this
// node at its stored address. When all nodes restart, none has contact until the controller
// group has a leader, and their probes would only delay that election.
// A new member first tries the source that its join has named.
func (w *watcher) startDiscovery() {
	switch a := w.agent; {
	case a.joiner.source.NodeID != 0:
		a.soft.mergePresence(a.joiner.source, 0)
		w.subscribe(a.joiner.source.NodeID, true)
		w.discovery.ScheduleAfter(contactTimeout)
	case a.GetView() == nil:
		w.discovery.Schedule()
	case w.hasNewAddress():
		w.discovery.ScheduleAfter(minDiscoveryDelay)
	default:
		w.discoveryDelay, w.restartDeadline = maxDiscoveryDelay, a.now().Add(restartTimeout)
		w.discovery.ScheduleAfter(contactTimeout)
		// The root of the stored view has no source that could tell it of a newer one.
		a.config.Loop.PostAfter(minDiscoveryDelay, func() {
			if w.subscription == nil && w.nextSubscribeAt.IsZero() {
				w.discovery.Schedule()
			}
		})
	}
}

func (w *watcher) hasNewAddress() bool {
	stored, _ := w.agent.GetView().GetNode(w.agent.GetNodeID())
	return stored.Addresses.Peer != w.agent.config.Addresses.Peer
}

// runDiscovery probes join addresses and members, with backoff, for as long as no
// heartbeat arrives. It finds a way around a source that is cut off, and it is how
// nodes that all have new addresses find each other.
func (w *watcher) runDiscovery() {
	a := w.agent
	if w.hasContact() {
		w.discoveryDelay, w.restartDeadline = 0, time.Time{}
		w.discovery.ScheduleAfter(w.contactDeadline.Sub(a.now()))
		return
	}
	w.discoveryDelay = min(max(2*w.discoveryDelay, minDiscoveryDelay), maxDiscoveryDelay)
	isStarved := a.config.Transport.IsStarved() // late heartbeats then need no other source
	if isStarved {
		w.discoveryDelay = maxDiscoveryDelay
	}
	w.discovery.ScheduleAfter(a.config.Transport.ScaleTimeout(w.discoveryDelay))
	if !w.mustSearch() && (isStarved && w.subscription.isEstablished() || a.config.Random.IntN(a.GetView().CountNodes()) >= maxSearcherCount) {
		return
	}

	seedCount := discoveryProbeCount
	switch {
	case isStarved:
		seedCount = 1
	case !w.subscription.isEstablished():
		seedCount = joinProbeCount
	case a.now().Before(w.restartDeadline):
		return
	}
	a.seeds.probeSome(seedCount, func(address string, response probeResponse, err error) {
		a.seeds.logRefusal(address, err)
		w.considerSource(response, err)
	})
	w.probeMembers()
}

// probeMembers includes the linked nodes that are newer than the view, because all
// members of the view may have been replaced.
func (w *watcher) probeMembers() {
	a, newerIDs := w.agent, w.agent.ListLinkedNodes()
	var memberIDs []identity.NodeID
	if view := a.GetView(); view != nil {
		memberIDs = slices.DeleteFunc(view.ListNodeIDs(), func(nodeID identity.NodeID) bool { return nodeID == a.GetNodeID() })
		newerIDs = slices.DeleteFunc(newerIDs, func(nodeID identity.NodeID) bool { return nodeID <= view.LastNodeID })
	}
	for _, peerIDs := range [][]identity.NodeID{memberIDs, newerIDs} {
		shuffleList(a.config.Random, peerIDs)
		for _, nodeID := range peerIDs[:min(len(peerIDs), discoveryProbeCount)] {
			probeMethod.Call(a.config.Transport, nodeID, a.describePresence(), probeTimeout, w.considerSource)
		}
	}
}

// mustSearch reports whether this node cannot leave discovery to those that precede it.
func (w *watcher) mustSearch() bool {
	a := w.agent
	return a.GetView() == nil || w.isRoot || a.isControllerVoter() || w.hasNewAddress() && !w.subscription.isEstablished()
}

// considerSource subscribes to a probed member that has something this node lacks.
func (w *watcher) considerSource(response probeResponse, err error) {
	a := w.agent
	if err != nil || a.isStopped || response.NodeID == 0 || response.NodeID == a.GetNodeID() {
		return
	}
	a.mergeSoftUpdate(response.Soft, response.NodeID)
	a.survey.observeProbe(response)
	s := w.subscription
	isAwaitingSource := s != nil && !s.isEstablished() && a.soft.links[s.sourceID]
	isUseful := response.HasContact || response.ViewVersion > a.getViewVersion() || !s.isEstablished()
	if isUseful && !isAwaitingSource && !w.hasContact() {
		w.subscribe(response.NodeID, true)
	}
}
