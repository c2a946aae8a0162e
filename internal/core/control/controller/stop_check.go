package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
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
	// IsTransient means that Groups have enough live voters, and only wait for an election or a catch-up.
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
	checker := stopChecker{view: view, isStopping: map[identity.NodeID]bool{}, isExplained: map[identity.NodeID]bool{}}
	var groups []metadata.Group
	for _, nodeID := range slices.Compact(slices.Sorted(slices.Values(nodeIDs))) {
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

// stopChecker turns an inspection into a StopCheck.
type stopChecker struct {
	inspection
	view       *metadata.View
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
			if s.isStopping[member.NodeID] && !s.isHealthy(group.ID, member) {
				check.LaggingReplicaCount++
			}
		}
		// The replica that a move adds starts to vote only once it has caught up.
		isCounted := func(member identity.Member) bool {
			return s.staysLive(member) && (member == group.Move.Add || s.isHealthy(group.ID, member))
		}
		if !group.IsCreating && hasQuorum(group, isCounted) {
			continue
		}
		name := getGroupName(s.view, group)
		check.Groups = append(check.Groups, name)
		atRisk.add("%s/%d", name.Topic, name.Partition)
		_, hasLeader := s.groups[group.ID]
		if !hasLeader {
			leaderless.add("%s/%d", name.Topic, name.Partition)
		}
		lacksLiveVoters = lacksLiveVoters || !hasQuorum(group, s.staysLive)
		s.explainMissingMembers(group, hasLeader)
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
	return s.hasAnswered[node.ID] && !s.isStopping[node.ID] && !node.IsInMaintenance()
}

func (s *stopChecker) explainMissingMembers(group metadata.Group, hasLeader bool) {
	for member := range group.Members() {
		var cause string
		node, _ := s.view.GetNode(member.NodeID)
		switch {
		case s.isStopping[node.ID] || s.isExplained[node.ID]:
			continue
		case node.IsInMaintenance():
			cause = "in maintenance"
		case !s.hasAnswered[node.ID]:
			cause = "unreachable"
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
