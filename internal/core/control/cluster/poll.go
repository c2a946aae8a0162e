package cluster

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// handlePoll answers for this node and for all nodes below it in the tree. A poll that
// arrives by several paths is answered on the first. One that a later poll has overtaken is
// not answered, or the two would follow each other around a cycle of watchers.
func (a *Agent) handlePoll(_ identity.NodeID, poll controller.Poll, respond func([]controller.NodeHealth, error)) {
	if !poll.ID.IsAfter(a.lastPollID) {
		respond(nil, nil)
		return
	}
	a.lastPollID = poll.ID
	watcherIDs := slices.DeleteFunc(a.watchServer.listWatchers(), func(nodeID identity.NodeID) bool {
		return a.config.Health.GetState(nodeID).MayBeDelayed()
	})
	lag := a.startLagCheck(nil)
	for standing := range a.config.Host.Standings() {
		if standing.IsServing {
			lag.addGroup(standing.GroupID, standing.CommitIndex)
		}
	}
	poll.Forward(a.config.Transport, watcherIDs, func(answers []controller.NodeHealth) {
		lag.waitForFollowers(func() { respond(append(answers, a.describeHealth(lag)), nil) })
	})
}

func (a *Agent) describeHealth(lag *lagCheck) controller.NodeHealth {
	var groups []controller.GroupHealth
	recoveringIDs := []identity.GroupID{}
	for standing := range a.config.Host.Standings() {
		if standing.IsRecovering {
			recoveringIDs = append(recoveringIDs, standing.GroupID)
		}
		if standing.IsServing {
			status, _ := a.config.Host.GetStatus(standing.GroupID)
			groups = append(groups, controller.GroupHealth{
				GroupID: status.GroupID, Term: status.Term, HealthyVoterCount: lag.countCaughtUpVoters(status.GroupID),
				IsPreferredLeaderDegraded: status.IsPreferredLeaderDegraded, IsOutOfSpace: status.IsOutOfSpace,
				Warning: describeWarning(&status), MaxBytesPerSecond: a.config.Host.GetRateLimit(status.GroupID),
			})
		}
	}
	health := controller.NewNodeHealth(a.GetNodeID(), groups, a.config.Clock.GetHealth())
	health.RecoveringGroupIDs = &recoveringIDs
	health.DamagedGroupIDs = a.config.ListDamagedGroups()
	if a.config.DescribeRemoteHealth != nil {
		health.Remote = a.config.DescribeRemoteHealth()
	}
	for _, assignment := range a.reconciler.assignments {
		_, isRecovering := slices.BinarySearch(recoveringIDs, assignment.GroupID)
		if isRecovering && a.config.Host.IsSoleLogTruncated(assignment.GroupID) || a.isSoleLogMissing(assignment.GroupID) {
			health.TruncatedGroupIDs = append(health.TruncatedGroupIDs, assignment.GroupID)
		}
	}
	return health
}

func describeWarning(status *replica.Status) string {
	if status.IsRetentionPaused {
		return controller.RetentionPausedWarning
	}
	if warner, isWarner := status.Machine.(statemachine.Warner); isWarner {
		return warner.DescribeWarning()
	}
	return ""
}
