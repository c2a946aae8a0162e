package segment

import (
	"log/slog"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const logDirectory = "/log"

type operationCounts map[vfstest.Operation]int

// fixture is a store with one log, on a simulated disk and clock.
type fixture struct {
	simulator  *schedtest.Simulator
	fileSystem *vfstest.FS
	store      *Store
	log        *Log
	failures   []error
}

func newFixture() *fixture {
	f := &fixture{simulator: schedtest.NewSimulator(1), fileSystem: vfstest.New()}
	f.store = NewStore(Config{
		FS:        f.fileSystem,
		FileQueue: f.simulator.NewProcess().NewQueue("files"),
		OnFailure: func(err error) { f.failures = append(f.failures, err) },
		Logger:    slog.New(slog.DiscardHandler),
	})
	f.log = f.store.NewLog(logDirectory)
	return f
}

func encodeBatch(valueBytes int) []byte {
	return recordbatchtest.EncodeValues(strings.Repeat("v", valueBytes))
}

// appendBatches appends batches of one record each.
func (f *fixture) appendBatches(batchCount, valueBytes int) {
	batch := encodeBatch(valueBytes)
	for range batchCount {
		f.log.Append(batch, 1, 0)
	}
}

func (f *fixture) readFrom(offset int64) ([]byte, error) {
	return f.log.Read(nil, offset, math.MaxInt64, math.MaxInt, true)
}

// waitUntilUnbuffered makes later reads use the files.
func (f *fixture) waitUntilUnbuffered(t *testing.T) {
	t.Helper()
	require.True(t, f.simulator.RunUntil(3*flushInterval, func() bool { return f.store.GetStats().BufferedBytes == 0 }))
}

func (f *fixture) countOperations(action func()) operationCounts {
	counts := operationCounts{}
	f.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	defer f.fileSystem.SetFault(nil)
	action()
	return counts
}

func (f *fixture) failOperation(failing vfstest.Operation, err error) {
	f.fileSystem.SetFault(func(operation vfstest.Operation, _ string) error {
		if operation == failing {
			return err
		}
		return nil
	})
}

// formatFileName returns the name of a segment that no rewrite has produced.
func formatFileName(baseOffset int64) string { return fileKey{baseOffset: baseOffset}.formatName() }
