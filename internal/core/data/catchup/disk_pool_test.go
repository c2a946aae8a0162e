package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

// With a visit to the loop after each write, 100 chunks per second would be the limit.
func TestBusyLoopDoesNotLimitTheWriteRate(t *testing.T) {
	runSeeds(t, 2, func(_ *testing.T, c *testCluster) {
		c.receiver.config.MaxBytesPerSecond = 1 << 40
		c.receiver.process.SetDelay(func(queueName string) time.Duration {
			if queueName == "loop" {
				return 10 * time.Millisecond
			}
			return 0
		})
		c.addGroup(2, 1000*testChunkBytes).requirePromisedRate()
	})
}

func TestDiskPoolReclaimsTheQueueOfAHungTask(t *testing.T) {
	simulator := schedtest.NewSimulator(1)
	process := simulator.NewProcess()
	pool := newDiskPool(process.NewQueue("loop"), process.NewReadQueue, "reads", 1)
	finishedCount := 0
	countTask := func(error) { finishedCount++ }
	pool.submit(diskTask{done: countTask, run: func() error { // the simulation continues within this task
		pool.reclaimHungQueues()
		require.False(t, pool.hasIdleQueue())
		simulator.RunFor(sched.HungReadTimeout)
		pool.reclaimHungQueues()
		pool.submit(diskTask{done: countTask, run: func() error { return nil }})
		simulator.RunFor(time.Second)
		require.Equal(t, 1, finishedCount)
		return nil
	}})
	simulator.RunFor(time.Minute)
	require.Equal(t, 2, finishedCount)
	require.Len(t, pool.idleQueues, 1)
	require.Zero(t, pool.hungTaskCount)
}
