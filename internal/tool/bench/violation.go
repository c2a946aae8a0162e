package bench

import (
	"fmt"
	"maps"
	"sync"
)

// maxViolationsPerKind bounds the descriptions that a run keeps. Counts are complete.
const maxViolationsPerKind = 5

// ViolationKind classifies what fails a run.
type ViolationKind string

// The kinds of violation.
const (
	// FailedSend is a record that was due but was never acknowledged.
	FailedSend ViolationKind = "failed_send"
	// FetchError is a non-retriable error that a reader received.
	FetchError ViolationKind = "fetch_error"
	// MissingRecord is an acknowledged record that a reader did not receive.
	MissingRecord ViolationKind = "missing_record"
	// DuplicateRecord is a record that directly follows itself among its producer's records in a partition.
	DuplicateRecord ViolationKind = "duplicate_record"
	// OutOfOrderRecord is a record, or a second copy of one, that follows a later record of its producer.
	OutOfOrderRecord ViolationKind = "out_of_order_record"
	// UnknownRecord is a record of this run that was read but not acknowledged.
	UnknownRecord ViolationKind = "unknown_record"
	// CorruptRecord is a record whose key or value differs from what was sent.
	CorruptRecord ViolationKind = "corrupt_record"
	// OffsetMismatch means that an acknowledged offset does not hold its record.
	OffsetMismatch ViolationKind = "offset_mismatch"
	// OffsetGap is an offset that is not the successor of the previous one.
	OffsetGap ViolationKind = "offset_gap"
	// StaleEndOffset is an end offset that does not cover an earlier acknowledgement.
	StaleEndOffset ViolationKind = "stale_end_offset"
)

// Violation describes one reason why a run failed.
type Violation struct {
	Kind    ViolationKind `json:"kind"`
	Message string        `json:"message"`
}

// violationLog collects the violations of a run. It is safe for concurrent use.
type violationLog struct {
	mutex        sync.Mutex
	totalCount   int64
	counts       map[ViolationKind]int64
	sampleCounts map[ViolationKind]int
	samples      []Violation
}

func newViolationLog() *violationLog {
	return &violationLog{counts: map[ViolationKind]int64{}, sampleCounts: map[ViolationKind]int{}}
}

// add records count violations that share one description.
func (l *violationLog) add(kind ViolationKind, count int64, format string, arguments ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount += count
	l.counts[kind] += count
	if l.sampleCounts[kind] < maxViolationsPerKind {
		l.sampleCounts[kind]++
		l.samples = append(l.samples, Violation{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
	}
}

func (l *violationLog) getCount() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.totalCount
}

// buildReport returns a CheckReport without the counts of acknowledgements and reads.
func (l *violationLog) buildReport() CheckReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return CheckReport{
		HasPassed:       l.totalCount == 0,
		FailedSendCount: l.counts[FailedSend],
		FetchErrorCount: l.counts[FetchError],
		ViolationCounts: maps.Clone(l.counts),
		Violations:      append([]Violation{}, l.samples...),
	}
}
