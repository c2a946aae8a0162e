package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	// pollTimeout allows for a link with seconds of delay. The poll of a silent node
	// fails sooner, with its link.
	pollTimeout = 8 * time.Second
	// Each further round also dials maxPollDialCount of the nodes that have not answered. If
	// more are missing, it first gives them treeRepairTime to find new sources.
	pollDialTimeout   = 2 * time.Second
	maxPollDialCount  = 4
	maxPollRoundCount = 3
	treeRepairTime    = 200 * time.Millisecond
	// maxDirectCallCount is the number of nodes that a poll or a list of moves may call directly.
	maxDirectCallCount = 32
)

// PollMethod asks a node, and those below it in the tree of sources, for the groups of
// which they are the serving leaders.
var PollMethod = transport.Method[Poll, []NodeHealth]{Name: "cluster.poll"}

// Poll is the request of PollMethod.
type Poll struct {
	ID      PollID        `cbor:"1,keyasint"`
	Timeout time.Duration `cbor:"2,keyasint"`
}

// PollID is unique in a cluster.
type PollID struct {
	Term  raft.Term `cbor:"1,keyasint"`
	Count uint64    `cbor:"2,keyasint"`
}

// IsAfter reports whether id belongs to a later term than other, or to a later poll of its term.
func (id PollID) IsAfter(other PollID) bool {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Count, other.Count)) > 0
}

// Forward sends p to nodeIDs and calls done with the answers, early enough for the
// caller to respond within p.Timeout.
func (p Poll) Forward(t *transport.Transport, nodeIDs []identity.NodeID, done func([]NodeHealth)) {
	p.Timeout -= p.Timeout / 16
	PollMethod.CallAll(t, nodeIDs, p, p.Timeout, func(responses map[identity.NodeID][]NodeHealth) {
		var answers []NodeHealth
		for _, nodeID := range nodeIDs {
			answers = append(answers, responses[nodeID]...)
		}
		done(answers)
	})
}

// NodeHealth is one node's answer to a Poll.
type NodeHealth struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	// EncodedGroups is a list of GroupHealth, which no event loop has to decode.
	EncodedGroups []byte             `cbor:"2,keyasint"`
	Clock         clustertime.Health `cbor:"20,keyasint"`
	// DamagedGroupIDs lists the node's replicas with a file that awaits its repair.
	DamagedGroupIDs []identity.GroupID `cbor:"60,keyasint,omitempty"`
	// TruncatedGroupIDs lists those for which replica.Host.IsLogTruncated holds.
	TruncatedGroupIDs []identity.GroupID `cbor:"61,keyasint,omitempty"`
	// RecoveringGroupIDs is sorted. It is nil from a node that supports no cluster version above 2.
	RecoveringGroupIDs *[]identity.GroupID `cbor:"62,keyasint,omitzero"`
	Remote             RemoteHealth        `cbor:"63,keyasint,omitzero"`
}

// GroupHealth is a leader's description of its group at the time of a poll.
type GroupHealth struct {
	GroupID           identity.GroupID `cbor:"1,keyasint"`
	Term              raft.Term        `cbor:"2,keyasint"`
	HealthyVoterCount int              `cbor:"3,keyasint"`
	// IsPreferredLeaderDegraded means that the group is balanced without its preferred leader.
	IsPreferredLeaderDegraded bool `cbor:"4,keyasint,omitempty"`
	// IsOutOfSpace means that the leader refuses commands with replica.ErrDiskFull.
	IsOutOfSpace bool `cbor:"5,keyasint,omitempty"`
	// MaxBytesPerSecond is the rate to which the leader throttles appends, or 0.
	MaxBytesPerSecond int64 `cbor:"100,keyasint,omitempty"`
	// Warning is that of a statemachine.Warner.
	Warning string `cbor:"50,keyasint,omitempty"`
}

// pollResponses has an entry for each node that answered.
type pollResponses map[identity.NodeID]NodeHealth

// CollectStatus calls done with a status that rests only on what nodes have answered
// after the call. A node that failed just before is therefore never counted as live,
// even if no failure detector has noticed yet.
func (c *Controller) CollectStatus(done func(Status, error)) {
	fail := func(err error) { done(Status{}, err) }
	c.pollNodes(func(responses pollResponses) {
		c.runConfirmed(fail, func() {
			c.plans.addReader(planReader{fail: fail, prepare: func(input placement.Input) func(placement.Plan) {
				return c.prepareSummary(input, responses, done)
			}})
		})
	})
}

// pollRun repeats a poll until every live node has answered or has failed a direct call.
type pollRun struct {
	controller *Controller
	responses  pollResponses
	hasFailed  map[identity.NodeID]bool
	roundCount int
	done       func(pollResponses)
}

func (c *Controller) pollNodes(done func(pollResponses)) {
	run := &pollRun{controller: c, responses: pollResponses{}, hasFailed: map[identity.NodeID]bool{}, done: done}
	run.startRound(nil, pollTimeout)
}

func (r *pollRun) startRound(dialedIDs []identity.NodeID, timeout time.Duration) {
	c := r.controller
	c.pollCount++
	r.roundCount++
	nodeIDs := c.selectMembers(func(m *member) bool { return r.usesLink(m) && r.waitsFor(m) || slices.Contains(dialedIDs, m.id) })
	poll := Poll{ID: PollID{Term: c.config.Term, Count: c.pollCount}, Timeout: timeout}
	poll.Forward(c.config.Transport, nodeIDs, func(answers []NodeHealth) {
		for _, answer := range answers {
			r.responses[answer.NodeID] = answer
		}
		for _, nodeID := range nodeIDs {
			if !r.hasAnswered(nodeID) {
				r.hasFailed[nodeID] = true
				c.revokeLease(nodeID)
			}
		}
		r.finishRound()
	})
}

// usesLink reports whether the round calls m, if it is linked. In a large cluster, the first round starts only at the
// voters of the controller group and travels down the tree. It would otherwise keep every link open that was ever dialed.
func (r *pollRun) usesLink(m *member) bool {
	c := r.controller
	if !c.isLinked(m) || len(c.members) <= maxDirectCallCount {
		return c.isLinked(m)
	}
	group, _ := c.view.GetGroup(identity.ControllerGroupID)
	_, isVoter := group.FindMember(m.id)
	return !r.hasAnswered(m.id) && (isVoter || r.roundCount > 1)
}

func (r *pollRun) waitsFor(m *member) bool {
	return !r.hasFailed[m.id] && !r.controller.isSlowToCall(m)
}

func (r *pollRun) hasAnswered(nodeID identity.NodeID) bool { return r.responses[nodeID].NodeID != 0 }

func (r *pollRun) finishRound() {
	c := r.controller
	missingIDs := c.selectMembers(func(m *member) bool { return m.isLive && !r.hasAnswered(m.id) && r.waitsFor(m) })
	switch {
	case len(missingIDs) == 0 || r.roundCount == maxPollRoundCount || c.isClosed:
		r.done(r.responses)
	case len(missingIDs) <= maxPollDialCount:
		r.startRound(missingIDs, pollDialTimeout)
	default:
		c.config.Loop.PostAfter(treeRepairTime, func() { r.startRound(missingIDs[:maxPollDialCount], pollDialTimeout) })
	}
}

// prepareSummary implements planReader.prepare.
func (c *Controller) prepareSummary(input placement.Input, responses pollResponses, done func(Status, error)) func(placement.Plan) {
	s := newSurvey(c.view, c.config.SoftState)
	s.offsetResetErr = c.offsetResets.lastErr
	for nodeID, node := range s.nodes {
		_, hasAnswered := responses[nodeID]
		m := c.members[nodeID]
		node.isConfirmed = hasAnswered && m.isLive
		node.IsLive = m.isLive || c.isAwaitingContact(nodeID)
		node.IsConfirmed = new(m.isConfirmed(hasAnswered))
		// Placement decides nothing about a node before it is in service.
		node.IsAwaitingReplicas = node.State == metadata.NodeActive.String() && !input.GetNodeStatus(nodeID).IsLive
		node.health, node.healthReason = m.getHealth(), c.explainHealth(nodeID)
		node.Clock, node.recoveringGroupIDs = responses[nodeID].Clock, responses[nodeID].RecoveringGroupIDs
		node.DiskUsedBytes, node.DiskTotalBytes = m.disk.UsedBytes, m.disk.TotalBytes
		node.isDiskFull, node.isLagging = m.disk.isFull(c.view), m.lag.isLagging
	}
	s.warnings = append(s.warnings, c.describeStalledTargets()...)
	return func(plan placement.Plan) {
		s.recordDamage(responses)
		s.recordRemoteHealth(responses)
		for nodeID, answer := range responses {
			groups, _ := codec.Unmarshal[[]GroupHealth](answer.EncodedGroups) // a malformed answer claims no group
			for _, group := range groups {
				s.recordLeader(nodeID, group)
			}
		}
		for group := range input.View.Groups() {
			if input.GetGroupLoad(group.ID).IsUnknown {
				s.addGroup(&s.unreported, group)
			}
		}
		status := s.summarize(plan)
		status.ControllerLeader = s.nodes[c.config.NodeID].Name
		c.config.Loop.Post(func() { done(status, nil) })
	}
}

// EstimateStatus describes a cluster from one node's knowledge, after cause has
// prevented an answer from the controller leader.
func EstimateStatus(view *metadata.View, soft SoftState, host *replica.Host, cause error) Status {
	s := newSurvey(view, soft)
	for nodeID, node := range s.nodes {
		node.IsLive = soft.IsLive(nodeID)
		node.isConfirmed = node.IsLive
		node.isDiskFull = host.GetDiskLevel(nodeID) >= storage.DiskFull
		if soft.HasControllerContact() { // an ordinary election ends before the contact expires
			node.recoveringGroupIDs = &[]identity.GroupID{}
		}
	}
	for group := range view.Groups() {
		if leader := soft.GetLeader(group.ID); group.ID != identity.ControllerGroupID {
			local, _ := host.GetStatus(group.ID)
			isOutOfSpace := local.IsOutOfSpace || !local.IsServing && s.isPartitionOutOfSpace(group, leader.NodeID)
			s.recordLeader(leader.NodeID, GroupHealth{
				GroupID: group.ID, Term: leader.Term, HealthyVoterCount: len(group.Voters), IsOutOfSpace: isOutOfSpace,
			})
		}
	}
	controllerGroup, _ := view.GetGroup(identity.ControllerGroupID)
	status := s.summarize(placement.Plan{InternalReplicaCount: view.GetTargetReplicaCount(controllerGroup)})
	status.Blockers = append(status.Blockers, fmt.Sprintf("this status may be out of date, because no controller leader answered: %v", cause))
	status.Warnings = append(status.Warnings, describePausedRetention(view)...)
	return status
}

// isPartitionOutOfSpace estimates replica.Status.IsOutOfSpace of the leader on another node. It is false for an internal group.
func (s *survey) isPartitionOutOfSpace(group metadata.Group, leaderID identity.NodeID) bool {
	if topic, _ := s.view.GetTopicByID(group.TopicID); topic.IsInternal() {
		return false
	}
	hasFullVoter, writableCount := false, 0
	for _, voter := range group.Voters {
		switch node := s.nodes[voter.NodeID]; {
		case node.isDiskFull && voter.NodeID == leaderID:
			return true
		case node.isDiskFull:
			hasFullVoter = true
		case node.IsLive:
			writableCount++
		}
	}
	return hasFullVoter && 2*writableCount <= len(group.Voters)
}
