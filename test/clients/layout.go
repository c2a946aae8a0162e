package clients

import "fmt"

// topicsPerProducer is the number of topics between which one producer of a layout alternates.
const topicsPerProducer = 3

// layout assigns each record of a client to one of its producers and topics. The harness numbers
// the partitions of all topics consecutively. The zero value has one producer and one topic.
type layout struct {
	producerCount, topicCount, partitionsPerTopic int
}

func newLayout(config Config) layout {
	return layout{producerCount: config.ProducerCount, topicCount: config.TopicCount, partitionsPerTopic: config.PartitionCount}
}

// isFleet reports whether the drivers must support several producers and topics.
func (l layout) isFleet() bool { return l.producerCount > 1 || l.topicCount > 1 }

func (l layout) getProducerIndex(key int) int { return key % max(l.producerCount, 1) }

func (l layout) getTopicIndex(key int) int {
	if !l.isFleet() {
		return 0
	}
	round := key / l.producerCount % topicsPerProducer
	return (l.getProducerIndex(key) + round*l.topicCount/topicsPerProducer) % l.topicCount
}

// getWarmUpCount returns the number of records after which each producer has sent to each of its topics.
func (l layout) getWarmUpCount() int { return l.producerCount * topicsPerProducer }

func (l layout) listTopics(clientName string) []string {
	if !l.isFleet() {
		return []string{clientName}
	}
	names := make([]string, l.topicCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s.%d", clientName, index)
	}
	return names
}

// formatInput returns the line that makes a driver send the record with that key.
func (l layout) formatInput(clientName string, key int) string {
	if !l.isFleet() {
		return fmt.Sprintln(key, formatValue(key))
	}
	return fmt.Sprintf("%d %s %d %s.%d\n", key, formatValue(key), l.getProducerIndex(key), clientName, l.getTopicIndex(key))
}

// getPartitionIndex returns the harness's number for a partition of the topic of key.
func (l layout) getPartitionIndex(key, partition int) int {
	return l.getTopicIndex(key)*l.partitionsPerTopic + partition
}
