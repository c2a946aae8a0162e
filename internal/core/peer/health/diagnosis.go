package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minFaultyLinkCount is the number of faulty links that singles out the node at their common end.
	minFaultyLinkCount = 2

	// A latency is an outlier if it exceeds the median of all nodes by both minSlowdownFactor
	// and its minimum slowdown. That of syncs is higher, because a quorum hides a leader's disk.
	minSlowdownFactor    = 3
	minRoundTripSlowdown = 20 * time.Millisecond
	minSyncSlowdown      = 100 * time.Millisecond
	// One of nodesPerOutlier nodes may be an outlier. More are a distant site or a slower type of
	// machine, whose leaders would overload the others.
	nodesPerOutlier = 8
	// An outlier above maxLeaderLatency is exempt from that limit, because its elections time out.
	maxLeaderLatency = 200 * time.Millisecond
)

// diagnosis is what the current Observations say about one running node, without hysteresis.
type diagnosis struct {
	suspected State
	// faultyPeers are the running nodes to which its link is down or delayed.
	faultyPeers    []*node
	hasDelayedLink bool
}

// diagnoseNodes sets the diagnosis of each running node.
func (t *Tracker) diagnoseNodes(running []*node) {
	t.collectFaultyLinks(running)
	blameFaultyLinks(running)
	affectedCount := 0
	for _, n := range running {
		if n.suspected = max(n.suspected, n.observation.DiskState); n.suspected.IsFailed() || n.observedAt.IsZero() {
			affectedCount++
		}
	}
	// A fault of half of the nodes has a common cause, such as overload, which no move can avoid. A node
	// without an Observation may share the fault, because the controller leader's own arrives a round trip earlier.
	// blameFaultyLinks never blames the last two nodes, so a delay of all links does not reach half of three nodes.
	if 2*affectedCount >= len(running) || !slices.ContainsFunc(running, (*node).mayHaveFastLink) {
		for _, n := range running {
			n.diagnosis = diagnosis{}
		}
		return
	}
	blameClientPaths(running)
	blameOutliers(running, Slow, minRoundTripSlowdown, func(n *node) time.Duration { return n.observation.RoundTripTime })
	blameOutliers(running, DiskSlow, minSyncSlowdown, func(n *node) time.Duration { return n.observation.SyncTime })
}

func (n *node) mayHaveFastLink() bool {
	return len(n.observation.DelayedIDs) == 0 || len(n.observation.WorkingIDs) > 0
}

// collectFaultyLinks sets faultyPeers at both ends of each faulty link. If the two ends
// disagree, the later Observation counts.
func (t *Tracker) collectFaultyLinks(running []*node) {
	for _, n := range running {
		for index, peerID := range slices.Concat(n.observation.DelayedIDs, n.observation.UnreachableIDs) {
			peer := t.nodes[peerID]
			if peer == nil || peer.isDown || peer.observedAt.After(n.observedAt) && slices.Contains(peer.observation.WorkingIDs, n.id) {
				continue
			}
			n.faultyPeers, peer.faultyPeers = append(n.faultyPeers, peer), append(peer.faultyPeers, n)
			if index < len(n.observation.DelayedIDs) {
				n.hasDelayedLink, peer.hasDelayedLink = true, true
			}
		}
		// These name the end that is at fault.
		for _, peerID := range n.observation.BottleneckIDs {
			if peer := t.nodes[peerID]; peer != nil && !peer.isDown {
				peer.faultyPeers, peer.hasDelayedLink = append(peer.faultyPeers, n), true
			}
		}
		for _, peerID := range n.observation.SilentSourceIDs {
			// A single silent source may be the one at fault.
			if peer := t.nodes[peerID]; peer != nil && !peer.isDown && len(n.observation.SilentSourceIDs) >= minFaultyLinkCount {
				n.faultyPeers = append(n.faultyPeers, peer)
			}
		}
	}
	for _, n := range running {
		slices.SortFunc(n.faultyPeers, func(left, right *node) int { return cmp.Compare(left.id, right.id) })
		n.faultyPeers = slices.Compact(n.faultyPeers)
	}
}

// blameFaultyLinks explains the faulty links with few nodes. It starts at the highest fraction
// of faulty links, and a link to a node that has been blamed no longer counts against its other
// end. So a node that reaches nobody accuses only itself.
func blameFaultyLinks(running []*node) {
	candidates := slices.DeleteFunc(slices.Clone(running), func(n *node) bool { return len(n.faultyPeers) == 0 })
	slices.SortStableFunc(candidates, func(left, right *node) int {
		leftCount, rightCount := len(left.faultyPeers), len(right.faultyPeers)
		return cmp.Or(
			rightCount*len(left.observation.WorkingIDs)-leftCount*len(right.observation.WorkingIDs),
			rightCount-leftCount,
			cmp.Compare(right.state, left.state),
		)
	})
	for _, n := range candidates {
		switch {
		case n.countUnexplainedLinks() < minFaultyLinkCount:
		case n.hasDelayedLink:
			n.suspected = Delayed
		default:
			n.suspected = Disconnected
		}
	}
	for _, n := range candidates {
		if n.suspected == Healthy && n.countUnexplainedLinks() > 0 {
			n.suspected = LinkFaulty
		}
	}
}

func (n *node) countUnexplainedLinks() (count int) {
	for _, peer := range n.faultyPeers {
		if !peer.suspected.HasFailedNetwork() {
			count++
		}
	}
	return count
}

// blameOutliers suspects state of the nodes whose latency is far above the median. It ignores a latency of 0.
func blameOutliers(running []*node, state State, minSlowdown time.Duration, getLatency func(*node) time.Duration) {
	measured := slices.DeleteFunc(slices.Clone(running), func(n *node) bool { return getLatency(n) == 0 || n.suspected.HasFailedNetwork() })
	if len(measured) == 0 {
		return
	}
	slices.SortStableFunc(measured, func(left, right *node) int { return cmp.Compare(getLatency(right), getLatency(left)) })
	median := getLatency(measured[len(measured)/2])
	outliers := slices.DeleteFunc(measured, func(n *node) bool { return getLatency(n) <= max(minSlowdownFactor*median, median+minSlowdown) })
	sortByFallingState(outliers)
	limitedCount := 0
	for _, n := range outliers {
		if getLatency(n) > maxLeaderLatency {
			n.suspected = max(n.suspected, state)
		} else if limitedCount*nodesPerOutlier < len(running) {
			n.suspected = max(n.suspected, state)
			limitedCount++
		}
	}
}

// sortByFallingState puts those first that have given up their leaders, so that nodes do not take turns within a limit.
func sortByFallingState(nodes []*node) {
	slices.SortStableFunc(nodes, func(left, right *node) int { return cmp.Compare(right.state, left.state) })
}
