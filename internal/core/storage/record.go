package storage

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// recordKind says how replay interprets a record. Its values are stored.
type recordKind uint8

const (
	// recordWrite holds a raft.Write, and the machine state if that is an installation.
	recordWrite recordKind = iota + 1
	// recordBase holds the hard state, the commit index and all entries after an
	// index. With a checkpoint at or after that index, it replaces all earlier records.
	recordBase
	// recordCheckpoint holds the checkpoint and machine state for the last recordBase.
	recordCheckpoint
	// recordUnproven sets IsRecovering on all replicas. Its other fields are zero.
	recordUnproven
	// recordShutdown is a recordUnproven after an orderly shutdown of the machine.
	recordShutdown
)

// record is one atomic change in the WAL. It is encoded as:
//
//	kind (1) | ReplicaID (uvarint) | size (uvarint) | machine state | raft.Write
type record struct {
	kind         recordKind
	replicaID    identity.ReplicaID
	machineState []byte
	write        raft.Write
}

// appendRecord shares the machine state and the data of the entries.
func appendRecord(buffer *codec.Gather, r *record) {
	buffer.Tail = append(buffer.Tail, byte(r.kind))
	buffer.Tail = codec.AppendUvarint(buffer.Tail, r.replicaID)
	buffer.Tail = codec.AppendUvarint(buffer.Tail, uint64(len(r.machineState)))
	buffer.AppendShared(r.machineState)
	raft.AppendWrite(buffer, &r.write)
}

// readRecord returns a record that aliases the input of reader.
func readRecord(reader *codec.Reader) (r record, err error) {
	r.kind = recordKind(reader.ReadUint8())
	r.replicaID = identity.ReplicaID(reader.ReadUvarint())
	r.machineState = reader.ReadBytes()
	if r.write, err = raft.ReadWrite(reader); err != nil {
		return record{}, err
	}
	needsCheckpoint := r.kind == recordBase || r.kind == recordCheckpoint
	if r.kind < recordWrite || r.kind > recordShutdown || (needsCheckpoint && r.write.Checkpoint == nil) {
		return record{}, fmt.Errorf("invalid record of kind %d for replica %d: %w", r.kind, r.replicaID, codec.ErrMalformed)
	}
	return r, nil
}

func newBaseRecord(replicaID identity.ReplicaID, state *raft.State) *record {
	return &record{kind: recordBase, replicaID: replicaID, write: raft.Write{
		HardState:    state.HardState,
		HasHardState: true,
		Checkpoint:   &raft.Checkpoint{Position: state.Checkpoint.Position},
		Entries:      state.Entries,
		CommitIndex:  state.CommitIndex,
	}}
}

func newCheckpointRecord(replicaID identity.ReplicaID, checkpoint *raft.Checkpoint, machineState []byte) *record {
	return &record{kind: recordCheckpoint, replicaID: replicaID, machineState: machineState, write: raft.Write{Checkpoint: checkpoint}}
}
