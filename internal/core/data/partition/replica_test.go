package partition

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

const replicaDirectory = "/replica"

// testReplica is a machine with its own simulated disk and clock.
type testReplica struct {
	t               *testing.T
	simulator       *schedtest.Simulator
	fileSystem      *vfstest.FS
	process         *schedtest.Process
	machine         *Machine
	policy          Policy
	checkpointState []byte
}

func newTestReplica(t *testing.T) *testReplica {
	replica := &testReplica{t: t, simulator: schedtest.NewSimulator(1), fileSystem: vfstest.New()}
	replica.startProcess()
	return replica
}

func newStore(tb testing.TB, fileSystem vfs.FS, queue sched.Queue) *segment.Store {
	return segment.NewStore(segment.Config{
		FS: fileSystem, FileQueue: queue, OnFailure: func(err error) { tb.Error(err) }, Logger: slog.New(slog.DiscardHandler),
	})
}

// newSystemStore returns a store with a real disk and a real file queue.
func newSystemStore(tb testing.TB) *segment.Store {
	queue := ossched.System{}.NewQueue("files")
	store := newStore(tb, osfs.FS, queue)
	tb.Cleanup(queue.Close)
	tb.Cleanup(store.Close)
	return store
}

func encodeBatch(valueBytes int) []byte {
	return recordbatchtest.EncodeValues(strings.Repeat("v", valueBytes))
}

func (r *testReplica) startProcess() {
	r.process = r.simulator.NewProcess()
	r.machine = NewMachine(Config{
		Segments:  newStore(r.t, r.fileSystem, r.process.NewQueue("files")),
		Directory: replicaDirectory,
		GetPolicy: func() Policy { return r.policy },
	})
	if r.checkpointState != nil {
		require.NoError(r.t, r.machine.Restore(r.checkpointState))
	}
}

// losePower restarts the replica from its checkpoint; see vfstest.FS.LosePower.
func (r *testReplica) losePower(random *rand.Rand) {
	r.process.Kill()
	r.fileSystem.LosePower(random)
	r.startProcess()
}

func (r *testReplica) saveCheckpoint(snapshot statemachine.Snapshot) {
	require.NoError(r.t, snapshot.Sync())
	r.checkpointState = snapshot.State()
	require.NoError(r.t, snapshot.DeleteObsoleteFiles())
}

func (r *testReplica) restartAfterCheckpoint() {
	r.saveCheckpoint(r.machine.TakeSnapshot())
	r.losePower(nil)
}

func (r *testReplica) applyBatch(batch []byte) statemachine.Result {
	return r.machine.Apply(1, EncodeAppend(batch, r.simulator.Now()))
}

func (r *testReplica) appendBytes(totalBytes, valueBytes int) {
	batch := encodeBatch(valueBytes)
	for range totalBytes / valueBytes {
		require.NoError(r.t, r.applyBatch(batch).Err)
	}
}

// planCommands returns what a leader proposes in one periodic check.
func planCommands(machine *Machine, now time.Time) [][]byte {
	machine.ObserveTime(now)
	deletion, _ := machine.PlanDeletion(now)
	return slices.DeleteFunc([][]byte{machine.PlanCommand(now), deletion}, func(command []byte) bool { return command == nil })
}

// leadFor applies the planned commands once a second, and returns how many there were.
func (r *testReplica) leadFor(duration time.Duration) (commandCount int) {
	for range duration / time.Second {
		r.simulator.RunFor(time.Second)
		for _, command := range planCommands(r.machine, r.simulator.Now()) {
			require.NoError(r.t, r.machine.Apply(1, command).Err)
			commandCount++
		}
	}
	return commandCount
}

func (r *testReplica) readAll() []byte {
	batches, err := r.machine.Read(nil, r.machine.GetOffsets().Start, math.MaxInt64, math.MaxInt, true)
	require.NoError(r.t, err)
	return batches
}

// copySnapshot does what a catch-up does, and returns the state to restore.
func copySnapshot(t *testing.T, source, destination *Machine, fileSystem vfs.FS, directory string) []byte {
	local, localSizes := destination.TakeSnapshot(), map[string]int64{}
	require.NoError(t, local.Sync())
	for _, file := range local.Files() {
		localSizes[file.Name] = file.SizeBytes
	}
	require.NoError(t, vfs.CreateDirectory(fileSystem, directory))
	snapshot := source.TakeSnapshot()
	for _, file := range snapshot.Files() {
		missing := make([]byte, file.SizeBytes-localSizes[file.Name])
		require.NoError(t, source.ReadFile(file.Name, localSizes[file.Name], missing))
		output, err := fileSystem.OpenOrCreate(directory + "/" + file.Name)
		require.NoError(t, err)
		_, err = output.WriteAt(missing, localSizes[file.Name])
		require.NoError(t, err)
		require.NoError(t, output.Sync())
		require.NoError(t, output.Close())
	}
	require.NoError(t, fileSystem.SyncDirectory(directory))
	return snapshot.State()
}
