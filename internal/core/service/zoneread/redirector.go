package zoneread

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	checkInterval = 50 * time.Millisecond
	// maxRenewalCount bounds the elections that one check starts.
	maxRenewalCount = 128
)

// arrivalMethod tells a follower that a client is about to add these groups to its requests.
var arrivalMethod = forward.Method[[]identity.GroupID, struct{}]{Name: "zoneread.arrival"}

// Redirection is the choice of a follower for one partition.
type Redirection struct {
	GroupID identity.GroupID
	// NodeID is the outcome. It is 0 if this node should serve, or does not lead.
	NodeID identity.NodeID
	Term   raft.Term
}

// Redirector chooses followers for the partitions that this node leads.
//
// Some clients return from a follower that has failed or left only when the leader epoch changes, which a membership
// change does not cause. The Redirector therefore remembers where it has sent those, and then starts a new term.
type Redirector struct {
	config *Config
	// redirectedTerms has, by follower and group, the term in which this node has sent such a client there.
	redirectedTerms map[identity.NodeID]map[identity.GroupID]raft.Term
	// changedGroups may have ended that term or lost that follower.
	changedGroups map[identity.GroupID]bool
	trigger       *sched.Trigger
}

// ChooseFollowers sets the outcomes for a client in rack, which is not the zone of this node.
// needsNewTerm means that the client would otherwise stay with a failed follower.
func (r *Redirector) ChooseFollowers(redirections []Redirection, rack string, needsNewTerm bool) {
	view, groupsByNode := r.config.Cluster.GetView(), map[identity.NodeID][]identity.GroupID{}
	for index := range redirections {
		chosen := &redirections[index]
		group, _ := view.GetGroup(chosen.GroupID)
		followers, term := r.listFollowers(chosen.GroupID)
		followers = slices.DeleteFunc(followers, func(follower raft.FollowerStatus) bool {
			node, _ := view.GetNode(follower.Member.NodeID)
			return !follower.IsVoter || !follower.IsHealthy || follower.Member == group.Move.Remove || !IsInZone(rack, node.Zone) || !r.isInService(view, node.ID)
		})
		if len(followers) == 0 {
			continue
		}
		// All readers of a partition share a follower, and with it the cache and the prompt commits.
		chosen.NodeID, chosen.Term = followers[uint64(chosen.GroupID)%uint64(len(followers))].Member.NodeID, term
		groupsByNode[chosen.NodeID] = append(groupsByNode[chosen.NodeID], chosen.GroupID)
		if needsNewTerm {
			if r.redirectedTerms[chosen.NodeID] == nil {
				r.redirectedTerms[chosen.NodeID] = map[identity.GroupID]raft.Term{}
			}
			r.redirectedTerms[chosen.NodeID][chosen.GroupID] = term
			r.trigger.ScheduleAfter(checkInterval)
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(groupsByNode)) {
		arrivalMethod.Call(r.config.Router, nodeID, groupsByNode[nodeID], roundTimeout, func(struct{}, error) {}) // a loss only delays the client
	}
}

// listFollowers returns the term 0 unless this node serves the group.
func (r *Redirector) listFollowers(groupID identity.GroupID) ([]raft.FollowerStatus, raft.Term) {
	if status, _ := r.config.Host.GetStatus(groupID); status.IsServing {
		return r.config.Host.ListFollowers(groupID), status.Term
	}
	return nil, 0
}

// isInService is false for a node that Metadata omits or is about to omit.
func (r *Redirector) isInService(view *metadata.View, nodeID identity.NodeID) bool {
	node, exists := view.GetNode(nodeID)
	return exists && node.State == metadata.NodeActive && r.config.Cluster.IsLive(nodeID) && !r.config.Cluster.IsDeparting(nodeID)
}

func (r *Redirector) observeGroup(groupID identity.GroupID) {
	if len(r.redirectedTerms) > 0 {
		r.changedGroups[groupID] = true
		r.trigger.Schedule()
	}
}

// checkFollowers visits each follower's node, but only the groups that have changed or whose follower is out of service.
func (r *Redirector) checkFollowers() {
	view, changedIDs, renewalCount := r.config.Cluster.GetView(), slices.Sorted(maps.Keys(r.changedGroups)), 0
	clear(r.changedGroups)
	for _, nodeID := range slices.Sorted(maps.Keys(r.redirectedTerms)) {
		terms, isInService, groupIDs := r.redirectedTerms[nodeID], r.isInService(view, nodeID), changedIDs
		if !isInService {
			groupIDs = slices.Sorted(maps.Keys(terms))
		}
		for _, groupID := range groupIDs {
			if terms[groupID] == 0 {
				continue
			}
			followers, term := r.listFollowers(groupID)
			// A node that is in service and no longer a member sends its clients back itself.
			hasFailed := func(follower raft.FollowerStatus) bool {
				return follower.Member.NodeID == nodeID && !follower.IsHealthy
			}
			switch {
			case term != terms[groupID]:
				delete(terms, groupID)
			case isInService && !slices.ContainsFunc(followers, hasFailed):
			case renewalCount < maxRenewalCount && r.config.Host.RenewTerm(groupID):
				renewalCount++
			default:
				r.changedGroups[groupID] = true
			}
		}
		if len(terms) == 0 {
			delete(r.redirectedTerms, nodeID)
		}
	}
	if len(r.redirectedTerms) > 0 {
		r.trigger.ScheduleAfter(checkInterval)
	}
}
