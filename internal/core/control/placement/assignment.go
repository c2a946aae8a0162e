package placement

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// assignmentPlanner has the passes for the groups whose nodes an operator has chosen. Required
// moves and full disks outrank that choice, and end it. It outranks all balancing.
type assignmentPlanner struct {
	*clusterModel
	assignedGroups []*group
}

// newAssignmentPlanner sets group.assignedNodes, and ends the assignments that can no longer hold.
func newAssignmentPlanner(model *clusterModel) assignmentPlanner {
	p := assignmentPlanner{clusterModel: model}
	for _, g := range p.groups {
		if g.row.AssignedNodes == nil {
			continue
		}
		var nodes []*node
		for _, nodeID := range g.row.AssignedNodes {
			if n := p.nodesByID[nodeID]; n != nil && !n.isLeaving {
				nodes = append(nodes, n)
			}
		}
		if len(nodes) == len(g.row.AssignedNodes) && len(nodes) == g.targetVoterCount {
			g.assignedNodes, p.assignedGroups = nodes, append(p.assignedGroups, g)
		} else {
			p.builder.emitOperation(metadata.Operation{EndAssignment: &metadata.EndAssignment{GroupID: g.row.ID}})
		}
	}
	return p
}

// planAssignedChanges opens the next move of each group that has no required one, and prefers its first node as the leader.
func (p assignmentPlanner) planAssignedChanges() {
	for _, g := range p.assignedGroups {
		if g.row.IsCreating || g.isChanging() && !g.row.IsMoving() {
			continue
		}
		if g.row.IsReassigning() && !g.isChanging() && !g.requiresMove() {
			source := g.findUnassignedMember()
			if cause := p.openAssignedMove(g, source); cause != "" {
				p.builder.addBlocker(cause, source, g)
			}
		}
		if first := g.assignedNodes[0]; !g.row.IsLeaderPinned && g.hasMember(first) && g.canBeLedBy(first) && !first.lacksStoreOf(g) {
			g.setLeader(first)
		}
	}
}

// findUnassignedMember returns the member that g loses next: one that is down first, and the leader last. It returns nil while g must grow.
func (g *group) findUnassignedMember() *node {
	var choice selection[*node]
	for _, n := range g.members {
		if len(g.members) >= len(g.assignedNodes) && !slices.Contains(g.assignedNodes, n) {
			choice.offerCandidate(n, rank{penalizeIf(n.IsLive && !n.isInMaintenance), penalizeIf(n == g.leader), -int64(g.countInZone(n.zone, nil))})
		}
	}
	return choice.best
}

// openAssignedMove opens a move from source, which may be nil, or returns what prevents it.
func (p assignmentPlanner) openAssignedMove(g *group, source *node) Cause {
	var choice selection[*node]
	isOversized := len(g.members) > len(g.assignedNodes)
	for _, n := range g.assignedNodes {
		if !isOversized && !g.hasMember(n) && p.disks.hasSpace(n, g) && n.hasMemory(g, false) && !n.WasLagging {
			choice.offerCandidate(n, rank{int64(g.countInZone(n.zone, source)), penalizeIf(!p.builder.canReceive(n))})
		}
	}
	target, reason := choice.best, metadata.ReasonResize
	if source != nil && target != nil {
		reason = metadata.ReasonRebalance
	}
	switch {
	case !g.mayHaveQuorum():
		return CauseNoQuorum
	case target == nil && !isOversized:
		return CauseAssignedNodeUnfit
	case g.endangersQuorum(source, target != nil, 0):
		return CauseVoterDown
	case isOversized && g.isNeededForMaintenance(source):
		return CauseMaintenance
	case !p.builder.canSend(source) || target != nil && !p.builder.canReceive(target):
		return CauseMoveLimit
	}
	p.openMove(g, source, target, reason)
	g.plannedMove = nil // no later pass may choose another target
	return ""
}

// pinAssignedGroups keeps the groups out of the passes that follow.
func (p assignmentPlanner) pinAssignedGroups() {
	for _, g := range p.assignedGroups {
		g.isMovable = false
	}
}

// CheckNewGroups returns why the nodes cannot host new groups with the given placements, or nil. The error wraps
// ErrInsufficientNodes or ErrMemoryLimit.
func CheckNewGroups(input Input, placements [][]identity.NodeID) error {
	p, addedCounts := newCreationModel(input), map[*node]int{}
	for _, nodeIDs := range placements {
		for _, nodeID := range nodeIDs {
			n := p.nodesByID[nodeID]
			if addedCounts[n]++; addedCounts[n] > n.countFreeReplicas() {
				return fmt.Errorf("%w: node %q has room for %d more replicas", ErrMemoryLimit, n.name, max(n.countFreeReplicas(), 0))
			}
			if !p.acceptsNewGroups(n, len(nodeIDs)) {
				return fmt.Errorf("%w: the assigned node %q is down or uses over %.0f%% of its disk", ErrInsufficientNodes, n.name, 100*p.disks.maxFraction)
			}
		}
	}
	return nil
}
