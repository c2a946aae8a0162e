package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// ErrNodeRunning marks a plan that would declare a running node lost.
var ErrNodeRunning = errcode.NewRetryable("node_running", "cannot plan a recovery")

// Action is how a disaster recovery gives a group a quorum. Its values are those of the admin API.
type Action string

const (
	// ActionTrustDisk applies to a group whose surviving majority has rebooted.
	ActionTrustDisk Action = "trust_disk"
	// ActionRestartFromSurvivor starts a generation with the best surviving log.
	ActionRestartFromSurvivor Action = "restart_from_survivor"
	// ActionRestartEmpty starts a generation without any state.
	ActionRestartEmpty Action = "restart_empty"
	// ActionRestartFromView starts the controller group with the newest view of any node.
	ActionRestartFromView Action = "restart_from_view"
)

// DisasterPlan is what ApplyDisaster would do.
type DisasterPlan struct {
	// View is the newest that any surviving node has.
	View *metadata.View
	// SurvivingNodeIDs have answered. LostNodeIDs have not, and must never return. Other
	// absent nodes are in neither list. Both are sorted.
	SurvivingNodeIDs, LostNodeIDs []identity.NodeID
	// SilentNodeIDs are the lost nodes that are not known to have stopped. They are sorted.
	SilentNodeIDs []identity.NodeID
	// Groups cannot elect a leader. They are sorted by ID, so the controller group is first.
	Groups []GroupRecovery
}

// GroupRecovery is the part of a DisasterPlan for one group.
type GroupRecovery struct {
	GroupID identity.GroupID
	Action  Action
	// LostNodeIDs did not answer. They host a member or, for the controller group, may host one.
	LostNodeIDs []identity.NodeID
	// Survivors are the replicas that form the next quorum, the best one first. A group
	// that restarts empty or from a view has none.
	Survivors []Replica
	// RemovedNodes are the nodes of Survivors that the view of a fork has retired.
	RemovedNodes []metadata.Node
	// CommittedEndOffset is the first offset at which an acknowledged record may be lost.
	CommittedEndOffset int64
}

// PlanDisaster surveys all nodes and changes nothing.
func (s *Service) PlanDisaster(done func(DisasterPlan, error)) {
	s.planDisasterAfterLinks(newProcessSearch(s.config.Transport), func(_ *survey, plan DisasterPlan, err error) { done(plan, err) })
}

// planDisasterAfterLinks calls no node lost until it has had linkTimeout to find this one. A call to a running node
// fails at once if its address is unknown, as after a fork, or has changed.
func (s *Service) planDisasterAfterLinks(search *processSearch, done func(*survey, DisasterPlan, error)) {
	deadline := s.config.Loop.Now().Add(linkTimeout)
	search.start(s.config.JoinAddresses)
	s.planDisaster(search, func(result *survey, plan DisasterPlan, err error) {
		if err != nil || len(plan.LostNodeIDs) == 0 {
			done(result, plan, err)
			return
		}
		s.config.Loop.PostAfter(max(0, deadline.Sub(s.config.Loop.Now())), func() { s.planDisaster(search, done) })
	})
}

func (s *Service) planDisaster(search *processSearch, done func(*survey, DisasterPlan, error)) {
	terms := s.captureLeaderTerms()
	s.surveyNodes(func(result *survey, err error) {
		if err == nil {
			err = cmp.Or(result.checkAbsentNodesAreDown(), result.checkLeadersHaveQuorums())
		}
		if err != nil {
			done(nil, DisasterPlan{}, err)
			return
		}
		plan := result.buildDisasterPlan(terms)
		done(result, plan, search.checkNoLostNodeRuns(plan))
	})
}

// checkLeadersHaveQuorums fails if no majority of the voters of some leader has answered. That leader has lost
// its links and was about to step down, so the plan would omit its group.
func (s *survey) checkLeadersHaveQuorums() error {
	lacksQuorum := func(voters []identity.Member) bool {
		absent := slices.DeleteFunc(slices.Clone(voters), func(voter identity.Member) bool { return s.hasAnswered(voter.NodeID) })
		return len(absent) > 0 && 2*len(absent) >= len(voters)
	}
	for group := range s.view.Groups() {
		for _, state := range s.replicas[group.ID] {
			if state.IsLeader && (lacksQuorum(state.Configuration.Voters) || lacksQuorum(state.Configuration.OutgoingVoters)) {
				return fmt.Errorf("node %s has lost the majority of group %d, and has not stepped down yet: %w",
					describeNode(s.view, state.Member.NodeID), group.ID, errcode.ErrUnavailable)
			}
		}
	}
	return nil
}

func (s *survey) buildDisasterPlan(terms leaderTerms) DisasterPlan {
	plan := DisasterPlan{View: s.view, SurvivingNodeIDs: s.listAnsweringMembers()}
	isMissed := map[identity.NodeID]bool{}
	for group := range s.view.Groups() {
		// A creating group has no data, and placement replaces it, unless the controller's log is lost.
		if group.IsCreating && group.ID != identity.ControllerGroupID && plan.getControllerAction() != ActionRestartFromView {
			continue
		}
		if planned, isNeeded := s.planGroupRecovery(group, terms); isNeeded {
			plan.Groups = append(plan.Groups, planned)
			for _, nodeID := range planned.LostNodeIDs {
				isMissed[nodeID] = true
			}
		}
	}
	s.describeOverrides(plan.Groups)
	// Any absent node may have a view that the new controller lacks.
	isEveryAbsentNodeLost := plan.getControllerAction() == ActionRestartFromView
	for node := range s.view.Nodes() {
		if isMissed[node.ID] || isEveryAbsentNodeLost && !s.hasAnswered(node.ID) || node.IsLost && !s.view.History.IsComplete() {
			plan.LostNodeIDs = append(plan.LostNodeIDs, node.ID)
		}
	}
	plan.SilentNodeIDs = s.listSilentNodes(plan.LostNodeIDs)
	return plan
}

// getControllerAction returns an empty Action if the controller group has a quorum.
func (p DisasterPlan) getControllerAction() Action {
	if len(p.Groups) == 0 || p.Groups[0].GroupID != identity.ControllerGroupID {
		return ""
	}
	return p.Groups[0].Action
}

func (s *survey) planGroupRecovery(group metadata.Group, terms leaderTerms) (planned GroupRecovery, isNeeded bool) {
	if !s.isLeaderless(group) {
		return GroupRecovery{}, false
	}
	planned.GroupID = group.ID
	for member := range group.Members() {
		if !s.hasAnswered(member.NodeID) {
			planned.LostNodeIDs = append(planned.LostNodeIDs, member.NodeID)
		}
	}
	slices.Sort(planned.LostNodeIDs)
	replicas := s.replicas[group.ID]
	candidates := slices.DeleteFunc(slices.Clone(replicas), func(state Replica) bool {
		return !state.CanCampaign || s.view.IsConfigurationObsolete(group.ID, state.Configuration)
	})
	canElect := slices.ContainsFunc(candidates, func(candidate Replica) bool { return canWinElection(candidate, replicas) })
	trust, _ := planGroup(replicas, s.hasAnswered)
	if canElect && len(trust.SilentPeers) > 0 && len(trust.Trusted) > 0 {
		planned.LostNodeIDs = s.addPossibleVoters(planned.LostNodeIDs)
	} else if canElect || len(planned.LostNodeIDs) == 0 && !s.isSettled(group) && !s.view.IsForking() {
		return GroupRecovery{}, false
	}

	switch survivors := chooseSurvivors(replicas); {
	case len(candidates) > 0 && len(trust.Trusted) > 0 && !terms.isRolledBack(s, group.ID):
		planned.Action = ActionTrustDisk
		planned.Survivors = slices.DeleteFunc(slices.SortedStableFunc(slices.Values(replicas), compareLogs), func(state Replica) bool {
			return !state.CanCampaign || state.IsRecovering && !slices.Contains(trust.Trusted, state.Member)
		})
	case group.ID == identity.ControllerGroupID:
		planned.Action = ActionRestartFromView
	case len(survivors) == 0:
		planned.Action = ActionRestartEmpty
	default:
		planned.Action, planned.Survivors = ActionRestartFromSurvivor, survivors
		planned.CommittedEndOffset = computeCommittedEndOffset(survivors[0], replicas)
	}
	return planned, true
}

// addPossibleVoters adds to nodeIDs the absent nodes for which a rebooted controller group waits, because
// they may have become its voters. The result is sorted.
func (s *survey) addPossibleVoters(nodeIDs []identity.NodeID) []identity.NodeID {
	for node := range s.view.Nodes() {
		if !s.hasAnswered(node.ID) && cluster.MayBecomeVoter(s.view, node.ID) {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

func (s *survey) isLeaderless(group metadata.Group) bool {
	return !slices.ContainsFunc(s.replicas[group.ID], isLeader)
}

// isSettled reports whether the answers of the members reflect the row of group. Others
// can make a group seem to lack a quorum that it has.
func (s *survey) isSettled(group metadata.Group) bool {
	for member := range group.Members() {
		isOpen := slices.ContainsFunc(s.replicas[group.ID], func(state Replica) bool {
			return state.Member == member && state.Generation == group.Origin.Generation
		})
		if s.hasAnswered(member.NodeID) && (!isOpen || s.answers[member.NodeID].View.Version < group.Version) {
			return false
		}
	}
	return true
}

// canWinElection ignores shutdown records. A group that needs them is one to trust, until
// it has elected a leader by itself.
func canWinElection(candidate Replica, replicas []Replica) bool {
	hasQuorum := func(voters []identity.Member) bool {
		voteCount, provenVoteCount := 0, 0
		for _, state := range replicas {
			if slices.Contains(voters, state.Member) && !state.IsFrozen && compareLogs(candidate, state) <= 0 {
				voteCount++
				if !state.IsRecovering {
					provenVoteCount++
				}
			}
		}
		return voteCount == len(voters) || 2*provenVoteCount > len(voters)
	}
	return hasQuorum(candidate.Configuration.Voters) && hasQuorum(candidate.Configuration.OutgoingVoters)
}

// chooseSurvivors returns the latest log that holds all entries that any of replicas has
// committed, and the latest other log. With at most two voters, the next generation elects a
// leader only if all of them have entered it, so a new plan finds every frozen replica.
func chooseSurvivors(replicas []Replica) []Replica {
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(state Replica) bool { return state.Log.Last.Index == 0 })
	slices.SortStableFunc(replicas, func(left, right Replica) int {
		return cmp.Or(compareLogs(left, right), cmp.Compare(right.Log.Committed.Index, left.Log.Committed.Index))
	})
	for index, best := range replicas {
		// The replica with the highest commit index always qualifies.
		if !slices.ContainsFunc(replicas, func(other Replica) bool { return !best.Log.Includes(other.Log.Committed) }) {
			// The generation commits nothing, not even a move, until its second voter has caught up.
			others := slices.DeleteFunc(slices.Delete(replicas, index, index+1), func(other Replica) bool { return other.lacksSpace })
			return append([]Replica{best}, others[:min(len(others), 1)]...)
		}
	}
	return nil
}
