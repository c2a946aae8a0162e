package cluster

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// inspector answers the polls and inspections of the controller leader.
type inspector struct {
	config           *Config
	directory        *directory
	workQueue        sched.Queue
	listWatchers     func() []identity.NodeID
	buildObservation func() health.Observation
	lastPollID       controller.PollID
}

// handlePoll answers for this node and for all nodes below it in the tree. A poll that
// arrives by several paths is answered on the first. One that a later poll has overtaken is
// not answered, or the two would follow each other around a cycle of watchers.
func (i *inspector) handlePoll(_ identity.NodeID, poll controller.Poll, respond func([]controller.NodeHealth, error)) {
	if !poll.ID.IsAfter(i.lastPollID) {
		respond(nil, nil)
		return
	}
	i.lastPollID = poll.ID
	watcherIDs := slices.DeleteFunc(i.listWatchers(), func(nodeID identity.NodeID) bool {
		return i.config.Health.GetState(nodeID).MayBeDelayed()
	})
	lag := startLagCheck(i.config)
	i.config.Host.ScanStandings(func(standing replica.Standing) {
		if standing.IsServing {
			lag.addGroup(standing.GroupID, standing.CommitIndex)
		}
	}, func() {
		poll.Forward(i.config.Transport, watcherIDs, func(answers []controller.NodeHealth) {
			lag.waitForFollowers(func() {
				i.describeHealth(lag, func(answer controller.NodeHealth) { respond(append(answers, answer), nil) })
			})
		})
	})
}

func (i *inspector) describeHealth(lag *lagCheck, done func(controller.NodeHealth)) {
	host := i.config.Host
	answer := controller.NodeHealth{NodeID: i.directory.GetNodeID(), RecoveringGroupIDs: &[]identity.GroupID{}}
	var groups []controller.GroupHealth
	host.ScanStandings(func(standing replica.Standing) {
		if standing.IsRecovering {
			*answer.RecoveringGroupIDs = append(*answer.RecoveringGroupIDs, standing.GroupID)
		}
		if standing.IsRecovering && host.IsLogTruncated(standing.GroupID) || i.directory.sole.isLogMissing(standing.GroupID) {
			answer.TruncatedGroupIDs = append(answer.TruncatedGroupIDs, standing.GroupID)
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
		answer.Clock, answer.DamagedGroupIDs = i.config.Clock.GetHealth(), i.config.ListDamagedGroups()
		if i.config.DescribeRemoteHealth != nil {
			answer.Remote = i.config.DescribeRemoteHealth()
		}
		if len(groups) <= replica.MaxScanStepCount {
			answer.EncodedGroups = codec.Marshal(groups)
			done(answer)
			return
		}
		i.workQueue.Post(func() {
			answer.EncodedGroups = codec.Marshal(groups)
			i.config.Loop.Post(func() { done(answer) })
		})
	})
}

func (i *inspector) handleInspection(_ identity.NodeID, groupIDs []identity.GroupID, respond func(controller.NodeInspection, error)) {
	host, lag := i.config.Host, startLagCheck(i.config)
	host.VisitInSteps(groupIDs, func(groupID identity.GroupID) {
		status, _ := host.GetStatus(groupID)
		lag.addGroup(groupID, status.CommittedPosition.Index)
	}, func() {
		lag.waitForFollowers(func() { i.inspectGroups(groupIDs, lag, respond) })
	})
}

func (i *inspector) inspectGroups(groupIDs []identity.GroupID, lag *lagCheck, respond func(controller.NodeInspection, error)) {
	host := i.config.Host
	var response controller.NodeInspection
	host.VisitInSteps(groupIDs, func(groupID identity.GroupID) {
		status, _ := host.GetStatus(groupID)
		if !status.IsServing {
			return
		}
		healthyIDs := []identity.ReplicaID{status.ReplicaID}
		for _, follower := range host.ListFollowers(groupID) {
			if lag.isCaughtUp(groupID, follower) {
				healthyIDs = append(healthyIDs, follower.Member.ReplicaID)
			}
		}
		response.Groups = append(response.Groups,
			controller.GroupInspection{GroupID: groupID, Term: status.Term, SizeBytes: status.SizeBytes, HealthyReplicaIDs: healthyIDs})
	}, func() {
		response.Transfers, response.IsDeparting, response.DiskLevel = i.config.ListTransfers(), i.directory.isDeparting, i.config.Store.GetDiskLevel()
		response.Observation, response.AdvancingTargets = new(i.buildObservation()), host.ListAdvancingTargets()
		respond(response, nil)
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
