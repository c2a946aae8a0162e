package health

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// witnessCount exceeds minFaultyLinkCount, so the evidence outlasts the restart of a witness.
	witnessCount = 4
	// witnessDelay is how long a single link must be faulty before its ends get witnesses.
	witnessDelay = 2 * time.Second
)

// needsWitnesses reports whether the links of n are in doubt. Without witnesses, a node
// would look healthy as soon as repair had taken its replicas, and with them its links.
func (n *node) needsWitnesses(now time.Time) bool {
	return n.state == Unverified || n.state == LinkFaulty || n.state.HasFailedNetwork() ||
		n.pending == LinkFaulty && now.Sub(n.pendingSince) >= witnessDelay ||
		n.pending.HasFailedNetwork() && len(n.witnessIDs) > 0
}

// chooseWitnesses prefers the peers that n fails to reach, and then keeps the current witnesses.
func (t *Tracker) chooseWitnesses(n *node, running []*node) []identity.NodeID {
	var current, faulty []*node
	for _, witnessID := range n.witnessIDs {
		if witness := t.nodes[witnessID]; witness != nil {
			current = append(current, witness)
			if slices.Contains(n.faultyPeers, witness) {
				faulty = append(faulty, witness)
			}
		}
	}
	// Different nodes start at different indexes, so that no witness has mostly faulty links.
	startIndex := int(n.id * witnessCount % identity.NodeID(len(running)))
	var witnessIDs []identity.NodeID
	for _, candidates := range [][]*node{faulty, n.faultyPeers, current, running[startIndex:], running[:startIndex]} {
		for index := 0; index < len(candidates) && len(witnessIDs) < witnessCount; index++ {
			if c := candidates[index]; c != n && !c.isDown && c.state.IsInService() && !slices.Contains(witnessIDs, c.id) {
				witnessIDs = append(witnessIDs, c.id)
			}
		}
	}
	slices.Sort(witnessIDs)
	return witnessIDs
}
