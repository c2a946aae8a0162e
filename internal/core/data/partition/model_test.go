package partition

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// committedEntry is a command and its expected effect.
type committedEntry struct {
	term    uint64
	command []byte
	result  statemachine.Result
	offsets Offsets
}

// modelReplica applies the committed entries at its own pace.
type modelReplica struct {
	*testReplica
	appliedCount, checkpointCount int
	pendingSnapshot               statemachine.Snapshot // of a checkpoint that has not synced
	pendingCount                  int
}

// model holds a partition as plain slices. Its first replica leads and never crashes.
type model struct {
	t        *testing.T
	random   *rand.Rand
	replicas []*modelReplica
	entries  []committedEntry
	term     uint64
	// valueSource holds the random bytes from which values are sliced.
	valueSource []byte

	batches       []recordbatch.Header // as consumers must receive them
	timestamps    []int64              // by offset
	nextSequences [3]int32             // by producer ID
}

func TestReplicasMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), term: 1, valueSource: make([]byte, 1<<19)}
			_, _ = rand.NewChaCha8([32]byte{}).Read(m.valueSource) // never fails
			for range 3 {
				m.replicas = append(m.replicas, &modelReplica{testReplica: newTestReplica(t)})
			}
			m.appendBatch()
			for range 1200 {
				m.runRandomStep()
			}
			m.checkReplicasAreIdentical()
		})
	}
}

func (m *model) runRandomStep() {
	replica, follower := m.replicas[m.random.IntN(3)], m.replicas[1+m.random.IntN(2)]
	switch choice := m.random.IntN(100); {
	case choice < 30:
		m.appendBatch()
	case choice < 34:
		m.commitMaintenance()
	case choice < 36:
		m.commitTrim()
	case choice < 50:
		m.applyEntries(follower, m.random.IntN(20))
	case choice < 60:
		replica.simulator.RunFor(time.Duration(m.random.IntN(400)) * time.Millisecond)
	case choice < 70:
		m.advanceCheckpoint(replica)
	case choice < 73:
		follower.losePower(m.random)
		follower.appliedCount, follower.pendingSnapshot = follower.checkpointCount, nil
	case choice < 75:
		m.catchUp(follower)
	case choice < 95:
		m.checkRead(replica)
	default:
		m.checkTimeLookup(replica)
	}
}

func (m *model) appendBatch() {
	baseOffset := int64(len(m.timestamps))
	var batch recordbatchtest.Batch
	for range 1 + m.random.IntN(4) {
		timestamp := int64(10*len(m.timestamps) + m.random.IntN(300)) // not monotonic
		value := m.valueSource[m.random.IntN(1<<18):][:m.random.IntN(1<<m.random.IntN(18))]
		batch.Records = append(batch.Records, recordbatchtest.Record{Value: value, TimestampMillis: timestamp})
		m.timestamps = append(m.timestamps, timestamp)
	}
	if id := m.random.IntN(len(m.nextSequences) + 1); id < len(m.nextSequences) {
		batch.Producer = &recordbatchtest.Producer{ID: int64(id), Sequence: m.nextSequences[id]}
		m.nextSequences[id] += int32(len(batch.Records))
	}
	m.term += uint64(m.random.IntN(2))
	encoded := recordbatch.Header(batch.Encode())
	command := EncodeAppend(encoded, m.replicas[0].simulator.Now())
	m.commitCommand(command, baseOffset)
	if batch.Producer != nil && m.random.IntN(4) == 0 {
		m.commitCommand(command, baseOffset) // a retry
	}
	encoded.SetBaseOffset(baseOffset)
	encoded.SetLeaderEpoch(int32(m.term))
	m.batches = append(m.batches, encoded)
}

func (m *model) commitMaintenance() {
	leader := m.replicas[0]
	if m.random.IntN(3) == 0 {
		leader.policy = []Policy{
			{}, {RetentionBytes: 1 + m.random.Int64N(2<<20)}, {RetentionTime: time.Duration(1+m.random.IntN(1000)) * time.Millisecond},
		}[m.random.IntN(3)]
	}
	for _, command := range planCommands(leader.machine, leader.simulator.Now()) {
		if m.random.IntN(2) == 0 {
			m.appendBatch()
		}
		m.commitCommand(command, 0)
	}
}

// commitTrim trims near the start offset, so that most records stay and most trims split a batch.
func (m *model) commitTrim() {
	leader := m.replicas[0]
	offsets := leader.machine.GetOffsets()
	offset := min(max(offsets.Start-2+m.random.Int64N(12), 0), offsets.End)
	m.commitCommand(EncodeTrim(offset, leader.simulator.Now()), max(offset, offsets.Start))
}

func (m *model) commitCommand(command []byte, expectedValue int64) {
	leader, expected := m.replicas[0], statemachine.Result{Value: uint64(expectedValue)}
	require.Equal(m.t, expected, leader.machine.Apply(m.term, command))
	leader.appliedCount++
	offsets := Offsets{Start: leader.machine.GetOffsets().Start, End: int64(len(m.timestamps))}
	m.entries = append(m.entries, committedEntry{term: m.term, command: command, result: expected, offsets: offsets})
}

func (m *model) applyEntries(replica *modelReplica, maxCount int) {
	for _, entry := range m.entries[replica.appliedCount:min(replica.appliedCount+maxCount, len(m.entries))] {
		require.Equal(m.t, entry.result, replica.machine.Apply(entry.term, entry.command))
		replica.appliedCount++
	}
}

func (m *model) advanceCheckpoint(replica *modelReplica) {
	if replica.pendingSnapshot == nil {
		replica.pendingSnapshot, replica.pendingCount = replica.machine.TakeSnapshot(), replica.appliedCount
		return
	}
	replica.saveCheckpoint(replica.pendingSnapshot)
	replica.pendingSnapshot, replica.checkpointCount = nil, replica.pendingCount
}

func (m *model) catchUp(replica *modelReplica) {
	state := copySnapshot(m.t, m.replicas[0].machine, replica.machine, replica.fileSystem, replicaDirectory)
	m.applyEntries(replica, m.random.IntN(5)) // leaves buffered bytes
	require.NoError(m.t, replica.machine.Restore(state))
	replica.checkpointState, replica.pendingSnapshot = state, nil
	replica.appliedCount, replica.checkpointCount = len(m.entries), len(m.entries)
}

func (m *model) checkOffsets(replica *modelReplica) Offsets {
	var expected Offsets
	if replica.appliedCount > 0 {
		expected = m.entries[replica.appliedCount-1].offsets
	}
	require.Equal(m.t, expected, replica.machine.GetOffsets())
	return expected
}

func (m *model) checkRead(replica *modelReplica) {
	const prefix = "prefix"
	offsets := m.checkOffsets(replica)
	offset := offsets.Start - 1 + m.random.Int64N(offsets.End-offsets.Start+3)
	if offset < offsets.Start || offset > offsets.End {
		_, err := replica.machine.Read(nil, offset, offset+1, 1, true)
		require.ErrorIs(m.t, err, ErrOffsetOutOfRange)
		return
	}
	for range 3 { // each read continues the previous one
		endOffset, maxBytes, allowOversizedBatch := offset+m.random.Int64N(200), m.random.IntN(1<<m.random.IntN(22)), m.random.IntN(2) == 0
		actual, err := replica.machine.Read([]byte(prefix), offset, endOffset, maxBytes, allowOversizedBatch)
		require.NoError(m.t, err)
		var expected []byte
		for _, batch := range m.batches {
			if batch.GetEndOffset() <= offset {
				continue
			}
			fits := len(expected)+len(batch) <= maxBytes || (allowOversizedBatch && expected == nil)
			if !fits || offset >= min(endOffset, offsets.End) {
				break
			}
			expected, offset = append(expected, batch...), batch.GetEndOffset()
		}
		require.Equal(m.t, prefix, string(actual[:len(prefix)]))
		require.True(m.t, bytes.Equal(expected, actual[len(prefix):]), "read that must end at offset %d", offset)
	}
}

func (m *model) checkTimeLookup(replica *modelReplica) {
	offsets := m.checkOffsets(replica)
	minMillis := 10*offsets.Start + m.random.Int64N(10*(offsets.End-offsets.Start)+400)
	expected := [2]int64{-1, -1}
	retained := m.timestamps[offsets.Start:offsets.End]
	if index := slices.IndexFunc(retained, func(timestamp int64) bool { return timestamp >= minMillis }); index >= 0 {
		expected = [2]int64{offsets.Start + int64(index), retained[index]}
	}
	offset, foundMillis, err := replica.machine.FindOffsetByTime(minMillis)
	require.NoError(m.t, err)
	require.Equal(m.t, expected, [2]int64{offset, foundMillis})
}

func (m *model) checkReplicasAreIdentical() {
	m.appendBatch()
	leader := m.replicas[0]
	expected := leader.machine.TakeSnapshot()
	for _, replica := range m.replicas {
		m.applyEntries(replica, len(m.entries))
		replica.saveCheckpoint(replica.machine.TakeSnapshot())
		require.Equal(m.t, expected.State(), replica.checkpointState)
		require.Equal(m.t, replica.machine.SizeBytes(), replica.fileSystem.CountBytes(replicaDirectory))
		replica.losePower(nil)
		for _, file := range expected.Files() {
			expectedContent := make([]byte, file.SizeBytes)
			require.NoError(m.t, leader.machine.ReadFile(file.Name, 0, expectedContent))
			actualContent, err := vfs.ReadFile(replica.fileSystem, replicaDirectory+"/"+file.Name)
			require.NoError(m.t, err)
			require.True(m.t, bytes.Equal(expectedContent, actualContent), "file %s", file.Name)
		}
	}
}
