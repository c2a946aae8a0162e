package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const (
	dataDirectory   = "/var/data"
	walDirectory    = dataDirectory + "/wal"
	testFileBytes   = 4 << 10
	testBudgetBytes = 32 << 10
	testNodeID      = 7
)

var testClusterID = identity.ClusterID{1, 2, 3}

// testNode is one simulated machine and a model of what its store must contain.
type testNode struct {
	t          testing.TB
	simulator  *schedtest.Simulator
	random     *rand.Rand
	fileSystem *vfstest.FS
	process    *schedtest.Process
	store      *Store
	replicas   []*modelReplica
	failures   []error
	// hasShutDown leaves the check of shutdown records to the test.
	hasShutDown bool
}

func newTestNode(t testing.TB, seed uint64, fileSystem *vfstest.FS) *testNode {
	simulator := schedtest.NewSimulator(seed)
	return &testNode{t: t, simulator: simulator, random: simulator.NewRandom(), fileSystem: fileSystem}
}

func startJoinedNode(t *testing.T) *testNode {
	node := newTestNode(t, 1, vfstest.New())
	node.startProcess()
	node.joinCluster(testNodeID)
	return node
}

func (n *testNode) newConfig() Config {
	n.process = n.simulator.NewProcess()
	return Config{
		FS:               n.fileSystem,
		DataDirectory:    dataDirectory,
		RuntimeDirectory: vfstest.RuntimeDirectory,
		Name:             "host-1",
		BootID:           identity.NewBootID(n.random),
		Random:           n.simulator.NewRandom(),
		Scheduler:        n.process,
		Loop:             n.process.NewQueue("loop"),
		FileQueue:        n.process.NewQueue("files"),
		Logger:           slog.New(slog.DiscardHandler),
		OnFailure:        func(err error) { n.failures = append(n.failures, err) },
		WALFileBytes:     testFileBytes,
		WALBudgetBytes:   testBudgetBytes,
	}
}

func (n *testNode) startProcess() {
	store, err := Open(n.newConfig())
	require.NoError(n.t, err)
	n.store = store
}

func (n *testNode) killProcess() {
	n.process.Kill()
	n.fileSystem.CrashProcess()
}

func (n *testNode) restartProcess() {
	n.killProcess()
	n.startProcess()
}

func (n *testNode) joinCluster(nodeID identity.NodeID) {
	isSaved := false
	n.store.SaveIdentity(testClusterID, nodeID, func() { isSaved = true })
	n.waitUntil(func() bool { return isSaved })
}

func (n *testNode) waitUntil(condition func() bool) {
	n.t.Helper()
	require.True(n.t, n.simulator.RunUntil(time.Minute, condition))
}

func (n *testNode) syncWAL() {
	n.store.Flush()
	n.waitUntil(func() bool { return n.store.GetQueuedBytes() == 0 })
}

// finishBackgroundWork runs for less time than the WAL needs to become idle.
func (n *testNode) finishBackgroundWork() {
	n.store.Flush()
	n.simulator.RunFor(time.Second)
}

func (n *testNode) openEmptyReplica(id identity.ReplicaID) *modelReplica {
	replica := &modelReplica{node: n, id: id, versions: []modelVersion{{hardState: emptyState.HardState}}}
	require.True(n.t, replica.openStorage().State.HardState.IsRecovering)
	return replica
}

// addReplica creates a replica that is not recovering and has a checkpoint at index 1.
func (n *testNode) addReplica(id identity.ReplicaID) *modelReplica {
	replica := n.openEmptyReplica(id)
	replica.castVote()
	replica.installCheckpoint(1)
	n.replicas = append(n.replicas, replica)
	return replica
}

// loadStored opens a replica to inspect it.
func (n *testNode) loadStored(id identity.ReplicaID) Stored {
	owner := &dormantOwner{}
	_, owner.stored = n.store.OpenReplica(id, owner)
	return owner.stored
}

func (n *testNode) listPaths(directory string) []string {
	names, err := n.fileSystem.List(directory)
	require.NoError(n.t, err)
	for index, name := range names {
		names[index] = filepath.Join(directory, name)
	}
	return names
}

// modelVersion is the logical state of a replica after the write with sequence.
type modelVersion struct {
	sequence  uint64
	hardState raft.HardState
	terms     []raft.Term // of the entries from index 1 on
}

// modelReplica is an Owner that knows every state that a restart may return.
type modelReplica struct {
	node    *testNode
	id      identity.ReplicaID
	storage *Replica
	// versions begins with the last acknowledged one.
	versions     []modelVersion
	appliedIndex raft.Index
	durableCount int
	onCapture    func()
}

func (r *modelReplica) getLatest() modelVersion { return r.versions[len(r.versions)-1] }

func (r *modelReplica) getLastIndex() raft.Index { return raft.Index(len(r.getLatest().terms)) }

func (r *modelReplica) HandleDurable(sequence uint64) {
	require.Greater(r.node.t, sequence, r.versions[0].sequence)
	r.durableCount++
	r.versions = r.versions[sequence-r.versions[0].sequence:]
}

func (r *modelReplica) CaptureCheckpoint() (raft.State, statemachine.Snapshot) {
	if r.onCapture != nil {
		r.onCapture()
	}
	return r.buildState(r.getLatest(), r.appliedIndex), r.newSnapshot(r.appliedIndex)
}

func (r *modelReplica) newSnapshot(index raft.Index) modelSnapshot {
	return modelSnapshot{fileSystem: r.node.fileSystem, directory: r.storage.Directory(), index: index}
}

func (r *modelReplica) buildState(version modelVersion, checkpointIndex raft.Index) raft.State {
	state := raft.State{HardState: version.hardState, CommitIndex: checkpointIndex}
	if checkpointIndex > 0 {
		state.Checkpoint = raft.NewInitialCheckpoint([]identity.Member{{ReplicaID: r.id, NodeID: testNodeID}})
		state.Checkpoint.Position = raft.Position{Index: checkpointIndex, Term: version.terms[checkpointIndex-1]}
	}
	for offset, term := range version.terms[checkpointIndex:] {
		index := checkpointIndex + 1 + raft.Index(offset)
		data := bytes.Repeat(fmt.Appendf(nil, "%d/%d/%d;", r.id, index, term), 1+int(index*7%40))
		state.Entries = append(state.Entries, raft.Entry{Index: index, Term: term, Data: data})
	}
	return state
}

func (r *modelReplica) appendWrite(version modelVersion, write raft.Write, machineState []byte) {
	version.sequence++
	r.versions = append(r.versions, version)
	write.Sequence, write.CommitIndex = version.sequence, r.appliedIndex
	r.storage.Append(&write, machineState)
}

// castVote starts a term and clears IsRecovering.
func (r *modelReplica) castVote() {
	version := r.getLatest()
	version.hardState = raft.HardState{
		Term: version.hardState.Term + 1,
		Vote: raft.Vote{ReplicaID: r.id, BootID: identity.NewBootID(r.node.random)},
	}
	r.appendWrite(version, raft.Write{HardState: version.hardState, HasHardState: true}, nil)
}

func (r *modelReplica) appendEntries(count int) { r.replaceEntries(r.getLastIndex(), count) }

func (r *modelReplica) replaceEntries(previousIndex raft.Index, count int) {
	version := r.getLatest()
	version.terms = slices.Concat(version.terms[:previousIndex], slices.Repeat([]raft.Term{version.hardState.Term}, count))
	r.appendWrite(version, raft.Write{Entries: r.buildState(version, previousIndex).Entries}, nil)
}

// installCheckpoint keeps the log's suffix if the log has index.
func (r *modelReplica) installCheckpoint(index raft.Index) {
	version, snapshot := r.getLatest(), r.newSnapshot(index)
	require.NoError(r.node.t, snapshot.Sync())
	missingCount := max(int(index)-len(version.terms), 0)
	version.terms = slices.Concat(version.terms, slices.Repeat([]raft.Term{version.hardState.Term}, missingCount))
	r.appliedIndex = index
	checkpoint := r.buildState(version, index).Checkpoint
	r.appendWrite(version, raft.Write{Checkpoint: &checkpoint, DiscardsLog: missingCount > 0}, snapshot.State())
}

// generateLoad appends, syncs and applies entries until the WAL has grown by byteCount.
func (r *modelReplica) generateLoad(byteCount int64) {
	for end := r.node.store.GetStats().WAL.WrittenBytes + byteCount; r.node.store.GetStats().WAL.WrittenBytes < end; {
		r.appendEntries(2)
		r.node.syncWAL()
		r.appliedIndex = r.getLastIndex()
		r.node.simulator.RunFor(time.Millisecond)
	}
}

// openStorage checks the stored state against the model and continues from it.
func (r *modelReplica) openStorage() Stored {
	var stored Stored
	r.storage, stored = r.node.store.OpenReplica(r.id, r)
	version := r.requireVersion(r.node.fileSystem, stored)
	version.hardState = stored.State.HardState
	r.versions, r.appliedIndex = []modelVersion{version}, stored.State.CommitIndex
	return stored
}

// requireVersion returns the version that stored equals, apart from IsRecovering. It
// also checks that the file of the stored checkpoint exists.
func (r *modelReplica) requireVersion(fileSystem vfs.FS, stored Stored) modelVersion {
	t, actual := r.node.t, stored.State
	index := actual.Checkpoint.Position.Index
	lastIndex := index + raft.Index(len(actual.Entries))
	require.GreaterOrEqual(t, actual.CommitIndex, index)
	require.LessOrEqual(t, actual.CommitIndex, min(r.appliedIndex, lastIndex))
	if snapshot := r.newSnapshot(index); index > 0 {
		content, err := vfs.ReadFile(fileSystem, snapshot.getPath())
		require.NoError(t, err)
		require.Equal(t, snapshot.State(), content)
		require.Equal(t, snapshot.State(), stored.MachineState)
	}
	for _, version := range r.versions {
		if len(version.terms) != int(lastIndex) {
			continue
		}
		expected := r.buildState(version, index)
		expected.HardState.IsRecovering, expected.CommitIndex = actual.HardState.IsRecovering, actual.CommitIndex
		if r.node.hasShutDown {
			expected.HardState.ShutdownPosition = actual.HardState.ShutdownPosition
		}
		if reflect.DeepEqual(expected, actual) {
			return version
		}
	}
	t.Fatalf("replica %d: expected one of %+v, actual %+v with entries (%d, %d]", r.id, r.versions, actual.HardState, index, lastIndex)
	return modelVersion{}
}

// modelSnapshot has one file, which is named by its index and makes all earlier ones obsolete.
type modelSnapshot struct {
	fileSystem vfs.FS
	directory  string
	index      raft.Index
}

func (s modelSnapshot) getPath() string { return filepath.Join(s.directory, string(s.State())) }

func (s modelSnapshot) State() []byte { return strconv.AppendUint(nil, uint64(s.index), 10) }

func (modelSnapshot) Files() []statemachine.File { return nil }

func (s modelSnapshot) Sync() error {
	if err := s.fileSystem.MkdirAll(s.directory); err != nil {
		return err
	}
	if err := s.fileSystem.SyncDirectory(filepath.Dir(s.directory)); err != nil {
		return err
	}
	return vfs.ReplaceFile(s.fileSystem, s.getPath(), s.State())
}

func (s modelSnapshot) DeleteObsoleteFiles() error {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		if index, parseErr := strconv.ParseUint(name, 10, 64); parseErr == nil && raft.Index(index) < s.index {
			err = errors.Join(err, s.fileSystem.Remove(filepath.Join(s.directory, name)))
		}
	}
	return err
}
