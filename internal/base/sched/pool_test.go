package sched_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

func TestPoolBoundsItsRunningTasksAndReportsTheirResults(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	process := simulator.NewProcess()
	process.SetDelay(func(queueName string) time.Duration {
		return map[string]time.Duration{"writes": time.Minute}[queueName]
	})
	pool, expectedErr := sched.NewPool(process, process.NewQueue("loop"), "writes", 2), errors.New("write failed")
	var results []error
	for range 5 {
		pool.Run(func() error { return expectedErr }, func(err error) { results = append(results, err) })
	}
	require.False(t, pool.CanStart())
	simulator.RunFor(90 * time.Second)
	require.Equal(t, []error{expectedErr, expectedErr}, results)

	pool.Close()
	simulator.RunFor(time.Hour)
	require.Len(t, results, 2)
}

func TestReadPoolContinuesBesideHungTasksUpToItsLimit(t *testing.T) {
	const maxHungCount = 2
	simulator := schedtest.NewSimulator(1)
	process := simulator.NewProcess()
	pool := sched.NewReadPool(process, process.NewQueue("loop"), "reads", 1, maxHungCount)
	var results []error
	recordResult := func(err error) { results = append(results, err) }
	// The simulation continues within each of these tasks.
	pool.Run(func() error {
		simulator.RunFor(sched.HungReadTimeout - time.Second)
		require.Empty(t, results)
		simulator.RunFor(time.Hour)
		return nil
	}, recordResult)
	pool.Run(func() error {
		simulator.RunFor(time.Minute)
		require.Equal(t, []error{sched.ErrHungRead, sched.ErrHungRead}, results)
		require.False(t, pool.CanStart())
		return nil
	}, recordResult)
	pool.Run(func() error { return nil }, recordResult)

	simulator.RunFor(2 * time.Hour)
	require.Equal(t, []error{sched.ErrHungRead, sched.ErrHungRead, nil}, results)
	require.True(t, pool.CanStart())
}
