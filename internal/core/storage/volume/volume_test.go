package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/osfs"
)

func TestReleasedReserveIsFreeAtOnceAlsoIfRemovalIsGradual(t *testing.T) {
	fileSystem := osfs.NewPacedFS(osfs.DefaultMaxRemovedFileCount)
	defer fileSystem.Close()
	reserve := &New(Config{FS: fileSystem, Directory: t.TempDir(), ReserveBytes: 8 << 20}).reserve
	reserve.allocate()
	file, err := fileSystem.Open(reserve.path)
	require.NoError(t, err)
	defer file.Close()

	require.True(t, reserve.release())
	sizeBytes, err := file.Size()
	require.NoError(t, err)
	require.Zero(t, sizeBytes)
	require.False(t, reserve.release())
}

func TestOneLongOperationIsAStallOnlyAfterItsTimeout(t *testing.T) {
	volume, now := New(Config{}), time.Unix(1, 0)
	for _, tracker := range []*operationTracker{&volume.reads, &volume.syncs} {
		long := tracker.startOperation()
		for range hungOperationTimeout / time.Second {
			short := volume.reads.startOperation()
			require.Zero(t, volume.MeasureOperationStall(false, now))
			now = now.Add(time.Second)
			short.finishOperation()
		}
		require.Equal(t, hungOperationTimeout, volume.MeasureOperationStall(false, now))
		long.finishOperation()
		require.Zero(t, volume.MeasureOperationStall(false, now))
	}
}
