package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// groupSampleSize is the number of a node's groups that compete for a move or a change of leader.
const groupSampleSize = 64

// groupScanLimit is the number of a node's groups after which a sample ends unless it is empty. With many small
// topics few groups qualify, and a full sample would visit every group of the node for each change.
const groupScanLimit = 4 * groupSampleSize

// balancer has the passes that open optional moves.
type balancer struct {
	*clusterModel
	targets targetChooser
}

func newBalancer(model *clusterModel) balancer { return balancer{model, targetChooser{model}} }

// spreadZones moves a replica of each group whose zone spread can be improved.
func (p balancer) spreadZones() {
	if len(p.zones) == 1 {
		return
	}
	postponedCount := 0
	for _, g := range p.groups {
		if p.builder.isPlanFull() || postponedCount == maxMovesPerPlan {
			return
		}
		if !g.isMovable {
			continue
		}
		switch source, target := p.findSpreadingMove(g); {
		case target == nil || target.WasLagging:
		case p.builder.canSend(source) && p.builder.canReceive(target):
			p.openMove(g, source, target, metadata.ReasonRebalance)
		default:
			p.builder.hasBacklog = true
			postponedCount++
		}
	}
}

// findSpreadingMove returns a move that strictly improves the zone spread of g, or nil nodes.
func (p balancer) findSpreadingMove(g *group) (source, target *node) {
	if source = p.findCollocatedMember(g); source == nil {
		return nil, nil
	}
	if target = p.targets.chooseTarget(g, source); target == nil || g.countInZone(target.zone, source) >= g.countInZone(source.zone, source) {
		return nil, nil // the better zones lack disk space
	}
	return source, target
}

// findCollocatedMember returns a live member whose zone holds at least two more
// replicas of g than another zone that has a target, or nil.
func (p balancer) findCollocatedMember(g *group) *node {
	var choice selection[*node]
	minZoneCount := p.targets.findMinZoneCount(g, nil)
	for _, n := range g.members {
		if zoneCount := g.countInZone(n.zone, n); zoneCount > minZoneCount && n.IsLive {
			choice.offerCandidate(n, rank{-int64(zoneCount), -int64(n.countReplicas()), penalizeIf(n == g.leader)})
		}
	}
	return choice.best
}

// balanceReplicaCounts fills the node with the fewest replicas until no donor has
// more than 1+slack above it. Comparing pairs of nodes needs no per-zone quota, and a
// cluster that is balanced stays so when some of its nodes are down.
func (p balancer) balanceReplicaCounts() {
	isSaturated := make([]bool, len(p.nodes))
	for i := 0; i < len(p.nodesByCount) && !p.builder.isPlanFull(); {
		receiver := p.nodesByCount[i]
		// After a move, index i holds the next node with the lowest count.
		if isSaturated[receiver.index] || !receiver.isTarget || !p.builder.canReceive(receiver) || !p.pullReplica(receiver) {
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
func (p balancer) pullReplica(receiver *node) bool {
	var choice selection[donation]
	minDonorCount := receiver.countReplicas() + 2 + p.slack
	for _, donor := range slices.Backward(p.nodesByCount) {
		if choice.isFound || donor.countReplicas() < minDonorCount {
			break
		}
		p.offerDonations(&choice, donor, receiver)
	}
	if !choice.isFound {
		return false
	}
	fullest := choice.best.donor
	minDonorCount = max(minDonorCount, fullest.countReplicas()-p.slack)
	for _, peer := range receiver.peers {
		if peer != fullest && peer.isInService() && peer.countReplicas() >= minDonorCount && p.mayOutrank(peer, &choice) {
			p.offerDonations(&choice, peer, receiver)
		}
	}
	if !p.builder.canSend(choice.best.donor) {
		return false
	}
	p.openMove(choice.best.group, choice.best.donor, receiver, metadata.ReasonRebalance)
	return true
}

// mayOutrank is false if a donation of peer would lose by the first four criteria of offerDonations.
func (p balancer) mayOutrank(peer *node, choice *selection[donation]) bool {
	best := rank{penalizeIf(!p.builder.canSend(peer)), penalizeIf(!p.builder.hasRequiredMoves), 0, -int64(peer.countReplicas())}
	return slices.Compare(best[:4], choice.rank[:4]) <= 0
}

func (p balancer) offerDonations(choice *selection[donation], donor, receiver *node) {
	z := receiver.zone
	if z.isExhaustedDonor == nil {
		z.isExhaustedDonor = make([]bool, len(p.nodes))
	}
	// A successor that gave a replica away would make the next plan abort a move to replace it.
	if donor.isSuccessor() || z.isExhaustedDonor[donor.index] {
		return
	}
	isExhausted := true
	sampleGroups(donor.groups, receiver.countReplicas()+receiver.index, func(g *group) bool {
		// A new controller leader would measure every downtime and load again.
		isControllerLeader := g.row.ID == identity.ControllerGroupID && g.leader == donor
		if !g.isMovable && !g.canRetarget(donor) || !g.keepsSpread(donor, z) || isControllerLeader {
			return false
		}
		isExhausted = false
		topicSurplus := g.topic.getReplicaSurplus(donor, receiver)
		if topicSurplus < 1 || receiver.awaitsDrain() && !g.isNew && !g.canRetarget(donor) || g.hasMember(receiver) || !p.disks.acceptsOptionalMove(receiver, g) {
			return false
		}
		excessPeerCount, gainedSharedCount := p.peers.measureAffinity(g, donor, receiver)
		_, lostSharedCount := p.peers.measureAffinity(g, donor, donor)
		choice.offerCandidate(donation{donor, g}, rank{
			penalizeIf(!p.builder.canSend(donor)), penalizeIf(!g.canRetarget(donor)), excessPeerCount, -int64(donor.countReplicas()),
			p.rankRefill(g, receiver), -int64(topicSurplus),
			penalizeIf(g.leader == donor || g.isInternal || g.isWarm),
			penalizeIf(g.leader.countFollowedPartitions(receiver) == 0), lostSharedCount - gainedSharedCount,
		})
		return true
	})
	z.isExhaustedDonor[donor.index] = isExhausted
}

// sampleGroups calls offer with groups until it has accepted groupSampleSize of them, or any within groupScanLimit,
// and reports whether it accepted one. Each seed starts at another group, so that all topics compete.
func sampleGroups(groups []*group, seed int, offer func(*group) bool) bool {
	const stride = 7919
	sampleCount := 0
	for index := 0; index < len(groups) && sampleCount < groupSampleSize && (sampleCount == 0 || index < groupScanLimit); index++ {
		if offer(groups[(seed*stride+index)%len(groups)]) {
			sampleCount++
		}
	}
	return sampleCount > 0
}
