package schedtest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

func TestActionsRunByDueTimeThenInOrderOfScheduling(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	start := simulator.Now()
	var actual []string
	for index, delay := range []time.Duration{2 * time.Second, time.Second, 0, time.Second, -time.Second, time.Second} {
		simulator.Schedule(delay, func() { actual = append(actual, fmt.Sprint(index, " at ", simulator.Now().Sub(start))) })
	}
	simulator.RunFor(time.Second)
	require.Equal(t, []string{"2 at 0s", "4 at 0s", "1 at 1s", "3 at 1s", "5 at 1s"}, actual)

	simulator.RunFor(time.Minute)
	require.Equal(t, []string{"0 at 2s"}, actual[5:])
	require.Equal(t, 61*time.Second, simulator.Now().Sub(start))
}

func TestRunUntilStopsAtConditionOrTimeout(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	start, runCount := simulator.Now(), 0
	for range 3 {
		simulator.Schedule(time.Second, func() { runCount++ })
	}
	require.True(t, simulator.RunUntil(time.Minute, func() bool { return runCount >= 2 }))
	require.Equal(t, 2, runCount)
	require.Equal(t, time.Second, simulator.Now().Sub(start))

	require.False(t, simulator.RunUntil(time.Second, func() bool { return runCount > 3 }))
	require.True(t, simulator.RunUntil(time.Second, func() bool { return simulator.Now().Sub(start) == 3*time.Second }))
}

func TestSeedDeterminesRandomSources(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	first := simulator.NewRandom().Uint64()
	require.Equal(t, first, schedtest.NewSimulator(1).NewRandom().Uint64())
	require.NotEqual(t, first, schedtest.NewSimulator(2).NewRandom().Uint64())
	require.NotEqual(t, first, simulator.NewRandom().Uint64())
}
