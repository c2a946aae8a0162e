package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/metadata"
)

// groupSampleSize is the number of a donor's movable groups that compete for a move.
const groupSampleSize = 64

// spreadZones moves a replica of each group whose zone spread can be improved.
func (p *planner) spreadZones() {
	if len(p.zones) == 1 {
		return
	}
	for _, g := range p.groups {
		if !g.isMovable {
			continue
		}
		source := p.findCollocatedMember(g)
		if source == nil {
			continue
		}
		if !p.canSend(source) {
			p.hasBacklog = true
			continue
		}
		// The least-loaded target decides whether to wait, because it is cheap to find.
		first := p.findLeastLoadedTarget(g, source)
		if first == nil || g.countInZone(first.zone, source) >= g.countInZone(source.zone, source) {
			continue
		}
		if !p.canReceive(first) {
			p.hasBacklog = true
			continue
		}
		p.openMove(g, source, p.chooseTarget(g, source), metadata.ReasonRebalance)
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
	if z.isUselessDonor == nil {
		z.isUselessDonor = make([]bool, len(p.nodes))
	}
	if z.isUselessDonor[donor.index] {
		return
	}
	isUseless, sampleCount := true, 0
	// A start index that jumps with each move gives receiver groups of all topics.
	const stride = 7919
	startIndex := (len(receiver.groups) + receiver.index) * stride
	for i := 0; i < len(donor.groups) && sampleCount < groupSampleSize; i++ {
		g := donor.groups[(startIndex+i)%len(donor.groups)]
		if !g.isMovable || !g.keepsSpread(donor, z) {
			continue
		}
		isUseless = false
		if g.hasMember(receiver) || !p.hasSpace(receiver, g) {
			continue
		}
		sampleCount++
		excessPeerCount, gainedSharedCount := p.measureAffinity(g, donor, receiver)
		_, lostSharedCount := p.measureAffinity(g, donor, donor)
		choice.offerCandidate(donation{donor, g}, rank{
			penalizeIf(!p.canSend(donor)), excessPeerCount, -int64(len(donor.groups)),
			penalizeIf(g.leader == donor || g.isInternal), lostSharedCount - gainedSharedCount,
		})
	}
	z.isUselessDonor[donor.index] = isUseless
}
