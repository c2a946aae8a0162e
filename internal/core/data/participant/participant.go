// Package participant is the replicated state with which a Raft group takes part in transactions: a partition
// for records, and a coordinator shard for the offsets of consumer groups.
//
// A group accepts the writes of a transaction only between Begin and End. Both name the transaction by its
// number, which increases with each transaction of a producer, so a delayed message never affects another one.
//
// The package performs no I/O and is not safe for concurrent use.
package participant

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// MaxOpenCount bounds the open transactions of a group.
	MaxOpenCount = 4096
	// An ended transaction is remembered within these limits. A Begin that arrives later opens it again,
	// and the leader of the group aborts it once the coordinator has denied it.
	maxEndedCount  = 1024
	endedRetention = 15 * time.Minute
)

// Reasons to refuse a write.
var (
	// ErrFenced marks a request with an epoch that the coordinator has superseded.
	ErrFenced = errcode.New("producer_fenced", "the producer is fenced")
	// ErrNotOpen marks a write outside its transaction.
	ErrNotOpen = errcode.New("transaction_not_open", "the transaction is not open")
	// ErrTooManyOpen marks a Begin beyond MaxOpenCount.
	ErrTooManyOpen = errcode.NewRetryable("too_many_transactions", "too many transactions are open")
)

// Transaction identifies a transaction.
type Transaction struct {
	ProducerID int64  `cbor:"1,keyasint"`
	Epoch      int16  `cbor:"2,keyasint,omitempty"`
	Number     uint64 `cbor:"3,keyasint"`
	// ShardID is the group that coordinates the transaction.
	ShardID identity.GroupID `cbor:"4,keyasint"`
}

// Marker is the decision about a transaction. Its Epoch is the lowest that the producer may use afterwards.
type Marker struct {
	Transaction `cbor:"1,keyasint"`
	IsCommit    bool `cbor:"2,keyasint,omitempty"`
}

// Entry is the last transaction of a producer in a group.
type Entry struct {
	Transaction `cbor:"1,keyasint"`
	// ChangedMillis is the cluster time of Begin or End, or statemachine.UnknownMillis.
	ChangedMillis int64 `cbor:"2,keyasint"`
	// HasRecords and FirstOffset are set by the first append of an open transaction to a partition.
	HasRecords  bool  `cbor:"3,keyasint,omitempty"`
	FirstOffset int64 `cbor:"4,keyasint,omitempty"`
}

// Table has at most one Entry per producer. Its zero value is empty.
type Table struct {
	// Open is sorted by producer ID, and Ended from the oldest on.
	Open  []Entry `cbor:"1,keyasint,omitempty"`
	Ended []Entry `cbor:"2,keyasint,omitempty"`
}

// IsEmpty reports whether t has no entry.
func (t *Table) IsEmpty() bool { return len(t.Open)+len(t.Ended) == 0 }

// Clone returns a copy that later changes of t do not affect.
func (t *Table) Clone() Table { return Table{Open: slices.Clone(t.Open), Ended: slices.Clone(t.Ended)} }

// Validate checks the order of a decoded table.
func (t *Table) Validate() error {
	for index := 1; index < len(t.Open); index++ {
		if previous, next := t.Open[index-1].ProducerID, t.Open[index].ProducerID; previous >= next {
			return fmt.Errorf("the open transaction of producer %d follows that of producer %d: %w", next, previous, codec.ErrMalformed)
		}
	}
	return nil
}

func (t *Table) searchOpen(producerID int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.Open, producerID, func(entry Entry, id int64) int { return cmp.Compare(entry.ProducerID, id) })
}

// FindOpen returns the open transaction of a producer, or nil. The result is valid until the next Begin or End.
func (t *Table) FindOpen(producerID int64) *Entry {
	if index, isFound := t.searchOpen(producerID); isFound {
		return &t.Open[index]
	}
	return nil
}

// searchEnded starts with the newest entry, which is the likeliest. It returns -1 for an unknown producer.
func (t *Table) searchEnded(producerID int64) int {
	index := len(t.Ended) - 1
	for index >= 0 && t.Ended[index].ProducerID != producerID {
		index--
	}
	return index
}

func (t *Table) findLast(producerID int64) *Entry {
	if open := t.FindOpen(producerID); open != nil {
		return open
	}
	if index := t.searchEnded(producerID); index >= 0 {
		return &t.Ended[index]
	}
	return nil
}

// CheckWrite returns the open transaction of a producer in epoch, or the reason to refuse its write.
func (t *Table) CheckWrite(producerID int64, epoch int16) (*Entry, error) {
	if open := t.FindOpen(producerID); open != nil && open.Epoch == epoch {
		return open, nil
	}
	return nil, describeRefusal(producerID, epoch, t.findLast(producerID))
}

func describeRefusal(producerID int64, epoch int16, last *Entry) error {
	if last != nil && epoch < last.Epoch {
		return fmt.Errorf("producer %d: expected epoch %d or higher, actual %d: %w", producerID, last.Epoch, epoch, ErrFenced)
	}
	return fmt.Errorf("producer %d in epoch %d: %w", producerID, epoch, ErrNotOpen)
}

// CheckBegin returns the error of Begin, and changes nothing.
func (t *Table) CheckBegin(begun Transaction) error {
	open, last := t.FindOpen(begun.ProducerID), t.findLast(begun.ProducerID)
	switch {
	case open != nil && open.Transaction == begun:
		return nil
	case last != nil && begun.Number <= last.Number:
		return describeRefusal(begun.ProducerID, begun.Epoch, last)
	case open == nil && len(t.Open) >= MaxOpenCount:
		return fmt.Errorf("%w: the limit is %d", ErrTooManyOpen, MaxOpenCount)
	default:
		return nil
	}
}

// Begin opens a transaction, unless that is open or has ended. If an earlier one of the producer is still open,
// its coordinator has lost it, and Begin passes it to abort.
func (t *Table) Begin(begun Transaction, nowMillis int64, abort func(Entry)) error {
	if err := t.CheckBegin(begun); err != nil {
		return err
	}
	added := Entry{Transaction: begun, ChangedMillis: nowMillis}
	switch index, isOpen := t.searchOpen(begun.ProducerID); {
	case !isOpen:
		t.removeEnded(t.searchEnded(begun.ProducerID))
		t.Open = slices.Insert(t.Open, index, added)
	case t.Open[index].Number < begun.Number:
		replaced := t.Open[index]
		t.Open[index] = added
		abort(replaced)
	}
	return nil
}

// End applies marker, which may be repeated or precede its Begin. If that ends an open transaction,
// End passes it to finish. An earlier one of the producer is aborted, as by Begin.
func (t *Table) End(marker Marker, nowMillis int64, finish func(ended Entry, isCommit bool)) {
	if last := t.findLast(marker.ProducerID); last != nil && marker.Number < last.Number {
		return
	}
	ended := Entry{Transaction: marker.Transaction, ChangedMillis: nowMillis}
	if index := t.searchEnded(marker.ProducerID); index >= 0 {
		ended.Epoch = max(ended.Epoch, t.Ended[index].Epoch)
		t.removeEnded(index)
	} else if len(t.Ended) >= maxEndedCount {
		t.removeEnded(0)
	}
	t.Ended = append(t.Ended, ended)
	if index, isOpen := t.searchOpen(marker.ProducerID); isOpen {
		open := t.Open[index]
		t.Open = slices.Delete(t.Open, index, index+1)
		finish(open, marker.IsCommit && open.Number == marker.Number)
	}
}

func (t *Table) removeEnded(index int) {
	if index >= 0 {
		t.Ended = slices.Delete(t.Ended, index, index+1)
	}
}

// NeedsTime reports whether AdvanceTime would change t.
func (t *Table) NeedsTime(nowMillis int64) bool {
	if len(t.Ended) == 0 {
		return false
	}
	oldestMillis := t.Ended[0].ChangedMillis
	return oldestMillis == statemachine.UnknownMillis || nowMillis-oldestMillis > endedRetention.Milliseconds()
}

// AdvanceTime forgets the ended transactions that have expired. Those without a time age from nowMillis.
func (t *Table) AdvanceTime(nowMillis int64) {
	if !t.NeedsTime(nowMillis) {
		return
	}
	for index := range t.Ended {
		if t.Ended[index].ChangedMillis == statemachine.UnknownMillis {
			t.Ended[index].ChangedMillis = nowMillis
		}
	}
	// An entry leaves up to a tenth of its retention early, so that one command of an idle group removes many.
	t.Ended = slices.Clone(slices.DeleteFunc(t.Ended, func(entry Entry) bool {
		return nowMillis-entry.ChangedMillis > endedRetention.Milliseconds()*9/10
	}))
	if t.IsEmpty() {
		*t = Table{} // frees the memory
	}
}
