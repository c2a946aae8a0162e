package controller

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

// The values of MoveStatus.State.
const (
	// MovePlanned is a move of a drain preview that nothing blocks.
	MovePlanned = "planned"
	// MoveQueued waits for a limit on open moves or on concurrent copies.
	MoveQueued  = "queued"
	MoveCopying = "copying"
	// MoveReconfiguring has nothing left to copy, and is changing the voters.
	MoveReconfiguring = "reconfiguring"
	MoveAborting      = "aborting"
	// MoveBlocked waits for something other than the progress of other moves.
	MoveBlocked = "blocked"
)

// MoveStatus describes a move that is open or required.
type MoveStatus struct {
	Group GroupName `cbor:"1,keyasint"`
	// Source and Target are zero if the move has no such node, or has none yet.
	Source NodeName            `cbor:"2,keyasint"`
	Target NodeName            `cbor:"3,keyasint"`
	Reason metadata.MoveReason `cbor:"4,keyasint"`
	State  string              `cbor:"5,keyasint"`
	// BlockedReason is set exactly if State is MoveBlocked.
	BlockedReason string `cbor:"6,keyasint,omitempty"`

	TotalBytes     int64 `cbor:"7,keyasint"`
	RemainingBytes int64 `cbor:"8,keyasint"`
	BytesPerSecond int64 `cbor:"9,keyasint"`
}

// NodeName identifies an incarnation for operators.
type NodeName struct {
	ID   identity.NodeID `cbor:"1,keyasint"`
	Name string          `cbor:"2,keyasint"`
}

func getNodeName(view *metadata.View, nodeID identity.NodeID) NodeName {
	node, _ := view.GetNode(nodeID)
	return NodeName{ID: node.ID, Name: node.Name}
}

const maxInspectedMoveCount = 1024

// ListMoves calls done with the open moves, and then the required ones that cannot start yet.
func (c *Controller) ListMoves(done func([]MoveStatus, error)) {
	fail := func(err error) { done(nil, err) }
	describeMoves := func(input placement.Input) func(placement.Plan) {
		return func(plan placement.Plan) {
			pending := plan.ListPendingMoves()
			groups := listMovedGroups(input.View, pending)
			c.config.Loop.Post(func() {
				c.inspectMoves(groups, func(result inspection) {
					c.config.WorkQueue.Post(func() {
						moves := moveDescriber{result, input}.describeMoves(groups, pending)
						c.config.Loop.Post(func() { done(moves, nil) })
					})
				})
			})
		}
	}
	c.runConfirmed(fail, func() { c.plans.addReader(planReader{prepare: describeMoves, fail: fail}) })
}

// inspectMoves is inspectGroups, but uses the last reports for more than maxInspectedMoveCount groups, or in a cluster of
// more than maxDirectCallCount nodes. Clients list the moves while they wait, and over a series of drains the leader would dial all nodes.
func (c *Controller) inspectMoves(groups []metadata.Group, done func(inspection)) {
	result := newInspection()
	for _, group := range groups {
		for groupMember := range group.Members() {
			if m := c.members[groupMember.NodeID]; m != nil && m.isLive && !m.health.IsFailed() && !result.hasAnswered[m.id] {
				result.recordResponse(m.id, NodeInspection{Transfers: m.transfers})
			}
		}
	}
	if len(groups) <= maxInspectedMoveCount && len(c.members) <= maxDirectCallCount {
		c.inspectGroups(groups, done)
		return
	}
	for _, group := range groups {
		if leader := c.config.SoftState.GetLeader(group.ID); result.hasAnswered[leader.NodeID] {
			result.groups[group.ID] = GroupInspection{GroupID: group.ID, Term: leader.Term, SizeBytes: c.loads.getLoad(group.ID).SizeBytes}
		}
	}
	done(result)
}

// listMovedGroups returns the groups that have an open move or one of pending.
func listMovedGroups(view *metadata.View, pending []placement.PendingMove) []metadata.Group {
	isPending := make(map[identity.GroupID]bool, len(pending))
	for _, move := range pending {
		isPending[move.GroupID] = true
	}
	var groups []metadata.Group
	for group := range view.Groups() {
		if group.IsMoving() || isPending[group.ID] {
			groups = append(groups, group)
		}
	}
	return groups
}

// moveDescriber turns an inspection into MoveStatuses.
type moveDescriber struct {
	inspection
	placement.Input
}

// getSizeBytes falls back on the last report of a group whose leader has not answered.
func (d moveDescriber) getSizeBytes(groupID identity.GroupID) int64 {
	if group, hasLeader := d.groups[groupID]; hasLeader {
		return group.SizeBytes
	}
	return d.GetGroupLoad(groupID).SizeBytes
}

// describeMoves returns the open moves of groups, followed by pending.
func (d moveDescriber) describeMoves(groups []metadata.Group, pending []placement.PendingMove) []MoveStatus {
	var moves []MoveStatus
	for _, group := range groups {
		if group.IsMoving() {
			moves = append(moves, d.describeOpenMove(group))
		}
	}
	for _, move := range pending {
		moves = append(moves, d.describePendingMove(move))
	}
	return moves
}

func (d moveDescriber) describePendingMove(move placement.PendingMove) MoveStatus {
	group, _ := d.View.GetGroup(move.GroupID)
	status := MoveStatus{
		Group: getGroupName(d.View, group), Source: getNodeName(d.View, move.Source), Target: getNodeName(d.View, move.Target),
		Reason: move.Reason, State: MoveQueued,
	}
	if isShrinking := move.Reason == metadata.ReasonResize && move.Source != 0; !isShrinking {
		status.TotalBytes = d.getSizeBytes(group.ID)
		status.RemainingBytes = status.TotalBytes
	}
	if move.Cause != "" && move.Cause != placement.CauseMoveLimit {
		status.State, status.BlockedReason = MoveBlocked, string(move.Cause)
	}
	return status
}

func (d moveDescriber) describeOpenMove(group metadata.Group) MoveStatus {
	added := group.Move.Add
	status := d.describePendingMove(placement.PendingMove{
		GroupID: group.ID, Source: group.Move.Remove.NodeID, Target: added.NodeID, Reason: group.MoveReason,
	})
	transfer, hasTransfer := d.transfers[transferKey{group.ID, added.NodeID}]
	if !hasTransfer {
		transfer = d.advancingTargets[group.ID]
	}
	if transfer.HasGap {
		status.RemainingBytes, status.BytesPerSecond = min(transfer.RemainingBytes, status.TotalBytes), transfer.BytesPerSecond
	} else if d.isHealthy(group.ID, added) {
		status.RemainingBytes = 0
	}
	_, hasLeader := d.groups[group.ID]
	switch {
	case !hasLeader && !hasQuorum(group, func(member identity.Member) bool { return d.hasAnswered[member.NodeID] }):
		status.State, status.BlockedReason = MoveBlocked, string(placement.CauseNoQuorum)
	case group.Move.IsAborting:
		status.State, status.RemainingBytes = MoveAborting, 0
	case !added.IsZero() && !d.hasAnswered[added.NodeID]:
		status.State, status.BlockedReason = MoveBlocked, fmt.Sprintf("the target %q is unreachable", status.Target.Name)
	case transfer.Failure != "":
		status.State, status.BlockedReason = MoveBlocked, transfer.Failure
	case !hasLeader:
		status.State, status.BlockedReason = MoveBlocked, "the group has no leader"
	case status.RemainingBytes == 0:
		status.State = MoveReconfiguring
	case status.BytesPerSecond > 0:
		status.State = MoveCopying
	}
	return status
}
