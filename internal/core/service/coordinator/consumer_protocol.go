package coordinator

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kbin"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// ConsumerProtocolType is the protocol type of consumers, whose metadata and assignments
// have a standard format. The parsers of this file read only the fields that all versions
// of that format start with, and are safe for concurrent use.
const ConsumerProtocolType = "consumer"

// maxElementCount bounds the topics and partitions of a subscription, or of a group's assignments.
// More of them, or a name that no topic can have, make the input invalid.
const maxElementCount = 1 << 19

// minOwnedPartitionsVersion is the first version of a subscription that lists its member's partitions.
const minOwnedPartitionsVersion = 1

var errOversizedAssignment = fmt.Errorf("%w: an assignment may have %d topics and partitions, and topic names of %d bytes",
	ErrLimitExceeded, maxElementCount, metadata.MaxTopicNameBytes)

// protocolReader reads subscriptions and assignments within the limits.
type protocolReader struct {
	kbin.Reader
	version      int16
	elementCount int
	isOverLimit  bool
}

func (r *protocolReader) isValid() bool { return r.Ok() && !r.isOverLimit }

func (r *protocolReader) readElementCount() int {
	count := max(int(r.ArrayLen()), 0)
	r.elementCount += count
	r.isOverLimit = r.isOverLimit || r.elementCount > maxElementCount
	return count
}

// visitTopics calls visit after each name in the array of topics with which message starts.
func (r *protocolReader) visitTopics(message []byte, visit func(topic []byte)) (isValid bool) {
	r.Reader = kbin.Reader{Src: message}
	r.version = r.Int16()
	return r.visitTopicArray(visit)
}

func (r *protocolReader) visitTopicArray(visit func(topic []byte)) (isValid bool) {
	for topicCount := r.readElementCount(); topicCount > 0 && r.isValid(); topicCount-- {
		topic := r.Span(int(r.Int16()))
		r.isOverLimit = len(topic) > metadata.MaxTopicNameBytes
		visit(topic)
	}
	return r.isValid()
}

func (r *protocolReader) visitPartitions(visit func(partitionIndex int32)) {
	for partitionCount := r.readElementCount(); partitionCount > 0 && r.isValid(); partitionCount-- {
		visit(r.Int32())
	}
}

// newHashVisitor returns a visitor of topics that passes a hash of each of their partitions to visit.
func (r *protocolReader) newHashVisitor(visit func(hash uint64)) func(topic []byte) {
	return func(topic []byte) {
		var buffer [12]byte
		prefix := binary.BigEndian.AppendUint64(buffer[:0], xxhash.Sum64(topic))
		r.visitPartitions(func(partitionIndex int32) { visit(xxhash.Sum64(kbin.AppendInt32(prefix, partitionIndex))) })
	}
}

// ParseSubscription returns the topics in a consumer's protocol metadata.
func ParseSubscription(subscription []byte) (topics []string, isValid bool) {
	var reader protocolReader
	if !reader.visitTopics(subscription, func(topic []byte) { topics = append(topics, string(topic)) }) {
		return nil, false
	}
	return topics, true
}

// ParseAssignment returns the partitions in a consumer's assignment, which may be empty.
func ParseAssignment(assignment []byte) (partitions []TopicPartition, isValid bool) {
	var reader protocolReader
	isValid = reader.visitTopics(assignment, func(topic []byte) {
		name := string(topic)
		reader.visitPartitions(func(partitionIndex int32) { partitions = append(partitions, TopicPartition{name, partitionIndex}) })
	})
	if !isValid {
		return nil, len(assignment) == 0
	}
	return partitions, true
}

// exceedsLimits is false for malformed assignments, which are stored as opaque bytes.
func exceedsLimits(assignments []Assignment) bool {
	var reader protocolReader
	reader.hashPartitions(assignments)
	return reader.isOverLimit
}

// assignsSamePartitions reports whether proposed distributes exactly the partitions that
// the members of g have. The distribution may differ, because not every assignor is deterministic.
func (g *group) assignsSamePartitions(proposed []Assignment) bool {
	current := make([]Assignment, len(g.Members))
	for index := range g.Members {
		current[index].Data = g.Members[index].Assignment
	}
	currentHash, isCurrentValid := new(protocolReader).hashPartitions(current)
	proposedHash, isProposedValid := new(protocolReader).hashPartitions(proposed)
	return isCurrentValid && isProposedValid && currentHash == proposedHash
}

// hashPartitions returns a sum over the partitions, which does not depend on their order.
// It runs on the loop, so it takes linear time and allocates nothing.
func (r *protocolReader) hashPartitions(assignments []Assignment) (sum uint64, isValid bool) {
	addTopic := r.newHashVisitor(func(hash uint64) { sum += hash })
	for _, assignment := range assignments {
		if len(assignment.Data) > 0 && !r.visitTopics(assignment.Data, addTopic) {
			return 0, false
		}
	}
	return sum, true
}
