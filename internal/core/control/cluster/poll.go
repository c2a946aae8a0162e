package cluster

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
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
	a.config.Host.ScanStandings(func(standing replica.Standing) {
		if standing.IsServing {
			lag.addGroup(standing.GroupID, standing.CommitIndex)
		}
	}, func() {
		poll.Forward(a.config.Transport, watcherIDs, func(answers []controller.NodeHealth) {
			lag.waitForFollowers(func() {
				a.describeHealth(lag, func(health controller.NodeHealth) { respond(append(answers, health), nil) })
			})
		})
	})
}

func (a *Agent) describeHealth(lag *lagCheck, done func(controller.NodeHealth)) {
	host := a.config.Host
	health := controller.NodeHealth{NodeID: a.GetNodeID(), RecoveringGroupIDs: &[]identity.GroupID{}}
	var groups []controller.GroupHealth
	host.ScanStandings(func(standing replica.Standing) {
		if standing.IsRecovering {
			*health.RecoveringGroupIDs = append(*health.RecoveringGroupIDs, standing.GroupID)
		}
		if standing.IsRecovering && host.IsSoleLogTruncated(standing.GroupID) || a.isSoleLogMissing(standing.GroupID) {
			health.TruncatedGroupIDs = append(health.TruncatedGroupIDs, standing.GroupID)
		}
		if standing.IsServing {
			status, _ := host.GetStatus(standing.GroupID)
			groups = append(groups, controller.GroupHealth{
				GroupID: status.GroupID, Term: status.Term, HealthyVoterCount: lag.countCaughtUpVoters(status.GroupID),
				IsPreferredLeaderDegraded: status.IsPreferredLeaderDegraded, IsOutOfSpace: status.IsOutOfSpace,
				Warning: describeWarning(&status), MaxBytesPerSecond: host.GetRateLimit(status.GroupID),
			})
		}
	}, func() {
		health.Clock, health.DamagedGroupIDs = a.config.Clock.GetHealth(), a.config.ListDamagedGroups()
		if a.config.DescribeRemoteHealth != nil {
			health.Remote = a.config.DescribeRemoteHealth()
		}
		if len(groups) <= replica.MaxScanStepCount {
			health.EncodedGroups = codec.Marshal(groups)
			done(health)
			return
		}
		a.workQueue.Post(func() {
			health.EncodedGroups = codec.Marshal(groups)
			a.config.Loop.Post(func() { done(health) })
		})
	})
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
