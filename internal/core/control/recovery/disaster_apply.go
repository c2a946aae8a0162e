package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
)

const (
	stepInterval = 200 * time.Millisecond
	// applyTimeout is the time after which ApplyDisaster starts no further step.
	applyTimeout = 5 * time.Second
)

// ErrPlanChanged marks a recovery that would give up a node without the operator's consent.
var ErrPlanChanged = errcode.New("recovery_plan_changed", "the recovery plan has changed")

// disasterRun is one call of ApplyDisaster. Each of its steps follows from a new survey, so
// another run, on any node, can continue or overlap it.
type disasterRun struct {
	*Service
	acceptedNodeIDs []identity.NodeID
	// lostNodeIDs are the accepted nodes that some plan of this run has listed.
	lostNodeIDs     []identity.NodeID
	search          *processSearch
	deadline        time.Time
	areLostNodesOff bool
	isAbandoned     func() bool
	done            func(error)
}

// ApplyDisaster carries out the current plan, and calls done with nil once every group has a
// leader. It declares no node lost that is not in acceptedNodeIDs. After a retryable error,
// another call completes the work.
func (s *Service) ApplyDisaster(acceptedNodeIDs []identity.NodeID, done func(error)) {
	s.ApplyDisasterForClient(acceptedNodeIDs, true, func() bool { return false }, done)
}

// ApplyDisasterForClient is an ApplyDisaster that starts no step once isAbandoned holds.
// Unless areLostNodesOff, it fails with ErrNodesMayRun for a plan that has SilentNodeIDs.
func (s *Service) ApplyDisasterForClient(acceptedNodeIDs []identity.NodeID, areLostNodesOff bool, isAbandoned func() bool, done func(error)) {
	run := &disasterRun{
		Service: s, acceptedNodeIDs: acceptedNodeIDs, areLostNodesOff: areLostNodesOff, isAbandoned: isAbandoned, done: done,
		search: newProcessSearch(s.config.Transport),
	}
	s.planDisasterAfterLinks(run.search, func(result *survey, plan DisasterPlan, err error) {
		run.deadline = s.config.Loop.Now().Add(applyTimeout)
		run.runStep(result, plan, err)
	})
}

func (r *disasterRun) runStep(result *survey, plan DisasterPlan, err error) {
	if r.isAbandoned() {
		r.done(fence.ErrAbandoned)
		return
	}
	if err == nil {
		err = r.updateLostNodes(result, plan)
	}
	if err == nil && !r.areLostNodesOff {
		err = plan.checkNoSilentNodes()
	}
	if err != nil {
		r.finishStep(err)
		return
	}
	operation := metadata.Recover{LostNodeIDs: r.lostNodeIDs, Groups: result.listRestarts(plan)}
	switch action, unsavedID := plan.getControllerAction(), result.findUnsavedHistory(); {
	case action == ActionRestartFromView:
		r.restartController(result, plan)
	case action == ActionTrustDisk:
		r.ApplyTrust(result.selectTrust(plan.Groups[:1]), r.finishStep)
	case unsavedID != 0:
		// That node could still restart into the previous history and follow its controller.
		r.finishStep(fmt.Errorf("node %s has not stored the recovered metadata yet: %w", describeNode(plan.View, unsavedID), errcode.ErrUnavailable))
	case len(operation.LostNodeIDs) > 0 || len(operation.Groups) > 0 || !plan.View.History.IsComplete():
		r.commitRecovery(plan.View, operation)
	case len(plan.Groups) > 0:
		r.ApplyTrust(result.selectTrust(plan.Groups), r.finishStep)
	default:
		r.awaitLeaders(result)
	}
}

// finishStep starts the next step, unless err is final or the deadline has passed.
func (r *disasterRun) finishStep(err error) {
	if err == nil {
		err = fmt.Errorf("the recovery has not finished yet: %w", errcode.ErrUnavailable)
	}
	// A later survey may find that a silent node has stopped.
	if !errcode.IsRetryable(err) && !errors.Is(err, ErrNodesMayRun) || r.config.Loop.Now().After(r.deadline) {
		r.done(err)
		return
	}
	r.config.Loop.PostAfter(stepInterval, func() { r.planDisaster(r.search, r.runStep) })
}

// updateLostNodes leaves in r.lostNodeIDs the absent nodes that the view does not exclude yet.
func (r *disasterRun) updateLostNodes(result *survey, plan DisasterPlan) error {
	nodeIDs := slices.Concat(r.lostNodeIDs, plan.LostNodeIDs)
	slices.Sort(nodeIDs)
	r.lostNodeIDs = slices.DeleteFunc(slices.Compact(nodeIDs), func(nodeID identity.NodeID) bool {
		return result.hasAnswered(nodeID) || plan.View.IsNodeExcluded(nodeID)
	})
	for _, nodeID := range r.lostNodeIDs {
		if !slices.Contains(r.acceptedNodeIDs, nodeID) {
			return fmt.Errorf("%w: node %s would be declared lost too; start it, or review `churnlog recover plan` and apply again",
				ErrPlanChanged, describeNode(plan.View, nodeID))
		}
	}
	return nil
}

func (r *disasterRun) restartController(result *survey, plan DisasterPlan) {
	if group, _ := plan.View.GetGroup(identity.ControllerGroupID); !result.isSettled(group) {
		r.finishStep(fmt.Errorf("a node has not opened its controller replica yet: %w", errcode.ErrUnavailable))
		return
	}
	r.acquireLeases(plan.SurvivingNodeIDs, plan.View.Version, func(err error) {
		if err == nil {
			r.config.Logger.Warn("restarting the controller from the newest view, as an operator requested",
				"view_version", plan.View.Version, "lost_node_ids", plan.LostNodeIDs)
			err = r.config.Agent.StartHistory(plan.View, plan.LostNodeIDs, result.listForkChanges(r.config.Loop.Now()))
		}
		r.finishStep(err)
	})
}

func (r *disasterRun) commitRecovery(view *metadata.View, operation metadata.Recover) {
	request := controller.Request{Recover: &controller.Recover{BaseVersion: view.Version, Operation: operation}}
	r.config.Agent.Submit(request, func(_ *metadata.View, err error) {
		if err == nil {
			r.config.Logger.Warn("committed a disaster recovery, as an operator requested",
				"lost_node_ids", operation.LostNodeIDs, "restarted_group_count", len(operation.Groups))
		}
		r.finishStep(err)
	})
}

func (r *disasterRun) awaitLeaders(result *survey) {
	for group := range result.view.Groups() {
		var reason string
		switch {
		case !group.IsCreating && result.isLeaderless(group):
			reason = "has not elected a leader yet"
		case group.IsRestarting() && !result.hasCommittedInGeneration(group):
			reason = "waits for its second voter to catch up"
		case result.view.NeedsOffsetReset(group.ID):
			reason = "waits for the reset of the consumer groups' offsets (see `churnlog status`)"
		default:
			continue
		}
		topic, _ := result.view.GetTopicByID(group.TopicID)
		r.finishStep(fmt.Errorf("%s/%d %s: %w", topic.Name, group.Partition, reason, errcode.ErrUnavailable))
		return
	}
	r.done(nil)
}

func (s *survey) hasCommittedInGeneration(group metadata.Group) bool {
	return slices.ContainsFunc(s.replicas[group.ID], func(state Replica) bool {
		return state.Log.Committed.Term.GetGeneration() == group.Origin.Generation
	})
}

// findUnsavedHistory returns a node that has not stored the History of the view, or 0.
func (s *survey) findUnsavedHistory() identity.NodeID {
	for _, nodeID := range s.listAnsweringNodes() {
		if s.answers[nodeID].StoredHistory != s.view.History {
			return nodeID
		}
	}
	return 0
}

// listRestarts spreads the groups without a survivor over the surviving nodes.
func (s *survey) listRestarts(plan DisasterPlan) []metadata.GroupRestart {
	var restarts []metadata.GroupRestart
	for _, planned := range plan.Groups {
		group, _ := s.view.GetGroup(planned.GroupID)
		restart := metadata.GroupRestart{GroupID: group.ID}
		switch {
		case !s.isSettled(group):
		case planned.Action == ActionRestartEmpty:
			restart.NodeIDs = []identity.NodeID{plan.SurvivingNodeIDs[len(restarts)%len(plan.SurvivingNodeIDs)]}
		case planned.Action == ActionRestartFromSurvivor:
			restart.Log, restart.UncommittedTail = planned.Survivors[0].Log, s.findUncommittedTail(s.replicas[group.ID])
			for _, survivor := range planned.Survivors {
				restart.NodeIDs = append(restart.NodeIDs, survivor.Member.NodeID)
			}
		}
		if len(restart.NodeIDs) > 0 {
			restarts = append(restarts, restart)
		}
	}
	return restarts
}

func (s *survey) selectTrust(groups []GroupRecovery) Plan {
	var plan Plan
	for _, planned := range groups {
		if planned.Action == ActionTrustDisk {
			plan.addGroup(s, planned.GroupID)
		}
	}
	return plan
}
