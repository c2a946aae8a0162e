package bench

import (
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
)

// workload is what all parts of a run share. Its fields are immutable.
type workload struct {
	schedule
	runID  uint64
	topics topicSet
	// partitionCount is that of all topics.
	partitionCount    int
	topicsPerProducer int
	producerCount     int
	violations        *violationLog
	share             Share
	// The share has the topics of this range, and only some partitions of each if dividesPartitions holds.
	startTopicIndex, endTopicIndex int
	dividesPartitions              bool
	// isKeyExcluded marks, by index, the keys of other shares. It is nil in a whole run.
	isKeyExcluded []bool
}

func (w *workload) getProducerIndex(sequence int64) int {
	return int(sequence % int64(w.producerCount))
}

// listTopics returns the topics of the share.
func (w *workload) listTopics() []string { return w.topics.names[w.startTopicIndex:w.endTopicIndex] }

// selectTopic gives each producer consecutive topics, and each key one of those.
func (w *workload) selectTopic(sequence int64, keyIndex uint64) string {
	names, firstIndex := w.listTopics(), 0
	if w.topicsPerProducer < len(names) {
		firstIndex = w.getProducerIndex(sequence) * w.topicsPerProducer
	}
	return names[(firstIndex+int(keyIndex)%w.topicsPerProducer)%len(names)]
}

// includesPartition reports whether the partition with that number of topicSet belongs to the share.
func (w *workload) includesPartition(number int) bool {
	if w.dividesPartitions {
		return w.share.includesPartition(number % w.topics.partitionCount)
	}
	topicIndex := number / w.topics.partitionCount
	return topicIndex >= w.startTopicIndex && topicIndex < w.endTopicIndex
}

// history is a digest of the records that were acknowledged, or that one reader
// received. Its size is independent of their number.
//
// It checks the order within each stream as records arrive. Two histories that
// pass this check and have equal digests hold the same bytes at the same offsets,
// except with probability 2^-64 per stream.
type history struct {
	workload    *workload
	name        string
	recordCount int64
	// streams is indexed by partition, then producer. Most producers write to few of many partitions.
	streams []map[int]*stream
}

// stream covers the records of one producer in one partition.
type stream struct {
	// nextSequence and nextOffset are lower bounds for the next record.
	nextSequence, nextOffset int64
	all, measured            digest
}

// digest identifies a set of records and their offsets.
type digest struct {
	recordCount int64
	hashSum     uint64
}

func (d *digest) addHash(hash uint64) {
	d.recordCount++
	d.hashSum += hash
}

func (d *digest) addDigest(other digest) {
	d.recordCount += other.recordCount
	d.hashSum += other.hashSum
}

func hashRecord(record *kgo.Record) uint64 {
	return hashPair(getStoredChecksum(record), uint64(record.Offset))
}

func newHistory(workload *workload, name string) history {
	return history{workload: workload, name: name, streams: make([]map[int]*stream, workload.partitionCount)}
}

// streamKey identifies a stream of a history.
type streamKey struct{ partition, producerIndex int }

// getStream adds an empty stream if key has none.
func (h *history) getStream(key streamKey) *stream {
	current := h.streams[key.partition][key.producerIndex]
	if current == nil {
		if current = new(stream); h.streams[key.partition] == nil {
			h.streams[key.partition] = map[int]*stream{}
		}
		h.streams[key.partition][key.producerIndex] = current
	}
	return current
}

// addRecord takes an intact record of this run.
func (h *history) addRecord(record *kgo.Record) {
	sequence := getSequence(record)
	key := streamKey{int(record.Partition), h.workload.getProducerIndex(sequence)}
	current := h.getStream(key)
	if sequence == current.nextSequence-1 {
		h.addViolation(DuplicateRecord, key, "record %d is at offsets %d and %d",
			sequence, current.nextOffset-1, record.Offset)
		return
	}
	if sequence < current.nextSequence || record.Offset < current.nextOffset {
		h.addViolation(OutOfOrderRecord, key, "record %d at offset %d follows record %d at offset %d",
			sequence, record.Offset, current.nextSequence-1, current.nextOffset-1)
	}
	current.nextSequence, current.nextOffset = sequence+1, record.Offset+1

	h.recordCount++
	hash := hashRecord(record)
	current.all.addHash(hash)
	if h.workload.isMeasured(sequence) {
		current.measured.addHash(hash)
	}
}

// compareWith adds a violation for each stream in which h, a reader's history, differs from acknowledged.
func (h *history) compareWith(acknowledged *history, ignoresWarmUp bool) {
	for partition := range h.streams {
		producerIndexes := slices.AppendSeq(slices.Collect(maps.Keys(h.streams[partition])), maps.Keys(acknowledged.streams[partition]))
		slices.Sort(producerIndexes)
		for _, producerIndex := range slices.Compact(producerIndexes) {
			key := streamKey{partition, producerIndex}
			expected, actual := acknowledged.getStream(key).all, h.getStream(key).all
			if ignoresWarmUp {
				expected, actual = acknowledged.getStream(key).measured, h.getStream(key).measured
			}
			h.compareDigests(h.describeStream(key), expected, actual)
		}
	}
}

// comparePartition adds a violation if the records of all producers in partition differ from expected.
func (h *history) comparePartition(partition int, expected digest) {
	var actual digest
	for _, stream := range h.streams[partition] {
		actual.addDigest(stream.all)
	}
	h.compareDigests(fmt.Sprintf("%s, partition %d", h.name, partition), expected, actual)
}

func (h *history) compareDigests(subject string, expected, actual digest) {
	const countFormat = "%s: %d records were acknowledged, %d were read"
	violations := h.workload.violations
	switch excess := actual.recordCount - expected.recordCount; {
	case excess < 0:
		violations.add(MissingRecord, -excess, countFormat, subject, expected.recordCount, actual.recordCount)
	case excess > 0:
		violations.add(UnknownRecord, excess, countFormat, subject, expected.recordCount, actual.recordCount)
	case actual != expected:
		violations.add(OffsetMismatch, 1, "%s: not all of %d records are at their acknowledged offsets", subject, actual.recordCount)
	}
}

func (h *history) addViolation(kind ViolationKind, key streamKey, format string, arguments ...any) {
	h.workload.violations.add(kind, 1, "%s: %s", h.describeStream(key), fmt.Sprintf(format, arguments...))
}

func (h *history) describeStream(key streamKey) string {
	return fmt.Sprintf("%s, partition %d, producer %d", h.name, key.partition, key.producerIndex)
}
