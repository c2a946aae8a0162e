package catchup

import (
	"bytes"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func TestLocalPrefixIsSyncedAndNotCopied(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		const localBytes = 2*testFileBytes + 77
		g := c.addGroup(2, 4*testFileBytes)
		g.applyLocally(localBytes)
		g.startTransfer().requireDone(testTimeout)
		require.Equal(t, g.log.end-localBytes, c.getReceivedBytes())
	})
}

func TestObsoleteFilesOfTheOpenMachineAreKept(t *testing.T) {
	runSeeds(t, 3, func(_ *testing.T, c *testCluster) {
		g := c.addGroup(2, 2*testFileBytes)
		g.applyLocally(100)
		g.startTransfer()
		c.waitForChunks(30)
		g.applyLocally(testFileBytes + 100) // into a file that the transfer created
		g.log.start, g.log.end = 2*testFileBytes, 3*testFileBytes
		g.requireDone(testTimeout, formatFileName(0), formatFileName(testFileBytes))
	})
}

func TestTransferResumesAfterPowerLoss(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, c *testCluster) {
		const lossCount = 3
		g, random, copiedBytes := c.addGroup(2, 500*testChunkBytes), c.NewRandom(), int64(0)
		for range lossCount {
			g.startTransfer()
			c.waitForChunks(100 + random.Int64N(60))
			c.RunFor(time.Duration(random.Int64N(int64(time.Millisecond))))
			copiedBytes += c.getReceivedBytes()
			c.receiver.disk.LosePower(random)
			c.startProcess(receiverID)
		}
		g.startTransfer().requireDone(testTimeout)
		require.Less(t, copiedBytes+c.getReceivedBytes()-g.log.end, int64(lossCount*(cursorIntervalChunks+2)*testChunkBytes))
		c.requireNoResources()
	})
}

func TestCursorListsOnlyDurableBytesAtEveryCrashPoint(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster) {
		g, random, checkedCount := c.addGroup(2, 150*testChunkBytes), c.NewRandom(), 0
		c.receiver.disk.SetFault(func(vfstest.Operation, string) error {
			crashed := c.receiver.disk.Clone()
			crashed.LosePower(random)
			stored, _ := vfs.ReadDocument[cursor](crashed, filepath.Join(g.directory, cursorFileName), cursorFormatVersion)
			for name, file := range stored.Files {
				content, err := vfs.ReadFile(crashed, filepath.Join(g.directory, name))
				require.NoError(t, err)
				require.True(t, bytes.HasPrefix(content, fillContent(name, 0, make([]byte, file.SizeBytes))), "content of %q", name)
				checkedCount++
			}
			return nil
		})
		g.startTransfer().requireDone(testTimeout)
		require.NotZero(t, checkedCount)
	})
}

func TestInvalidCursorCausesACopyInsteadOfAGap(t *testing.T) {
	newestName := formatFileName(9 * testFileBytes)
	damages := map[string]func(disk *vfstest.FS, directory string) error{
		"damaged cursor": func(disk *vfstest.FS, directory string) error {
			return disk.FlipBit(filepath.Join(directory, cursorFileName), 20)
		},
		"missing file": func(disk *vfstest.FS, directory string) error {
			return disk.Remove(filepath.Join(directory, newestName))
		},
		"short file": func(disk *vfstest.FS, directory string) error {
			return vfs.ReplaceFile(disk, filepath.Join(directory, newestName), nil)
		},
	}
	for name, applyDamage := range damages {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 1, func(t *testing.T, c *testCluster) {
				g := c.addGroup(2, 10*testFileBytes).startTransfer()
				c.waitForChunks(100)
				c.receiver.Close()
				require.Zero(t, c.receiver.disk.CountOpenFiles())
				require.NoError(t, applyDamage(c.receiver.disk, g.directory))
				c.startProcess(receiverID)
				g.startTransfer().requireDone(testTimeout)
			})
		})
	}
}

func TestCancelStopsAllWritesAndRemovesTheCursor(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, c *testCluster) {
		g, random := c.addGroup(2, 100*testChunkBytes), c.NewRandom()
		g.applyLocally(100)
		g.startTransfer()
		c.RunFor(time.Duration(random.Int64N(int64(600*time.Millisecond) >> (7 * random.IntN(2)))))
		wasDone, isCanceled := g.isDone(), false
		g.Cancel(func() { isCanceled = true })
		require.False(t, isCanceled, "done ran re-entrantly")
		c.waitUntil(20*time.Millisecond, func() bool { return isCanceled })

		names, err := c.receiver.disk.List(g.directory)
		require.NoError(t, err)
		require.Contains(t, names, formatFileName(0))
		require.NotContains(t, names, cursorFileName)
		c.receiver.disk.SetFault(func(operation vfstest.Operation, path string) error {
			t.Errorf("%s %q after Cancel", operation, path)
			return nil
		})
		c.requireNoResources()
		require.Equal(t, wasDone, g.isDone())
	})
}

func TestFailedWritesAreRetried(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, c *testCluster) {
		random := c.NewRandom()
		failing := []vfstest.Operation{
			vfstest.OperationWrite, vfstest.OperationCreate, vfstest.OperationMkdir, vfstest.OperationRename, vfstest.OperationRemove,
		}
		c.receiver.disk.SetFault(func(operation vfstest.Operation, _ string) error {
			if slices.Contains(failing, operation) && random.IntN(5) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		c.receiver.config.MaxBytesPerSecond = 1 << 40 // so that writes queue behind a failed one
		g := c.addGroup(2, 200*testChunkBytes).startTransfer()
		c.waitForChunks(200)
		g.log.end *= 3
		g.log.trimTo(200 * testChunkBytes)
		g.requireDone(testTimeout)
		require.NotZero(t, c.receiver.stats.FailedRoundCount)
		c.requireNoResources()
	})
}

func TestFailedSyncIsFatalEvenIfARetryWouldSucceed(t *testing.T) {
	for _, localBytes := range []int64{0, 100} {
		runSeeds(t, 1, func(t *testing.T, c *testCluster) {
			g, hasFailed := c.addGroup(2, 100*testChunkBytes), false
			g.applyLocally(localBytes)
			c.receiver.disk.SetFault(func(operation vfstest.Operation, _ string) error {
				if operation != vfstest.OperationSync || hasFailed {
					return nil
				}
				hasFailed = true
				return syscall.EIO
			})
			require.False(t, c.RunUntil(testTimeout, g.startTransfer().isDone))
			require.ErrorIs(t, c.receiver.failure, syscall.EIO)
		})
	}
}

func TestUnsyncedBytesAreBounded(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster) {
		g := c.addGroup(2, 100*testChunkBytes).startTransfer()
		countBytes := func(disk *vfstest.FS) (sizeBytes int) {
			for _, file := range g.log.listFiles() {
				content, _ := vfs.ReadFile(disk, filepath.Join(g.directory, file.Name)) // a missing file counts as empty
				sizeBytes += len(content)
			}
			return sizeBytes
		}
		maxUnsyncedBytes := 0
		c.waitUntil(testTimeout, func() bool {
			durable := c.receiver.disk.Clone()
			require.NoError(t, vfs.CreateDirectory(durable, g.directory))
			require.NoError(t, durable.SyncDirectory(g.directory))
			durable.LosePower(nil)
			maxUnsyncedBytes = max(maxUnsyncedBytes, countBytes(c.receiver.disk)-countBytes(durable))
			return g.isDone()
		})
		// The write that precedes a sync, in the same task, adds at most one chunk.
		require.Equal(t, (syncIntervalChunks-1)*testChunkBytes, maxUnsyncedBytes)
		g.requireDone(testTimeout)
	})
}
