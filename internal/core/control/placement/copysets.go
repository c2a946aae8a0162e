package placement

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// A drain without a successor scatters the replicas of a node over its zone, and each of them adds links. A refill that
// only balanced the counts would take other replicas, so each rebuild would add links for good. A refilling node therefore
// collects the scattered replicas of one copyset, which copies no more. journal/copysets.md has the measurements.

// copysetRestorer chooses the replicas of refilling nodes. Each move also makes the replica counts more even.
type copysetRestorer struct {
	balancer
	// scattered has, by node index, the scattered replicas of the groups in whose copyset that node is. It is filled on demand.
	scattered [][]donation
}

func (p balancer) restoreCopysets() {
	if p.isSmall() {
		return
	}
	r := copysetRestorer{balancer: p}
	for _, n := range p.nodes {
		if n.isRefilling && n.isTarget && !n.isSuccessor() && !n.awaitsDrain() {
			r.refillNode(n)
		}
	}
}

func (r *copysetRestorer) refillNode(receiver *node) {
	for r.canPull(receiver) {
		anchor := r.chooseAnchor(receiver)
		if anchor == nil {
			return
		}
		donations := r.scattered[anchor.index]
		slices.SortStableFunc(donations, func(a, b donation) int { return cmp.Compare(b.group.getDensityClass(), a.group.getDensityClass()) })
		previousCount := receiver.countReplicas()
		for _, acceptsAny := range []bool{false, true} {
			for _, d := range donations {
				if r.canPull(receiver) && r.canRestore(d, receiver) && r.builder.canSend(d.donor) && (acceptsAny || r.rankRefill(d.group, receiver) < 0) {
					r.openMove(d.group, d.donor, receiver, metadata.ReasonRebalance)
				}
			}
		}
		if receiver.countReplicas() == previousCount {
			return
		}
	}
}

func (r *copysetRestorer) canPull(receiver *node) bool {
	return receiver.countReplicas() < receiver.zone.share && r.builder.canReceive(receiver) && !r.builder.isPlanFull()
}

// chooseAnchor returns a member of the copyset that receiver should complete, or nil.
func (r *copysetRestorer) chooseAnchor(receiver *node) *node {
	if r.scattered == nil {
		r.listScatteredReplicas()
	}
	r.peers.loadPeers(receiver)
	needsCopyset := receiver.countReplicas() < receiver.zone.share-r.slack-1
	var choice selection[*node]
	for _, anchor := range r.nodes {
		sharedCount, count := int(receiver.sharedCounts[anchor.index]), 0
		isPeer := 2*sharedCount > receiver.countReplicas()
		if !isPeer && !needsCopyset {
			continue
		}
		for _, d := range r.scattered[anchor.index] {
			count += int(penalizeIf(r.canRestore(d, receiver)))
		}
		if count > 0 {
			choice.offerCandidate(anchor, rank{penalizeIf(!isPeer), int64(r.countClaimedReplicas(anchor, receiver) - count)})
		}
	}
	return choice.best
}

// countClaimedReplicas returns how many replicas the other refilling nodes of the zone of receiver have yet to collect around anchor.
func (r *copysetRestorer) countClaimedReplicas(anchor, receiver *node) (count int) {
	for _, peer := range anchor.peers {
		if peer.isRefilling && peer != receiver && peer.zone == receiver.zone && 2*int(anchor.sharedCounts[peer.index]) > peer.countReplicas() {
			count += max(0, peer.zone.share-peer.countReplicas())
		}
	}
	return count
}

// listScatteredReplicas finds the replicas whose node shares far more groups with some peer than with any other member.
func (r *copysetRestorer) listScatteredReplicas() {
	r.scattered = make([][]donation, len(r.nodes))
	maxSharedCounts := make([]int32, len(r.nodes))
	for _, n := range r.nodes {
		r.peers.loadPeers(n)
		for _, peer := range n.peers {
			maxSharedCounts[n.index] = max(maxSharedCounts[n.index], n.sharedCounts[peer.index])
		}
	}
	isScattered := func(g *group, n *node) bool {
		return !slices.ContainsFunc(g.members, func(member *node) bool { return 2*n.sharedCounts[member.index] > maxSharedCounts[n.index] })
	}
	for _, g := range r.groups {
		for _, donor := range g.members {
			if !g.isMovable || g.isInternal || !isScattered(g, donor) {
				continue
			}
			for _, anchor := range g.members {
				if !isScattered(g, anchor) {
					r.scattered[anchor.index] = append(r.scattered[anchor.index], donation{donor, g})
				}
			}
		}
	}
}

// canRestore reports whether d makes the replica counts more even, and worsens neither those of its topic nor its zone spread.
// A donor that is over the slack below the fullest node would become the receiver of another move.
func (r *copysetRestorer) canRestore(d donation, receiver *node) bool {
	g, donor := d.group, d.donor
	return g.canMove(donor, receiver) && donor.countReplicas() >= receiver.countReplicas()+2 && donor.isInService() && !donor.isSuccessor() &&
		donor.countReplicas() >= r.getMaxCount(donor.zone)-r.slack && g.topic.getReplicaSurplus(donor, receiver) >= 1 && r.disks.acceptsOptionalMove(receiver, g)
}

func (r *copysetRestorer) getMaxCount(z *zone) int {
	for _, n := range slices.Backward(r.nodesByCount) {
		if n.zone == z {
			return n.countReplicas()
		}
	}
	return 0
}
