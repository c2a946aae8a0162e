package compaction

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

const (
	// pauseCheckInterval is how often a paused pass checks whether it can continue.
	pauseCheckInterval = 250 * time.Millisecond
	// warningInterval limits the messages about the failed passes of a partition.
	warningInterval = time.Minute
)

// errPaused ends a paused pass that keeps those of other partitions waiting.
var errPaused = errors.New("the pass is paused")

// cleaner is the leader's task of one partition. Each of its steps proposes one command of a pass,
// which meanwhile produces the next.
type cleaner struct {
	service *Service
	target  Partition
	// run is set exactly while the cleaner has the turn.
	run *run

	retryAt, warnedAt time.Time
	// hasFailed concerns the last pass.
	hasFailed bool
}

// run is a pass, and the output that it has produced ahead of the steps.
type run struct {
	*pass
	policy    Policy
	startedAt time.Time
	// stepContext is that of the current step.
	stepContext context.Context

	// isAdvancing is set while another thread may use the pass.
	isAdvancing bool
	// isInterrupted is set if normal operation has ended the run, and hasReadError if the pass itself has failed.
	isInterrupted, hasReadError bool

	// next or err is set from the production of an output until deliver takes it.
	next *output
	err  error
	// deliver is set while a step waits for an output.
	deliver func(*output, error)
}

// deliverOutput hands the output to the step, if both are present.
func (r *run) deliverOutput() {
	if next, err, deliver := r.next, r.err, r.deliver; deliver != nil && (next != nil || err != nil) {
		r.next, r.err, r.deliver = nil, nil, nil
		deliver(next, err)
	}
}

// planStep implements leadertask.Task.
func (c *cleaner) planStep(now time.Time) *leadertask.Step {
	if current := c.run; current != nil {
		return c.newStep(func(ctx context.Context, done func(*output, error)) {
			current.stepContext, current.deliver = ctx, done
			current.deliverOutput()
		})
	}
	planned := planPass(c.target.Machine, c.target.GetPolicy(), now)
	isBlocked := planned == nil || c.target.IsPaused()
	if rewriteID, isInProgress := c.target.Machine.GetLastRewriteID(); isInProgress && (isBlocked || c.hasFailed) && !c.target.Machine.IsSealed() {
		return &leadertask.Step{Command: partition.EncodeAbandonRewrite(rewriteID, now), PlansNextStep: true}
	}
	if isBlocked || c.service.config.Loop.Now().Before(c.retryAt) {
		return nil
	}
	appendRate := planned.appendRate
	return c.newStep(func(ctx context.Context, done func(*output, error)) {
		c.service.requestTurn(turn{appendRate: appendRate, start: func() { c.startPass(ctx, done) }})
	})
}

// newStep returns a step that proposes the output that awaitOutput supplies, if there is one.
func (c *cleaner) newStep(awaitOutput func(context.Context, func(*output, error))) *leadertask.Step {
	step, isLast := &leadertask.Step{PlansNextStep: true}, false
	step.Work = func(ctx context.Context, done func([]byte, error)) {
		awaitOutput(ctx, func(next *output, err error) {
			current, now := c.run, c.service.config.GetAgreedTime()
			if err == nil && next != nil && now.IsZero() {
				err = errcode.ErrUnavailable
			}
			if err != nil || next == nil {
				step.PlansNextStep = false
				done(nil, err)
				return
			}
			if next.removesRecords {
				step.IsPolicyUnchanged = func() bool { return c.target.GetPolicy() == current.policy }
			}
			if now.Before(current.plan.plannedAt) { // the cluster time was corrected, and the replicated time must justify each removal
				now = current.plan.plannedAt
			}
			command := next.encode(now)
			if isLast = next.isLast(); !isLast {
				c.produceOutput(current)
			}
			done(command, nil)
		})
	}
	// No further step follows an error or the end of the leadership, so those must end the turn here.
	step.OnFinish = func(err error) {
		if c.run == nil {
			return
		}
		if err == nil && !isLast {
			err = c.run.stepContext.Err()
		}
		if isLast || err != nil {
			c.endPass(err)
		}
	}
	return step
}

// startPass runs when the turn has come. The state and the policy may have changed since the request.
func (c *cleaner) startPass(ctx context.Context, done func(*output, error)) {
	config := &c.service.config
	var policy Policy
	if ctx.Err() == nil {
		policy = c.target.GetPolicy()
	}
	planned := planPass(c.target.Machine, policy, config.GetAgreedTime())
	if planned == nil {
		c.service.endTurn()
		done(nil, nil)
		return
	}
	c.run = &run{
		pass:   c.service.acquirePass(c.target.Machine.Reader, planned),
		policy: policy, startedAt: config.Loop.Now(), stepContext: ctx, deliver: done,
	}
	c.produceOutput(c.run)
}

// produceOutput advances current until it has an output, fails or is ended.
func (c *cleaner) produceOutput(current *run) {
	switch {
	case c.run != current:
	case current.stepContext.Err() != nil:
		current.err = current.stepContext.Err()
	case c.target.GetPolicy() != current.policy:
		current.err = leadertask.ErrPolicyChanged
	case !c.target.IsPaused():
		current.isAdvancing = true
		c.service.runPaced(current.pass, func(next *output, err error) {
			if current.next, current.err, current.hasReadError, current.isAdvancing = next, err, err != nil, false; c.run != current {
				c.releasePass(current)
			} else if next == nil && err == nil {
				c.produceOutput(current)
			} else {
				current.deliverOutput()
			}
		})
	case c.service.hasWaitingTurns():
		current.err = errPaused
	default:
		c.service.config.Loop.PostAfter(pauseCheckInterval, func() { c.produceOutput(current) })
	}
	current.deliverOutput()
}

func (c *cleaner) releasePass(ended *run) {
	if ended.isInterrupted && !ended.hasReadError {
		c.service.retainPass(ended.pass)
	} else {
		c.service.closePass(ended.pass)
	}
}

func (c *cleaner) endPass(err error) {
	config := &c.service.config
	now, startedAt, level := config.Loop.Now(), c.run.startedAt, slog.LevelDebug
	c.service.endTurn()
	if c.run.isInterrupted = isInterruption(err); !c.run.isAdvancing {
		c.releasePass(c.run)
	}
	c.run, c.hasFailed = nil, err != nil && !isInterruption(err)
	switch stats := &c.service.stats; {
	case err == nil:
		stats.PassCount++
		return
	case isInterruption(err):
		stats.InterruptedPassCount++
	default:
		if stats.FailedPassCount++; now.Sub(c.warnedAt) >= warningInterval {
			level, c.warnedAt = slog.LevelWarn, now
		}
	}
	c.retryAt = now.Add(now.Sub(startedAt)) // a partition whose passes keep failing takes at most half of the time
	config.Logger.Log(context.Background(), level, "a compaction pass ended early, and will be repeated", "group_id", c.target.GroupID, "error", err)
}

// isInterruption reports whether err results from normal operation, such as a change of leader or a trim.
func isInterruption(err error) bool {
	for _, cause := range []error{
		context.Canceled, errPaused, leadertask.ErrPolicyChanged, errcode.ErrNotLeader, errcode.ErrUnknownOutcome, errcode.ErrUnavailable,
		segment.ErrStaleEdit, partition.ErrOffsetOutOfRange, partition.ErrClosed, partition.ErrSealed,
	} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}
