package bench

import (
	"math"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// appendRecorder measures the outcomes of all sends. It is safe for concurrent use.
type appendRecorder struct {
	workload *workload

	mutex       sync.Mutex
	isClosed    bool // afterwards no field changes
	history     history
	endOffsets  []int64    // by partition: one more than the highest acknowledged offset
	blocks      blockIndex // nil without Config.Rereads
	failedCount int64

	latencies  histogram
	partitions []PartitionReport
	timeline   *timeline
	// throughputCount counts the acknowledgements that arrived after the warm-up,
	// whenever their records were due.
	throughputCount         int64
	lastAcknowledgementTime time.Duration
}

func newAppendRecorder(workload *workload) *appendRecorder {
	return &appendRecorder{
		workload:   workload,
		history:    newHistory(workload, "acknowledgements"),
		endOffsets: make([]int64, workload.partitionCount),
		latencies:  newHistogram(),
		partitions: newPartitionReports(workload.partitionCount),
		timeline:   newTimeline(),
	}
}

func (r *appendRecorder) addOutcome(record *kgo.Record, err error, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return
	}
	sequence := getSequence(record)
	if err != nil {
		r.failedCount++
		r.workload.violations.add(FailedSend, 1, "record %d, partition %d: %v", sequence, record.Partition, err)
		return
	}
	r.history.addRecord(record)
	r.endOffsets[record.Partition] = max(r.endOffsets[record.Partition], record.Offset+1)
	if r.blocks != nil {
		r.blocks.addRecord(record, r.workload.getDueTime(sequence))
	}
	if now >= r.workload.warmUp {
		r.throughputCount++
		r.lastAcknowledgementTime = max(r.lastAcknowledgementTime, now)
	}
	if r.workload.isMeasured(sequence) {
		r.addLatency(record.Partition, now-r.workload.getDueTime(sequence), now)
	}
}

func (r *appendRecorder) addLatency(partitionIndex int32, latency, now time.Duration) {
	r.latencies.addSample(latency)
	r.timeline.addSample(partitionIndex, latency, now-r.workload.warmUp)

	partition := &r.partitions[partitionIndex]
	partition.RecordCount++
	partition.MaxLatencyMicros = max(partition.MaxLatencyMicros, latency.Microseconds())
}

func (r *appendRecorder) countOutcomes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.recordCount + r.failedCount
}

func (r *appendRecorder) fillProgress(progress *Progress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	progress.AcknowledgedCount = r.history.recordCount
	progress.MaxAppendLatency = r.latencies.maximum
}

// close ignores later outcomes, and fails those of dueCount records that have none.
func (r *appendRecorder) close(dueCount int64) {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	if pendingCount := dueCount - r.countOutcomes(); pendingCount > 0 {
		r.workload.violations.add(FailedSend, pendingCount, "%d records were not acknowledged before the timeout", pendingCount)
	}
}

// checkEndOffsets takes offsets that were requested after close.
func (r *appendRecorder) checkEndOffsets(endOffsets []int64) {
	for partition, expected := range r.endOffsets {
		if actual := endOffsets[partition]; actual < expected {
			r.workload.violations.add(StaleEndOffset, 1,
				"partition %d: expected an end offset of at least %d, actual %d", partition, expected, actual)
		}
	}
}

// fillReport is called after close. The schedule ended at endTime.
func (r *appendRecorder) fillReport(report *Report, endTime time.Duration) {
	if elapsed := max(endTime, r.lastAcknowledgementTime) - r.workload.warmUp; elapsed > 0 {
		report.AchievedRecordsPerSecond = int64(math.Round(float64(r.throughputCount) / elapsed.Seconds()))
		report.AchievedBytesPerSecond = report.AchievedRecordsPerSecond * int64(report.ValueBytes)
	}
	report.AppendLatency = r.latencies.encode()
	report.Partitions = r.partitions
	report.WorstPartition = findWorstPartition(r.partitions)
	report.Timeline = r.timeline.finish()
	report.Check.AcknowledgedCount = r.history.recordCount
}
