package registry

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/participant"
)

// State is the phase of the last transaction of an ID. Its values are stored.
type State uint8

// The states.
const (
	// StateEmpty is an ID that has had no transaction since its producer was initialized.
	StateEmpty State = iota
	StateOngoing
	// StateCommitting and StateAborting last from the decision until every participant has applied it.
	StateCommitting
	StateAborting
	StateCommitted
	StateAborted
)

var stateNames = [...]string{"Empty", "Ongoing", "PrepareCommit", "PrepareAbort", "CompleteCommit", "CompleteAbort"}

// String returns Kafka's name of s.
func (s State) String() string {
	if int(s) < len(stateNames) {
		return stateNames[s]
	}
	return fmt.Sprintf("State(%d)", uint8(s))
}

// ParseState is the inverse of State.String.
func ParseState(name string) (state State, isKnown bool) {
	index := slices.Index(stateNames[:], name)
	return State(max(index, 0)), index >= 0
}

// IsCompleting reports whether participants may still lack the decision.
func (s State) IsCompleting() bool { return s == StateCommitting || s == StateAborting }

// IsActive reports whether participants may have the transaction open.
func (s State) IsActive() bool { return s == StateOngoing || s.IsCompleting() }

// maxEpoch leaves one higher epoch for the marker that fences it.
const maxEpoch = math.MaxInt16 - 1

// Producer is one instance of the client that has an ID. The zero value is none.
type Producer struct {
	ID    int64 `cbor:"1,keyasint"`
	Epoch int16 `cbor:"2,keyasint,omitempty"`
}

// Hash distinguishes the producers of one ID. It is the Result.Value of an Init.
func (p Producer) Hash() uint64 { return uint64(p.ID)<<16 | uint64(uint16(p.Epoch)) }

// Row is the state of one transactional ID. A row in a Registry is replaced and never modified.
type Row struct {
	ID string `cbor:"1,keyasint"`
	// OwnerName is the user whose share the row counts toward, or empty.
	OwnerName string `cbor:"2,keyasint,omitempty"`
	// Producer is the only one that may begin or end a transaction.
	Producer Producer `cbor:"3,keyasint"`
	// Previous is the same client with its last epoch, until it has used Producer. It is zero after another client has fenced it.
	Previous Producer      `cbor:"4,keyasint,omitzero"`
	Timeout  time.Duration `cbor:"5,keyasint"`
	// UpdatedMillis is the cluster time of the last change, or statemachine.UnknownMillis.
	UpdatedMillis int64 `cbor:"6,keyasint"`

	// The remaining fields describe the last transaction.
	State  State    `cbor:"8,keyasint,omitempty"`
	Number uint64   `cbor:"9,keyasint,omitempty"`
	Writer Producer `cbor:"10,keyasint,omitzero"`
	// IsImplicit means that the transaction began with Add.IsImplicit. Its end advances the epoch.
	IsImplicit bool `cbor:"7,keyasint,omitempty"`
	// MayBeOutdated means that a disaster recovery may have lost a later transaction of Writer.
	MayBeOutdated bool `cbor:"15,keyasint,omitempty"`
	// IsCommit is the decision. It outlasts an Init, so that a repeated commit gets a true answer.
	IsCommit bool `cbor:"11,keyasint,omitempty"`
	// StartMillis, PartitionIDs and ShardIDs are zero unless State.IsActive. The slices are sorted.
	StartMillis  int64              `cbor:"12,keyasint,omitempty"`
	PartitionIDs []identity.GroupID `cbor:"13,keyasint,omitempty"`
	ShardIDs     []identity.GroupID `cbor:"14,keyasint,omitempty"`
}

// The sizes that count toward the limits, besides strings. Each is at least the size in memory and in a snapshot.
const (
	rowOverheadBytes = 224
	participantBytes = 9
)

// GetSizeBytes returns what r counts toward the limits.
func (r *Row) GetSizeBytes() int {
	return rowOverheadBytes + len(r.ID) + len(r.OwnerName) + participantBytes*(len(r.PartitionIDs)+len(r.ShardIDs))
}

// GetTransaction returns the last transaction of r, whose registry is in the group shardID.
func (r *Row) GetTransaction(shardID identity.GroupID) participant.Transaction {
	return participant.Transaction{ProducerID: r.Writer.ID, Epoch: r.Writer.Epoch, Number: r.Number, ShardID: shardID}
}

// GetMarker returns the decision of a row whose State.IsCompleting.
func (r *Row) GetMarker(shardID identity.GroupID) participant.Marker {
	marker := participant.Marker{Transaction: r.GetTransaction(shardID), IsCommit: r.IsCommit}
	if r.Writer != r.Producer {
		marker.Epoch++
	}
	return marker
}

// HasParticipants reports whether the transaction of r includes all partitions and shards of add.
func (r *Row) HasParticipants(add *Add) bool {
	return containsAll(r.PartitionIDs, add.PartitionIDs) && containsAll(r.ShardIDs, add.ShardIDs)
}

func containsAll(sortedIDs, groupIDs []identity.GroupID) bool {
	return !slices.ContainsFunc(groupIDs, func(groupID identity.GroupID) bool {
		_, isFound := slices.BinarySearch(sortedIDs, groupID)
		return !isFound
	})
}

func mergeIDs(sortedIDs, addedIDs []identity.GroupID) []identity.GroupID {
	merged := slices.Concat(sortedIDs, addedIDs)
	slices.Sort(merged)
	return slices.Clone(slices.Compact(merged)) // releases the capacity
}

// CheckProducer returns nil if sender is the current producer. r may be nil.
func (r *Row) CheckProducer(sender Producer) error {
	switch {
	case r == nil:
		return fmt.Errorf("%w: the ID has expired or was never initialized", ErrUnknownProducer)
	case sender == r.Producer:
		return nil
	case sender.ID == r.Producer.ID || sender.ID != 0 && (sender.ID == r.Previous.ID || sender.ID == r.Writer.ID):
		return fmt.Errorf("transactional ID %q: expected %+v, actual %+v: %w", r.ID, r.Producer, sender, participant.ErrFenced)
	default:
		return fmt.Errorf("%w: %q has producer ID %d, not %d", ErrUnknownProducer, r.ID, r.Producer.ID, sender.ID)
	}
}

// advanceEpoch fences r.Producer. It uses newProducerID if the epoch cannot increase.
func (r *Row) advanceEpoch(newProducerID int64) {
	if r.Previous = r.Producer; r.Producer.Epoch >= maxEpoch {
		r.Producer = Producer{ID: newProducerID}
	} else {
		r.Producer.Epoch++
	}
}

func (r *Row) decide(isCommit bool) {
	if r.State, r.IsCommit = StateAborting, isCommit; isCommit {
		r.State = StateCommitting
	}
}

// Complete returns r after all participants have applied its decision.
func (r Row) Complete() *Row {
	if r.State = StateAborted; r.IsCommit {
		r.State = StateCommitted
	}
	r.StartMillis, r.PartitionIDs, r.ShardIDs = 0, nil, nil
	return &r
}
