package metadata

import (
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

// ErrInvalidAssignment refuses an Assignment.
var ErrInvalidAssignment = errcode.New("invalid_assignment", "invalid replica assignment")

// Assignment sets the Group.AssignedNodes of one partition. Without nodes it ends the assignment, and aborts its move.
type Assignment struct {
	Partition int32             `cbor:"1,keyasint"`
	Nodes     []identity.NodeID `cbor:"2,keyasint"`
}

// IsReassigning reports whether g has an assignment that differs from its voters.
func (g Group) IsReassigning() bool {
	isUnassigned := func(voter identity.Member) bool { return !slices.Contains(g.AssignedNodes, voter.NodeID) }
	return g.AssignedNodes != nil && (len(g.Voters) != len(g.AssignedNodes) || slices.ContainsFunc(g.Voters, isUnassigned))
}

// ValidateAssignments checks the assignments of a topic, which may be new, that is to have partitionCount partitions of replicaCount replicas.
// They must ascend by partition, and include either all added partitions or none.
func (v *View) ValidateAssignments(topic Topic, assignments []Assignment, partitionCount, replicaCount int) error {
	if len(assignments) == 0 {
		return nil
	}
	if err := v.ClusterVersion.CheckSupport(version.Assignments); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidAssignment, err)
	}
	zones, addedCount := v.countActiveNodesByZone(), 0
	for index, assignment := range assignments {
		partition, group := int(assignment.Partition), Group{}
		if partition < 0 || partition >= partitionCount || index > 0 && assignment.Partition <= assignments[index-1].Partition {
			return fmt.Errorf("%w: partition %d: expected each of 0 to %d at most once", ErrInvalidAssignment, partition, partitionCount-1)
		}
		if partition >= len(topic.Groups) {
			addedCount++
		} else if group, _ = v.GetGroup(topic.Groups[partition]); len(assignment.Nodes) == 0 {
			continue
		}
		if err := v.checkAssignedNodes(group, assignment.Nodes, replicaCount, zones); err != nil {
			return fmt.Errorf("%w: partition %d: %w", ErrInvalidAssignment, partition, err)
		}
	}
	if expectedCount := partitionCount - len(topic.Groups); addedCount != 0 && addedCount != expectedCount {
		return fmt.Errorf("%w: it has %d of the %d new partitions", ErrInvalidAssignment, addedCount, expectedCount)
	}
	return nil
}

type zoneSize struct {
	name            string
	activeNodeCount int
}

func (v *View) countActiveNodesByZone() (zones []zoneSize) {
	indexes := map[string]int{}
	for node := range v.Nodes() {
		if _, exists := indexes[node.Zone]; !exists {
			indexes[node.Zone], zones = len(zones), append(zones, zoneSize{name: node.Zone})
		}
		if node.State == NodeActive {
			zones[indexes[node.Zone]].activeNodeCount++
		}
	}
	return zones
}

// checkAssignedNodes applies the zone spread of placement, so that no assignment lowers the tolerance of a zone's loss.
func (v *View) checkAssignedNodes(group Group, nodeIDs []identity.NodeID, replicaCount int, zones []zoneSize) error {
	if len(nodeIDs) != replicaCount {
		return fmt.Errorf("expected %d replicas, actual %d: all partitions of a topic have the same count", replicaCount, len(nodeIDs))
	}
	zoneCounts, fullestZone := map[string]int{}, ""
	for index, nodeID := range nodeIDs {
		node, _ := v.GetNode(nodeID)
		switch _, isMember := group.FindMember(nodeID); {
		case slices.Contains(nodeIDs[:index], nodeID):
			return fmt.Errorf("node %q is listed twice", node.Name)
		case node.State != NodeActive || node.IsInMaintenance() && !isMember:
			return fmt.Errorf("node %q (ID %d) is draining, removed or in maintenance", node.Name, nodeID)
		}
		if zoneCounts[node.Zone]++; zoneCounts[node.Zone] > zoneCounts[fullestZone] {
			fullestZone = node.Zone
		}
	}
	for _, zone := range zones {
		if count := zoneCounts[zone.name]; count < zone.activeNodeCount && count+2 <= zoneCounts[fullestZone] {
			return fmt.Errorf("zone %q has %d replicas and zone %q has %d: spread them evenly", fullestZone, zoneCounts[fullestZone], zone.name, count)
		}
	}
	return nil
}

// HasAssignments reports whether all assignments are in effect in topic.
func (v *View) HasAssignments(topic Topic, assignments []Assignment) bool {
	return !slices.ContainsFunc(assignments, func(assignment Assignment) bool {
		if assignment.Partition < 0 || int(assignment.Partition) >= len(topic.Groups) {
			return true
		}
		group, _ := v.GetGroup(topic.Groups[assignment.Partition])
		return !slices.Equal(group.AssignedNodes, assignment.Nodes) || len(assignment.Nodes) > 0 && group.IsLeaderPinned
	})
}

// writeAssignments takes assignments that have passed ValidateAssignments. It aborts the optional moves that they contradict.
func (t *transaction) writeAssignments(topicID identity.Token, assignments []Assignment) {
	topic, _ := t.GetTopicByID(topicID)
	for _, assignment := range assignments {
		group, _ := t.GetGroup(topic.Groups[assignment.Partition])
		if group.MoveReason == ReasonRebalance {
			isRequested := slices.Contains(assignment.Nodes, group.Move.Add.NodeID) && !slices.Contains(assignment.Nodes, group.Move.Remove.NodeID)
			group.Move.IsAborting = group.Move.IsAborting || !isRequested
		}
		if group.AssignedNodes = nil; len(assignment.Nodes) > 0 {
			group.AssignedNodes, group.IsLeaderPinned = assignment.Nodes, false
		}
		t.writeGroup(group)
	}
}

// EndAssignment returns the replicas and the leader of a group to placement.
type EndAssignment struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
}

func (o *EndAssignment) apply(t *transaction) error {
	group, _ := t.GetGroup(o.GroupID)
	if group.AssignedNodes == nil {
		return nil
	}
	if err := t.checkGroupUnchanged(group.ID); err != nil {
		return err
	}
	group.AssignedNodes = nil
	t.writeGroup(group)
	return nil
}
