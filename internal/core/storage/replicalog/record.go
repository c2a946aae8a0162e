// Package replicalog defines the records that the Raft logs and checkpoints of all replicas
// leave in the WAL, and replays them. It does no I/O.
package replicalog

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// Kind says how replay interprets a record. Its values are stored.
type Kind uint8

const (
	// KindWrite holds a raft.Write, and the machine state if that is an installation.
	KindWrite Kind = iota + 1
	// KindBase holds the hard state, the commit index and all entries after an
	// index. With a checkpoint at or after that index, it replaces all earlier records.
	KindBase
	// KindCheckpoint holds the checkpoint and machine state for the last KindBase.
	KindCheckpoint
	// KindUnproven sets IsRecovering on all replicas. Its other fields are zero.
	KindUnproven
	// KindShutdown is a KindUnproven after an orderly shutdown of the machine.
	KindShutdown
)

// Record is one atomic change in the WAL. It is encoded as:
//
//	kind (1) | ReplicaID (uvarint) | size (uvarint) | machine state | raft.Write
type Record struct {
	Kind         Kind
	ReplicaID    identity.ReplicaID
	MachineState []byte
	Write        raft.Write
}

// AppendRecord shares the machine state and the data of the entries.
func AppendRecord(buffer *codec.Gather, r *Record) {
	buffer.Tail = append(buffer.Tail, byte(r.Kind))
	buffer.Tail = codec.AppendUvarint(buffer.Tail, r.ReplicaID)
	buffer.Tail = codec.AppendUvarint(buffer.Tail, uint64(len(r.MachineState)))
	buffer.AppendShared(r.MachineState)
	raft.AppendWrite(buffer, &r.Write)
}

// readRecord returns a record that aliases the input of reader.
func readRecord(reader *codec.Reader) (r Record, err error) {
	r.Kind = Kind(reader.ReadUint8())
	r.ReplicaID = identity.ReplicaID(reader.ReadUvarint())
	r.MachineState = reader.ReadBytes()
	if r.Write, err = raft.ReadWrite(reader); err != nil {
		return Record{}, err
	}
	needsCheckpoint := r.Kind == KindBase || r.Kind == KindCheckpoint
	if r.Kind < KindWrite || r.Kind > KindShutdown || (needsCheckpoint && r.Write.Checkpoint == nil) {
		return Record{}, fmt.Errorf("invalid record of kind %d for replica %d: %w", r.Kind, r.ReplicaID, codec.ErrMalformed)
	}
	return r, nil
}

// NewBaseRecord returns the KindBase of state.
func NewBaseRecord(replicaID identity.ReplicaID, state *raft.State) *Record {
	return &Record{Kind: KindBase, ReplicaID: replicaID, Write: raft.Write{
		HardState:    state.HardState,
		HasHardState: true,
		Checkpoint:   &raft.Checkpoint{Position: state.Checkpoint.Position},
		Entries:      state.Entries,
		CommitIndex:  state.CommitIndex,
	}}
}

// NewCheckpointRecord returns a KindCheckpoint.
func NewCheckpointRecord(replicaID identity.ReplicaID, checkpoint *raft.Checkpoint, machineState []byte) *Record {
	return &Record{Kind: KindCheckpoint, ReplicaID: replicaID, MachineState: machineState, Write: raft.Write{Checkpoint: checkpoint}}
}
