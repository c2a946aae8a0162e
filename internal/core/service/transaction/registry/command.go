package registry

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// Limits of requests.
const (
	MaxIDBytes = 1024
	// MaxTimeout exceeds Kafka's default of 15 minutes, because Flink asks for an hour.
	MaxTimeout = 24 * time.Hour
)

// Reasons to refuse a command, besides participant.ErrFenced. Each corresponds to one Kafka error code.
var (
	ErrUnknownProducer = errcode.New("unknown_transactional_producer", "the producer ID does not belong to the transactional ID")
	ErrInvalidState    = errcode.New("invalid_transaction_state", "invalid transaction state")
	ErrInvalidTimeout  = errcode.New("invalid_transaction_timeout", "invalid transaction timeout")
	// ErrConcurrent marks a request that must be repeated after the previous transaction has completed.
	ErrConcurrent = errcode.NewRetryable("concurrent_transactions", "the previous transaction has not completed")
	// ErrWrongNumber marks an End that does not name the ongoing transaction. The Result.Value is the number of that.
	ErrWrongNumber = errcode.NewRetryable("wrong_transaction_number", "the request may belong to an earlier transaction")
	// ErrFull marks a request that may succeed after other transactions have ended.
	ErrFull = errcode.NewRetryable("transaction_limit", "too many transactions are active in the shard")
)

// Command is one change of a Registry. At most one of its pointers is set.
type Command struct {
	ID       string   `cbor:"1,keyasint,omitempty"`
	Producer Producer `cbor:"2,keyasint,omitzero"`
	// NewProducerID is a fresh ID, in case the command needs one.
	NewProducerID int64 `cbor:"3,keyasint,omitempty"`
	// CompletedNumbers lists transactions whose decision every participant has applied. They complete first.
	CompletedNumbers []uint64 `cbor:"4,keyasint,omitempty"`

	Init     *Init     `cbor:"5,keyasint,omitzero"`
	Add      *Add      `cbor:"6,keyasint,omitzero"`
	End      *End      `cbor:"7,keyasint,omitzero"`
	Abort    *Abort    `cbor:"8,keyasint,omitzero"`
	AbortAll *AbortAll `cbor:"9,keyasint,omitzero"`
	Expire   *Expire   `cbor:"10,keyasint,omitzero"`
}

// Init aborts the ongoing transaction and fences its producer. Command.Producer is zero for a new client.
type Init struct {
	Timeout time.Duration `cbor:"1,keyasint"`
	// UserName, unless empty, is the user whose share of the shard the ID counts toward.
	UserName string `cbor:"2,keyasint,omitempty"`
}

// Add begins a transaction unless one is ongoing, and adds participants. The Result.Value is its number.
type Add struct {
	PartitionIDs []identity.GroupID `cbor:"1,keyasint,omitempty"`
	// ShardIDs are those of the consumer groups whose offsets the transaction commits.
	ShardIDs []identity.GroupID `cbor:"2,keyasint,omitempty"`
	// IsImplicit selects Kafka's second protocol, in which a write adds its own participant.
	IsImplicit bool `cbor:"3,keyasint,omitempty"`
}

// End decides the ongoing transaction, or repeats the last decision.
type End struct {
	IsCommit bool `cbor:"1,keyasint,omitempty"`
	// AdvancesEpoch selects Kafka's second protocol, in which the epoch identifies the transaction. Otherwise Number does.
	AdvancesEpoch bool   `cbor:"2,keyasint,omitempty"`
	Number        uint64 `cbor:"3,keyasint,omitempty"`
}

// Abort ends the transaction with Number after its timeout, if that is still ongoing.
type Abort struct {
	Number uint64 `cbor:"1,keyasint"`
}

// AbortAll aborts every ongoing transaction, because a disaster recovery may have lost a part of it.
// It has an effect only if one of its fields exceeds that of all earlier ones.
type AbortAll struct {
	// TopicEpoch is the highest metadata.TopicEpoch of the recovered partitions.
	TopicEpoch uint64 `cbor:"1,keyasint,omitempty"`
	// HistoryCount is the number of forks and recoveries of the controller. Those may restore an old copy of the shard.
	HistoryCount uint64 `cbor:"2,keyasint,omitempty"`
}

// Expire deletes the IDs that have been idle for idRetention. Those whose last change had no time take its time.
type Expire struct{}

// ValidateID returns an error that wraps errcode.ErrInvalidArgument, or nil.
func ValidateID(id string) error {
	if len(id) == 0 || len(id) > MaxIDBytes {
		return fmt.Errorf("%w: expected a transactional ID of 1 to %d bytes, actual %d", errcode.ErrInvalidArgument, MaxIDBytes, len(id))
	}
	return nil
}

// Validate checks what does not depend on the state.
func (i *Init) Validate() error {
	if i.Timeout <= 0 || i.Timeout > MaxTimeout {
		return fmt.Errorf("%w %s: expected 1ms to %s", ErrInvalidTimeout, i.Timeout, MaxTimeout)
	}
	return nil
}
