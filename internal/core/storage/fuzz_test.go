package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/replicalog"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

func encodeRecords(records ...*replicalog.Record) []byte {
	var buffer codec.Gather
	for _, r := range records {
		replicalog.AppendRecord(&buffer, r)
	}
	return bytes.Join(buffer.TakeBuffers(), nil)
}

// encodeCheckpoint returns the two records that replace all earlier ones of a replica.
func encodeCheckpoint(id identity.ReplicaID, stored Stored) []byte {
	return encodeRecords(replicalog.NewBaseRecord(id, &stored.State), &replicalog.Record{
		Kind: replicalog.KindCheckpoint, ReplicaID: id, MachineState: stored.MachineState, Write: raft.Write{Checkpoint: &stored.State.Checkpoint},
	})
}

// FuzzReplayRecords checks that any frame payload is refused or yields logs without
// gaps, and that a checkpoint of each replayed state reproduces that state.
func FuzzReplayRecords(f *testing.F) {
	checkpoint := raft.NewInitialCheckpoint([]identity.Member{{ReplicaID: 1, NodeID: 1}})
	entries := []raft.Entry{{Index: 2, Term: 2, Kind: raft.EntryNoOp}, {Index: 3, Term: 2, Data: []byte("command")}}
	records := encodeRecords(
		replicalog.NewBaseRecord(1, &emptyState),
		&replicalog.Record{Kind: replicalog.KindWrite, ReplicaID: 1, MachineState: []byte("state"), Write: raft.Write{Checkpoint: &checkpoint}},
		&replicalog.Record{Kind: replicalog.KindWrite, ReplicaID: 1, Write: raft.Write{HardState: raft.HardState{Term: 2}, HasHardState: true, Entries: entries}},
		&replicalog.Record{Kind: replicalog.KindWrite, ReplicaID: 1, Write: raft.Write{Entries: entries[1:], CommitIndex: 2}},
		&replicalog.Record{Kind: replicalog.KindUnproven},
	)
	f.Add(records)
	checkpoint.Position = raft.Position{Index: 2, Term: 2}
	f.Add(append(bytes.Clone(records), encodeCheckpoint(1, Stored{State: raft.State{Checkpoint: checkpoint, Entries: entries[1:]}})...))
	f.Fuzz(func(t *testing.T, records []byte) {
		states := replicalog.States{}
		if err := states.ApplyRecords(0, records); err != nil {
			require.ErrorIs(t, err, codec.ErrCorruption)
			return
		}
		for id, state := range states.ListComplete() {
			for offset, entry := range state.Entries {
				require.Equal(t, state.Checkpoint.Position.Index+raft.Index(offset+1), entry.Index)
			}
			expected, restarted := encodeCheckpoint(id, newStored(state)), replicalog.States{}
			require.NoError(t, restarted.ApplyRecords(0, expected))
			require.Contains(t, restarted, id)
			require.Equal(t, expected, encodeCheckpoint(id, newStored(restarted[id])))
		}
	})
}

// FuzzMarker XORs mask into the marker and corrects its checksum. Only the BootID of
// the last process, with a position that the WAL reaches, may prove the disk current.
func FuzzMarker(f *testing.F) {
	f.Add([]byte{})
	for _, offset := range []int{markerVersionOffset + 1, markerBootIDOffset, markerEndOffset + 4} {
		f.Add(append(make([]byte, offset), 1))
	}
	f.Fuzz(func(t *testing.T, mask []byte) {
		node := startJoinedNode(t)
		node.addReplica(1)
		node.syncWAL()
		path, bootID, end := node.store.marker.GetWrittenPath(), node.store.config.BootID, node.store.log.GetEnd()
		node.killProcess()
		content, err := vfs.ReadFile(node.fileSystem, path)
		require.NoError(t, err)
		for index := range min(len(mask), len(content)) {
			content[index] ^= mask[index]
		}
		binary.NativeEndian.PutUint32(content, codec.Checksum(content[markerVersionOffset:markerEndOffset]))
		require.NoError(t, vfs.ReplaceFile(node.fileSystem, path, content))

		if node.store, err = Open(node.newConfig()); errors.Is(err, vfs.ErrUnsupportedVersion) {
			return
		}
		require.NoError(t, err)
		isProven := binary.NativeEndian.Uint64(content[markerBootIDOffset:]) == uint64(bootID) &&
			binary.NativeEndian.Uint64(content[markerEndOffset:]) <= uint64(end)
		require.Equal(t, !isProven, node.loadStored(1).State.HardState.IsRecovering)
	})
}
