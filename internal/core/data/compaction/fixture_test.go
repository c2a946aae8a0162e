package compaction

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/testing/compacted"
)

const (
	deleteRetention    = time.Minute
	temporaryDirectory = "/temporary"
)

// testNode is a Service on a simulated clock and disk.
type testNode struct {
	t         *testing.T
	simulator *schedtest.Simulator
	loop      sched.Queue
	disk      *vfstest.FS
	segments  *segment.Store
	service   *Service
	count     int
}

func newTestNode(t *testing.T, seed uint64, limits Limits) *testNode {
	simulator, logger := schedtest.NewSimulator(seed), slog.New(slog.DiscardHandler)
	process := simulator.NewProcess()
	n := &testNode{t: t, simulator: simulator, loop: process.NewQueue("loop"), disk: vfstest.New()}
	n.segments = segment.NewStore(segment.Config{FS: n.disk, FileQueue: process.NewQueue("files"), Logger: logger})
	n.service = NewService(Config{
		Loop: n.loop, Scheduler: process, Random: simulator.NewRandom(), Logger: logger, Limits: limits,
		FS: n.disk, TemporaryDirectory: temporaryDirectory,
		GetAgreedTime: simulator.Now, ObserveTransfer: func(bool) bool { return false },
	})
	return n
}

// testLeader is a partition whose task runs once a second. After each command, the model checks all its records.
type testLeader struct {
	*testNode
	machine  *partition.Machine
	runner   *leadertask.Runner
	policy   Policy
	isPaused bool
	term     raft.Term
	model    compacted.Model
	// propose delays and applies a command, unless a test replaces it.
	propose      leadertask.ProposeFunc
	syncMetadata func(done func(error))
	commandCount int
}

func (n *testNode) addLeader() *testLeader {
	n.count++
	l := &testLeader{testNode: n, term: 1, policy: Policy{IsEnabled: true, DeleteRetentionMillis: deleteRetention.Milliseconds()}}
	l.machine = partition.NewMachine(partition.Config{Segments: n.segments, Directory: fmt.Sprint("/", n.count)})
	l.propose = func(command []byte, done func(statemachine.Result, error)) {
		n.loop.PostAfter(time.Millisecond, func() { done(l.applyCommand(command), nil) })
	}
	l.syncMetadata = func(done func(error)) { done(nil) }
	task := n.service.NewTask(Partition{Machine: l.machine, GetPolicy: func() Policy { return l.policy }, IsPaused: func() bool { return l.isPaused }})
	config := &leadertask.Config{Clock: n.loop, GetAgreedTime: n.simulator.Now, SyncMetadata: func(done func(error)) { l.syncMetadata(done) }}
	l.runner = leadertask.NewRunner(config, func(command []byte, done func(statemachine.Result, error)) { l.propose(command, done) }, task)
	sched.Repeat(n.loop, time.Second, l.runner.StartStep)
	return l
}

// applyCommand also restores the machine from its state, as a restart would.
func (l *testLeader) applyCommand(command []byte) statemachine.Result {
	l.commandCount++
	result := l.machine.Apply(uint64(l.term), command)
	snapshot := l.machine.TakeSnapshot()
	require.NoError(l.t, snapshot.Sync())
	require.NoError(l.t, snapshot.DeleteObsoleteFiles())
	require.NoError(l.t, l.machine.Restore(snapshot.State()))
	offsets, records := l.machine.GetOffsets(), l.readRecords()
	l.model.StartOffset = offsets.Start
	require.NoError(l.t, l.model.CheckRewrite(offsets.Start, offsets.End, records, compacted.Rules{
		Now: l.simulator.Now(), EndOffset: offsets.End, MinLag: time.Duration(l.policy.MinLagMillis) * time.Millisecond, DeleteRetention: deleteRetention - time.Millisecond,
	}))
	require.NoError(l.t, l.model.CheckTable(records))
	return result
}

func (l *testLeader) appendBatch(batch recordbatchtest.Batch) {
	encoded := recordbatch.Header(batch.Encode())
	result := l.machine.Apply(uint64(l.term), partition.EncodeAppend(encoded, l.simulator.Now()))
	require.NoError(l.t, result.Err)
	encoded.SetBaseOffset(int64(result.Value))
	encoded.SetLeaderEpoch(l.term.GetLeaderEpoch())
	records, err := recordbatchtest.Decode(encoded)
	require.NoError(l.t, err)
	l.model.AddRecords(records, l.simulator.Now().Truncate(time.Millisecond))
}

// appendSegment appends a batch for each of keys and rolls. A key that starts with "-" stands for a tombstone.
func (l *testLeader) appendSegment(keys ...string) {
	for _, key := range keys {
		record := recordbatchtest.Record{Key: []byte(key), Value: fmt.Append(nil, l.model.GetEndOffset())}
		if key[0] == '-' {
			record = recordbatchtest.Record{Key: []byte(key[1:])}
		}
		l.appendBatch(recordbatchtest.Batch{Records: []recordbatchtest.Record{record}})
	}
	l.rollSegment()
}

func (l *testLeader) rollSegment() {
	l.machine.Apply(uint64(l.term), partition.EncodeRoll(l.simulator.Now()))
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

func (l *testLeader) readBatches() []byte {
	batches, err := l.machine.ReadStored(nil, l.machine.GetOffsets().Start, math.MaxInt64, math.MaxInt, true)
	require.NoError(l.t, err)
	return batches
}

func (l *testLeader) readRecords() []recordbatchtest.Record {
	records, err := recordbatchtest.Decode(l.readBatches())
	require.NoError(l.t, err)
	return records
}

func (l *testLeader) listOffsets() (offsets []int64) {
	for _, record := range l.readRecords() {
		offsets = append(offsets, record.Offset)
	}
	return offsets
}

func (l *testLeader) listSegments() []segment.Segment {
	return slices.Collect(l.machine.ListSegments(0))
}

func (l *testLeader) waitForStagedRewrite() {
	require.True(l.t, l.simulator.RunUntil(time.Minute, func() bool {
		_, isInProgress := l.machine.GetLastRewriteID()
		return isInProgress
	}))
}
