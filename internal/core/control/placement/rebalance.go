package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// groupSampleSize is the number of a donor's movable groups that compete for a move.
const groupSampleSize = 64

// spreadZones moves a replica of each group whose zone spread can be improved.
func (p *planner) spreadZones() {
	if len(p.zones) == 1 {
		return
	}
	postponedCount := 0
	for _, g := range p.groups {
		if p.isPlanFull() || postponedCount == maxMovesPerPlan {
			return
		}
		source := p.findCollocatedMember(g)
		if source == nil || !g.isMovable {
			continue
		}
		switch target := p.chooseTarget(g, source); {
		case target == nil || g.countInZone(target.zone, source) >= g.countInZone(source.zone, source):
			// The better zones lack disk space.
		case p.canSend(source) && p.canReceive(target):
			p.openMove(g, source, target, metadata.ReasonRebalance)
		default:
			p.hasBacklog = true
			postponedCount++
		}
	}
}

// findCollocatedMember returns a live member whose zone holds at least two more
// replicas of g than another zone that has a target, or nil.
func (p *planner) findCollocatedMember(g *group) *node {
	var choice selection[*node]
	minZoneCount := p.findMinZoneCount(g, nil)
	for _, n := range g.members {
		if zoneCount := g.countInZone(n.zone, n); zoneCount > minZoneCount && n.IsLive {
			choice.offerCandidate(n, rank{-int64(zoneCount), -int64(len(n.groups)), penalizeIf(n == g.leader)})
		}
	}
	return choice.best
}

// balanceReplicaCounts fills the node with the fewest replicas until no donor has
// more than 1+slack above it. Comparing pairs of nodes needs no per-zone quota, and a
// cluster that is balanced stays so when some of its nodes are down.
func (p *planner) balanceReplicaCounts() {
	isSaturated := make([]bool, len(p.nodes))
	for i := 0; i < len(p.nodesByCount) && !p.isPlanFull(); {
		receiver := p.nodesByCount[i]
		// After a move, index i holds the next node with the lowest count.
		if isSaturated[receiver.index] || !receiver.isTarget || !p.canReceive(receiver) || !p.pullReplica(receiver) {
			isSaturated[receiver.index] = true
			i++
		}
	}
}

// improvesBalance reports whether balancing may move the replica of g on donor to receiver.
func (p *planner) improvesBalance(g *group, donor, receiver *node) bool {
	return g.countInZone(receiver.zone, donor) < g.countInZone(donor.zone, donor) || len(donor.groups)-len(receiver.groups) >= 2+p.slack
}

type donation struct {
	donor *node
	group *group
}

// pullReplica plans one move to receiver and reports whether it found one. The donor
// is the fullest possible node, or a peer of receiver that is within slack of it.
func (p *planner) pullReplica(receiver *node) bool {
	var choice selection[donation]
	minDonorCount := len(receiver.groups) + 2 + p.slack
	for _, donor := range slices.Backward(p.nodesByCount) {
		if choice.isFound || len(donor.groups) < minDonorCount {
			break
		}
		p.offerDonations(&choice, donor, receiver)
	}
	if !choice.isFound {
		return false
	}
	fullest := choice.best.donor
	minDonorCount = max(minDonorCount, len(fullest.groups)-p.slack)
	for _, peer := range receiver.peers {
		if peer != fullest && peer.isInService() && len(peer.groups) >= minDonorCount {
			p.offerDonations(&choice, peer, receiver)
		}
	}
	if !p.canSend(choice.best.donor) {
		return false
	}
	p.openMove(choice.best.group, choice.best.donor, receiver, metadata.ReasonRebalance)
	return true
}

func (p *planner) offerDonations(choice *selection[donation], donor, receiver *node) {
	z := receiver.zone
	if z.isExhaustedDonor == nil {
		z.isExhaustedDonor = make([]bool, len(p.nodes))
	}
	if z.isExhaustedDonor[donor.index] {
		return
	}
	isExhausted, sampleCount := true, 0
	// Shards carry little load, so equal totals are not enough: the move takes the kind of
	// replica in which the two nodes differ more.
	needsShard := 2*(donor.shardCount-receiver.shardCount) > len(donor.groups)-len(receiver.groups)
	// A start index that jumps with each move gives receiver groups of all topics.
	const stride = 7919
	startIndex := (len(receiver.groups) + receiver.index) * stride
	for i := 0; i < len(donor.groups) && sampleCount < groupSampleSize; i++ {
		g := donor.groups[(startIndex+i)%len(donor.groups)]
		if !g.isMovable || !g.keepsSpread(donor, z) {
			continue
		}
		isExhausted = false
		if g.hasMember(receiver) || !p.hasSpace(receiver, g) {
			continue
		}
		sampleCount++
		excessPeerCount, gainedSharedCount := p.measureAffinity(g, donor, receiver)
		_, lostSharedCount := p.measureAffinity(g, donor, donor)
		choice.offerCandidate(donation{donor, g}, rank{
			penalizeIf(!p.canSend(donor)), excessPeerCount, -int64(len(donor.groups)), penalizeIf(g.isShard() != needsShard),
			penalizeIf(g.leader == donor || g.isInternal), lostSharedCount - gainedSharedCount,
		})
	}
	z.isExhaustedDonor[donor.index] = isExhausted
}
