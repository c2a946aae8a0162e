// Package history holds what the audit's clients sent and received, and checks it against the
// manual's guarantees. It imports nothing from the product.
//
// All times are durations since the start of the run, on one monotonic clock.
package history

import (
	"fmt"
	"time"
)

// Interval contains the moment at which an operation took effect, unless its outcome is unknown.
type Interval struct{ Start, End time.Duration }

// Partition names one partition of a topic.
type Partition struct {
	Topic string
	Index int32
}

func (p Partition) String() string { return fmt.Sprintf("%s/%d", p.Topic, p.Index) }

// Outcome is what the client knows about the effect of a change.
type Outcome string

// The outcomes. A Refused change has no effect.
const (
	Succeeded Outcome = "succeeded"
	Refused   Outcome = "refused"
	Unknown   Outcome = "unknown"
)

// Append is one record that may be stored at most once.
type Append struct {
	Interval
	Partition Partition
	// Producer sent its records in the order of their IDs.
	Producer string
	// IsPipelined is set if Producer is one connection, whose order also holds for unknown outcomes.
	IsPipelined bool `json:",omitempty"`
	// MayBeOvertaken is set for a producer without idempotence, whose retry after one of History.Exits can follow its later records.
	MayBeOvertaken bool `json:",omitempty"`
	// MayChangeBroker is set if that producer refreshes its metadata, and can then overtake a batch that a former leader forwards.
	MayChangeBroker bool `json:",omitempty"`
	// Bytes is the size of the batch if that has only this record, and 0 if it is unknown.
	Bytes         int64 `json:",omitempty"`
	ID            int64
	Key           string
	IsTombstone   bool `json:",omitempty"`
	Timestamp     int64
	TransactionID int64 `json:",omitempty"`
	// InputID is the record of which the pipeline made this one.
	InputID int64 `json:",omitempty"`
	Outcome Outcome
	// Error explains an unknown outcome. No check reads it.
	Error  string `json:",omitempty"`
	Offset int64
}

// Record is a record that a reader received. ID is 0 if its content is not that of any ID.
type Record struct{ Offset, ID int64 }

// Read claims that Records are all the records from FromOffset up to, but excluding, ToOffset.
type Read struct {
	Interval
	Partition Partition
	// Reader reads each offset once, from 0. It is empty for a single Fetch.
	Reader string `json:",omitempty"`
	// Group, if set, replaces that claim: only the reads of all members together are complete.
	Group                string `json:",omitempty"`
	IsReadCommitted      bool
	FromOffset, ToOffset int64
	Records              []Record
	// BackupTime, if set, is the start of the backup whose fork was read.
	BackupTime time.Duration `json:",omitempty"`
}

// OffsetKind selects one of the offsets of a partition. None may decrease.
type OffsetKind string

// The kinds. Each consumer group commits only increasing offsets.
const (
	StartOffset     OffsetKind = "start"
	StableOffset    OffsetKind = "stable"
	EndOffset       OffsetKind = "end"
	CommittedOffset OffsetKind = "committed"
)

// Register identifies an offset. Only a CommittedOffset has a Group.
type Register struct {
	Partition Partition
	Kind      OffsetKind
	Group     string `json:",omitempty"`
}

// OffsetRead is a successful ListOffsets, OffsetFetch or Fetch.
type OffsetRead struct {
	Interval
	Register
	Offset int64
}

// OffsetWrite is a trim or an offset commit.
type OffsetWrite struct {
	OffsetRead
	Outcome Outcome
}

// TimeLookup is a successful ListOffsets by timestamp. Offset is -1 if it found no record.
type TimeLookup struct {
	Interval
	Partition         Partition
	Timestamp, Offset int64
}

// Policy is one of the sequential changes of a topic's deletion settings.
type Policy struct {
	Interval
	Topic string
	// RetentionTime is 0 without a limit.
	RetentionTime time.Duration
	// TombstoneTime is delete.retention.ms, or 0 without compaction.
	TombstoneTime time.Duration
	Outcome       Outcome
	// RetentionBytes is 0 without a limit.
	RetentionBytes int64
}

// Transaction has the Interval and Outcome of its commit. Refused means that none was requested.
type Transaction struct {
	Interval
	ID      int64
	Outcome Outcome
	// IsFenced is set if a later producer had initialized the transactional ID before Start.
	IsFenced bool `json:",omitempty"`
}

// Grant is one of the sequential changes of the permission that Subject names. Initially there is none.
type Grant struct {
	Interval
	Subject   string
	IsAllowed bool
	Outcome   Outcome
}

// Access is a request that needs the permission of Subject, and that was served or denied.
type Access struct {
	Interval
	Subject, Node string
	IsAllowed     bool
}

// Login is a refused login with a token or certificate, or a served request of its connection.
type Login struct {
	Interval
	Credential, Node string
	// Defect, if set, is why no node may accept the credential.
	Defect     string `json:",omitempty"`
	Expiry     time.Duration
	IsAccepted bool
}

// Transfer is what one connection has appended under a quota.
type Transfer struct {
	Interval
	Node                                string
	Bytes, LargestBytes, BytesPerSecond int64
}

// Ownership lasts from the response that assigns a partition until the member stops using it, or its session may have ended.
type Ownership struct {
	Interval
	Partition Partition
	Member    string
}

// History is the record of one run.
type History struct {
	Appends      []Append
	Reads        []Read
	OffsetReads  []OffsetRead
	OffsetWrites []OffsetWrite
	TimeLookups  []TimeLookup
	Policies     []Policy
	Transactions []Transaction
	Grants       []Grant
	Accesses     []Access
	Logins       []Login
	Transfers    []Transfer
	Ownerships   []Ownership
	Inputs       []Input
	Deliveries   []Delivery
	// Connected has the periods in which every node ran and reached all others.
	Connected []Interval
	// Exits has the periods in which a removed or terminated node may have closed its connections.
	Exits []Interval
	// PipelineInput, if set, is the topic all of whose records the pipeline has processed.
	PipelineInput string
}
