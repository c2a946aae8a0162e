package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// Recover is the committed step of a disaster recovery. It declares nodes lost, starts a
// new generation of each group that they leave without a quorum, and completes the History.
type Recover struct {
	LostNodeIDs []identity.NodeID `cbor:"1,keyasint"`
	Groups      []GroupRestart    `cbor:"2,keyasint"`
}

// GroupRestart describes the next generation of a group.
type GroupRestart struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// NodeIDs host its voters, the preferred leader first. They keep their replicas unless Log is zero.
	NodeIDs []identity.NodeID `cbor:"2,keyasint"`
	// Log is that of the first voter, or zero if the group restarts empty.
	Log raft.LogSummary `cbor:"3,keyasint"`
	// UncommittedTail is that of Log, or nil.
	UncommittedTail *UncommittedTail `cbor:"4,keyasint,omitempty"`
}

func (o *Recover) apply(t *transaction) error {
	isSurvivor := func(id identity.NodeID) bool {
		node, exists := t.GetNode(id)
		return exists && !node.IsLost && !slices.Contains(o.LostNodeIDs, id)
	}
	var newestSurvivor Node
	for node := range t.Nodes() {
		if isSurvivor(node.ID) {
			newestSurvivor = node
		}
	}
	if newestSurvivor.ID == 0 {
		return fmt.Errorf("%w: a recovery cannot declare all %d nodes lost", errcode.ErrInvalidArgument, t.CountNodes())
	}
	for _, restart := range o.Groups {
		if err := cmp.Or(restart.validate(t.View, isSurvivor), t.checkGroupUnchanged(restart.GroupID)); err != nil {
			return err
		}
	}

	t.declareLost(o.LostNodeIDs, newestSurvivor)
	for _, restart := range o.Groups {
		t.restartGroup(restart)
		t.addUncommittedTail(restart.GroupID, restart.UncommittedTail)
	}
	t.renewTopicEpochs(o.Groups)
	if !t.History.IsComplete() {
		t.History.CompletedCount = t.History.RecoveryCount
		controllerGroup, _ := t.GetGroup(identity.ControllerGroupID)
		t.writeGroup(controllerGroup) // a command that changes no row has no effect
	}
	return nil
}

func (r GroupRestart) validate(view *View, isSurvivor func(identity.NodeID) bool) error {
	if r.GroupID == identity.ControllerGroupID || len(r.NodeIDs) == 0 || len(r.NodeIDs) > MaxReplicaCount {
		return fmt.Errorf("%w: restart group %d on %d nodes", errcode.ErrInvalidArgument, r.GroupID, len(r.NodeIDs))
	}
	group, exists := view.GetGroup(r.GroupID)
	if !exists || group.IsCreating {
		return fmt.Errorf("restart group %d, which is absent or creating: %w", r.GroupID, ErrStale)
	}
	for index, nodeID := range r.NodeIDs {
		_, isMember := group.FindMember(nodeID)
		if !isSurvivor(nodeID) || !isMember && !r.IsEmpty() || slices.Contains(r.NodeIDs[:index], nodeID) {
			return fmt.Errorf("restart group %d on node ID %d, which is lost, repeated or no member: %w", r.GroupID, nodeID, ErrStale)
		}
	}
	return nil
}

// IsEmpty reports whether the generation starts without the log of a survivor.
func (r GroupRestart) IsEmpty() bool { return r.Log == raft.LogSummary{} }

// declareLost activates fallback, even if it is removing, unless another node stays active.
func (t *transaction) declareLost(nodeIDs []identity.NodeID, fallback Node) {
	for _, nodeID := range nodeIDs {
		if node, exists := t.GetNode(nodeID); exists && !node.IsLost {
			node.State, node.IsLost, node.MaintenanceEndUnixMillis = NodeRemoving, true, 0
			t.writeNode(node)
		}
	}
	if t.activeNodeCount == 0 {
		fallback.State = NodeActive
		t.writeNode(fallback)
	}
}

// restartGroup retires all other members. The group reports its first configuration as
// the outcome of a move that adds and removes nothing.
func (t *transaction) restartGroup(restart GroupRestart) {
	group, _ := t.previous.GetGroup(restart.GroupID)
	voters := make([]identity.Member, len(restart.NodeIDs))
	for index, nodeID := range restart.NodeIDs {
		if restart.IsEmpty() {
			voters[index] = t.issueMember(nodeID)
		} else {
			voters[index], _ = group.FindMember(nodeID)
		}
	}
	t.startGeneration(group, voters, restart.Log)
}

func (t *transaction) startGeneration(group Group, voters []identity.Member, log raft.LogSummary) {
	group.Voters, group.PreferredLeader, group.IsLeaderPinned = voters, voters[0].NodeID, false
	group.setMove(raft.Move{Version: t.Version}, ReasonRecover)
	group.Origin = raft.Origin{Generation: group.Origin.Generation + 1, MoveVersion: t.Version, Log: log}
	t.writeGroup(group)
}

// IsRestarting reports whether g has yet to report the first configuration of its generation.
func (g Group) IsRestarting() bool { return g.IsMoving() && g.Move.Version == g.Origin.MoveVersion }

// IsNodeRetirementFinal is IsNodeRetired, but false until a fork has a controller. A node that
// was removed during the backup may have a log that StartHistory keeps.
func (v *View) IsNodeRetirementFinal(id identity.NodeID) bool {
	return v.IsNodeRetired(id) && !v.IsForking()
}

// IsNodeExcluded reports whether a node is lost, or its retirement is final. Both are permanent.
func (v *View) IsNodeExcluded(id identity.NodeID) bool {
	if node, exists := v.nodes.get(id); exists {
		return node.IsLost
	}
	return v.IsNodeRetirementFinal(id)
}
