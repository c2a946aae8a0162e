package cluster

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// maxSurveyedVoterCount is the largest half of the controller group in which the old disks
// that a full group tolerates are a majority.
const maxSurveyedVoterCount = 2*(metadata.InternalReplicaCount/2) - 1

// ConfirmConfiguration calls done with true if the group had not left configuration at
// the time of the call. For a data group the controller decides that. The controller
// group has no such authority, so the newest view that any node can supply decides.
func (a *Agent) ConfirmConfiguration(groupID identity.GroupID, configuration raft.Configuration, done func(isCurrent bool)) {
	finish := func() { done(!a.isStopped && !a.GetView().IsConfigurationObsolete(groupID, configuration)) }
	switch {
	case a.isStopped || a.GetView().IsConfigurationObsolete(groupID, configuration):
		done(false)
	case groupID != identity.ControllerGroupID:
		retry := func() {
			a.config.Loop.PostAfter(syncRetryDelay, func() { a.ConfirmConfiguration(groupID, configuration, done) })
		}
		finishOrRetry := func(isInformed bool, _ error) {
			if isInformed {
				finish()
			} else {
				retry()
			}
		}
		a.SyncView(func(_ *metadata.View, err error) {
			if err != nil && a.canOutlastController(configuration) {
				a.allButOneSurvey.call(finishOrRetry)
				return
			}
			hasSoftState := a.controller != nil || a.watcher.subscription.isEstablished()
			finishOrRetry(err == nil && (hasSoftState || !a.sole.isSoleVoter(groupID)), nil) // IsSoleReplicaOutdated needs it
		})
	case a.getViewVersion() == a.enrollment.foundedVersion || !needsSurvey(configuration.Voters) && !needsSurvey(configuration.OutgoingVoters):
		finish()
	default:
		a.config.Logger.Info("the disks of the controller group may be outdated; asking all known nodes for newer metadata before its election")
		a.survey.start(finish, func() { done(false) })
	}
}

func needsSurvey(voters []identity.Member) bool {
	return len(voters) > 0 && len(voters) <= maxSurveyedVoterCount
}

// canOutlastController reports whether a group can recover from an orderly reboot without one voter,
// while the controller group cannot.
func (a *Agent) canOutlastController(configuration raft.Configuration) bool {
	group, _ := a.GetView().GetGroup(identity.ControllerGroupID)
	staying := slices.DeleteFunc(slices.Clone(group.Voters), func(voter identity.Member) bool { return voter == group.Move.Remove })
	return needsSurvey(staying) && !needsSurvey(configuration.Voters) && !needsSurvey(configuration.OutgoingVoters)
}

// newAllButOneSurvey returns a survey whose result is whether it has completed. Old disks are a majority of four
// or more former voters only if their group has gained at least two others, of which one then answers.
func newAllButOneSurvey(a *Agent) *sharedCall[bool] {
	survey := newViewSurvey(a, 1)
	return newSharedCall(a.config.Loop, 0, func(done func(bool, error)) {
		survey.start(func() { done(true, nil) }, func() { done(false, nil) })
	})
}
