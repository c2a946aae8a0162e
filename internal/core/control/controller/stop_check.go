package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/storage"
)

var (
	// ErrQuorumAtRisk marks nodes without which a group has no quorum.
	ErrQuorumAtRisk = errcode.New("quorum_at_risk", "unsafe to stop")
	// ErrQuorumUnconfirmed is ErrQuorumAtRisk for a StopCheck that IsTransient.
	ErrQuorumUnconfirmed = errcode.NewRetryable("quorum_unconfirmed", "not yet safe to stop")
)

// StopCheck says whether every group on some nodes keeps a quorum without them.
type StopCheck struct {
	// Groups are those that would not, by ascending ID.
	Groups []GroupName `cbor:"1,keyasint"`
	// Blockers names the first of those groups, and the other nodes that they lack.
	Blockers []string `cbor:"2,keyasint"`
	// IsTransient means that Groups have enough live voters, and only wait for an election, a catch-up or a link.
	IsTransient bool `cbor:"3,keyasint"`
	// LaggingReplicaCount counts the replicas on the nodes that no leader has confirmed as caught up.
	LaggingReplicaCount int `cbor:"8,keyasint,omitempty"`
}

// GroupName identifies a group for operators.
type GroupName struct {
	ID        identity.GroupID `cbor:"1,keyasint"`
	Topic     string           `cbor:"2,keyasint"`
	Partition int32            `cbor:"3,keyasint"`
}

func getGroupName(view *metadata.View, group metadata.Group) GroupName {
	topic, _ := view.GetTopicByID(group.TopicID)
	return GroupName{ID: group.ID, Topic: topic.Name, Partition: group.Partition}
}

func (s StopCheck) getError() error {
	if len(s.Groups) == 0 {
		return nil
	}
	sentinel := ErrQuorumAtRisk
	if s.IsTransient {
		sentinel = ErrQuorumUnconfirmed
	}
	return fmt.Errorf("%w: %s", sentinel, strings.Join(s.Blockers, "; "))
}

// CheckStop calls done with the groups that need one of nodeIDs for a quorum. A voter
// counts if its node is not in maintenance, and both it and its leader have confirmed
// its health after the call.
func (c *Controller) CheckStop(nodeIDs []identity.NodeID, done func(StopCheck, error)) {
	c.runConfirmed(func(err error) { done(StopCheck{}, err) }, func() {
		c.checkStop(c.view, nodeIDs, func(check StopCheck) { done(check, nil) })
	})
}

func (c *Controller) checkStop(view *metadata.View, nodeIDs []identity.NodeID, done func(StopCheck)) {
	checker := stopChecker{
		view: view, nodeIDs: nodeIDs, health: c.health, isLagging: c.isReplicaLagging,
		isStopping: map[identity.NodeID]bool{}, isExplained: map[identity.NodeID]bool{},
	}
	var groups []metadata.Group
	for _, nodeID := range slices.Compact(slices.Sorted(slices.Values(c.addRunningPredecessors(view, nodeIDs)))) {
		checker.isStopping[nodeID] = true
		groups = slices.AppendSeq(groups, view.GroupsOnNode(nodeID))
	}
	slices.SortFunc(groups, func(a, b metadata.Group) int { return cmp.Compare(a.ID, b.ID) })
	groups = slices.CompactFunc(groups, func(a, b metadata.Group) bool { return a.ID == b.ID })
	// A new leader has no link yet to some of the nodes that are up.
	isLinking := slices.ContainsFunc(groups, func(group metadata.Group) bool {
		return slices.ContainsFunc(group.Voters, func(voter identity.Member) bool { return c.isAwaitingContact(voter.NodeID) })
	})
	c.inspectGroups(groups, func(result inspection) {
		checker.inspection = result
		check := checker.checkGroups(groups)
		check.IsTransient = check.IsTransient || isLinking && len(check.Groups) > 0
		done(check)
	})
}

// addRunningPredecessors returns nodeIDs and the earlier incarnations of their names that may be live.
// An operator stops a machine, and that may have returned to its earlier disk.
func (c *Controller) addRunningPredecessors(view *metadata.View, nodeIDs []identity.NodeID) []identity.NodeID {
	result := slices.Clone(nodeIDs)
	for _, nodeID := range nodeIDs {
		for _, node := range view.FindNodes(getNodeName(view, nodeID).Name) {
			if m := c.members[node.ID]; node.ID < nodeID && m != nil && (m.isLive || c.isAwaitingContact(node.ID)) {
				result = append(result, node.ID)
			}
		}
	}
	return result
}

// stopChecker turns an inspection into a StopCheck.
type stopChecker struct {
	inspection
	view      *metadata.View
	health    *health.Tracker
	isLagging func(identity.GroupID, identity.NodeID) bool
	// nodeIDs are those of the request, and isStopping also has their predecessors.
	nodeIDs    []identity.NodeID
	isStopping map[identity.NodeID]bool
	// isExplained has the nodes of missingNodes.
	isExplained  map[identity.NodeID]bool
	missingNodes findings
}

func (s *stopChecker) checkGroups(groups []metadata.Group) StopCheck {
	var check StopCheck
	var atRisk, leaderless findings
	lacksLiveVoters := false
	for _, group := range groups {
		for member := range group.Members() {
			if slices.Contains(s.nodeIDs, member.NodeID) && !s.isHealthy(group.ID, member) {
				check.LaggingReplicaCount++
			}
		}
		isFull := s.getFullDiskCheck(group)
		staysUsable := func(member identity.Member) bool {
			return s.staysLive(member) && !isFull(member) && !s.isLagging(group.ID, member.NodeID)
		}
		// The replica that a move adds starts to vote only once it has caught up.
		isCounted := func(member identity.Member) bool {
			return staysUsable(member) && (member == group.Move.Add || s.isHealthy(group.ID, member))
		}
		if !group.IsCreating && hasConnectedQuorum(group, isCounted, s.isLinkUnconfirmed) {
			continue
		}
		name := getGroupName(s.view, group)
		check.Groups = append(check.Groups, name)
		atRisk.add("%s/%d", name.Topic, name.Partition)
		_, hasLeader := s.groups[group.ID]
		if !hasLeader {
			leaderless.add("%s/%d", name.Topic, name.Partition)
		}
		lacksLiveVoters = lacksLiveVoters || !hasConnectedQuorum(group, staysUsable, s.isLinkFaulty)
		s.explainMissingMembers(group, hasLeader, isFull)
	}
	check.IsTransient = atRisk.count > 0 && !lacksLiveVoters
	check.Blockers = slices.Concat(
		atRisk.describe("groups that would have no quorum"),
		s.missingNodes.describe("other nodes that they lack"),
		leaderless.describe("groups without a leader"))
	return check
}

func (s *stopChecker) staysLive(member identity.Member) bool {
	node, _ := s.view.GetNode(member.NodeID)
	return s.hasAnswered[node.ID] && !s.isStopping[node.ID] && !s.isInMaintenance(node) && !s.nodes[node.ID].IsDeparting
}

// hasConnectedQuorum reports whether some counted voter has working links to a quorum of counted members.
func hasConnectedQuorum(group metadata.Group, isCounted func(identity.Member) bool, lacksLink func(a, b identity.Member) bool) bool {
	return slices.ContainsFunc(group.Voters, func(leader identity.Member) bool {
		return isCounted(leader) && hasQuorum(group, func(member identity.Member) bool { return isCounted(member) && !lacksLink(leader, member) })
	})
}

// isLinkUnconfirmed also holds for a link that is down now, but has no verdict yet: that takes 10 s, anew after each restart of an end.
func (s *stopChecker) isLinkUnconfirmed(a, b identity.Member) bool {
	return s.isLinkFaulty(a, b) || s.lacksLink(a, b) || s.lacksLink(b, a)
}

func (s *stopChecker) isLinkFaulty(a, b identity.Member) bool {
	return slices.Contains(s.health.GetAssessment(a.NodeID).FaultyPeerIDs, b.NodeID) ||
		slices.Contains(s.health.GetAssessment(b.NodeID).FaultyPeerIDs, a.NodeID)
}

// isInMaintenance includes the maintenance of a later incarnation, which covers node.
func (s *stopChecker) isInMaintenance(node metadata.Node) bool {
	return slices.ContainsFunc(s.view.FindNodes(node.Name), func(other metadata.Node) bool { return other.ID >= node.ID && other.IsInMaintenance() })
}

// getFullDiskCheck returns whether a member's disk keeps it from counting toward the quorum of an append.
// That is false for all members of a group that refuses appends already, because freeing space may need a stop.
func (s *stopChecker) getFullDiskCheck(group metadata.Group) func(identity.Member) bool {
	refusalLevel := storage.DiskFull
	if topic, _ := s.view.GetTopicByID(group.TopicID); topic.IsInternal() {
		refusalLevel = storage.DiskExhausted
	}
	isFull := func(member identity.Member) bool { return s.nodes[member.NodeID].DiskLevel >= refusalLevel }
	if group.ID == identity.ControllerGroupID ||
		!hasQuorum(group, func(member identity.Member) bool { return s.hasAnswered[member.NodeID] && !isFull(member) }) {
		return func(identity.Member) bool { return false }
	}
	return isFull
}

func (s *stopChecker) explainMissingMembers(group metadata.Group, hasLeader bool, isFull func(identity.Member) bool) {
	for member := range group.Members() {
		var cause string
		node, _ := s.view.GetNode(member.NodeID)
		switch {
		case s.isStopping[node.ID] || s.isExplained[node.ID]:
			continue
		case s.isInMaintenance(node):
			cause = "in maintenance"
		case !s.hasAnswered[node.ID]:
			cause = "unreachable"
		case s.nodes[node.ID].IsDeparting:
			cause = "exiting"
		case isFull(member):
			cause = "out of disk space"
		case s.isLagging(group.ID, node.ID):
			cause = "too slow for its producers"
		case slices.ContainsFunc(group.Voters, func(voter identity.Member) bool { return s.staysLive(voter) && s.isLinkUnconfirmed(voter, member) }):
			cause = "without a working link to another voter"
		case hasLeader && member != group.Move.Add && !s.isHealthy(group.ID, member):
			cause = "catching up"
		default:
			continue
		}
		s.isExplained[node.ID] = true
		s.missingNodes.add("%s (ID %d) is %s", node.Name, node.ID, cause)
	}
}

// hasQuorum reports whether the counted members are a majority of the voters of group,
// both before and after its open move. The group may use either set, or both at once.
func hasQuorum(group metadata.Group, isCounted func(identity.Member) bool) bool {
	hasMajorityWithout := func(excluded identity.Member) bool {
		margin := 0
		for member := range group.Members() {
			switch {
			case member == excluded:
			case isCounted(member):
				margin++
			default:
				margin--
			}
		}
		return margin > 0
	}
	return hasMajorityWithout(group.Move.Add) && hasMajorityWithout(group.Move.Remove)
}
