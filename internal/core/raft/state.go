package raft

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// Term numbers the elections of a group.
type Term uint64

// Index numbers the entries of a group's log.
type Index uint64

// Position identifies an entry and, by log matching, everything before it.
type Position struct {
	Index Index `cbor:"1,keyasint"`
	Term  Term  `cbor:"2,keyasint"`
}

// Compare orders the ends of logs from the least to the most up to date.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// isAtLeast reports whether a log that ends at p is as up to date as one that ends at other.
func (p Position) isAtLeast(other Position) bool { return p.Compare(other) >= 0 }

// EntryKind says who interprets the data of an entry.
type EntryKind uint8

// The values of EntryKind are part of the WAL format and of the peer protocol.
const (
	// EntryCommand holds a command for the state machine.
	EntryCommand EntryKind = iota
	// EntryNoOp holds nothing. It starts a term.
	EntryNoOp
	// EntryConfiguration holds a Configuration.
	EntryConfiguration
	// EntryRecovery holds a Recovery for each replica whose recovery it ends. It may start a term.
	EntryRecovery
)

// Entry is one element of the log.
type Entry struct {
	Index Index
	Term  Term
	Kind  EntryKind
	// Data is immutable. The log, messages and writes share it.
	Data []byte
}

func (e *Entry) getPosition() Position { return Position{Index: e.Index, Term: e.Term} }

// validate returns an error unless the log can hold e.
func (e *Entry) validate() error {
	switch e.Kind {
	case EntryCommand, EntryNoOp:
		return nil
	case EntryConfiguration:
		_, err := decodeConfiguration(e.Data)
		return err
	case EntryRecovery:
		_, err := codec.Unmarshal[[]Recovery](e.Data)
		return err
	default:
		return fmt.Errorf("unknown entry kind %d: %w", e.Kind, codec.ErrMalformed)
	}
}

// Vote names the process that a replica voted for. The BootID keeps a candidate
// that lost its disk state from collecting the same vote twice.
type Vote struct {
	ReplicaID identity.ReplicaID
	BootID    identity.BootID
}

// HardState is what a replica persists besides its log.
type HardState struct {
	Term Term
	// Vote is the vote in Term, or zero.
	Vote Vote
	// IsRecovering means that the replica may have forgotten votes or
	// acknowledgements, so it does not count toward a majority.
	IsRecovering bool
	// ShutdownPosition is the shutdown record: the end of the log when the machine shut
	// down in order. It is zero without one, and again once the recovery has ended.
	ShutdownPosition Position
}

// Checkpoint stands for the committed prefix of a log.
type Checkpoint struct {
	Position Position `cbor:"1,keyasint"`
	// Configuration is the one in effect at Position.
	Configuration Configuration `cbor:"2,keyasint"`
	// Recoveries has the last recovery of each member up to Position, in log order.
	Recoveries []Recovery `cbor:"3,keyasint,omitempty"`
}

// NewInitialCheckpoint returns the checkpoint that each initial voter of a new group installs.
func NewInitialCheckpoint(voters []identity.Member) Checkpoint {
	return Checkpoint{Position: Position{Index: 1, Term: 1}, Configuration: Configuration{Voters: voters}}
}

// State is the persistent state of a replica.
type State struct {
	HardState HardState
	// Checkpoint is zero for an empty replica.
	Checkpoint Checkpoint
	// Entries are consecutive and start right after Checkpoint.
	Entries []Entry
	// CommitIndex is a lower bound of the group's commit index.
	CommitIndex Index
}

// Write is one atomic change of a State. Its fields apply in order.
type Write struct {
	// Sequence increases with each write of a Group. Zero means nothing to write.
	Sequence uint64

	HardState    HardState
	HasHardState bool

	// Checkpoint is an installation. It replaces the entries up to its index, and
	// with DiscardsLog all later ones too.
	Checkpoint  *Checkpoint
	DiscardsLog bool

	// Entries are consecutive. They replace everything from Entries[0].Index on.
	Entries []Entry
	// CommitIndex is a hint that shortens a restart. It is never the only reason
	// for a write and never exceeds the written log.
	CommitIndex Index
}
