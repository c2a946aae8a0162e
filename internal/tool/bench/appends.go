package bench

import (
	"context"

	"github.com/twmb/franz-go/pkg/kgo"
)

// Producer appends records. *kgo.Client implements it.
type Producer interface {
	// Produce calls handleOutcome once, on any goroutine, and does not use record
	// afterwards. It may block while its buffer is full, until ctx ends.
	Produce(ctx context.Context, record *kgo.Record, handleOutcome func(*kgo.Record, error))
	// Close abandons the records that have no outcome.
	Close()
}

// RunAppends is Run for a system without the Kafka protocol. producer receives the
// records of a Kafka run at the same times, with their Partition set, and is closed
// at the end. Nothing is read, so the only violation is FailedSend.
func RunAppends(ctx context.Context, config Config, producer Producer) (Report, error) {
	config.TopicCount, config.ProducerCount, config.ReaderCount, config.HasBacklogReader = 1, 1, 0, false
	err := config.Validate()
	var r *run
	if err == nil {
		r, err = newRun(&config, config.PartitionCount)
	}
	if err != nil {
		producer.Close()
		return Report{}, err
	}
	r.appends.ignoresOffsets = true
	r.startSender([]Producer{partitioningProducer{producer, newPartitioner(), config.PartitionCount}})
	return r.complete(ctx, r.warmUp, r.measure, r.finishAppends)
}

// partitioningProducer sets the partition that a Kafka client would choose.
type partitioningProducer struct {
	Producer
	partitioner    kgo.TopicPartitioner
	partitionCount int
}

func (p partitioningProducer) Produce(ctx context.Context, record *kgo.Record, handleOutcome func(*kgo.Record, error)) {
	record.Partition = int32(p.partitioner.Partition(record, p.partitionCount))
	p.Producer.Produce(ctx, record, handleOutcome)
}
