package partition

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

func listSampleCommands() [][]byte {
	now := time.UnixMilli(1000)
	return [][]byte{
		EncodeAppend(encodeBatch(1), now),
		EncodeAppend(encodeIdempotentBatch(7, 0, 0, 2), now),
		EncodeAppend(encodeIdempotentBatch(8, 1, 0, 1), now),
		encodeCommand(commandMaintain, now, codec.Marshal(maintenance{SegmentBytes: 1000, StartOffset: 1, RollsSegment: true})),
		EncodeAppend(encodeIdempotentBatch(7, 0, 2, 1), now),
		EncodeIdempotentAppend(encodeIdempotentBatch(9, 0, 2, 1), ProducerOrigin{PredatesTopic: true}, now),
		EncodeTrim(2, now),
		encodeCommand(commandMaintain, now.Add(2*producerIdleTimeout), codec.Marshal(maintenance{RollsSegment: true})),
	}
}

// correctBatchChecksum returns a copy of command in which a batch has a valid checksum.
func correctBatchChecksum(command []byte) []byte {
	command = bytes.Clone(command)
	if len(command) >= commandHeaderBytes+recordbatch.HeaderBytes && commandKind(command[0]) == commandAppend {
		batch := recordbatch.Header(command[commandHeaderBytes:])
		batch.SetChecksum(recordbatch.ComputeChecksum(batch))
	}
	return command
}

// FuzzApply applies length-prefixed commands to two replicas. One of them restarts
// from a checkpoint after each command, and must not diverge from the other.
func FuzzApply(f *testing.F) {
	const maxCommandCount = 16
	var commands []byte
	for _, command := range listSampleCommands() {
		commands = codec.AppendBytes(commands, command)
		f.Add(bytes.Clone(commands))
	}
	negativeCount := recordbatchtest.Modify(encodeBatch(1), func(batch *kmsg.RecordBatch) { batch.NumRecords = -1 })
	f.Add(codec.AppendBytes(commands, EncodeAppend(negativeCount, time.Time{})))
	f.Fuzz(func(t *testing.T, commands []byte) {
		running, restarting, reader := newTestReplica(t), newTestReplica(t), codec.NewReader(commands)
		for count := 0; count < maxCommandCount && reader.Len() > 0; count++ {
			command, previous := correctBatchChecksum(reader.ReadBytes()), running.machine.GetOffsets()
			require.Equal(t, running.machine.Apply(1, command), restarting.machine.Apply(1, command))
			require.GreaterOrEqual(t, running.machine.GetOffsets().End, previous.End)
			restarting.restartAfterCheckpoint()
		}
		require.Equal(t, running.machine.TakeSnapshot().State(), restarting.machine.TakeSnapshot().State())
		require.Equal(t, running.readAll(), restarting.readAll())
	})
}

// FuzzRestore checks that any state is refused without effect, or yields a machine that
// applies commands. The only checksum is in an active segment, which some seeds lack.
func FuzzRestore(f *testing.F) {
	store := newStore(f, vfstest.New(), schedtest.NewSimulator(1).NewProcess().NewQueue("files"))
	source := NewMachine(Config{Segments: store, Directory: replicaDirectory})
	emptyState := source.TakeSnapshot().State()
	f.Add(emptyState)
	for _, command := range listSampleCommands() {
		require.NoError(f, source.Apply(1, command).Err)
		f.Add(source.TakeSnapshot().State())
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		replica := newTestReplica(t)
		machine := replica.machine
		if machine.Restore(state) != nil {
			require.Equal(t, emptyState, machine.TakeSnapshot().State())
			return
		}
		expected := machine.TakeSnapshot().State()
		require.NoError(t, machine.Restore(expected))
		require.Equal(t, expected, machine.TakeSnapshot().State())

		replica.policy = Policy{RetentionTime: time.Hour, RetentionBytes: 1}
		for _, command := range append(listSampleCommands(), planCommands(machine, replica.simulator.Now())...) {
			machine.Apply(1, command)
		}
	})
}
