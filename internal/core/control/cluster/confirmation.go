package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// A survey counts steps and not clock time, so that a pause of this process does not
// pass for the silence of its peers.
const (
	surveyInterval = 250 * time.Millisecond
	// minSurveySteps lets a peer that this node does not know redial it twice.
	minSurveySteps = int(2 * time.Second / surveyInterval)
	// maxSilentSurveySteps limits the wait for an address, which may be dead for good.
	maxSilentSurveySteps = int(20 * time.Second / surveyInterval)
)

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
			if err != nil {
				a.config.Loop.PostAfter(syncRetryDelay, func() { a.ConfirmConfiguration(groupID, configuration, done) })
				return
			}
			finish()
		})
	case a.getViewVersion() == a.enrollment.foundedVersion:
		finish()
	default:
		a.survey.start(finish)
	}
}

// viewSurvey advances the view to the newest one of all members, join addresses and
// nodes that dial this one. It needs no controller.
type viewSurvey struct {
	agent *Agent
	step  *sched.Trigger
	run   *surveyRun // nil between two surveys
}

type surveyRun struct {
	done func()
	// silentStepCount restarts whenever a node reports a newer view.
	stepCount, silentStepCount int
	// probedAt and isSettled are keyed by peer address. A settled node has no newer view.
	probedAt  map[string]time.Time
	isSettled map[string]bool
}

func newViewSurvey(a *Agent) *viewSurvey {
	s := &viewSurvey{agent: a}
	s.step = a.newTrigger(s.runStep)
	return s
}

// start abandons a running survey, whose replica no longer exists.
func (s *viewSurvey) start(done func()) {
	s.agent.config.Logger.Info("the disks of the controller group may be outdated; asking all known nodes for newer metadata before its election")
	s.run = &surveyRun{done: done, probedAt: map[string]time.Time{}, isSettled: map[string]bool{}}
	s.agent.seeds.resolveNames()
	s.step.Schedule()
}

func (s *viewSurvey) runStep() {
	a, run := s.agent, s.run
	if a.guard.IsAwaitingAddresses() {
		s.step.ScheduleAfter(surveyInterval)
		return
	}
	addresses := slices.DeleteFunc(s.listAddresses(), func(address string) bool { return run.isSettled[address] })
	if run.stepCount < minSurveySteps || len(addresses) > 0 && run.silentStepCount < maxSilentSurveySteps {
		run.stepCount++
		run.silentStepCount++
		for _, address := range addresses {
			s.probeAddress(run, address)
		}
		s.step.ScheduleAfter(surveyInterval)
		return
	}
	if len(addresses) > 0 {
		a.config.Logger.Warn("assuming that the nodes which did not answer have no newer metadata", "addresses", addresses)
	}
	s.run = nil
	run.done()
}

func (s *viewSurvey) listAddresses() []string {
	a := s.agent
	addresses := a.seeds.listAddresses()
	for _, nodeID := range slices.AppendSeq(a.watcher.listKnownPeers(), maps.Keys(a.soft.presences)) {
		if address := a.GetAddresses(nodeID).Peer; address != "" && nodeID != a.GetNodeID() {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (s *viewSurvey) probeAddress(run *surveyRun, address string) {
	a := s.agent
	if a.now().Sub(run.probedAt[address]) < reprobeInterval {
		return
	}
	run.probedAt[address] = a.now()
	probeMethod.CallAddress(a.config.Transport, address, a.describePresence(), probeTimeout, func(response probeResponse, err error) {
		if hasLostView := response.NodeID != 0 && response.ViewVersion == 0; err != nil || hasLostView {
			return
		}
		run.isSettled[address] = response.ViewVersion <= a.getViewVersion()
		if !run.isSettled[address] {
			run.silentStepCount = 0
			a.watcher.considerSource(response, nil)
		}
	})
}
