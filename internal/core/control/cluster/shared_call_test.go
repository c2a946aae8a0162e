package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

func TestCallerNeverJoinsRunThatHasStarted(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	loop, runCount := simulator.NewProcess().NewQueue("loop"), 0
	shared := newSharedCall(loop, 0, func(done func(int, error)) {
		runCount++
		loop.PostAfter(time.Second, func() { done(runCount, nil) })
	})
	var results []int
	recordResult := func(result int, _ error) { results = append(results, result) }

	shared.call(recordResult)
	shared.call(recordResult)
	require.True(t, simulator.RunUntil(time.Second, func() bool { return runCount == 1 }))
	shared.call(recordResult)
	shared.call(recordResult)
	simulator.RunFor(time.Minute)

	require.Equal(t, []int{1, 1, 2, 2}, results)
}
