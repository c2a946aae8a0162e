package partition

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/osfs"
)

func TestRestoreOfInvalidStateChangesNothing(t *testing.T) {
	source, replica := newTestReplica(t), newTestReplica(t)
	source.requireOffset(0, encodeIdempotentBatch(7, 0, 0, 1))
	state, expected := source.machine.TakeSnapshot().State(), replica.machine.TakeSnapshot().State()
	for sizeBytes := range state {
		require.ErrorIs(t, replica.machine.Restore(state[:sizeBytes]), codec.ErrMalformed)
	}
	state[len(state)-1]++
	require.ErrorIs(t, replica.machine.Restore(state), codec.ErrCorruption)
	state[0] = stateVersion + 1
	require.ErrorIs(t, replica.machine.Restore(state), vfs.ErrUnsupportedVersion)
	require.Equal(t, expected, replica.machine.TakeSnapshot().State())
}

func TestMalformedCommandChangesNothing(t *testing.T) {
	replica := newTestReplica(t)
	expected := replica.machine.TakeSnapshot().State()
	for _, command := range [][]byte{
		EncodeAppend(encodeBatch(1), replica.simulator.Now()),
		EncodeTrim(0, replica.simulator.Now()),
		encodeCommand(commandMaintain, replica.simulator.Now(), codec.Marshal(maintenance{Seals: true})),
	} {
		for sizeBytes := range command {
			require.ErrorIs(t, replica.machine.Apply(1, command[:sizeBytes]).Err, codec.ErrMalformed)
		}
	}
	require.Equal(t, expected, replica.machine.TakeSnapshot().State())
}

func TestFindOffsetByTimeDecodesCompressedBatch(t *testing.T) {
	replica := newTestReplica(t)
	records := []recordbatchtest.Record{{TimestampMillis: 10}, {TimestampMillis: 30}, {TimestampMillis: 20}}
	replica.requireOffset(0, recordbatchtest.Batch{Records: records, Compression: recordbatch.CompressionZstd}.Encode())
	offset, foundMillis, err := replica.machine.FindOffsetByTime(20)
	require.NoError(t, err)
	require.Equal(t, [2]int64{1, 30}, [2]int64{offset, foundMillis})
}

func TestApplyDoesNotAllocate(t *testing.T) {
	const runCount = 1000
	replica := newTestReplica(t)
	var commands [][]byte
	for sequence := range int32(runCount + 1) {
		commands = append(commands, EncodeAppend(encodeIdempotentBatch(7, 0, sequence, 1), replica.simulator.Now()))
	}
	require.Zero(t, testing.AllocsPerRun(runCount, func() {
		replica.machine.Apply(1, commands[0])
		commands = commands[1:]
	}))
	require.EqualValues(t, runCount+1, replica.machine.GetOffsets().End)
}

func TestReadersRunDuringAppendsRetentionCheckpointsAndRestores(t *testing.T) {
	leaderDirectory, followerDirectory := t.TempDir(), t.TempDir()
	store, now := newSystemStore(t), time.Unix(1, 0)
	leader := NewMachine(Config{Segments: store, Directory: leaderDirectory, GetPolicy: func() Policy { return Policy{RetentionBytes: 1 << 20} }})
	follower := NewMachine(Config{Segments: store, Directory: followerDirectory})
	group, ctx := errgroup.WithContext(t.Context())
	for _, lagRecords := range []int64{1, 30, 1000} {
		group.Go(func() error { return readUntilClosed(ctx, follower, lagRecords) })
	}
	for offset := range 1800 {
		record := recordbatchtest.Record{Key: []byte(strconv.Itoa(offset)), Value: make([]byte, 8000)}
		command := EncodeAppend(recordbatchtest.Batch{Records: []recordbatchtest.Record{record}}.Encode(), now)
		for _, command := range append(planCommands(leader, now), command) {
			require.NoError(t, leader.Apply(1, command).Err)
			if offset%300 < 250 {
				require.NoError(t, follower.Apply(1, command).Err)
			}
		}
		if offset%300 == 299 {
			require.NoError(t, follower.Restore(copySnapshot(t, leader, follower, osfs.FS, followerDirectory)))
		}
		if offset%40 == 0 {
			snapshot := follower.TakeSnapshot()
			group.Go(func() error { return useSnapshot(follower, snapshot) })
		}
	}
	require.Equal(t, leader.TakeSnapshot().State(), follower.TakeSnapshot().State())
	leader.Close()
	follower.Close()
	require.NoError(t, group.Wait())
	require.Zero(t, store.GetStats().BufferedBytes)
	require.Zero(t, store.GetStats().CorruptionCount)
}

// readUntilClosed checks that the key of every record is its offset.
func readUntilClosed(ctx context.Context, machine *Machine, lagRecords int64) error {
	for ctx.Err() == nil {
		offsets := machine.GetOffsets()
		offset := max(offsets.Start, offsets.End-lagRecords)
		batches, err := machine.Read(nil, offset, offsets.End, 100_000, true)
		switch {
		case errors.Is(err, ErrClosed):
			return nil
		case errors.Is(err, ErrOffsetOutOfRange) && offset < machine.GetOffsets().Start:
			continue
		case err != nil:
			return err
		}
		records, err := recordbatchtest.Decode(batches)
		if err != nil {
			return err
		}
		for index, record := range records {
			if expected := offset + int64(index); record.Offset != expected || string(record.Key) != strconv.FormatInt(expected, 10) {
				return fmt.Errorf("expected record %d, actual offset %d with key %q", expected, record.Offset, record.Key)
			}
		}
	}
	return nil
}

// useSnapshot does the file operations of a checkpoint and of a catch-up source.
func useSnapshot(machine *Machine, snapshot statemachine.Snapshot) error {
	if err := errors.Join(snapshot.Sync(), snapshot.DeleteObsoleteFiles()); err != nil {
		return err
	}
	for _, file := range snapshot.Files() {
		err := machine.ReadFile(file.Name, 0, make([]byte, file.SizeBytes))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrClosed) {
			return err
		}
	}
	return nil
}
