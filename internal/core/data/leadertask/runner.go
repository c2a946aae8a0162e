// Package leadertask runs the work that the leader of a group does on its own behalf,
// such as retention and uploads.
//
// A Task plans one Step at a time, which passes through up to three phases: work off
// the event loop, confirmation of the policy with the controller, and a proposal. A step
// can be abandoned in any phase, and the next leader plans from the replicated state alone.
// So a command must stay safe if it commits late or twice.
//
// All functions and callbacks run on the event loop.
package leadertask

import (
	"context"
	"errors"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// ErrPolicyChanged ends a step whose IsPolicyUnchanged has returned false.
var ErrPolicyChanged = errors.New("the policy changed after the step was planned")

// Task returns the next step for one group, or nil. It is called about once a second on a
// serving leader, and not during a step of the same task. now is the cluster time, or zero
// while that is unknown.
type Task func(now time.Time) *Step

// Step is one command, and what precedes its proposal.
type Step struct {
	// Command is proposed, unless Work is set. It ignores the disk limit.
	Command []byte
	// Work, if set, starts to produce the command, and calls done exactly once. A nil command ends the
	// step without a proposal. ctx ends with the step or the leadership, and is safe for concurrent use.
	Work func(ctx context.Context, done func(command []byte, err error))
	// IsPolicyUnchanged, if set, is called once the node's metadata is as new as the controller's
	// was after the work. The command is proposed only if it returns true.
	IsPolicyUnchanged func() bool
	// OnFinish, if set, receives nil if the step has succeeded. Otherwise it receives the error of the
	// work, the confirmation or the proposal, or that with which the machine refused the command.
	OnFinish func(err error)
	// PlansNextStep makes the task plan again as soon as this step has succeeded.
	PlansNextStep bool
}

// Config holds the dependencies that all runners of a node share.
type Config struct {
	Clock sched.Clock
	// GetAgreedTime returns the argument of a Task.
	GetAgreedTime func() time.Time
	// SyncMetadata calls done once the node's metadata is as new as the controller's was at the call.
	SyncMetadata func(done func(error))
}

// ProposeFunc replicates a command in the group of a Runner.
type ProposeFunc func(command []byte, done func(statemachine.Result, error))

// Runner executes the steps of one Task.
type Runner struct {
	config  *Config
	propose ProposeFunc
	task    Task

	// cancelStep is set while a step runs.
	cancelStep context.CancelFunc
	// unconfirmedSince is when the first of consecutive unconfirmed steps asked for its confirmation, or zero.
	unconfirmedSince time.Time
}

// NewRunner returns an idle Runner.
func NewRunner(config *Config, propose ProposeFunc, task Task) *Runner {
	return &Runner{config: config, propose: propose, task: task}
}

// StartStep plans and starts a step, unless one is running. The replica must be a serving leader.
func (r *Runner) StartStep() {
	if r.cancelStep != nil {
		return
	}
	step := r.task(r.config.GetAgreedTime())
	if step == nil {
		r.unconfirmedSince = time.Time{}
		return
	}
	var ctx context.Context
	ctx, r.cancelStep = context.WithCancel(context.Background())
	if step.Work == nil {
		r.confirmPolicy(ctx, step, step.Command)
		return
	}
	step.Work(ctx, func(command []byte, err error) {
		if err != nil || command == nil {
			r.finishStep(ctx, step, err)
		} else {
			r.confirmPolicy(ctx, step, command)
		}
	})
}

// EndLeadership cancels the running step, which then proposes nothing. The next step starts only after its work has ended.
func (r *Runner) EndLeadership() {
	if r.unconfirmedSince = (time.Time{}); r.cancelStep != nil {
		r.cancelStep()
	}
}

// GetUnconfirmedDuration returns for how long the controller has confirmed no policy that a step needs.
func (r *Runner) GetUnconfirmedDuration() time.Duration {
	if r.unconfirmedSince.IsZero() {
		return 0
	}
	return r.config.Clock.Now().Sub(r.unconfirmedSince)
}

func (r *Runner) confirmPolicy(ctx context.Context, step *Step, command []byte) {
	if step.IsPolicyUnchanged == nil || ctx.Err() != nil {
		r.proposeCommand(ctx, step, command)
		return
	}
	if r.unconfirmedSince.IsZero() {
		r.unconfirmedSince = r.config.Clock.Now()
	}
	r.config.SyncMetadata(func(err error) {
		if err != nil {
			r.finishStep(ctx, step, err)
			return
		}
		if r.unconfirmedSince = (time.Time{}); ctx.Err() == nil && !step.IsPolicyUnchanged() {
			r.finishStep(ctx, step, ErrPolicyChanged)
			return
		}
		r.proposeCommand(ctx, step, command)
	})
}

func (r *Runner) proposeCommand(ctx context.Context, step *Step, command []byte) {
	if ctx.Err() != nil {
		r.finishStep(ctx, step, errcode.ErrNotLeader)
		return
	}
	r.propose(command, func(result statemachine.Result, err error) {
		if err == nil {
			err = result.Err
		}
		r.finishStep(ctx, step, err)
	})
}

func (r *Runner) finishStep(ctx context.Context, step *Step, err error) {
	if step.OnFinish != nil {
		step.OnFinish(err)
	}
	plansNextStep := step.PlansNextStep && err == nil && ctx.Err() == nil
	r.cancelStep()
	if r.cancelStep = nil; plansNextStep {
		r.StartStep()
	}
}
