package eventloop

import (
	"context"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testWorkerCount = 3

func startPool(t *testing.T) *Pool {
	pool, err := NewPool(startLoop(t), testWorkerCount)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

// startMovingPool returns a pool whose strands change their loops until the test ends.
func startMovingPool(t *testing.T) *Pool {
	pool := startPool(t)
	ctx, cancel := context.WithCancel(t.Context())
	var moving sync.WaitGroup
	moving.Go(func() {
		for random := rand.New(rand.NewPCG(1, 2)); ctx.Err() == nil; runtime.Gosched() {
			pool.ActivateWorkers(random.IntN(testWorkerCount + 1))
		}
	})
	t.Cleanup(func() {
		cancel()
		moving.Wait()
	})
	return pool
}

func TestMovingStrandKeepsTheOrderOfItsTasksAndOfThoseForTheMainLoop(t *testing.T) {
	const taskCount = 20_000
	pool := startMovingPool(t)
	var expected, onStrand, onMain []int
	finished := make(chan struct{})
	strand := pool.ListStrands()[2]
	for index := range taskCount {
		expected = append(expected, index)
		strand.Post(func() {
			onStrand = append(onStrand, index)
			strand.RunOnMain(func() { onMain = append(onMain, index) })
		})
		runtime.Gosched()
	}
	strand.Post(func() { strand.RunOnMain(func() { close(finished) }) })
	receiveValue(t, finished)
	require.Equal(t, expected, onStrand)
	require.Equal(t, expected, onMain)
}

func TestTaskAfterHandoffFollowsTheQueuingOfEarlierTasks(t *testing.T) {
	pool, order := startPool(t), make(chan string, 2)
	pool.ActivateWorkers(1)
	strand := pool.ListStrands()[0]
	strand.Post(func() {
		strand.RunAfterHandoff(func() { pool.GetMain().Post(func() { order <- "later" }) })
		strand.RunOnMain(func() { order <- "handed off" })
	})
	require.Equal(t, "handed off", receiveValue(t, order))
	require.Equal(t, "later", receiveValue(t, order))
}

func TestSocketLosesNoEventWhileItsStrandMoves(t *testing.T) {
	const roundTripCount = 3000
	pool, results := startMovingPool(t), make(chan error, 2)
	local, remote := connectSockets(t)
	for index, socket := range []*Socket{local, remote} {
		pool.ListStrands()[index].Go(func(c *Coroutine) {
			err, message := Bind(socket, c, c), make([]byte, 100)
			for step := index; step < index+2*roundTripCount && err == nil; step++ {
				if step%2 == 0 {
					_, err = socket.Write(message[:10])
				} else {
					_, err = io.ReadAtLeast(socket, message, 10)
				}
			}
			results <- err
		})
	}
	require.NoError(t, receiveValue(t, results))
	require.NoError(t, receiveValue(t, results))
}

func TestBusyStrandLeavesTheMainLoop(t *testing.T) {
	pool, finished := startPool(t), make(chan struct{}, 2)
	reserve, err := NewPool(pool.GetMain(), 1)
	require.NoError(t, err)
	t.Cleanup(reserve.Close)
	pool.FollowLoad(reserve)
	var hasTimedOut atomic.Bool
	defer time.AfterFunc(testTimeout/2, func() { hasTimedOut.Store(true) }).Stop()
	for _, busy := range []*Pool{pool, reserve} {
		busy.ListStrands()[0].Go(func(c *Coroutine) {
			defer func() { finished <- struct{}{} }()
			for c.IsOnMain() && !hasTimedOut.Load() {
				for startTime := time.Now(); time.Since(startTime) < time.Millisecond; {
					runtime.Gosched()
				}
				c.Yield()
			}
		})
		receiveValue(t, finished)
		require.False(t, hasTimedOut.Load())
	}
}

func TestReserveRelievesOnlyAMainLoopThatWorkersLeaveBusy(t *testing.T) {
	var policy reservePolicy
	requireCount := func(expected, intervalCount int, mainLoad, reserveLoad float64, hasActiveWorkers bool) {
		t.Helper()
		for range intervalCount {
			require.Equal(t, expected, policy.observeInterval(mainLoad, reserveLoad, hasActiveWorkers))
		}
	}
	requireCount(0, 100, 1, 0, false)
	requireCount(0, 100, 0.65, 0, true)
	requireCount(1, 1, 0.8, 0, true)
	requireCount(1, 100, 0.4, 0.3, true)
	requireCount(1, relaxedIntervalCount-1, 0.3, 0.2, true)
	requireCount(0, 100, 0.5, 0, true)
}

func TestWorkersAreAddedAtOnceAndRemovedAfterALastingFall(t *testing.T) {
	policy := scalePolicy{workerCount: 6}
	requireCount := func(expected, intervalCount int, mainLoad, workerLoad float64) {
		t.Helper()
		for range intervalCount {
			require.Equal(t, expected, policy.observeInterval(mainLoad, workerLoad))
		}
	}
	requireCount(0, 100, 0.65, 0)
	requireCount(2, 1, 1, 0)
	requireCount(4, 1, 0.5, 2)
	requireCount(6, 100, 1, 4)
	requireCount(6, relaxedIntervalCount-2, 0.1, 0.1)
	requireCount(6, 1, 0.5, 1.4)
	requireCount(3, 100, 0.3, 1.2)
	requireCount(3, relaxedIntervalCount-1, 0.3, 0.3)
	requireCount(1, 100, 0.3, 0.3)
	requireCount(1, relaxedIntervalCount-1, 0.2, 0.2)
	requireCount(0, 100, 0.2, 0.2)
}
