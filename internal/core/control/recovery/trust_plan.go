package recovery

import (
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// Plan says which replicas must be trusted so that groups elect leaders again.
type Plan struct {
	// Groups lists the groups that wait for voters which did not answer, by GroupID.
	Groups []GroupPlan

	requests map[identity.NodeID]trustRequest
}

// GroupPlan is the part of a Plan for one group.
type GroupPlan struct {
	GroupID identity.GroupID
	// Missing are the voters whose nodes did not answer.
	Missing []identity.Member
	// SilentPeers are other nodes or join addresses for which the controller group waits.
	SilentPeers []string
	// Trusted is empty if the voters that answered and have a log are no majority, or if that
	// majority would discard a committed entry or a known term.
	Trusted []identity.Member
}

func buildPlan(result *survey, terms leaderTerms) Plan {
	var plan Plan
	for _, groupID := range slices.Sorted(maps.Keys(result.replicas)) {
		if slices.ContainsFunc(result.replicas[groupID], isLeader) {
			continue
		}
		if !terms.isRolledBack(result, groupID) {
			plan.addGroup(result, groupID)
		} else if group, isWaiting := planGroup(result.replicas[groupID], result.hasAnswered); isWaiting {
			group.Trusted = nil
			plan.Groups = append(plan.Groups, group)
		}
	}
	return plan
}

// addGroup adds a group without a leader, if it waits for a voter.
func (p *Plan) addGroup(result *survey, groupID identity.GroupID) {
	group, isWaiting := planGroup(result.replicas[groupID], result.hasAnswered)
	if !isWaiting {
		return
	}
	if p.Groups = append(p.Groups, group); p.requests == nil {
		p.requests = map[identity.NodeID]trustRequest{}
	}
	for _, member := range group.Trusted {
		if _, exists := p.requests[member.NodeID]; !exists {
			p.requests[member.NodeID] = trustRequest{
				BootID: result.answers[member.NodeID].BootID, Replicas: map[identity.GroupID]identity.ReplicaID{},
			}
		}
		p.requests[member.NodeID].Replicas[groupID] = member.ReplicaID
	}
}

// planGroup trusts no more replicas than a majority needs, and those with the latest
// logs. The next leader then needs the vote of each, so an entry survives on a single
// reachable voter even if all the other disks are old.
func planGroup(replicas []Replica, hasAnswered func(identity.NodeID) bool) (plan GroupPlan, isWaiting bool) {
	// The best candidate comes first. No later log would vote for it, and an empty one is never trusted.
	replicas = slices.DeleteFunc(slices.SortedStableFunc(slices.Values(replicas), compareLogs), func(state Replica) bool {
		return len(state.Configuration.Voters) == 0
	})
	candidateIndex := slices.IndexFunc(replicas, func(state Replica) bool { return state.Configuration.IsVoter(state.Member.ReplicaID) })
	if candidateIndex < 0 {
		return GroupPlan{}, false
	}
	replicas = replicas[candidateIndex:]
	configuration := replicas[0].Configuration
	plan.GroupID = replicas[0].GroupID
	plan.Missing = slices.DeleteFunc(configuration.ListMembers(), func(member identity.Member) bool {
		return hasAnswered(member.NodeID) || !configuration.IsVoter(member.ReplicaID)
	})
	for _, state := range replicas {
		plan.SilentPeers = slices.Compact(slices.Sorted(slices.Values(append(plan.SilentPeers, state.SilentPeers...))))
	}
	if len(plan.Missing)+len(plan.SilentPeers) == 0 {
		return GroupPlan{}, false
	}
	if !plan.completeMajority(configuration.Voters, replicas) ||
		configuration.IsJoint() && !plan.completeMajority(configuration.OutgoingVoters, replicas) ||
		!plan.keepsEntry(replicas[0].Log.Committed, replicas) {
		plan.Trusted = nil
		return plan, true
	}
	return plan, len(plan.Trusted) > 0
}

// keepsEntry reports whether a replica that counts toward a quorum has reached committed. Old disks
// can be the majority of one half of a joint configuration, while only the other has the latest log.
func (p *GroupPlan) keepsEntry(committed raft.Position, replicas []Replica) bool {
	return slices.ContainsFunc(replicas, func(state Replica) bool {
		return (!state.IsRecovering || slices.Contains(p.Trusted, state.Member)) && state.Log.Last.Compare(committed) >= 0
	})
}

// completeMajority extends p.Trusted, in the order of replicas, until a majority of
// voters counts toward a quorum. It reports whether that was possible.
func (p *GroupPlan) completeMajority(voters []identity.Member, replicas []Replica) bool {
	neededCount := len(voters)/2 + 1
	var candidates []identity.Member
	for _, state := range replicas {
		switch {
		case !slices.Contains(voters, state.Member):
		case !state.IsRecovering || slices.Contains(p.Trusted, state.Member):
			neededCount--
		default:
			candidates = append(candidates, state.Member)
		}
	}
	if neededCount > len(candidates) {
		return false
	}
	p.Trusted = append(p.Trusted, candidates[:max(neededCount, 0)]...)
	return true
}
