package leadertask_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// fixture has a task whose steps have all three phases, each of which the test finishes.
type fixture struct {
	*leadertask.Runner
	simulator       *schedtest.Simulator
	isPolicyChanged bool

	planCount      int
	workContext    context.Context
	finishWork     func([]byte, error)
	finishSync     func(error)
	finishProposal func(statemachine.Result, error)
	proposals      []string
	outcomes       []error
}

func newFixture() *fixture {
	f := &fixture{simulator: schedtest.NewSimulator(1)}
	config := &leadertask.Config{Clock: f.simulator, GetAgreedTime: f.simulator.Now, SyncMetadata: func(done func(error)) { f.finishSync = done }}
	propose := func(command []byte, done func(statemachine.Result, error)) {
		f.proposals, f.finishProposal = append(f.proposals, string(command)), done
	}
	f.Runner = leadertask.NewRunner(config, propose, func(time.Time) *leadertask.Step {
		f.planCount++
		return &leadertask.Step{
			Work:              func(ctx context.Context, done func([]byte, error)) { f.workContext, f.finishWork = ctx, done },
			IsPolicyUnchanged: func() bool { return !f.isPolicyChanged },
			OnFinish:          func(err error) { f.outcomes = append(f.outcomes, err) },
			PlansNextStep:     true,
		}
	})
	f.StartStep()
	return f
}

func TestPhasesRunInOrderAndOneStepAtATime(t *testing.T) {
	f := newFixture()
	f.StartStep()
	require.Nil(t, f.finishSync, "the confirmation must follow the work")
	f.finishWork([]byte("command"), nil)
	f.StartStep()
	require.Empty(t, f.proposals)
	f.finishSync(nil)
	f.StartStep()
	require.Equal(t, []string{"command"}, f.proposals)
	require.Equal(t, 1, f.planCount)

	f.finishProposal(statemachine.Result{}, nil)
	require.Equal(t, []error{nil}, f.outcomes)
	require.Equal(t, 2, f.planCount)
}

func TestFailedStepProposesNothingAndWaitsForTheNextStart(t *testing.T) {
	errWork := errors.New("work failed")
	for name, test := range map[string]struct {
		run      func(f *fixture)
		expected error
	}{
		"work fails":                    {func(f *fixture) { f.finishWork([]byte{1}, errWork) }, errWork},
		"leadership ends during work":   {func(f *fixture) { f.EndLeadership(); f.finishWork([]byte{1}, nil) }, errcode.ErrNotLeader},
		"controller is unavailable":     {func(f *fixture) { f.finishWork([]byte{1}, nil); f.finishSync(errcode.ErrUnavailable) }, errcode.ErrUnavailable},
		"leadership ends during a sync": {func(f *fixture) { f.finishWork([]byte{1}, nil); f.EndLeadership(); f.finishSync(nil) }, errcode.ErrNotLeader},
		"policy changes during a sync":  {func(f *fixture) { f.finishWork([]byte{1}, nil); f.isPolicyChanged = true; f.finishSync(nil) }, leadertask.ErrPolicyChanged},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.run(f)
			require.Empty(t, f.proposals)
			require.Equal(t, []error{test.expected}, f.outcomes)
			require.Error(t, f.workContext.Err())
			require.Equal(t, 1, f.planCount)
			f.StartStep()
			require.Equal(t, 2, f.planCount)
		})
	}
}

func TestRefusedCommandFailsTheStep(t *testing.T) {
	f := newFixture()
	f.finishWork([]byte{1}, nil)
	f.finishSync(nil)
	f.finishProposal(statemachine.Result{Err: errcode.ErrInvalidArgument}, nil)
	require.Equal(t, []error{errcode.ErrInvalidArgument}, f.outcomes)
	require.Equal(t, 1, f.planCount)
}

func TestUnconfirmedDurationSpansConsecutiveSteps(t *testing.T) {
	f := newFixture()
	for range 3 {
		f.finishWork([]byte{1}, nil)
		f.simulator.RunFor(time.Second)
		f.finishSync(errcode.ErrUnavailable)
		f.StartStep()
	}
	require.Equal(t, 3*time.Second, f.GetUnconfirmedDuration())
	f.finishWork([]byte{1}, nil)
	f.finishSync(nil)
	require.Zero(t, f.GetUnconfirmedDuration())
}
