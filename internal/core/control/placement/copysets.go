package placement

import (
	"cmp"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// A drain without a successor scatters the replicas of a node, and each of them adds links. A refill
// that only balanced the counts would take other replicas, and leave some of those where they are, so each
// rebuild would add links for good. journal/copysets.md has the measurements.

// restoreCopysets fills each node below its share with the replicas that share more groups with it than with their own node.
func (p *planner) restoreCopysets() {
	// A drain raises the share of all nodes, until the node that replaces it has joined.
	if p.isSmall() || slices.ContainsFunc(p.nodes, func(n *node) bool { return n.isLeaving }) {
		return
	}
	var scattered []donation
	hasListed := false
	maxBytes, maxWriteLoad := p.getRestorationLimit(bytesMeasure), p.getRestorationLimit(writeLoadMeasure)
	for _, receiver := range p.nodes {
		hasHeadroom := func(g *group) bool {
			return float64(receiver.sizeBytes+g.SizeBytes) <= maxBytes && receiver.writeLoad+g.BytesPerSecond <= maxWriteLoad
		}
		for receiver.isTarget && !receiver.isSuccessor() && receiver.countReplicas() < receiver.zone.share && p.canReceive(receiver) && !p.isPlanFull() {
			var choice selection[donation]
			if slices.ContainsFunc(receiver.groups, func(g *group) bool { return !g.isInternal }) {
				p.offerAffineReplicas(&choice, receiver, hasHeadroom)
			} else {
				if !hasListed {
					scattered, hasListed = p.listScatteredReplicas(), true
				}
				p.offerScatteredReplicas(&choice, scattered, receiver)
			}
			if !choice.isFound || !p.canSend(choice.best.donor) {
				break
			}
			p.openMove(choice.best.group, choice.best.donor, receiver, metadata.ReasonRebalance)
		}
	}
}

// getRestorationLimit is well below the trigger of m, so that noise starts no exchange that scatters the replicas again.
func (p *planner) getRestorationLimit(m measure) float64 {
	mean := p.getMean(m)
	return max(settledRatio*mean, mean+m.minExcess/2)
}

// offerAffineReplicas offers the moves that raise the sum of the squared counts of shared groups. They worsen no
// other measure of balance, so this rule and the others cannot undo each other forever.
func (p *planner) offerAffineReplicas(choice *selection[donation], receiver *node, hasHeadroom func(*group) bool) {
	p.loadPeers(receiver)
	isPeer := func(n *node) bool { return receiver.sharedCounts[n.index] > 0 }
	for _, peer := range receiver.peers {
		for _, g := range peer.groups {
			if g.hasMember(receiver) || g.members[slices.IndexFunc(g.members, isPeer)] != peer || !hasHeadroom(g) {
				continue
			}
			for _, donor := range g.members {
				if !p.canRestore(g, donor, receiver) {
					continue
				}
				_, gainedCount := p.measureAffinity(g, donor, receiver)
				if lostCount := p.countOtherSharedGroups(g, donor); gainedCount > lostCount {
					choice.offerCandidate(donation{donor, g}, rank{penalizeIf(!p.canSend(donor)), p.rankRefill(g, receiver), lostCount - gainedCount})
				}
			}
		}
	}
}

// offerScatteredReplicas finds the first replica of a node without partitions, and thereby the copyset that it completes.
func (p *planner) offerScatteredReplicas(choice *selection[donation], scattered []donation, receiver *node) {
	for _, candidate := range scattered {
		if g, donor := candidate.group, candidate.donor; p.canRestore(g, donor, receiver) {
			choice.offerCandidate(candidate, rank{penalizeIf(donor.zone != receiver.zone), penalizeIf(!p.canSend(donor)), -p.measureScatter(g, donor)})
		}
	}
}

func (p *planner) listScatteredReplicas() (scattered []donation) {
	for _, g := range p.groups {
		for _, member := range g.members {
			if g.isMovable && !g.isInternal && p.measureScatter(g, member) > 0 {
				scattered = append(scattered, donation{member, g})
			}
		}
	}
	return scattered
}

// measureScatter is positive if the other members of g share over twice as many groups with each other as with n.
func (p *planner) measureScatter(g *group, n *node) int64 {
	var sharedCount int64
	for _, member := range g.members {
		if member != n {
			_, count := p.measureAffinity(g, n, member)
			sharedCount += count
		}
	}
	return sharedCount/int64(max(len(g.members)-1, 1)) - 2*p.countOtherSharedGroups(g, n)
}

// countOtherSharedGroups sums the groups besides g that its member n shares with each other member.
func (p *planner) countOtherSharedGroups(g *group, n *node) int64 {
	_, sharedCount := p.measureAffinity(g, n, n)
	return sharedCount - int64(len(g.members)-1)
}

// canRestore reports whether a move of g from donor to receiver worsens no count and no zone spread.
func (p *planner) canRestore(g *group, donor, receiver *node) bool {
	return g.isMovable && !g.isInternal && g.hasMoved() && donor.countReplicas() > receiver.countReplicas() && donor.isInService() && !donor.isSuccessor() &&
		g.keepsSpread(donor, receiver.zone) && g.topic.getReplicaSurplus(donor, receiver) >= 1 && p.acceptsOptionalMove(receiver, g)
}

// hasMoved reports whether g has a voter besides those of its creation, whose IDs are consecutive.
func (g *group) hasMoved() bool {
	compareIDs := func(a, b identity.Member) int { return cmp.Compare(a.ReplicaID, b.ReplicaID) }
	voters := g.row.Voters
	return int(slices.MaxFunc(voters, compareIDs).ReplicaID-slices.MinFunc(voters, compareIDs).ReplicaID) >= len(voters)
}
