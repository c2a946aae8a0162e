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

// cleaner is the leader's task of one partition. Each of its steps produces one command.
type cleaner struct {
	service *Service
	target  Partition

	// pass is set exactly while the cleaner has the turn. The two fields after it are from its start.
	pass      *pass
	policy    Policy
	startedAt time.Time

	retryAt, warnedAt time.Time
}

// planStep implements leadertask.Task.
func (c *cleaner) planStep(now time.Time) *leadertask.Step {
	if c.pass != nil {
		return c.newStep(c.produceCommand)
	}
	if rewriteID, isInProgress := c.target.Machine.GetLastRewriteID(); isInProgress && !c.target.Machine.IsSealed() {
		return &leadertask.Step{Command: partition.EncodeAbandonRewrite(rewriteID, now), PlansNextStep: true}
	}
	planned := planPass(c.target.Machine, c.target.GetPolicy(), now)
	if planned == nil || c.service.config.Loop.Now().Before(c.retryAt) || c.target.IsPaused() {
		return nil
	}
	appendRate := planned.appendRate
	return c.newStep(func(ctx context.Context, done func(*output, error)) {
		c.service.requestTurn(turn{appendRate: appendRate, start: func() { c.startPass(ctx, done) }})
	})
}

// newStep returns a step that proposes the output of produce, if there is one.
func (c *cleaner) newStep(produce func(context.Context, func(*output, error))) *leadertask.Step {
	step, stepContext, isLast := &leadertask.Step{PlansNextStep: true}, context.Background(), false
	step.Work = func(ctx context.Context, done func([]byte, error)) {
		stepContext = ctx
		produce(ctx, func(next *output, err error) {
			now := c.service.config.GetAgreedTime()
			if err == nil && next != nil && now.IsZero() {
				err = errcode.ErrUnavailable
			}
			if err != nil || next == nil {
				step.PlansNextStep = false
				done(nil, err)
				return
			}
			if isLast = next.result != nil; next.removesRecords {
				step.IsPolicyUnchanged = func() bool { return c.target.GetPolicy() == c.policy }
			}
			if now.Before(c.pass.plan.plannedAt) { // the cluster time was corrected, and the replicated time must justify each removal
				now = c.pass.plan.plannedAt
			}
			done(next.encode(now), nil)
		})
	}
	// No further step follows an error or the end of the leadership, so those must end the turn here.
	step.OnFinish = func(err error) {
		if err == nil && !isLast {
			err = stepContext.Err()
		}
		if c.pass != nil && (isLast || err != nil) {
			c.endPass(err)
		}
	}
	return step
}

// startPass runs when the turn has come. The state and the policy may have changed since the request.
func (c *cleaner) startPass(ctx context.Context, done func(*output, error)) {
	config := &c.service.config
	var planned *plan
	if _, isInProgress := c.target.Machine.GetLastRewriteID(); ctx.Err() == nil && !isInProgress {
		c.policy = c.target.GetPolicy()
		planned = planPass(c.target.Machine, c.policy, config.GetAgreedTime())
	}
	if planned == nil {
		c.service.endTurn()
		done(nil, nil)
		return
	}
	c.pass, c.startedAt = newPass(c.target.Machine.Reader, planned, config.Limits, config.Random.Uint64()), config.Loop.Now()
	c.produceCommand(ctx, done)
}

// produceCommand advances the pass until it has an output or fails.
func (c *cleaner) produceCommand(ctx context.Context, done func(*output, error)) {
	switch {
	case ctx.Err() != nil:
		done(nil, ctx.Err())
	case c.target.GetPolicy() != c.policy:
		done(nil, leadertask.ErrPolicyChanged)
	case !c.target.IsPaused():
		c.service.runPaced(c.pass, func(next *output, err error) {
			if next == nil && err == nil {
				c.produceCommand(ctx, done)
			} else {
				done(next, err)
			}
		})
	case c.service.hasWaitingTurns():
		done(nil, errPaused)
	default:
		c.service.config.Loop.PostAfter(pauseCheckInterval, func() { c.produceCommand(ctx, done) })
	}
}

func (c *cleaner) endPass(err error) {
	config := &c.service.config
	now, level := config.Loop.Now(), slog.LevelDebug
	c.pass = nil
	c.service.endTurn()
	if err == nil {
		c.service.stats.PassCount++
		return
	}
	c.service.stats.FailedPassCount++
	c.retryAt = now.Add(now.Sub(c.startedAt)) // a partition whose passes keep failing takes at most half of the time
	if !isInterruption(err) && now.Sub(c.warnedAt) >= warningInterval {
		level, c.warnedAt = slog.LevelWarn, now
	}
	config.Logger.Log(context.Background(), level, "a compaction pass failed, and will be repeated", "group_id", c.target.GroupID, "error", err)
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
