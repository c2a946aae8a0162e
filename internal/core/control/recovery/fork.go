package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// forkLogInterval separates two log lines that name the nodes for which a fork waits.
const forkLogInterval = 10 * time.Second

// forkRun gives a cluster of forked copies its controller. That restarts from the newest view
// and not from its log: any node may have been copied later than the controller's voters,
// and would then hold IDs that their logs have yet to issue.
type forkRun struct {
	*Service
	nextLogAt time.Time
}

// FinishFork does nothing unless the view is that of a fork without a controller. The node with
// the lowest ID then starts one as soon as all nodes answer. Without some, that needs ApplyDisaster.
func (s *Service) FinishFork() {
	run := &forkRun{Service: s, nextLogAt: s.config.Loop.Now().Add(forkLogInterval)}
	run.runStep()
}

func (r *forkRun) runStep() {
	agent := r.config.Agent
	switch view := agent.GetView(); {
	case view == nil || !view.IsForking() || agent.IsRetired():
	case findFounder(view) != agent.GetNodeID():
		r.finishStep(nil) // a newer view may lack that node
	default:
		r.surveyNodes(r.startController)
	}
}

func findFounder(view *metadata.View) identity.NodeID {
	for node := range view.Nodes() {
		if !node.IsLost {
			return node.ID
		}
	}
	return 0
}

func (r *forkRun) startController(result *survey, err error) {
	if err == nil {
		err = result.checkAllAnswered()
	}
	if err != nil || !result.view.IsForking() {
		r.finishStep(err)
		return
	}
	r.acquireLeases(result.listAnsweringMembers(), result.view.Version, func(err error) {
		if err == nil {
			r.config.Logger.Info("starting the controller of the forked cluster from the newest view",
				"cluster_id", result.view.ClusterID.String(), "view_version", result.view.Version)
			err = r.config.Agent.StartHistory(result.view, nil, result.listForkChanges(r.config.Loop.Now()))
		}
		r.finishStep(err)
	})
}

func (r *forkRun) finishStep(err error) {
	if now := r.config.Loop.Now(); err != nil && !now.Before(r.nextLogAt) {
		r.nextLogAt = now.Add(forkLogInterval)
		r.config.Logger.Warn("the forked cluster has no controller yet; start all copies, or run `churnlog recover plan`", "reason", err)
	}
	r.config.Loop.PostAfter(stepInterval, r.runStep)
}

func (s *survey) checkAllAnswered() error {
	var absentNodes []string
	for node := range s.view.Nodes() {
		if !node.IsLost && !s.hasAnswered(node.ID) {
			absentNodes = append(absentNodes, describeNode(s.view, node.ID))
		}
	}
	if len(s.removedNodes) > 0 && s.needsRemovedNodes() {
		for _, nodeID := range slices.DeleteFunc(slices.Sorted(maps.Keys(s.removedNodes)), s.hasAnswered) {
			absentNodes = append(absentNodes, fmt.Sprintf("%q (ID %d, removed during the backup)", s.removedNodes[nodeID].Name, nodeID))
		}
	}
	if len(absentNodes) > 0 {
		return fmt.Errorf("no answer from %s: %w", strings.Join(absentNodes, ", "), errcode.ErrUnavailable)
	}
	return nil
}
