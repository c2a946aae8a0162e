package segment

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const largeValueBytes = 8 << 20

// readCountingFS counts the bytes that are read from the files which it creates.
type readCountingFS struct {
	vfs.FS
	readBytes int
}

func (c *readCountingFS) OpenOrCreate(path string) (vfs.File, error) {
	file, err := c.FS.OpenOrCreate(path)
	return readCountingFile{file, c}, err
}

type readCountingFile struct {
	vfs.File
	counter *readCountingFS
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.counter.readBytes += len(buffer)
	return f.File.ReadAt(buffer, offset)
}

func (f readCountingFile) ReadDirect(buffer []byte, offset int64) (int, error) {
	return f.ReadAt(buffer, offset)
}

func TestCopyReadsALargeBatchAboutTwiceAndDetectsLaterDamage(t *testing.T) {
	const chunkBytes = 300_000
	f := newFixture()
	counter := &readCountingFS{FS: f.fileSystem}
	f.store.config.FS = counter
	f.appendBatches(2, largeValueBytes)
	f.waitUntilUnbuffered(t)
	expected, err := vfs.ReadFile(f.fileSystem, f.log.files.getPath(fileKey{baseOffset: 0}))
	require.NoError(t, err)
	actual := make([]byte, len(expected))
	for position := 0; position < len(actual); position += chunkBytes {
		require.NoError(t, f.log.ReadFile(formatFileName(0), int64(position), actual[position:min(position+chunkBytes, len(actual))]))
	}
	require.Equal(t, codec.Checksum(expected), codec.Checksum(actual))
	require.Less(t, counter.readBytes, len(expected)*21/10)

	require.NoError(t, f.fileSystem.FlipBit(f.log.files.getPath(fileKey{baseOffset: 0}), chunkBytes))
	require.ErrorIs(t, f.log.ReadFile(formatFileName(0), chunkBytes, actual[:1]), codec.ErrCorruption)
}

func TestSeekIntoALargeBatchDoesNotLoadIt(t *testing.T) {
	f := newFixture()
	f.log.Append(recordbatchtest.EncodeValues(strings.Repeat("v", largeValueBytes), "second"), 1, 0)
	f.waitUntilUnbuffered(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := f.log.ReadBuffered(nil, 1, 2, maxBlockBytes, false)
	require.ErrorIs(t, err, ErrNotBuffered)
	_, err = f.log.Read(nil, 1, 2, maxBlockBytes, false)
	require.NoError(t, err)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(largeValueBytes/8))
}

func TestConcurrentTimeSearchesLoadFewBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, proceed := newFixture(), make(chan error)
		f.appendBatches(1, 1000)
		f.waitUntilUnbuffered(t)
		var readCount atomic.Int64
		f.fileSystem.SetFault(func(vfstest.Operation, string) error {
			readCount.Add(1)
			return <-proceed
		})
		defer close(proceed)
		for range 100 {
			go func() {
				_, _, err := f.log.FindOffsetByTime(0)
				assert.NoError(t, err)
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 4, readCount.Load())
	})
}
