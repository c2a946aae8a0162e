package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

const (
	// sourceFanOut shapes the tree: a node chooses among the first 1/sourceFanOut of the
	// nodes that precede it, which keeps both depth and fan-out logarithmic.
	sourceFanOut = 4
	// dialTimeout is how long a node waits for a link before it tries another peer.
	dialTimeout = time.Second
	// fallbackDuration is how long a fallback source that delivers heartbeats is kept.
	fallbackDuration = 5 * time.Second
	// successorProbeCount covers a minority of the first five nodes, one of which has already failed.
	successorProbeCount = 2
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
		w.subscription, w.isRoot = nil, false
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
		w.isRoot = false
		w.subscribe(leaderID, false)
	} else if !w.isSourceSuitable(ranks) {
		w.chooseSource()
	}
}

func (w *watcher) isSourceSuitable(ranks ranking) bool {
	a, s := w.agent, w.subscription
	if s == nil {
		return false
	}
	switch age := a.now().Sub(s.startedAt); {
	case !s.isEstablished():
		return a.soft.links[s.sourceID] || age < a.config.Transport.ScaleTimeout(dialTimeout)
	case w.hasContact() && (s.isBeingReplaced || a.config.Health.GetLocalState().HasFailedNetwork()):
		return true // a node with few working links may not find another source
	case !s.isFallback && !w.canRelay(s.sourceID):
		return false
	case !s.isFallback:
		return ranks.compare(s.sourceID, a.GetNodeID()) < 0
	case w.hasContact() || a.config.Transport.IsStarved():
		return age < a.config.Transport.ScaleTimeout(fallbackDuration)
	default:
		return age < minDiscoveryDelay
	}
}

// canRelay reports whether a node passes changes and calls on reliably and without delay.
func (w *watcher) canRelay(nodeID identity.NodeID) bool {
	state := w.agent.config.Health.GetPeerState(nodeID, w.agent.now())
	return state != health.Slow && !state.HasFailedNetwork()
}

// chooseSource subscribes to a live node that precedes this one. Without one, this
// node is the root: others watch it, and discovery finds it a fallback.
func (w *watcher) chooseSource() {
	a, s := w.agent, w.subscription
	var sourceID identity.NodeID
	if s != nil && !s.isEstablished() {
		a.suspectNode(s.sourceID)
		// Another dial may be as slow.
		sourceID = a.drawSource(a.GetNodeID(), func(nodeID identity.NodeID) bool { return a.soft.links[nodeID] })
	}
	if sourceID == 0 {
		sourceID = a.drawSource(a.GetNodeID(), a.soft.isConfirmedLive)
	}
	if sourceID == 0 && !s.isEstablished() {
		sourceID = a.drawSource(a.GetNodeID(), a.soft.isLive)
	}
	switch {
	case sourceID != 0 && s.isEstablished() && w.hasContact() && !a.soft.links[sourceID]:
		w.replaceSource(s, sourceID)
	case sourceID != 0:
		w.subscribe(sourceID, false)
	case s != nil:
		w.subscribe(s.sourceID, true)
	case !w.isRoot && !a.isControllerVoter():
		w.probeMembers() // all links also close when this node is retired
	}
	w.isRoot = sourceID == 0
}

// replaceSource keeps a source that works until sourceID has answered. After slow dials,
// nodes would otherwise all return to the first sources of their joins.
func (w *watcher) replaceSource(s *subscription, sourceID identity.NodeID) {
	a := w.agent
	s.isBeingReplaced = true
	probeMethod.Call(a.config.Transport, sourceID, a.describePresence(), a.config.Transport.ScaleTimeout(fallbackDuration), func(_ probeResponse, err error) {
		s.isBeingReplaced = false
		switch {
		case !w.isCurrent(s):
		case err != nil:
			a.suspectNode(sourceID)
		default:
			w.subscribe(sourceID, false)
		}
	})
}

// probeSuccessors subscribes to the first of several candidates that answers. The failure of a
// source starts elections whose results must cross the tree, and other nodes may have failed with it.
func (w *watcher) probeSuccessors() {
	a, isProbed := w.agent, map[identity.NodeID]bool{}
	if a.config.Transport.IsStarved() {
		return // chooseSource dials only one
	}
	for range successorProbeCount {
		sourceID := a.drawSource(a.GetNodeID(), func(nodeID identity.NodeID) bool { return !isProbed[nodeID] && a.soft.isConfirmedLive(nodeID) })
		if sourceID == 0 {
			return
		}
		isProbed[sourceID] = true
		probeMethod.Call(a.config.Transport, sourceID, a.describePresence(), dialTimeout, func(_ probeResponse, err error) {
			hasLinkedSource := w.subscription != nil && a.soft.links[w.subscription.sourceID]
			if err == nil && !hasLinkedSource && !a.isStopped && a.controller == nil {
				w.subscribe(sourceID, false)
			}
		})
	}
}

// drawSource returns a random one of the first eligible nodes that precede watcherID, or 0.
// It prefers the zone of watcherID, so that the loss of another zone neither divides the tree nor
// makes a node dial one silent source after another. It avoids the controller leader, which has other work.
func (a *Agent) drawSource(watcherID identity.NodeID, isEligible func(identity.NodeID) bool) identity.NodeID {
	view := a.GetView()
	ranks := newRanking(view)
	candidateIDs := slices.DeleteFunc(view.ListNodeIDs(), func(nodeID identity.NodeID) bool {
		return ranks.compare(nodeID, watcherID) >= 0 || !isEligible(nodeID) || !a.watcher.canRelay(nodeID)
	})
	if len(candidateIDs) == 0 {
		return 0
	}
	candidateIDs = preferSameZone(view, watcherID, candidateIDs)
	if leaderID := a.GetLeader(identity.ControllerGroupID).NodeID; len(candidateIDs) > metadata.InternalReplicaCount {
		candidateIDs = slices.DeleteFunc(candidateIDs, func(nodeID identity.NodeID) bool { return nodeID == leaderID })
	}
	slices.SortFunc(candidateIDs, ranks.compare)
	choiceCount := max(len(candidateIDs)/sourceFanOut, min(len(candidateIDs), metadata.InternalReplicaCount))
	return candidateIDs[a.config.Random.IntN(choiceCount)]
}

// preferSameZone returns those of nodeIDs that are in the zone of watcherID, or all if none is.
func preferSameZone(view *metadata.View, watcherID identity.NodeID, nodeIDs []identity.NodeID) []identity.NodeID {
	watcher, _ := view.GetNode(watcherID)
	localIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID identity.NodeID) bool {
		node, _ := view.GetNode(nodeID)
		return node.Zone != watcher.Zone
	})
	if len(localIDs) == 0 {
		return nodeIDs
	}
	return localIDs
}
