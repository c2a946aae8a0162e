package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
)

const (
	// sourceFanOut shapes the tree: a node chooses among the first 1/sourceFanOut of the
	// nodes that precede it, which keeps both depth and fan-out logarithmic.
	sourceFanOut = 4
	// dialTimeout is how long a node waits for a link before it tries another peer.
	dialTimeout = time.Second
	// fallbackDuration is how long a fallback source that delivers heartbeats is kept.
	fallbackDuration = 5 * time.Second

	minDiscoveryDelay = 100 * time.Millisecond
	maxDiscoveryDelay = time.Second
	// restartTimeout is how long a restarted node that has a source waits for contact.
	restartTimeout = 10 * time.Second
	// discoveryProbeCount is the number of join addresses, and of members, per round.
	discoveryProbeCount = 2
)

// ranking orders the nodes: voters of the controller group first, then by NodeID.
// Voters watch the controller leader. Every other source precedes its watcher, so
// the watches form a tree, whether or not there is a leader.
type ranking struct{ controllerGroup metadata.Group }

func newRanking(view *metadata.View) ranking {
	group, _ := view.GetGroup(identity.ControllerGroupID)
	return ranking{group}
}

func (r ranking) isVoter(nodeID identity.NodeID) bool {
	return slices.ContainsFunc(r.controllerGroup.Voters, func(voter identity.Member) bool { return voter.NodeID == nodeID })
}

func (r ranking) compare(left, right identity.NodeID) int {
	switch isLeftVoter := r.isVoter(left); {
	case isLeftVoter == r.isVoter(right):
		return cmp.Compare(left, right)
	case isLeftVoter:
		return -1
	default:
		return 1
	}
}

// reviewSource replaces a source that is missing or no longer suitable.
func (w *watcher) reviewSource() {
	a, view := w.agent, w.agent.GetView()
	if a.controller != nil {
		w.subscription = nil
		return
	}
	if view == nil {
		return // only discovery can name a source
	}
	if delay := w.nextSubscribeAt.Sub(a.now()); delay > 0 {
		w.step.ScheduleAfter(delay)
		return
	}
	ranks := newRanking(view)
	if leaderID := a.GetLeader(identity.ControllerGroupID).NodeID; ranks.isVoter(a.GetNodeID()) && a.soft.links[leaderID] {
		w.subscribe(leaderID, false)
	} else if !w.isSourceSuitable(ranks) {
		w.chooseSource(view, ranks)
	}
}

func (w *watcher) isSourceSuitable(ranks ranking) bool {
	a, s := w.agent, w.subscription
	if s == nil {
		return false
	}
	switch age := a.now().Sub(s.startedAt); {
	case !s.isEstablished():
		return a.soft.links[s.sourceID] || age < dialTimeout
	case !s.isFallback:
		return ranks.compare(s.sourceID, a.GetNodeID()) < 0
	case w.hasContact():
		return age < fallbackDuration
	default:
		return age < minDiscoveryDelay
	}
}

// chooseSource subscribes to a live node that precedes this one. Without one, this
// node is the root: others watch it, and discovery finds it a fallback.
func (w *watcher) chooseSource(view *metadata.View, ranks ranking) {
	a, s := w.agent, w.subscription
	if s != nil && !s.isEstablished() {
		a.suspectNode(s.sourceID)
	}
	var confirmedIDs, presumedIDs []identity.NodeID
	for node := range view.Nodes() {
		switch {
		case ranks.compare(node.ID, a.GetNodeID()) >= 0:
		case a.soft.isConfirmedLive(node.ID):
			confirmedIDs = append(confirmedIDs, node.ID)
		case a.soft.isLive(node.ID):
			presumedIDs = append(presumedIDs, node.ID)
		}
	}
	candidateIDs := confirmedIDs
	if len(candidateIDs) == 0 && !s.isEstablished() {
		candidateIDs = presumedIDs
	}
	if len(candidateIDs) > 0 {
		slices.SortFunc(candidateIDs, ranks.compare)
		choiceCount := max(len(candidateIDs)/sourceFanOut, min(len(candidateIDs), metadata.InternalReplicaCount))
		w.subscribe(candidateIDs[a.config.Random.IntN(choiceCount)], false)
	} else if s != nil {
		w.subscribe(s.sourceID, true)
	}
}

// startDiscovery first gives the tree time to form, if peers can find this
// node at its stored address. When all nodes restart, none has contact until the controller
// group has a leader, and their probes would only delay that election.
// A new member first tries the node through which it joined.
func (w *watcher) startDiscovery() {
	switch a := w.agent; {
	case a.joiner.memberAddress != "":
		probeMethod.CallAddress(a.config.Transport, a.joiner.memberAddress, a.describePresence(), probeTimeout, w.considerSource)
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
	w.discovery.ScheduleAfter(w.discoveryDelay)

	seedCount := discoveryProbeCount
	if !w.subscription.isEstablished() {
		seedCount = joinProbeCount
	} else if a.now().Before(w.restartDeadline) {
		return
	}
	a.seeds.probeSome(seedCount, func(_ string, response probeResponse, err error) { w.considerSource(response, err) })
	peerIDs := w.listKnownPeers()
	shuffleList(a.config.Random, peerIDs)
	for _, nodeID := range peerIDs[:min(len(peerIDs), discoveryProbeCount)] {
		probeMethod.Call(a.config.Transport, nodeID, a.describePresence(), probeTimeout, w.considerSource)
	}
}

// listKnownPeers returns the other members or, without a view, those that have dialed this node.
func (w *watcher) listKnownPeers() []identity.NodeID {
	a, view := w.agent, w.agent.GetView()
	if view == nil {
		return slices.Sorted(maps.Keys(a.soft.links))
	}
	var peerIDs []identity.NodeID
	for node := range view.Nodes() {
		if node.ID != a.GetNodeID() {
			peerIDs = append(peerIDs, node.ID)
		}
	}
	return peerIDs
}

// considerSource subscribes to a probed member that has something this node lacks.
func (w *watcher) considerSource(response probeResponse, err error) {
	a := w.agent
	if err != nil || a.isStopped || response.NodeID == 0 || response.NodeID == a.GetNodeID() {
		return
	}
	a.mergeSoftUpdate(response.Soft, response.NodeID)
	s := w.subscription
	isAwaitingFallback := s != nil && s.isFallback && !s.isEstablished() && a.soft.links[s.sourceID]
	isUseful := response.HasContact || response.ViewVersion > a.getViewVersion() || !s.isEstablished()
	if isUseful && !isAwaitingFallback && !w.hasContact() {
		w.subscribe(response.NodeID, true)
	}
}
