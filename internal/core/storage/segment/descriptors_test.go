package segment

import (
	"fmt"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func TestConcurrentOperationsStayWithinTheOpenFileLimit(t *testing.T) {
	const maxOpenCount = 3
	synctest.Test(t, func(t *testing.T) {
		f, proceed := newFixture(), make(chan error)
		f.store.descriptors.maxOpenCount = maxOpenCount
		for index := range 4 * maxOpenCount {
			files := f.store.NewLog(fmt.Sprintf("/log-%d", index)).files
			go func() {
				assert.ErrorIs(t, files.useFile(fileKey{}, f.fileSystem.Open, nil), fs.ErrNotExist)
				assert.NoError(t, files.useFile(fileKey{}, files.openOrCreate, func(vfs.File) error { return <-proceed }))
			}()
		}
		for range 4 * maxOpenCount {
			synctest.Wait()
			require.Equal(t, maxOpenCount, f.fileSystem.CountOpenFiles())
			proceed <- nil
		}
	})
}

func TestSyncDetectsAWritebackThatFailedWhileTheFileWasClosed(t *testing.T) {
	for name, closeFile := range map[string]func(*fixture){
		"idle": func(f *fixture) { f.simulator.RunFor(2 * unsyncedIdleTimeout) },
		"evicted": func(f *fixture) {
			for index := range defaultMaxOpenFileCount {
				f.store.NewLog(fmt.Sprintf("/log-%d", index)).Append(encodeBatch(1), 1, 0)
			}
			f.waitUntilUnbuffered(t)
		},
	} {
		f := newFixture()
		writeAndClose := func() {
			f.appendBatches(3, 1000)
			f.waitUntilUnbuffered(t)
			closeFile(f)
		}
		writeAndClose()
		require.NoError(t, f.log.TakeSnapshot().Sync(), name)

		writeAndClose()
		// That is what a read returns after the eviction of the inode.
		require.NoError(t, f.fileSystem.FlipBit(f.log.files.getPath(fileKey{baseOffset: 0}), f.log.GetFileBytes()-1))
		require.ErrorIs(t, f.log.TakeSnapshot().Sync(), codec.ErrCorruption, name)
	}
}

func TestCachedDescriptorDoesNotHideADeletedFile(t *testing.T) {
	for name, useFile := range map[string]func(*Log){
		"ReadFile": func(log *Log) {
			require.ErrorIs(t, log.ReadFile(formatFileName(0), 0, make([]byte, 100)), codec.ErrCorruption)
		},
		"Sync": func(log *Log) { require.NoError(t, log.TakeSnapshot().Sync()) },
	} {
		f := newFixture()
		f.appendBatches(3, 100)
		f.waitUntilUnbuffered(t)
		require.NoError(t, f.fileSystem.Remove(f.log.files.getPath(fileKey{baseOffset: 0})))
		useFile(f.log)
		require.Positive(t, f.store.GetStats().CorruptionCount, name)
	}
}

func TestEveryBusyLogKeepsItsDescriptorWithinTheLimit(t *testing.T) {
	const logCount = 2 * defaultMaxOpenFileCount
	f := newFixture()
	f.store.descriptors.maxOpenCount = logCount
	logs := make([]*Log, logCount)
	for index := range logs {
		logs[index] = f.store.NewLog(fmt.Sprintf("/log-%d", index))
		logs[index].Append(encodeBatch(1), 1, 0)
	}
	f.waitUntilUnbuffered(t)
	require.Equal(t, logCount, f.fileSystem.CountOpenFiles())

	logs[0].Close()
	f.simulator.RunFor(time.Millisecond)
	require.Equal(t, logCount-1, f.fileSystem.CountOpenFiles())
}
