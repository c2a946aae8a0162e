package catchup

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestTransferCopiesEachByteOnceFromAFollowerAtTheRateLimit(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		g, startedAt := c.addGroup(2, 5*testBytesPerSecond).startTransfer(), c.Now()
		g.requireDone(testTimeout)
		require.InEpsilon(t, 5*time.Second, g.doneAt.Sub(startedAt), 0.01)
		require.Equal(t, g.log.end, c.getReceivedBytes())
		require.Zero(t, g.machines[leaderID].readCount)
		c.requireNoResources()
	})
}

func TestLargeMachineStateWithoutFiles(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		g := c.addGroup(2, 0)
		for _, machine := range g.machines {
			machine.padding = make([]byte, 8<<20)
		}
		g.startTransfer().requireDone(20 * time.Millisecond)
		require.Len(t, g.machineState, len(g.machines[leaderID].TakeSnapshot().State()))
		c.requireNoResources()
	})
}

// A checkpoint from the start of the copy, like a source's durable one, would be
// hundreds of chunks behind, and so always outside the leader's in-memory log.
func TestCheckpointIsFreshUnderLoad(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, c *testCluster) {
		g := c.addGroup(2, 500*testChunkBytes).startTransfer()
		g.startLoad(testBytesPerSecond*2/3, 0)
		g.requireDone(testTimeout)
		require.Less(t, g.lagBytes, int64(smallGapChunks*testChunkBytes))
		require.EqualValues(t, g.checkpoint.Position.Index, c.getReceivedBytes())
	})
}

func TestTransferEndsWhenProducersAreFaster(t *testing.T) {
	runSeeds(t, 2, func(_ *testing.T, c *testCluster) {
		g := c.addGroup(2, 100*testChunkBytes).startTransfer()
		g.startLoad(testBytesPerSecond*3/2, 0)
		g.requireDone(5 * time.Second)
	})
}

func TestTransferConvergesUnderRetention(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, c *testCluster) {
		const retainedBytes = 300 * testChunkBytes
		g := c.addGroup(2, retainedBytes).startTransfer()
		g.startLoad(testBytesPerSecond*2/3, retainedBytes)
		g.requireDone(testTimeout)
		require.Less(t, g.lagBytes, int64(smallGapChunks*testChunkBytes))
		require.NotEmpty(t, g.missingFileName, "retention never reached the transfer")
		require.Zero(t, c.receiver.stats.FailedRoundCount)
		c.requireNoResources()
	})
}

func TestDiskUseIsBoundedWhileRetentionPassesTheCursor(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster) {
		const retainedBytes = 100 * testChunkBytes
		g := c.addGroup(2, retainedBytes).startTransfer()
		for step := range int64(10) {
			c.waitForChunks(70 * (step + 1))
			require.Less(t, c.receiver.disk.CountBytes(g.directory), int64(2*retainedBytes))
			g.log.end += 2 * retainedBytes
			g.log.trimTo(retainedBytes)
		}
		g.requireDone(testTimeout)
		c.requireNoResources()
	})
}

func TestTransferContinuesFromAnotherSource(t *testing.T) {
	faults := map[string]func(c *testCluster, source identity.NodeID){
		"killed":      func(c *testCluster, source identity.NodeID) { c.nodes[source].host.Kill() },
		"powered off": func(c *testCluster, source identity.NodeID) { c.nodes[source].host.PowerOff() },
		"deleted":     func(c *testCluster, source identity.NodeID) { clear(c.nodes[source].replicas) },
		"delayed": func(c *testCluster, source identity.NodeID) {
			c.SetDelay(getHostName(source), getHostName(receiverID), 5*time.Second)
		},
		"disk stalled": func(c *testCluster, source identity.NodeID) { c.nodes[source].server.readers.Close() },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 3, func(t *testing.T, c *testCluster) {
				g := c.addGroup(2, 200*testChunkBytes).startTransfer()
				c.waitForChunks(100)
				injectFault(c, g.sources.current.NodeID)
				g.requireDone(minResponseTimeout + time.Second)
				require.Equal(t, g.log.end, c.getReceivedBytes())
				require.Zero(t, g.machines[leaderID].readCount)
			})
		})
	}
}

func TestTransferFinishesWhenEverySourceIsSlow(t *testing.T) {
	runSeeds(t, 3, func(_ *testing.T, c *testCluster) {
		g := c.addGroup(2, 2*testChunkBytes)
		for _, source := range g.target.Sources {
			c.SetDelay(getHostName(source.NodeID), getHostName(receiverID), 5*time.Second)
		}
		g.startTransfer().requireDone(testTimeout)
		c.requireNoResources()
	})
}

func TestTransferCombinesSourcesThatAreAllDamaged(t *testing.T) {
	for _, damage := range []error{codec.ErrCorruption, fs.ErrNotExist} {
		runSeeds(t, 3, func(t *testing.T, c *testCluster) {
			g := c.addGroup(2, 2*testFileBytes)
			for index, source := range g.target.Sources {
				// Each chunk is intact on exactly one source.
				g.machines[source.NodeID].readFault = func(_ string, offset int64) error {
					if int(offset/testChunkBytes)%len(g.target.Sources) != index {
						return damage
					}
					return nil
				}
			}
			g.startTransfer().requireDone(testTimeout)
			require.Equal(t, g.log.end, c.getReceivedBytes())
			c.requireNoResources()
		})
	}
}

func TestTransferBacksOffUntilASourceReachesMinIndex(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster) {
		g := c.addGroup(2, 10*testChunkBytes)
		g.target.MinIndex++
		g.startTransfer()
		require.False(t, c.RunUntil(testTimeout, g.isDone))
		require.Less(t, c.receiver.stats.RoundCount, uint64(2*testTimeout/maxRetryDelay))
		g.machines[leaderID].log = &testLog{end: g.log.end + 1, fileBytes: testFileBytes}
		g.requireDone(4 * maxRetryDelay)
	})
}

func TestUpdateRaisesMinIndexAtAnyStep(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		for eventCount := 0; ; eventCount++ {
			g, remainingCount := c.addGroup(identity.GroupID(2+eventCount), 100).startTransfer(), eventCount
			c.RunUntil(time.Second, func() bool { remainingCount--; return remainingCount < 0 })
			if g.isDone() {
				require.Greater(t, eventCount, 10)
				return
			}
			g.log.end++
			g.target.MinIndex = raft.Index(g.log.end)
			g.Update(g.target)
			g.requireDone(testTimeout)
		}
	})
}

func TestUpdateSuppliesSources(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		g := c.addGroup(2, 100).startTransfer()
		g.Update(raft.CatchUp{})
		require.False(t, c.RunUntil(testTimeout, g.isDone))
		g.Update(g.target)
		g.requireDone(2 * maxRetryDelay)
	})
}

func TestSourceThatRestartsAtAnEarlierIndexIsNotReadBeyondIt(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, c *testCluster) {
		g := c.addGroup(2, 5*testFileBytes)
		g.target = raft.CatchUp{Sources: g.target.Sources[:1], MinIndex: 1}
		g.startTransfer()
		c.waitForChunks(25)
		g.log.end = 3*testFileBytes + 1
		c.startProcess(firstFollowerID)
		// The newest file is not obsolete: the machine will reach it.
		g.requireDone(testTimeout, formatFileName(4*testFileBytes))
		require.Equal(t, uint64(1), c.receiver.stats.FailedRoundCount)
	})
}
