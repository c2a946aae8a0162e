package segment

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// newSyncedFixture returns a log with 400 batches in its active segment, and its checkpoint.
func newSyncedFixture(t *testing.T) (*fixture, *Snapshot) {
	f := newFixture()
	f.appendBatches(400, 1000)
	snapshot := f.log.TakeSnapshot()
	require.NoError(t, snapshot.Sync())
	f.waitUntilUnbuffered(t)
	return f, snapshot
}

func (f *fixture) listNames(t *testing.T) []string {
	names, err := f.fileSystem.List(logDirectory)
	require.NoError(t, err)
	return names
}

func TestHoleIsNoDamageAfterACrashHasLostItsTrim(t *testing.T) {
	for name, hasSpace := range map[string]bool{"with space": true, "without space": false} {
		t.Run(name, func(t *testing.T) {
			f, snapshot := newSyncedFixture(t)
			hasFreeSpace := hasSpace
			f.fileSystem.SetFault(func(_ vfstest.Operation, path string) error {
				if !hasFreeSpace && strings.HasSuffix(path, tombstoneSuffix) {
					hasFreeSpace = true
					return syscall.ENOSPC
				}
				return nil
			})
			f.log.TrimBefore(200)
			require.NoError(t, f.log.FreeExpiredBytes())
			require.Less(t, f.fileSystem.CountBytes(logDirectory), f.log.GetFileBytes()*2/3)

			f.reopenWithTombstones(t, snapshot)
			_, err := f.readFrom(100)
			require.ErrorIs(t, err, ErrOffsetOutOfRange)
			require.LessOrEqual(t, f.log.GetDiscardedOffset(), int64(200))
			f.log.TrimBefore(f.log.GetDiscardedOffset())
			require.NoError(t, f.log.ReadFile(formatFileName(0), 0, make([]byte, f.log.GetFileBytes())))
			require.Zero(t, f.store.GetStats().CorruptionCount)
		})
	}
}

func TestHolesKeepOneTombstoneUntilACheckpointHasTheirTrim(t *testing.T) {
	f, _ := newSyncedFixture(t)
	for _, offset := range []int64{100, 200, 300} {
		earlier := f.log.TakeSnapshot()
		f.log.TrimBefore(offset)
		require.NoError(t, f.log.FreeExpiredBytes())
		require.Len(t, f.listNames(t), 2)
		require.NoError(t, earlier.DeleteObsoleteFiles())
		require.Len(t, f.listNames(t), 2)
	}
	require.NoError(t, f.log.TakeSnapshot().DeleteObsoleteFiles())
	require.Equal(t, []string{formatFileName(0)}, f.listNames(t))
}

func TestFreeingDoesNotRecreateADeletedDirectory(t *testing.T) {
	f, _ := newSyncedFixture(t)
	f.log.TrimBefore(200)
	require.NoError(t, f.fileSystem.RemoveAll(logDirectory))
	require.NoError(t, f.log.FreeExpiredBytes())
	_, err := f.fileSystem.List(logDirectory)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
