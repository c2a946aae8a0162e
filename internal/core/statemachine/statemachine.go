// Package statemachine defines what a Raft group replicates.
//
// The state of a machine is a small encoded value, which checkpoints store, and
// a list of files in the replica's directory. Commands add files to the list, append
// to them and remove them, in any order. A name never gets different bytes and never
// returns to the list: a machine replaces a file by listing one with a new name. Names
// and contents are a function of the applied commands, so they are identical on all
// replicas. Data that the state refers to elsewhere, such as in an object store, is
// no file. Four things follow:
//
//   - A restart truncates nothing. Bytes beyond the checkpoint's sizes are never
//     read, and replay overwrites them.
//   - Catch-up copies byte ranges from any replica without interpreting them.
//   - Catch-up may write to the directory while the machine is open, because both
//     write the same bytes at the same positions. A machine therefore never
//     truncates a file, and accepts that a file it creates already exists.
//   - A file is obsolete once it has left the list, and is unlinked once a checkpoint
//     without it is durable. Readers pin nothing, and repeat a read that loses its file.
package statemachine

import (
	"math"
	"time"
)

// UnknownMillis is the stored time of state whose command had none, because the proposer did not know
// the cluster time. It never expires, and a later command replaces it with its own time.
const UnknownMillis int64 = math.MaxInt64

// Kind selects the implementation of a group's machine. Its values are stored.
type Kind uint8

// The kinds of machine.
const (
	KindMetadata    Kind = 1
	KindPartition   Kind = 2
	KindCoordinator Kind = 3
)

// Result is the outcome of one command, and is equal on all replicas.
type Result struct {
	// Value depends on the command, such as the base offset of an append.
	Value uint64
	// Err is why the machine refused the command.
	Err error
	// IsBackground marks the machine's own bulk work, which counts as neither the load nor the latency of clients.
	IsBackground bool
	// DefersUnlink means that the files which the command has made obsolete may stay for a while, because their records are retained.
	DefersUnlink bool
	// IsDuplicate marks the repetition of a batch with an append time. The stored batch has that of the original.
	IsDuplicate bool
}

// Machine is one replica's copy of a group's state. Except for ReadFile, its
// methods are called on the event loop and must not block.
type Machine interface {
	// Apply executes a command that was committed in an entry of the given Raft
	// term. It may retain command, which nothing may modify.
	Apply(term uint64, command []byte) Result
	// PlanCommand returns a command that the leader should propose on the machine's
	// behalf, such as a retention step, or nil. It is called about once a second,
	// and not while an earlier planned command is pending. now is the cluster time, or
	// zero while that is unknown.
	PlanCommand(now time.Time) []byte
	// TakeSnapshot captures the state after the last applied command.
	TakeSnapshot() Snapshot
	// Restore replaces the state with that of a later snapshot, whose files are
	// already durable in the directory. After an error the state is unchanged.
	Restore(state []byte) error
	// ReadFile fills buffer from a file of any snapshot taken so far, starting at
	// offset. It may block and is safe for concurrent use. The error wraps
	// fs.ErrNotExist if the file is obsolete, and codec.ErrCorruption if the bytes
	// fail their checksum.
	ReadFile(name string, offset int64, buffer []byte) error
	// SizeBytes returns the total size of the files, which is what the replica needs on its disk.
	SizeBytes() int64
	// IsSealed reports whether the machine has applied its final command, after
	// which it refuses all others and its group can be deleted.
	IsSealed() bool
	// Close releases buffers and descriptors. It syncs nothing.
	Close()
}

// FileEditor is implemented by a Machine that has files. Its methods block and are
// safe for concurrent use.
type FileEditor interface {
	// RepairFile durably overwrites a range of a file with what ReadFile returned on
	// another replica. It creates a missing file. The error wraps fs.ErrNotExist if
	// the file is obsolete.
	RepairFile(name string, offset int64, data []byte) error
	// ReadUnverifiedFile is ReadFile without checksums, and with zeros for missing and unreadable bytes.
	ReadUnverifiedFile(name string, offset int64, buffer []byte) error
	// PrepareMerge begins the repair of a range that no replica can verify. It rewrites what the rest of
	// the file determines, and returns the possibly empty range that the other checksums cover.
	PrepareMerge(name string, start, end int64) (mergeStart, mergeEnd int64, err error)
	// MergeCopies repairs that range from its own intact parts and those of copies, which ReadUnverifiedFile
	// returned on other replicas. The error wraps codec.ErrCorruption if damage remains.
	MergeCopies(name string, mergeStart, mergeEnd int64, copies [][]byte) error
	// FreeExpiredBytes frees the disk space of the bytes in listed files that an applied command has deleted.
	// ReadFile may return zeros for such bytes, which releases before version.V3 take for damage.
	FreeExpiredBytes() error
	// HasOmittedBytes reports whether ReadFile may have returned such zeros at or after offset.
	HasOmittedBytes(name string, offset int64) bool
	// DiscardFiles frees the space of the data that laterState, the State of a snapshot of any replica, has
	// deleted, but not of data that it has only moved. It makes room for a catch-up to that snapshot. The machine lists
	// those files until it applies their deletion, which it plans itself if a disaster recovery has lost that command.
	DiscardFiles(laterState []byte) error
}

// File is the prefix of a file that belongs to a snapshot.
type File struct {
	Name      string `cbor:"1,keyasint"`
	SizeBytes int64  `cbor:"2,keyasint"`
}

// Snapshot is the immutable state of a Machine at one applied index. It pins no
// resource and needs no release.
type Snapshot interface {
	// State returns the value that Restore accepts.
	State() []byte
	// Files lists the files that State refers to. The last one has the newest data.
	Files() []File
	// Sync makes every byte of Files, and their names, durable. It blocks.
	Sync() error
	// DeleteObsoleteFiles unlinks the files that neither this nor a later snapshot lists. It is
	// called only after a checkpoint of this snapshot is durable, or after Sync has failed for lack
	// of disk space. It then keeps the files whose data was moved, and not deleted. It blocks.
	DeleteObsoleteFiles() error
}
