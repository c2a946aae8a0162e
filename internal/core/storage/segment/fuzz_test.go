package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// maxFuzzFileBytes bounds the buffers that a fuzzed state can make a test allocate.
const maxFuzzFileBytes = 1 << 20

// sampleLog is the state and the files of a rolled and an active segment.
type sampleLog struct {
	layout layout
	files  map[string][]byte
}

// newSampleLog gives each batch its own block, so that small files have indexes with several entries.
func newSampleLog(tb testing.TB) sampleLog {
	const batchesPerSegment = 3
	f := newFixture()
	for range 2 {
		f.log.Roll()
		f.appendBatches(1, 1)
		for range batchesPerSegment - 1 {
			index := &f.log.layout.activeIndex
			index.complete = append(index.complete, index.last)
			f.appendBatches(1, 1)
		}
	}
	sample, snapshot := sampleLog{layout: f.log.layout, files: map[string][]byte{}}, f.log.TakeSnapshot()
	require.NoError(tb, snapshot.Sync())
	for _, file := range snapshot.Files() {
		content, err := vfs.ReadFile(f.fileSystem, logDirectory+"/"+file.Name)
		require.NoError(tb, err)
		sample.files[file.Name] = content
	}
	return sample
}

// writeFiles returns a fixture with the files of the sample and an empty log.
func (s sampleLog) writeFiles(t *testing.T) *fixture {
	f := newFixture()
	require.NoError(t, f.fileSystem.MkdirAll(logDirectory))
	for name, content := range s.files {
		require.NoError(t, vfs.ReplaceFile(f.fileSystem, logDirectory+"/"+name, content))
	}
	return f
}

// correctIndexChecksum treats the last indexBytes of data as an index, if data has that many.
func correctIndexChecksum(data []byte, indexBytes int) {
	if start, end := len(data)-indexBytes, len(data)-indexChecksumBytes; start >= 0 {
		binary.LittleEndian.PutUint32(data[end:], codec.Checksum(data[start:end]))
	}
}

func correctBatchChecksums(file []byte) {
	for data := file[min(fileHeaderBytes, len(file)):]; len(data) >= recordbatch.HeaderBytes; {
		header := recordbatch.Header(data)
		sizeBytes := header.GetSizeBytes()
		if sizeBytes < recordbatch.HeaderBytes || sizeBytes > len(data) {
			return
		}
		header.SetChecksum(recordbatch.ComputeChecksum(data[:sizeBytes]))
		toggleChecksumMask(header)
		data = data[sizeBytes:]
	}
}

// checkReads requires that every kind of read succeeds or reports corruption.
func (f *fixture) checkReads(t *testing.T) {
	const maxReadCount = 8
	checkError := func(err error) { require.True(t, err == nil || errors.Is(err, codec.ErrCorruption), err) }
	offsets := f.log.GetOffsets()
	for distance := range min(offsets.End-offsets.Start, maxReadCount) {
		offset := offsets.End - 1 - distance
		batches, err := f.readFrom(offset)
		if checkError(err); err == nil {
			require.NotEmpty(t, batches, "batches at offset %d", offset)
			first := recordbatch.Header(batches)
			require.LessOrEqual(t, first.GetBaseOffset(), offset)
			require.Greater(t, first.GetEndOffset(), offset)
		}
	}
	for _, file := range f.log.TakeSnapshot().Files() {
		checkError(f.log.ReadFile(file.Name, 0, make([]byte, file.SizeBytes)))
		checkError(f.log.ReadFile(file.Name, file.SizeBytes/2, make([]byte, 1)))
	}
	_, _, _ = f.log.FindOffsetByTime(0) // may also fail on invalid records
}

// FuzzRestore checks that any state is refused or describes a log that can be read and encoded again.
func FuzzRestore(f *testing.F) {
	sample := newSampleLog(f)
	f.Add(sample.layout.encode())
	f.Add(new(layout).encode())
	f.Fuzz(func(t *testing.T, state []byte) {
		state = bytes.Clone(state)
		correctIndexChecksum(state, len(sample.layout.activeIndex.encode()))
		restored := sample.writeFiles(t)
		if restored.log.Restore(state) != nil {
			require.Zero(t, restored.log.layout)
			return
		}
		actual, err := decodeLayout(restored.log.TakeSnapshot().State())
		require.NoError(t, err)
		require.Equal(t, restored.log.layout, actual)
		if restored.log.GetFileBytes() <= maxFuzzFileBytes {
			restored.checkReads(t)
		}
	})
}

// FuzzSegmentFile reads any content, with valid checksums, as the file of a rolled segment.
func FuzzSegmentFile(f *testing.F) {
	sample, name := newSampleLog(f), formatFileName(0)
	f.Add(sample.files[name])
	f.Fuzz(func(t *testing.T, content []byte) {
		content = bytes.Clone(content[:min(len(content), len(sample.files[name]))])
		correctBatchChecksums(content)
		correctIndexChecksum(content, int(sample.layout.rolled[0].indexBytes))
		restored := sample.writeFiles(t)
		require.NoError(t, vfs.ReplaceFile(restored.fileSystem, logDirectory+"/"+name, content))
		require.NoError(t, restored.log.Restore(sample.layout.encode()))
		restored.checkReads(t)
	})
}
