package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// ReplaceGroup retires a creating group and creates its partition again, with a new
// GroupID and new ReplicaIDs. Changing the initial configuration instead would let
// two disjoint majorities each elect a leader.
type ReplaceGroup struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// Nodes has the preferred leader first.
	Nodes []identity.NodeID `cbor:"2,keyasint"`
}

func (o *ReplaceGroup) apply(t *transaction) error {
	group, _ := t.GetGroup(o.GroupID)
	if !group.IsCreating || group.ID == identity.ControllerGroupID {
		return fmt.Errorf("replace group %d, which is not a creating partition: %w", o.GroupID, ErrStale)
	}
	topic, _ := t.GetTopicByID(group.TopicID)
	if err := t.checkInitialVoters(o.Nodes, topic); err != nil {
		return fmt.Errorf("replace group %d: %w", o.GroupID, err)
	}
	// One copy per command is enough: only the published slice is immutable.
	if published, exists := t.previous.GetTopicByID(topic.ID); exists && &published.Groups[0] == &topic.Groups[0] {
		topic.Groups = slices.Clone(topic.Groups)
	}
	topic.Groups[group.Partition] = t.createGroup(group.Kind, topic.ID, group.Partition, o.Nodes)
	t.writeTopic(topic)
	if t.deleteGroup(group); group.AssignedNodes != nil {
		t.writeAssignments(topic.ID, []Assignment{{Partition: group.Partition, Nodes: group.AssignedNodes}})
	}
	return nil
}

func (t *transaction) createGroup(kind statemachine.Kind, topicID identity.Token, partition int32, nodeIDs []identity.NodeID) identity.GroupID {
	voters := make([]identity.Member, len(nodeIDs))
	for i, nodeID := range nodeIDs {
		voters[i] = t.issueMember(nodeID)
	}
	t.LastGroupID++
	t.writeGroup(Group{
		ID: t.LastGroupID, Kind: kind, TopicID: topicID, Partition: partition,
		IsCreating: true, Voters: voters, PreferredLeader: nodeIDs[0],
	})
	return t.LastGroupID
}

func (t *transaction) issueMember(nodeID identity.NodeID) identity.Member {
	t.LastReplicaID++
	return identity.Member{ReplicaID: t.LastReplicaID, NodeID: nodeID}
}

func (v *View) checkPlacement(nodeIDs []identity.NodeID, replicaCount int) error {
	if len(nodeIDs) != replicaCount {
		return fmt.Errorf("expected %d nodes, actual %d: %w", replicaCount, len(nodeIDs), ErrStale)
	}
	for i, nodeID := range nodeIDs {
		if slices.Contains(nodeIDs[:i], nodeID) {
			return fmt.Errorf("%w: node ID %d is listed twice", errcode.ErrInvalidArgument, nodeID)
		}
		if !v.canReceiveReplicas(nodeID) {
			return fmt.Errorf("node ID %d is not active: %w", nodeID, ErrStale)
		}
	}
	return nil
}

func (v *View) canReceiveReplicas(id identity.NodeID) bool {
	node, _ := v.GetNode(id)
	return node.State == NodeActive && !node.IsInMaintenance()
}

// OpenMove starts a membership change in a created group that has none open.
type OpenMove struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// Add receives a replica with a new ReplicaID, and Remove loses its replica. One
	// of them may be zero.
	Add    identity.NodeID `cbor:"2,keyasint"`
	Remove identity.NodeID `cbor:"3,keyasint"`
	Reason MoveReason      `cbor:"4,keyasint"`
	// IsRefill becomes Group.IsRefill from cluster version 2.
	IsRefill bool `cbor:"5,keyasint,omitempty"`
}

func (o *OpenMove) apply(t *transaction) error {
	if o.Add == o.Remove {
		return fmt.Errorf("%w: move in group %d adds and removes node ID %d", errcode.ErrInvalidArgument, o.GroupID, o.Add)
	}
	if conflict := o.findConflict(t); conflict != "" {
		return fmt.Errorf("move group %d from node ID %d to node ID %d: %s: %w", o.GroupID, o.Remove, o.Add, conflict, ErrStale)
	}
	group, _ := t.GetGroup(o.GroupID)
	if err := cmp.Or(t.checkGroupUnchanged(o.GroupID), t.checkMaintenanceKnown(group)); err != nil {
		return err
	}
	group.setMove(raft.Move{Version: t.Version}, o.Reason)
	group.IsRefill = o.IsRefill && t.Supports(version.RefillFlag)
	group.Move.Remove, _ = group.FindMember(o.Remove)
	if slices.Contains(group.AssignedNodes, o.Remove) {
		group.AssignedNodes = nil
	}
	if o.Add != 0 {
		group.Move.Add = t.issueMember(o.Add)
	}
	t.writeGroup(group)
	return nil
}

// findConflict returns why the move cannot be opened, or an empty string.
func (o *OpenMove) findConflict(t *transaction) string {
	group, exists := t.GetGroup(o.GroupID)
	_, hasAdded := group.FindMember(o.Add)
	_, hasRemoved := group.FindMember(o.Remove)
	// An internal group shrinks with the cluster, as placement decides.
	minVoterCount := 1
	if topic, _ := t.GetTopicByID(group.TopicID); !topic.IsInternal() {
		minVoterCount = topic.Settings.ReplicaCount
	}
	switch {
	case !exists || group.IsCreating:
		return "the group is absent or creating"
	case group.IsMoving():
		return "another move is open"
	case o.Add != 0 && (hasAdded || !t.canReceiveReplicas(o.Add)):
		return "the target is a member or is not active"
	case o.Remove != 0 && !hasRemoved:
		return "the source is not a member"
	case o.Add == 0 && len(group.Voters) <= minVoterCount:
		return "too few voters would remain"
	case o.Remove == 0 && len(group.Voters) >= t.GetTargetReplicaCount(group):
		return "the group has enough voters"
	}
	return ""
}

// AbortMove asks the group to abort its open move. It retires nothing, because the
// group may complete the move anyway; only ReportGroup closes a move.
type AbortMove struct {
	GroupID     identity.GroupID `cbor:"1,keyasint"`
	MoveVersion uint64           `cbor:"2,keyasint"`
}

func (o *AbortMove) apply(t *transaction) error {
	group, _ := t.GetGroup(o.GroupID)
	if !group.IsMoving() || group.Move.Version != o.MoveVersion {
		return fmt.Errorf("abort move %d of group %d, which is not open: %w", o.MoveVersion, o.GroupID, ErrStale)
	}
	if !group.Move.IsAborting {
		group.Move.IsAborting = true
		t.writeGroup(group)
	}
	return nil
}

// ReportGroup carries facts that a group has committed. They stay true, so a report
// is never stale; the parts that no longer matter are ignored. Any report ends
// IsCreating.
type ReportGroup struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	// MoveVersion and MoveOutcome are those of the committed configuration.
	MoveVersion uint64           `cbor:"2,keyasint"`
	MoveOutcome raft.MoveOutcome `cbor:"3,keyasint"`
	IsSealed    bool             `cbor:"4,keyasint"`
	// Voters are those of the configuration if the move was aborted. The other elements are zero.
	Voters [MaxReplicaCount]identity.Member `cbor:"5,keyasint,omitzero"`
	// SealedTerm is the term of the leader if IsSealed. It has no effect before cluster version 3.
	SealedTerm raft.Term `cbor:"42,keyasint,omitempty"`
}

// NeedsReport reports whether v lacks a fact of report. That includes the seal of a topic that is
// not deleting, because a new History has lost its DeleteTopic.
func (v *View) NeedsReport(report ReportGroup) bool {
	group, exists := v.GetGroup(report.GroupID)
	return group.IsCreating || report.closesMove(group) || exists && report.IsSealed
}

func (o *ReportGroup) closesMove(group Group) bool {
	return group.IsMoving() && o.MoveVersion == group.Move.Version && o.MoveOutcome != raft.MoveOpen
}

func (o *ReportGroup) retiresGroup(view *View, group Group) bool {
	topic, _ := view.GetTopicByID(group.TopicID)
	return o.IsSealed && topic.IsDeleting
}

func (o *ReportGroup) apply(t *transaction) error {
	if o.MoveOutcome > raft.MoveAborted {
		return fmt.Errorf("%w: move outcome %d of group %d", errcode.ErrInvalidArgument, o.MoveOutcome, o.GroupID)
	}
	switch group, _ := t.GetGroup(o.GroupID); {
	case o.retiresGroup(t.View, group):
		// A plan may have relied on the dead target of a move that has closed since.
		if err := t.checkUnchanged("group", group.ID, group.Version); err != nil && t.Supports(version.CheckedGroupRetirement) {
			return err
		}
		if t.Supports(version.SealedTerms) && o.SealedTerm <= maxSealedTerm {
			t.LastSealedTerm = max(t.LastSealedTerm, o.SealedTerm)
		}
		t.deleteGroup(group)
	case group.IsCreating:
		group.IsCreating = false
		t.writeGroup(group)
	case o.closesMove(group) && group.MoveReason == ReasonRecover:
		t.writeGroup(t.closeRecoveryMove(group, o))
	case o.closesMove(group):
		t.writeGroup(closeMove(group, o.MoveOutcome))
	}
	return nil
}

func closeMove(group Group, outcome raft.MoveOutcome) Group {
	if outcome == raft.MoveCompleted {
		removed := group.Move.Remove
		members := slices.AppendSeq(make([]identity.Member, 0, len(group.Voters)+1), group.Members())
		group.Voters = slices.DeleteFunc(members, func(member identity.Member) bool { return member == removed })
		if group.PreferredLeader == removed.NodeID {
			group.PreferredLeader, group.IsLeaderPinned = group.Voters[len(group.Voters)-1].NodeID, false
		}
	}
	group.setMove(raft.Move{}, 0)
	return group
}

// SetPreferredLeader names the voter that should lead a group whenever it is healthy.
type SetPreferredLeader struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	NodeID  identity.NodeID  `cbor:"2,keyasint"`
	// IsPinned becomes Group.IsLeaderPinned.
	IsPinned bool `cbor:"3,keyasint,omitempty"`
}

func (o *SetPreferredLeader) apply(t *transaction) error {
	group, _ := t.GetGroup(o.GroupID)
	if member, isMember := group.FindMember(o.NodeID); !isMember || member == group.Move.Add {
		return fmt.Errorf("preferred leader %d is not a voter of group %d: %w", o.NodeID, o.GroupID, ErrStale)
	}
	if group.PreferredLeader == o.NodeID && group.IsLeaderPinned == o.IsPinned {
		return nil
	}
	if err := t.checkGroupUnchanged(group.ID); err != nil {
		return err
	}
	group.PreferredLeader, group.IsLeaderPinned = o.NodeID, o.IsPinned
	t.writeGroup(group)
	return nil
}
