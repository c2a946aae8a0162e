package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	taskProposalTimeout = 30 * time.Second
	// retentionPauseDelay is how long a deletion stays unconfirmed before Status reports it.
	retentionPauseDelay = 5 * time.Second
)

// leaderTasks has the runners of one replica.
type leaderTasks struct {
	// deletions is nil unless the machine is a statemachine.Retainer.
	deletions       *leadertask.Runner
	plannedCommands *leadertask.Runner
	// all has those two, and the runners of Config.NewTasks.
	all []*leadertask.Runner
}

func newLeaderTasks(config *leadertask.Config, propose leadertask.ProposeFunc, machine statemachine.Machine, otherTasks []leadertask.Task) leaderTasks {
	var tasks leaderTasks
	addTask := func(task leadertask.Task) *leadertask.Runner {
		tasks.all = append(tasks.all, leadertask.NewRunner(config, propose, task))
		return tasks.all[len(tasks.all)-1]
	}
	if retainer, isRetainer := machine.(statemachine.Retainer); isRetainer {
		// The policy is confirmed after the planning, so a deletion covers no record that was appended after a change of the policy.
		tasks.deletions = addTask(func(now time.Time) *leadertask.Step { return newCommandStep(retainer.PlanDeletion(now)) })
	}
	tasks.plannedCommands = addTask(func(now time.Time) *leadertask.Step { return newCommandStep(machine.PlanCommand(now), nil) })
	for _, task := range otherTasks {
		addTask(task)
	}
	return tasks
}

func newCommandStep(command []byte, isPolicyUnchanged func() bool) *leadertask.Step {
	if command == nil {
		return nil
	}
	return &leadertask.Step{Command: command, IsPolicyUnchanged: isPolicyUnchanged}
}

func (t *leaderTasks) startSteps() {
	for _, runner := range t.all {
		runner.StartStep()
	}
}

func (t *leaderTasks) endLeadership() {
	for _, runner := range t.all {
		runner.EndLeadership()
	}
}

func (t *leaderTasks) isRetentionPaused() bool {
	return t.deletions != nil && t.deletions.GetUnconfirmedDuration() > retentionPauseDelay
}

func (h *Host) newLeaderTasks(assignment Assignment, machine statemachine.Machine) leaderTasks {
	groupID := assignment.GroupID
	propose := func(command []byte, done func(statemachine.Result, error)) {
		proposal := &Proposal{GroupID: groupID, Command: command, IgnoresDiskLimit: true}
		h.Propose([]*Proposal{proposal}, taskProposalTimeout, func() { done(proposal.Result, proposal.Err) })
	}
	var otherTasks []leadertask.Task
	if h.config.NewTasks != nil {
		otherTasks = h.config.NewTasks(assignment, machine)
	}
	return newLeaderTasks(&h.taskConfig, propose, machine, otherTasks)
}

// ProposePlannedCommands makes the leaders of the given groups on this node plan a
// command now, instead of at their next periodic check.
func (h *Host) ProposePlannedCommands(groupIDs []identity.GroupID) {
	for _, groupID := range groupIDs {
		if r := h.replicas[groupID]; r != nil && r.observed.isServing {
			r.tasks.plannedCommands.StartStep()
		}
	}
}
