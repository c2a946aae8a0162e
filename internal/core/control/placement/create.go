package placement

import (
	"fmt"
	"math"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// creator places new groups.
type creator struct {
	*clusterModel
	targets  targetChooser
	balancer balancer
	leaders  leaderPlanner
	// fixedReplicaCount counts the replicas of node.fixedGroups, without those of the controller group.
	fixedReplicaCount int
}

func newCreator(model *clusterModel) *creator {
	return &creator{clusterModel: model, targets: targetChooser{model}, balancer: newBalancer(model), leaders: leaderPlanner{model}}
}

// PlaceGroups returns the nodes of groupCount new groups of a topic, which may exist,
// preferred leader first. The counts must have passed View.ValidateNewTopic. The error
// wraps ErrInsufficientNodes or ErrMemoryLimit.
func PlaceGroups(input Input, topicID identity.Token, groupCount, replicaCount int) ([][]identity.NodeID, error) {
	return newCreationModel(input).placeGroups(topicID, groupCount, replicaCount)
}

func newCreationModel(input Input) *creator {
	p := newCreator(newClusterModel(input))
	// A new replica copies nothing, so the move limits do not apply.
	limits := &p.builder.limits
	limits.MaxIncomingMoves, limits.MaxOutgoingMoves, limits.MaxIncomingBytes = math.MaxInt, math.MaxInt, math.MaxInt64
	return p
}

// fixGroups leaves only the counts of the groups so far to the passes of a creation.
func (p *creator) fixGroups() {
	for _, g := range p.groups {
		if g.row.ID != identity.ControllerGroupID {
			p.fixedReplicaCount += len(g.members)
		}
	}
	for _, n := range p.nodes {
		n.fixedGroups, n.groups = append(n.fixedGroups, n.groups...), nil
	}
	p.groups = nil
}

func (p *creator) placeGroups(topicID identity.Token, groupCount, replicaCount int) ([][]identity.NodeID, error) {
	isNearMemoryLimit := slices.ContainsFunc(p.nodesByCount, func(n *node) bool { return n.countFreeReplicas() < groupCount })
	if isNearMemoryLimit && p.exceedsMemory(groupCount, replicaCount) {
		return nil, p.newMemoryError(groupCount * replicaCount)
	}
	if targetCount := p.countNewGroupTargets(replicaCount); targetCount < replicaCount {
		return nil, fmt.Errorf("%w: the replica count is %d, and %d nodes are live, active and use at most %.0f%% of their disks",
			ErrInsufficientNodes, replicaCount, targetCount, 100*p.disks.maxFraction)
	}
	p.fixGroups()
	p.computeShares(groupCount * replicaCount)
	t := p.getTopic(topicID, groupCount*replicaCount)
	t.totalReplicaCount += groupCount * replicaCount
	newGroups := make([]*group, groupCount)
	targets := p.newRing(replicaCount)
	for i := range newGroups {
		if isNearMemoryLimit && p.countNewGroupTargets(replicaCount) < replicaCount {
			return nil, p.newMemoryError((groupCount - i) * replicaCount)
		}
		// The ring changes with the membership, so in a large cluster each topic would add peers.
		if newGroups[i] = newGroup(t, replicaCount); p.isSmall() && !isNearMemoryLimit && p.nodesByCount[0].countReplicas() < minFullLinkCount {
			p.placeOnNodes(newGroups[i], targets.takeNodes(replicaCount))
		} else {
			p.placeNewGroup(newGroups[i], replicaCount)
		}
	}
	// Correcting the greedy choices is free now, and would take moves later.
	p.groups, t.groups = newGroups, newGroups
	p.balancer.balanceTopics()
	p.balancer.balanceReplicaCounts()
	for _, g := range newGroups {
		if !g.hasMember(g.leader) {
			g.setLeader(p.leaders.chooseLeader(g))
		}
	}
	p.leaders.balanceLeaderCounts()

	placements := make([][]identity.NodeID, groupCount)
	for i, g := range newGroups {
		placements[i] = listNodeIDs(g)
	}
	return placements, nil
}

// PlaceInternalGroups is PlaceGroups for an internal topic.
func PlaceInternalGroups(input Input, groupCount int) ([][]identity.NodeID, error) {
	getStatus := input.GetNodeStatus
	input.GetNodeStatus = func(nodeID identity.NodeID) NodeStatus {
		status := getStatus(nodeID)
		status.MaxReplicaCount = 0
		return status
	}
	p := newCreator(newClusterModel(input))
	return PlaceGroups(input, identity.Token{}, groupCount, p.getInitialInternalCount(p.countNewGroupTargets(p.builder.plan.InternalReplicaCount)))
}

// getInitialInternalCount returns the number of voters of a new internal group. It may
// start with a majority of its target, so that one dead node does not delay it.
func (p *creator) getInitialInternalCount(eligibleNodeCount int) int {
	return min(max(eligibleNodeCount, p.builder.plan.InternalReplicaCount/2+1), p.builder.plan.InternalReplicaCount)
}

func (p *creator) acceptsNewGroups(n *node, voterCount int) bool {
	return p.disks.hasSpace(n, newGroup(nil, voterCount))
}

func (p *creator) countNewGroupTargets(voterCount int) int {
	count := 0
	for _, n := range p.nodesByCount {
		if p.acceptsNewGroups(n, voterCount) {
			count++
		}
	}
	return count
}

func newGroup(t *topic, voterCount int) *group {
	return &group{topic: t, targetVoterCount: voterCount, isNew: true, isMovable: true, isTransferable: true, row: &metadata.Group{}}
}

// placeNewGroup requires that countNewGroupTargets is at least replicaCount.
func (p *creator) placeNewGroup(g *group, replicaCount int) {
	for range replicaCount {
		p.nodesByCount.addMember(g, p.targets.chooseTarget(g, nil))
	}
}

// placeOnNodes puts a new group on nodes, leader first, as far as zone spread allows.
func (p *creator) placeOnNodes(g *group, nodes []*node) {
	for _, n := range nodes {
		p.nodesByCount.addMember(g, n)
	}
	g.setLeader(nodes[0])
	for source, target := p.balancer.findSpreadingMove(g); target != nil; source, target = p.balancer.findSpreadingMove(g) {
		p.modelMove(g, source, target)
	}
}

func listNodeIDs(g *group) []identity.NodeID {
	nodeIDs := append(make([]identity.NodeID, 0, len(g.members)), g.leader.id)
	for _, member := range g.members {
		if member != g.leader {
			nodeIDs = append(nodeIDs, member.id)
		}
	}
	return nodeIDs
}

// replaceCreatingGroups replaces each creating group that has a member which is unreachable, cannot write or cannot elect itself.
// New replicas are recovering, so the first election needs all of them.
func (p *creator) replaceCreatingGroups() {
	for _, g := range p.groups {
		if !g.row.IsCreating || g.row.ID == identity.ControllerGroupID || p.builder.isPlanFull() {
			continue
		}
		downIndex := slices.IndexFunc(g.members, func(n *node) bool {
			return n.isDownFor(p.limits.CreationTimeout) || n.IsDiskExhausted || g.isBlockedOn(n) || !n.IsLive && n.state == metadata.NodeRemoving
		})
		if downIndex < 0 {
			continue
		}
		voterCount, eligibleNodeCount := g.targetVoterCount, p.countNewGroupTargets(g.targetVoterCount)
		if g.isInternal {
			voterCount = p.getInitialInternalCount(eligibleNodeCount)
		}
		switch {
		case len(p.nodesByCount) < voterCount:
			p.builder.addBlocker(CauseNoTarget, g.members[downIndex], g)
		case eligibleNodeCount < voterCount:
			p.builder.addBlocker(CauseDiskFull, g.members[downIndex], g)
		default:
			p.replaceGroup(g, voterCount)
		}
	}
}

func (p *creator) replaceGroup(g *group, voterCount int) {
	g.setLeader(nil)
	for len(g.members) > 0 {
		p.nodesByCount.removeMember(g, g.members[0])
	}
	replacement := newGroup(g.topic, voterCount)
	p.placeNewGroup(replacement, voterCount)
	replacement.setLeader(p.leaders.chooseLeader(replacement))
	replacement.isMovable, replacement.isTransferable = false, false
	p.builder.plannedMoveCount++
	p.builder.emitOperation(metadata.Operation{ReplaceGroup: &metadata.ReplaceGroup{GroupID: g.row.ID, Nodes: listNodeIDs(replacement)}})
}
