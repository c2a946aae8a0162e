package cluster

import (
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
		a.SyncView(func(_ *metadata.View, err error) {
			hasSoftState := a.controller != nil || a.watcher.subscription.isEstablished()
			if err != nil || a.isSoleVoter(groupID) && !hasSoftState { // IsSoleReplicaOutdated needs it
				a.config.Loop.PostAfter(syncRetryDelay, func() { a.ConfirmConfiguration(groupID, configuration, done) })
				return
			}
			finish()
		})
	case a.getViewVersion() == a.enrollment.foundedVersion || !needsSurvey(configuration.Voters) && !needsSurvey(configuration.OutgoingVoters):
		finish()
	default:
		a.survey.start(finish, func() { done(false) })
	}
}

func needsSurvey(voters []identity.Member) bool {
	return len(voters) > 0 && len(voters) <= maxSurveyedVoterCount
}
