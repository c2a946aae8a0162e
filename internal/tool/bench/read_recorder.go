package bench

import (
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// readRecorder checks and measures what one reader receives. It is safe for concurrent use.
type readRecorder struct {
	workload *workload
	// readsBacklog means that the reader starts at the oldest record, where retention
	// may overtake it. It may miss whatever precedes a partition's first measured record.
	readsBacklog bool
	// isGroup means that the reader is a consumer group, whose members may repeat each other's records.
	isGroup bool
	// timeline is shared by the tailing readers, and nil in the others.
	timeline *timeline

	mutex         sync.Mutex
	cursors       []cursor // by partition
	history       history
	foreignCount  int64
	repeatedCount int64
	latencies     histogram
}

type cursor struct {
	nextOffset int64
	maySkip    bool
}

func newReadRecorder(workload *workload, name string, startOffsets []int64, readsBacklog bool) *readRecorder {
	cursors := make([]cursor, len(startOffsets))
	for partition, offset := range startOffsets {
		cursors[partition] = cursor{nextOffset: offset, maySkip: readsBacklog}
	}
	return &readRecorder{
		workload:     workload,
		readsBacklog: readsBacklog,
		cursors:      cursors,
		history:      newHistory(workload, name),
		latencies:    newHistogram(),
	}
}

func (r *readRecorder) addFetches(fetches kgo.Fetches, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fetches.EachPartition(func(partition kgo.FetchTopicPartition) {
		number := r.workload.topics.getNumber(partition.Topic, partition.Partition)
		if err := partition.Err; err != nil && !isRetriable(err) && !isRebalance(err) {
			r.workload.violations.add(FetchError, 1, "%s, partition %d: %v", r.history.name, number, err)
		}
		for _, record := range partition.Records {
			record.Partition = number
			r.addRecord(record, now)
		}
	})
}

func (r *readRecorder) addRecord(record *kgo.Record, now time.Duration) {
	position := &r.cursors[record.Partition]
	if r.isGroup && record.Offset < position.nextOffset {
		r.repeatedCount++
		return
	}
	if record.Offset < position.nextOffset || (record.Offset > position.nextOffset && !position.maySkip) {
		r.workload.violations.add(OffsetGap, 1, "%s, partition %d: expected offset %d, actual %d",
			r.history.name, record.Partition, position.nextOffset, record.Offset)
	}
	position.nextOffset = record.Offset + 1

	// A record with a damaged run ID counts as foreign here, and as missing at the end.
	if !belongsToRun(record, r.workload.runID) {
		r.foreignCount++
		return
	}
	if expected, actual := getStoredChecksum(record), computeChecksum(record); actual != expected {
		r.workload.violations.add(CorruptRecord, 1, "%s, partition %d, offset %d: expected checksum %016x, actual %016x",
			r.history.name, record.Partition, record.Offset, expected, actual)
		return
	}
	r.history.addRecord(record)
	if sequence := getSequence(record); r.workload.isMeasured(sequence) {
		position.maySkip = false
		latency := now - r.workload.getDueTime(sequence)
		r.latencies.addSample(latency)
		if r.timeline != nil {
			r.timeline.addSample(record.Partition, latency, now-r.workload.warmUp)
		}
	}
}

func (r *readRecorder) countRecords() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.recordCount
}

func (r *readRecorder) countUnreadOffsets(endOffsets []int64, includesPartition func(int) bool) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var count int64
	for partition, position := range r.cursors {
		if includesPartition(partition) {
			count += max(endOffsets[partition]-position.nextOffset, 0)
		}
	}
	return count
}

// compareWith is called after the last addFetches.
func (r *readRecorder) compareWith(acknowledged *history) {
	r.history.compareWith(acknowledged, r.readsBacklog)
}
