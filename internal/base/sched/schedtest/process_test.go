package schedtest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

// trace is the concatenated labels of the tasks that have run.
type trace string

func (t *trace) newTask(label trace) func() { return func() { *t += label } }

func TestSeedDeterminesInterleavingOfQueues(t *testing.T) {
	runTasks := func(seed uint64) trace {
		simulator := schedtest.NewSimulator(seed)
		process := simulator.NewProcess()
		letters, digits := process.NewQueue("letters"), process.NewQueue("digits")
		var actual trace
		letters.Post(func() { letters.Post(actual.newTask("c")) })
		letters.Post(actual.newTask("a"))
		letters.Post(actual.newTask("b"))
		digits.Post(actual.newTask("1"))
		simulator.RunFor(time.Millisecond)
		return actual
	}
	interleavings := map[trace]bool{}
	for seed := range uint64(50) {
		expected := runTasks(seed)
		require.Equal(t, expected, runTasks(seed), "seed %d", seed)
		interleavings[expected] = true
	}
	require.Equal(t, map[trace]bool{"1abc": true, "ab1c": true, "abc1": true}, interleavings)
}

func TestKillDropsTasksOfOnlyThatProcess(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	process := simulator.NewProcess()
	queue := process.NewQueue("killed")
	var actual trace
	queue.Post(actual.newTask("before "))
	queue.Post(process.Kill)
	queue.Post(actual.newTask("queued "))
	process.NewQueue("also killed").PostAfter(time.Second, actual.newTask("timer "))
	simulator.NewProcess().NewQueue("running").PostAfter(time.Second, actual.newTask("other process"))
	simulator.RunFor(time.Minute)
	require.EqualValues(t, "before other process", actual)
}

func TestCloseRunsQueuedTasksAndDropsLaterOnes(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	queue := simulator.NewProcess().NewQueue("test")
	var actual trace
	queue.Post(actual.newTask("queued"))
	queue.PostAfter(time.Second, actual.newTask("timer"))
	queue.Close()
	require.EqualValues(t, "queued", actual)

	queue.Post(actual.newTask("posted after Close"))
	simulator.RunFor(time.Minute)
	require.EqualValues(t, "queued", actual)
}

func TestPostAfterRunsTaskAfterDelay(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	queue, start := simulator.NewProcess().NewQueue("test"), simulator.Now()
	var actual time.Time
	queue.PostAfter(time.Second, func() { actual = queue.Now() })
	simulator.RunFor(time.Minute)
	require.WithinRange(t, actual, start.Add(time.Second), start.Add(time.Second+time.Millisecond))
}

func TestStopCancelsTimerBeforeAndAfterItExpires(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 2 * time.Second} {
		simulator := schedtest.NewSimulator(1)
		queue := simulator.NewProcess().NewQueue("test")
		var timer sched.Timer
		queue.PostAfter(time.Second, func() { timer.Stop() })
		timer = queue.PostAfter(delay, func() { t.Errorf("task with delay %s ran despite Stop", delay) })
		simulator.RunFor(time.Minute)
	}
}
