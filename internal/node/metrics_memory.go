package node

import "github.com/churnlog/churnlog/internal/core/data/partition"

func (l *sampleList) addMemory(n *node, producers *partition.ProducerMemory) {
	*l = append(*l,
		newGauge("max_replicas", n.config.MaxReplicaCount, "Replicas that the memory budget allows."),
		newGauge("kafka_max_connections", n.descriptors.kafkaConnectionCount, "Kafka connections that the memory budget and the descriptors allow."),
		newGauge("producer_state_bytes", producers.UsedBytes, "Memory of the state of idempotent producers."),
		newGauge("producer_state_max_bytes", producers.MaxBytes, "Size of that state above which this node's leaders refuse new producers."),
		newCounter("producer_refusals_total", producers.RefusalCount, "Batches of new producers that were refused for lack of memory."),
	)
}
