package wal

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const (
	testDirectory = "/wal"
	testFileBytes = 4 << 10
)

// testLog is a Log on a simulated machine, and the stream that it must contain.
type testLog struct {
	*Log
	t          *testing.T
	simulator  *schedtest.Simulator
	process    *schedtest.Process
	fileSystem *vfstest.FS
	directory  string
	payloads   *rand.ChaCha8
	bootID     identity.BootID
	fileBytes  int64
	stream     []byte
	durableEnd Position
}

func newTestLog(t *testing.T, seed uint64) *testLog {
	log := &testLog{t: t, simulator: schedtest.NewSimulator(seed), fileSystem: vfstest.New(), payloads: rand.NewChaCha8([32]byte{})}
	require.NoError(t, vfs.CreateDirectory(log.fileSystem, testDirectory))
	log.process, log.directory, log.fileBytes = log.simulator.NewProcess(), testDirectory, testFileBytes
	log.restartProcess()
	return log
}

func (l *testLog) restartProcess() {
	l.process.Kill()
	l.fileSystem.CrashProcess()
	l.openLog(l.fileSystem)
}

func (l *testLog) openLog(fileSystem vfs.FS) {
	history, _, err := l.replayStream(fileSystem)
	require.NoError(l.t, err)
	l.process, l.stream = l.simulator.NewProcess(), l.stream[:history.GetEnd()]
	l.bootID++
	l.Log, err = Open(Config{
		FS: fileSystem, Directory: l.directory, BootID: l.bootID, Random: l.simulator.NewRandom(),
		Scheduler: l.process, Loop: l.process.NewQueue("loop"), FileBytes: l.fileBytes, MaxSpareFileCount: 2,
		OnDurable: func(end Position) { l.durableEnd = end },
		OnFailure: func(err error) { l.t.Error(err) },
	}, history, nil)
	require.NoError(l.t, err)
}

// replayStream checks that Replay yields a contiguous part of the stream, and
// returns the start of that part.
func (l *testLog) replayStream(fileSystem vfs.FS) (*History, Position, error) {
	var replayed []byte
	history, err := Replay(fileSystem, l.directory, func(position Position, records []byte) error {
		require.True(l.t, bytes.HasPrefix(l.stream[position:], records))
		replayed = append(replayed, records...)
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	require.True(l.t, bytes.HasSuffix(l.stream[:history.GetEnd()], replayed))
	return history, history.GetEnd() - Position(len(replayed)), nil
}

func (l *testLog) appendRecord(sizeBytes int) {
	record := make([]byte, sizeBytes)
	_, _ = l.payloads.Read(record)
	l.stream = append(l.stream, record...)
	l.GetBuffer().AppendShared(record)
}

func (l *testLog) commitRecord(sizeBytes int) {
	l.appendRecord(sizeBytes)
	l.Flush()
	l.simulator.RunFor(5 * time.Millisecond)
	require.Equal(l.t, l.GetEnd(), l.durableEnd)
}

func (l *testLog) requireReplayFrom(expectedStart Position) *History {
	history, start, err := l.replayStream(l.fileSystem)
	require.NoError(l.t, err)
	require.Equal(l.t, expectedStart, start)
	require.Equal(l.t, l.durableEnd, history.GetEnd())
	return history
}

func (l *testLog) listFiles() []fileID {
	files, err := listFiles(l.fileSystem, testDirectory)
	require.NoError(l.t, err)
	return files
}

func TestPowerLossAtEveryOperationKeepsUnreleasedBytes(t *testing.T) {
	for seed := range uint64(10) {
		log := newTestLog(t, seed)
		random := log.simulator.NewRandom()
		var released Position
		log.fileSystem.SetFault(func(vfstest.Operation, string) error {
			crashed := log.fileSystem.Clone()
			crashed.LosePower(random)
			history, start, err := log.replayStream(crashed)
			require.NoError(t, err, "seed %d", seed)
			require.LessOrEqual(t, start, released)
			require.Contains(t, []Position{log.durableEnd, Position(len(log.stream))}, history.GetEnd())
			return nil
		})
		for range 150 {
			recordStart := log.GetEnd()
			log.commitRecord(1 + random.IntN(1<<random.IntN(14)))
			switch random.IntN(15) {
			case 0:
				log.restartProcess()
			case 1:
				released = recordStart
				log.Release(released)
			}
		}
	}
}

func TestLogContinuesAfterTornFrame(t *testing.T) {
	log := newTestLog(t, 1)
	random := log.simulator.NewRandom()
	for range 200 {
		var torn *vfstest.FS
		log.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
			if operation == vfstest.OperationSync && torn == nil {
				torn = log.fileSystem.Clone()
				torn.LosePower(random)
			}
			return nil
		})
		log.commitRecord(1 + random.IntN(3000))
		log.fileSystem = torn
		log.restartProcess()

		start := log.GetEnd()
		log.Release(start)
		log.commitRecord(1 + random.IntN(100))
		log.commitRecord(1 + random.IntN(3000))
		log.requireReplayFrom(start)
	}
}

func TestRecycledFileNeverReplaysStaleFrames(t *testing.T) {
	// Frames of one page have no padding, and stale ones are exactly where new ones would be.
	const frameBytes = vfs.PageBytes
	log := newTestLog(t, 1)
	log.fileBytes = 4 * frameBytes
	log.restartProcess()
	for range 50 {
		start := log.GetEnd()
		log.Release(start)
		log.commitRecord(frameBytes - headerBytes)
		log.requireReplayFrom(start)
	}
	require.LessOrEqual(t, len(log.listFiles()), 3)
}

func TestSteadyStateWritesNothingButFrames(t *testing.T) {
	log := newTestLog(t, 1)
	writeCount := 0
	log.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationWrite {
			writeCount++
		}
		return nil
	})
	for range 2 {
		writeCount = 0
		for range 100 {
			log.Release(log.GetEnd())
			log.commitRecord(500)
		}
	}
	require.Equal(t, 100, writeCount)
	require.Zero(t, log.GetStats().AllocatingSyncCount)
	require.NoError(t, log.Close())
	require.Zero(t, log.fileSystem.CountOpenFiles())
}

func TestRecordLargerThanFileIsReplayedAndItsSpaceReclaimed(t *testing.T) {
	log := newTestLog(t, 1)
	log.commitRecord(17 << 20)
	log.requireReplayFrom(0)
	for range 10 {
		log.Release(log.GetEnd())
		log.commitRecord(2000)
	}
	require.LessOrEqual(t, log.fileSystem.CountBytes(testDirectory), int64(4*testFileBytes))
}

func TestBufferIsNotReusedBeforeItIsWritten(t *testing.T) {
	log := newTestLog(t, 1)
	for range 3 {
		for range 2 * maxFullChunkCount * chunkBytes / 4000 {
			log.appendRecord(4000)
		}
		log.commitRecord(1)
	}
	log.requireReplayFrom(0)
}

func TestOnlyLastFrameCanBeTakenForTorn(t *testing.T) {
	log := newTestLog(t, 1)
	for range 16 {
		log.commitRecord(300)
	}
	intact := log.requireReplayFrom(0)
	reader := logReader{fileSystem: log.fileSystem, directory: testDirectory}
	require.Len(t, intact.usedFiles, 2)
	for fileIndex, file := range intact.usedFiles {
		var usedBytes int64
		require.NoError(t, reader.scanFile(file.id, func(frame scannedFrame) error {
			usedBytes += frame.getFrameBytes()
			return nil
		}))
		for offset := range int64(testFileBytes) {
			damaged := log.fileSystem.Clone()
			require.NoError(t, damaged.FlipBit(file.id.getPath(testDirectory), offset))
			switch history, _, err := log.replayStream(damaged); {
			case offset >= usedBytes, fileIndex == 0 && offset < headerBytes: // the start frame has no payload
				require.NoError(t, err)
				require.True(t, history.Reaches(log.bootID, log.durableEnd))
			case fileIndex == 1 && offset >= usedBytes-intact.lastFrame.getFrameBytes():
				require.NoError(t, err)
				require.False(t, history.Reaches(log.bootID, log.durableEnd))
			default:
				require.ErrorIs(t, err, codec.ErrCorruption, "file %d, byte offset %d", fileIndex, offset)
			}
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	log := newTestLog(t, 1)
	id := log.listFiles()[0]
	frame := appendHeader(nil, id.salt, frameHeader{version: formatVersion + 1})
	require.NoError(t, vfs.ReplaceFile(log.fileSystem, id.getPath(testDirectory), frame))
	_, _, err := log.replayStream(log.fileSystem)
	require.ErrorIs(t, err, vfs.ErrUnsupportedVersion)
	require.NotErrorIs(t, err, codec.ErrCorruption)
}

func TestLightLoadUsesOneChunk(t *testing.T) {
	const recordBytes = 10 << 10
	log := newTestLog(t, 1)
	for range chunkBytes / recordBytes {
		log.appendRecord(1)
		for range 3 {
			buffer := log.GetBuffer()
			buffer.Tail = append(buffer.Tail, zeros[:recordBytes]...)
		}
		log.commitRecord(1)
		require.Zero(t, log.buffer.fullChunks.Len())
	}
}

func TestFileSizeFollowsWriteRate(t *testing.T) {
	const maxFileBytes, recordBytes = fileGrowthFactor * firstFileBytes, 32 << 10
	log := newTestLog(t, 1)
	log.fileBytes = maxFileBytes
	log.restartProcess()
	writeRecords := func(interval time.Duration) {
		for range 4 * maxFileBytes / recordBytes {
			log.commitRecord(recordBytes)
			log.Release(log.GetEnd())
			log.simulator.RunFor(interval)
		}
	}
	writeRecords(0)
	require.EqualValues(t, maxFileBytes, log.writer.file.sizeBytes)
	writeRecords(2 * time.Second)
	require.EqualValues(t, firstFileBytes, log.writer.file.sizeBytes)
	_, _, err := log.replayStream(log.fileSystem)
	require.NoError(t, err)
}

func TestPowerLossWhileFilesShrinkKeepsUnreleasedBytes(t *testing.T) {
	log := newTestLog(t, 1)
	log.fileBytes = fileGrowthFactor * firstFileBytes
	log.restartProcess()
	for range 20 {
		log.commitRecord(32 << 10)
	}
	random, released := log.simulator.NewRandom(), log.GetEnd()
	log.Release(released)
	log.fileSystem.SetFault(func(vfstest.Operation, string) error {
		crashed := log.fileSystem.Clone()
		crashed.LosePower(random)
		history, start, err := log.replayStream(crashed)
		require.NoError(t, err)
		require.LessOrEqual(t, start, released)
		require.True(t, history.Reaches(log.bootID, log.durableEnd))
		return nil
	})
	for range 8 {
		released = max(released, log.ShrinkFiles())
		log.Release(released)
		log.commitRecord(100)
	}
	require.EqualValues(t, 2*firstFileBytes, log.fileSystem.CountBytes(testDirectory))
}

func TestPreallocationResumesAfterFullDisk(t *testing.T) {
	log := newTestLog(t, 1)
	log.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationCreate {
			return syscall.ENOSPC
		}
		return nil
	})
	log.commitRecord(3000)
	require.Len(t, log.listFiles(), 1)
	log.fileSystem.SetFault(nil)
	log.simulator.RunFor(2 * fullDiskRetryDelay)
	log.commitRecord(3000)
	require.Zero(t, log.GetStats().AllocatingSyncCount)
}

func TestPowerLossDuringRestartNeverLooksLikeCorruption(t *testing.T) {
	log := newTestLog(t, 1)
	random := log.simulator.NewRandom()
	var beforeSync *vfstest.FS
	log.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationSync && beforeSync == nil {
			beforeSync = log.fileSystem.Clone()
		}
		return nil
	})
	log.commitRecord(3000)

	log.fileSystem = beforeSync
	log.fileSystem.SetFault(func(vfstest.Operation, string) error {
		for range 20 {
			crashed := log.fileSystem.Clone()
			crashed.LosePower(random)
			_, _, err := log.replayStream(crashed)
			require.NoError(t, err)
		}
		return nil
	})
	log.restartProcess()
}
