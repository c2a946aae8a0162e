package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/platform/osfs"
)

func countDeviceReadBytes(t *testing.T) int64 {
	const blockBytes = 512
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Inblock * blockBytes
}

func TestColdReadsQueueOnlyTheirOwnBytesAtTheDevice(t *testing.T) {
	const valueBytes, readCount = 1000, 3
	batch := encodeBatch(valueBytes)
	for _, maxBytes := range []int{minBulkReadBytes / 2, 2 * minBulkReadBytes} {
		f := newFixture()
		f.store.config.FS = osfs.FS
		f.log = f.store.NewLog(t.TempDir())
		f.appendBatches(8000, valueBytes)
		require.NoError(t, f.log.TakeSnapshot().Sync())
		f.waitUntilUnbuffered(t)

		previousBytes, batchCount := countDeviceReadBytes(t), int64(maxBytes/len(batch))
		for offset := int64(0); offset < readCount*batchCount; offset += batchCount {
			batches, err := f.log.Read(nil, offset, offset+batchCount, maxBytes, false)
			require.NoError(t, err)
			require.EqualValues(t, batchCount, bytes.Count(batches, batch[recordbatch.HeaderBytes:]))
		}
		require.Less(t, countDeviceReadBytes(t)-previousBytes, int64((readCount+1)*maxBytes))
		f.store.Close()
	}
}
