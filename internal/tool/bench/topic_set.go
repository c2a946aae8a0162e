package bench

import (
	"fmt"
	"strconv"
)

// topicSet numbers the partitions of a run's topics consecutively. The recorders and reports know
// only these numbers, which equal the partition indexes if there is one topic.
type topicSet struct {
	names   []string
	indexes map[string]int
	// partitionCount is that of each topic.
	partitionCount int
}

// ListTopics returns Topic, or with a TopicCount above 1 that name with the suffixes -0, -1 and so on.
func (c *Config) ListTopics() []string { return listTopics(c.Topic, c.TopicCount) }

// DescribeTopics names the topics in a message.
func (c *Config) DescribeTopics() string { return describeTopics(c.ListTopics()) }

func listTopics(prefix string, count int) []string {
	if count <= 1 {
		return []string{prefix}
	}
	names := make([]string, count)
	for index := range names {
		names[index] = prefix + "-" + strconv.Itoa(index)
	}
	return names
}

func newTopicSet(names []string, partitionCount int) topicSet {
	set := topicSet{names: names, indexes: make(map[string]int, len(names)), partitionCount: partitionCount}
	for index, name := range names {
		set.indexes[name] = index
	}
	return set
}

func (s *topicSet) getNumber(topic string, partitionIndex int32) int32 {
	return int32(s.indexes[topic]*s.partitionCount) + partitionIndex
}

func (s *topicSet) getPartition(number int) (topic string, partitionIndex int32) {
	return s.names[number/s.partitionCount], int32(number % s.partitionCount)
}

func describeTopics(names []string) string {
	if len(names) == 1 {
		return fmt.Sprintf("topic %q", names[0])
	}
	return fmt.Sprintf("topics %q to %q", names[0], names[len(names)-1])
}

// describePartition returns the index of the partition with number and, among several topics, its topic.
func (r *Report) describePartition(number int32) string {
	if r.TopicCount <= 1 {
		return fmt.Sprintf("partition %d", number)
	}
	set := newTopicSet(listTopics(r.Topic, r.TopicCount), max(len(r.Partitions)/r.TopicCount, 1))
	topic, partitionIndex := set.getPartition(min(int(number), len(set.names)*set.partitionCount-1))
	return fmt.Sprintf("partition %d of %q", partitionIndex, topic)
}
