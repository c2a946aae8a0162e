package coordinator

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
)

// ConsumerProtocolType is the protocol type of consumers, whose metadata and assignments
// have a standard format. The parsers of this file read only the fields that all versions
// of that format start with, and are safe for concurrent use.
const ConsumerProtocolType = "consumer"

// ParseSubscription returns the topics in a consumer's protocol metadata.
func ParseSubscription(metadata []byte) (topics []string, isValid bool) {
	reader := kbin.Reader{Src: metadata}
	reader.Int16() // version
	for topicCount := reader.ArrayLen(); topicCount > 0 && reader.Ok(); topicCount-- {
		topics = append(topics, reader.String())
	}
	return topics, reader.Ok()
}

// ParseAssignment returns the partitions in a consumer's assignment, which may be empty.
func ParseAssignment(assignment []byte) (partitions []TopicPartition, isValid bool) {
	reader := kbin.Reader{Src: assignment}
	reader.Int16() // version
	for topicCount := reader.ArrayLen(); topicCount > 0 && reader.Ok(); topicCount-- {
		topic := reader.String()
		for partitionCount := reader.ArrayLen(); partitionCount > 0 && reader.Ok(); partitionCount-- {
			partitions = append(partitions, TopicPartition{topic, reader.Int32()})
		}
	}
	if !reader.Ok() {
		return nil, len(assignment) == 0
	}
	return partitions, true
}

// assignsSamePartitions reports whether proposed distributes exactly the partitions that
// the members of g have. The distribution may differ, because not every assignor is deterministic.
func (g *group) assignsSamePartitions(proposed []Assignment) bool {
	current := make([]Assignment, len(g.Members))
	for index := range g.Members {
		current[index].Data = g.Members[index].Assignment
	}
	currentPartitions, isCurrentValid := listAssignedPartitions(current)
	proposedPartitions, isProposedValid := listAssignedPartitions(proposed)
	return isCurrentValid && isProposedValid && slices.Equal(currentPartitions, proposedPartitions)
}

func listAssignedPartitions(assignments []Assignment) (sorted []TopicPartition, isValid bool) {
	for _, assignment := range assignments {
		partitions, isValid := ParseAssignment(assignment.Data)
		if !isValid {
			return nil, false
		}
		sorted = append(sorted, partitions...)
	}
	slices.SortFunc(sorted, TopicPartition.Compare)
	return sorted, true
}
