package health

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// outageRetentionTime is how long a link counts as down after its last evidence. Nobody
// observes the link to the target of a move once that move is aborted.
const outageRetentionTime = 5 * time.Minute

// Reachability is what is known of the links of a Disconnected node. It is zero for any other
// node. A peer in neither list has not been tried.
type Reachability struct {
	WorkingIDs, DownIDs []identity.NodeID
}

// IsCutOffFrom reports whether voters has others than localID, and the links to all of those are down.
func (r Reachability) IsCutOffFrom(voters []identity.Member, localID identity.NodeID) bool {
	return len(voters) > 1 && !slices.ContainsFunc(voters, func(voter identity.Member) bool {
		return voter.NodeID != localID && !slices.Contains(r.DownIDs, voter.NodeID)
	})
}

// linkOutage holds the first and the latest evidence that a link is down.
type linkOutage struct{ startedAt, confirmedAt time.Time }

// isLasting is false for a link that may only be awaiting its first dial.
func (o linkOutage) isLasting() bool { return o.confirmedAt.Sub(o.startedAt) >= failureOnsetTime }

func (n *node) listWorkingIDs() []identity.NodeID {
	return slices.Concat(n.observation.WorkingIDs, n.observation.OtherWorkingIDs)
}

// recordOutages takes the diagnosis of a running node.
func (n *node) recordOutages(now time.Time) {
	if n.state != Disconnected && n.pending != Disconnected {
		n.outages = nil
		return
	}
	if n.outages == nil {
		n.outages = map[identity.NodeID]linkOutage{}
	}
	for _, peer := range n.faultyPeers {
		outage, exists := n.outages[peer.id]
		if !exists {
			outage.startedAt = now
		}
		n.outages[peer.id] = linkOutage{outage.startedAt, now}
	}
	workingIDs := n.listWorkingIDs()
	maps.DeleteFunc(n.outages, func(peerID identity.NodeID, outage linkOutage) bool {
		age := now.Sub(outage.confirmedAt)
		return age > 0 && (!outage.isLasting() || age > outageRetentionTime || slices.Contains(workingIDs, peerID))
	})
}

// GetReachability returns the Reachability of a node as of the last UpdateStates.
func (t *Tracker) GetReachability(nodeID identity.NodeID) (result Reachability) {
	n := t.nodes[nodeID]
	if n == nil || n.state != Disconnected {
		return result
	}
	for _, peerID := range slices.Sorted(maps.Keys(n.outages)) {
		if n.outages[peerID].isLasting() {
			result.DownIDs = append(result.DownIDs, peerID)
		}
	}
	result.WorkingIDs = slices.DeleteFunc(n.listWorkingIDs(), func(peerID identity.NodeID) bool { return slices.Contains(result.DownIDs, peerID) })
	return result
}
