package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// AnomalyKind names a violated guarantee.
type AnomalyKind string

const (
	// LostWrite is an acknowledged value that the final log lacks.
	LostWrite AnomalyKind = "lost-write"
	// WrongOffset is a value that is not at its acknowledged offset.
	WrongOffset AnomalyKind = "wrong-offset"
	// Duplicate is a value at two offsets, or an offset that a reader received twice.
	Duplicate AnomalyKind = "duplicate"
	// Reordering is a write ahead of its producer's earlier one, or at an offset that
	// was already committed when the write started.
	Reordering AnomalyKind = "reordering"
	// AbortedRead is a record or high watermark that the final log does not contain, or
	// a record at or above the high watermark of its response.
	AbortedRead AnomalyKind = "aborted-read"
	// RefusedWrite is a value in the final log whose only attempt was definitely refused.
	RefusedWrite AnomalyKind = "refused-write"
	// UnknownRecord is a record that no client sent to that partition.
	UnknownRecord AnomalyKind = "unknown-record"
	// OffsetGap is an offset that a reader skipped.
	OffsetGap AnomalyKind = "offset-gap"
	// StaleRead is a high watermark below what some client knew before the read started.
	StaleRead AnomalyKind = "stale-read"
	// ClientError is an operation with OutcomeFailed.
	ClientError AnomalyKind = "client-error"
)

// Anomaly is one violation.
type Anomaly struct {
	Kind        AnomalyKind `json:"kind"`
	Partition   int32       `json:"partition"`
	Description string      `json:"description"`
}

// FindAnomalies checks a history in O(n log n). The polls of each client must be in
// delivery order.
func FindAnomalies(operations []*Operation) []Anomaly {
	byPartition := map[int32][]*Operation{}
	for _, operation := range operations {
		byPartition[operation.Partition] = append(byPartition[operation.Partition], operation)
	}
	var anomalies []Anomaly
	for _, partition := range slices.Sorted(maps.Keys(byPartition)) {
		c := checker{partition: partition, operations: byPartition[partition]}
		c.checkFinalLog()
		c.checkOperations()
		c.checkRealTimeOrder()
		c.checkCommittedOffsets()
		anomalies = append(anomalies, c.anomalies...)
	}
	return anomalies
}

// checker checks one partition.
type checker struct {
	partition  int32
	operations []*Operation
	anomalies  []Anomaly

	// checkFinalLog sets these from the final read.
	finalValues    map[int64]Value
	finalOffsets   map[Value]int64
	finalEndOffset int64
}

func (c *checker) reportAnomaly(kind AnomalyKind, format string, arguments ...any) {
	c.anomalies = append(c.anomalies, Anomaly{kind, c.partition, fmt.Sprintf(format, arguments...)})
}

// checkFinalLog traces each record of the final read to a write.
func (c *checker) checkFinalLog() {
	writes := map[Value]*Operation{}
	var records []Record
	for _, operation := range c.operations {
		if operation.IsWrite() {
			writes[operation.Value] = operation
		} else if operation.Kind == KindFinalRead {
			records = append(records, operation.Records...)
		}
	}
	c.finalValues, c.finalOffsets = map[int64]Value{}, map[Value]int64{}
	lastValues := map[string]Value{}
	for _, record := range records {
		offset, value := record.Offset, record.Value
		c.finalValues[offset], c.finalEndOffset = value, offset+1
		write := writes[value]
		if write == nil {
			c.reportAnomaly(UnknownRecord, "offset %d has value %d, which no client sent to this partition", offset, value)
			continue
		}
		if firstOffset, exists := c.finalOffsets[value]; exists {
			c.reportAnomaly(Duplicate, "%s: value %d is at offsets %d and %d", write, value, firstOffset, offset)
			continue
		}
		c.finalOffsets[value] = offset
		if write.Outcome == OutcomeRefused {
			c.reportAnomaly(RefusedWrite, "%s: value %d is at offset %d after the error %q", write, value, offset, write.Error)
		}
		if write.Kind == KindAppend {
			if lastValue := lastValues[write.Client]; value < lastValue {
				c.reportAnomaly(Reordering, "%s: value %d at offset %d follows the later value %d", write, value, offset, lastValue)
			}
			lastValues[write.Client] = value
		}
	}
}

// checkOperations compares each result with the final log.
func (c *checker) checkOperations() {
	nextOffsets := map[string]int64{}
	for _, operation := range c.operations {
		switch {
		case operation.Outcome == OutcomeFailed:
			c.reportAnomaly(ClientError, "%s: %s", operation, operation.Error)
		case operation.Outcome != OutcomeOK:
		case operation.IsWrite():
			c.checkAcknowledgement(operation)
		case operation.Kind == KindPoll || operation.Kind == KindFinalRead:
			nextOffsets[operation.Client] = c.checkRead(operation, nextOffsets[operation.Client])
		default:
			c.checkRead(operation, operation.Offset)
		}
	}
}

func (c *checker) checkAcknowledgement(write *Operation) {
	if offset, exists := c.finalOffsets[write.Value]; !exists {
		c.reportAnomaly(LostWrite, "%s: value %d, acknowledged at offset %d, is not in the final log", write, write.Value, write.Offset)
	} else if offset != write.Offset {
		c.reportAnomaly(WrongOffset, "%s: value %d, acknowledged at offset %d, is at offset %d", write, write.Value, write.Offset, offset)
	}
}

// checkRead returns the offset at which the reader continues.
func (c *checker) checkRead(read *Operation, expectedOffset int64) int64 {
	if read.HighWatermark > c.finalEndOffset {
		c.reportAnomaly(AbortedRead, "%s: high watermark %d exceeds the final end offset %d", read, read.HighWatermark, c.finalEndOffset)
	}
	for _, record := range read.Records {
		if record.Offset > expectedOffset {
			c.reportAnomaly(OffsetGap, "%s: expected offset %d, actual %d", read, expectedOffset, record.Offset)
		} else if record.Offset < expectedOffset {
			c.reportAnomaly(Duplicate, "%s: expected offset %d, actual %d", read, expectedOffset, record.Offset)
		}
		expectedOffset = record.Offset + 1
		if finalValue := c.finalValues[record.Offset]; finalValue != record.Value {
			c.reportAnomaly(AbortedRead, "%s: offset %d had value %d, and has %d in the final log", read, record.Offset, record.Value, finalValue)
		} else if record.Offset >= read.HighWatermark {
			c.reportAnomaly(AbortedRead, "%s: offset %d is not below the high watermark %d", read, record.Offset, read.HighWatermark)
		}
	}
	return expectedOffset
}

// checkRealTimeOrder completes the check of linearizability. Offsets determine the only
// possible order of the operations, so no search is needed: each one must take effect at
// or after the highest end offset that any client knew when it started.
func (c *checker) checkRealTimeOrder() {
	advances := c.listAdvances()
	for _, operation := range c.operations {
		index := sort.Search(len(advances), func(index int) bool { return advances[index].EndTime >= operation.StartTime })
		if index == 0 {
			continue
		}
		earlier := advances[index-1]
		endOffset := earlier.GetProvenEndOffset()
		switch operation.Kind {
		case KindAppend, KindProduce:
			if offset, exists := c.finalOffsets[operation.Value]; exists && offset < endOffset {
				c.reportAnomaly(Reordering, "%s: value %d is at offset %d, but %s proved the end offset %d",
					operation, operation.Value, offset, earlier, endOffset)
			}
		case KindFetch, KindListOffsets:
			if operation.Outcome == OutcomeOK && operation.HighWatermark < endOffset {
				c.reportAnomaly(StaleRead, "%s: high watermark %d, but %s proved the end offset %d",
					operation, operation.HighWatermark, earlier, endOffset)
			}
		case KindPoll, KindFinalRead: // a consumer prefetches, so the start of its request is unknown
		case KindOffsetCommit, KindOffsetFetch: // see checkCommittedOffsets
		}
	}
}

// listAdvances returns the operations that proved a higher end offset than all that
// ended before them, ordered by EndTime.
func (c *checker) listAdvances() []*Operation {
	compareEndTimes := func(a, b *Operation) int { return cmp.Compare(a.EndTime, b.EndTime) }
	var advances []*Operation
	var maxEndOffset int64
	for _, operation := range slices.SortedFunc(slices.Values(c.operations), compareEndTimes) {
		if endOffset := operation.GetProvenEndOffset(); endOffset > maxEndOffset {
			advances, maxEndOffset = append(advances, operation), endOffset
		}
	}
	return advances
}
