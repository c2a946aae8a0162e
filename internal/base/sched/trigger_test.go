package sched_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

// collectRunSeconds runs start on a simulated queue, and returns the seconds in which recordRun was called.
func collectRunSeconds(start func(queue sched.Queue, recordRun func())) []int {
	simulator := schedtest.NewSimulator(1)
	queue, startTime := simulator.NewProcess().NewQueue("test"), simulator.Now()
	var seconds []int
	queue.Post(func() {
		start(queue, func() { seconds = append(seconds, int(queue.Now().Sub(startTime)/time.Second)) })
	})
	simulator.RunFor(time.Minute)
	return seconds
}

func TestTriggerRunsOnceAtEarliestRequestedTime(t *testing.T) {
	for _, delays := range [][2]int{{0, 0}, {0, 3}, {3, 0}, {3, 3}, {3, 5}, {5, 3}} {
		actual := collectRunSeconds(func(queue sched.Queue, recordRun func()) {
			trigger := sched.NewTrigger(queue, recordRun)
			for _, seconds := range delays {
				trigger.ScheduleAfter(time.Duration(seconds) * time.Second)
			}
		})
		require.Equal(t, []int{min(delays[0], delays[1])}, actual, "delays %v", delays)
	}
}

func TestTriggerComparesDeadlinesNotDelays(t *testing.T) {
	actual := collectRunSeconds(func(queue sched.Queue, recordRun func()) {
		trigger := sched.NewTrigger(queue, recordRun)
		trigger.ScheduleAfter(5 * time.Second)
		queue.PostAfter(4*time.Second, func() { trigger.ScheduleAfter(2 * time.Second) })
	})
	require.Equal(t, []int{5}, actual)
}

func TestTriggerRunsAfterQueuedTasksAndCanRescheduleItself(t *testing.T) {
	var actual []string
	collectRunSeconds(func(queue sched.Queue, _ func()) {
		var trigger *sched.Trigger
		trigger = sched.NewTrigger(queue, func() {
			if actual = append(actual, "trigger"); len(actual) < 3 {
				trigger.Schedule()
			}
		})
		queue.Post(func() { actual = append(actual, "queued") })
		trigger.Schedule()
	})
	require.Equal(t, []string{"queued", "trigger", "trigger"}, actual)
}

func TestStoppedTriggerNeverRuns(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		require.Empty(t, collectRunSeconds(func(queue sched.Queue, recordRun func()) {
			trigger := sched.NewTrigger(queue, recordRun)
			trigger.ScheduleAfter(delay)
			trigger.Stop()
			queue.PostAfter(5*time.Second, func() { trigger.ScheduleAfter(delay) })
		}), "delay %s", delay)
	}
}

func TestRepeatRunsEveryIntervalUntilItsTaskStopsIt(t *testing.T) {
	actual := collectRunSeconds(func(queue sched.Queue, recordRun func()) {
		var timer sched.Timer
		runCount := 0
		timer = sched.Repeat(queue, 2*time.Second, func() {
			recordRun()
			if runCount++; runCount == 3 {
				timer.Stop()
			}
		})
	})
	require.Equal(t, []int{2, 4, 6}, actual)
}

func TestAlignedTimersRunTogetherWheneverTheyStart(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	queue := simulator.NewProcess().NewQueue("test")
	var lastRunTimes [4]time.Time
	for index := range lastRunTimes {
		queue.PostAfter(time.Duration(index)*50*time.Millisecond, func() {
			sched.RepeatAligned(queue, 200*time.Millisecond, func() { lastRunTimes[index] = queue.Now() })
		})
	}
	simulator.RunFor(10*time.Second + 100*time.Millisecond)
	for _, actual := range lastRunTimes {
		require.WithinDuration(t, simulator.Now().Truncate(time.Second), actual, 10*time.Millisecond)
	}
}

func TestAlignedDelayIsAtLeastHalfTheInterval(t *testing.T) {
	// A timer that fires early or late must not count two ticks of a timeout at once.
	for nowMillis, expectedMillis := range map[int64]int64{0: 200, 1: 199, 99: 101, 100: 300, 199: 201} {
		require.Equal(t, expectedMillis, sched.GetAlignedDelay(time.UnixMilli(nowMillis), 200*time.Millisecond).Milliseconds())
	}
}

func TestAlignedDelayKeepsThePhaseOfALongInterval(t *testing.T) {
	require.Equal(t, 990*time.Millisecond, sched.GetAlignedDelay(time.UnixMilli(410), time.Second))
}

func TestAlarmRunsOnlyAtItsLastDeadline(t *testing.T) {
	for lastSeconds, expected := range map[int][]int{0: nil, 2: {2}, 3: {3}, 5: {5}} {
		require.Equal(t, expected, collectRunSeconds(func(queue sched.Queue, recordRun func()) {
			alarm, deadline := sched.NewAlarm(queue, recordRun), time.Time{}
			alarm.Set(queue.Now().Add(3 * time.Second))
			if lastSeconds > 0 {
				deadline = queue.Now().Add(time.Duration(lastSeconds) * time.Second)
			}
			alarm.Set(deadline)
		}))
	}
}
