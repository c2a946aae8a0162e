package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
	"github.com/churnlog/churnlog/internal/placement"
	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/transport"
)

// pollTimeout allows for a link with seconds of delay. The poll of a silent node
// fails sooner, with its link.
const pollTimeout = 8 * time.Second

// PollMethod asks a node for the groups of which it is the serving leader.
var PollMethod = transport.Method[struct{}, []GroupHealth]{Name: "cluster.poll"}

// GroupHealth is a leader's description of its group at the time of a poll.
type GroupHealth struct {
	GroupID           identity.GroupID `cbor:"1,keyasint"`
	Term              raft.Term        `cbor:"2,keyasint"`
	HealthyVoterCount int              `cbor:"3,keyasint"`
}

// pollResponses has an entry for each node that answered.
type pollResponses = map[identity.NodeID][]GroupHealth

// CollectStatus calls done with a status that rests only on what nodes have answered
// after the call. A node that failed just before is therefore never counted as live,
// even if no failure detector has noticed yet.
func (c *Controller) CollectStatus(done func(Status, error)) {
	fail := func(err error) { done(Status{}, err) }
	c.pollNodes(func(responses pollResponses) {
		c.runConfirmed(fail, func() { c.summarizePoll(responses, done) })
	})
}

func (c *Controller) pollNodes(done func(pollResponses)) {
	liveNodeIDs := slices.DeleteFunc(c.view.ListNodeIDs(), func(nodeID identity.NodeID) bool { return !c.members[nodeID].isLive })
	PollMethod.CallAll(c.config.Transport, liveNodeIDs, struct{}{}, pollTimeout, done)
}

func (c *Controller) summarizePoll(responses pollResponses, done func(Status, error)) {
	input, s := c.capturePlacementInput(), newSurvey(c.view, c.config.SoftState)
	for nodeID, node := range s.nodes {
		_, hasAnswered := responses[nodeID]
		m := c.members[nodeID]
		node.isConfirmed = hasAnswered && m.isLive
		node.IsLive = m.isLive || c.isAwaitingContact(nodeID)
		node.DiskUsedBytes, node.DiskTotalBytes = m.disk.UsedBytes, m.disk.TotalBytes
	}
	c.config.WorkQueue.Post(func() {
		for nodeID, groups := range responses {
			for _, group := range groups {
				s.recordLeader(nodeID, group)
			}
		}
		for group := range input.View.Groups() {
			if input.GetGroupLoad(group.ID).IsUnknown {
				s.addGroup(&s.unreported, group)
			}
		}
		plan := placement.PlanChanges(input)
		status := s.summarize(plan)
		status.ControllerLeader = s.nodes[c.config.NodeID].Name
		c.config.Loop.Post(func() {
			if !plan.IsEmpty() {
				c.requestPlan() // the caller may be waiting for it
			}
			done(status, nil)
		})
	})
}

// EstimateStatus describes a cluster from one node's knowledge, after cause has
// prevented an answer from the controller leader.
func EstimateStatus(view *metadata.View, soft SoftState, cause error) Status {
	s := newSurvey(view, soft)
	for nodeID, node := range s.nodes {
		node.IsLive = soft.IsLive(nodeID)
		node.isConfirmed = node.IsLive
	}
	for group := range view.Groups() {
		if leader := soft.GetLeader(group.ID); group.ID != identity.ControllerGroupID {
			s.recordLeader(leader.NodeID, GroupHealth{GroupID: group.ID, Term: leader.Term, HealthyVoterCount: len(group.Voters)})
		}
	}
	controllerGroup, _ := view.GetGroup(identity.ControllerGroupID)
	status := s.summarize(placement.Plan{InternalReplicaCount: view.GetTargetReplicaCount(controllerGroup)})
	status.Blockers = append(status.Blockers, fmt.Sprintf("this status may be out of date, because no controller leader answered: %v", cause))
	return status
}
