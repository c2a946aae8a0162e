//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

const (
	produceVersion       = 9
	produceTimeoutMillis = 30_000
	// baseSequencePosition is that of the field in a record batch.
	baseSequencePosition = 53
	maxLatencyMicros     = 120e6
)

// producer is an idempotent producer on one connection. Its requests name the leader's partitions in turn.
type producer struct {
	connection *brokerConnection
	progress   *progress
	load       workload
	topicName  string
	producerID int64
	partitions []int32
	nextIndex  int

	// free and sent hold the maxInFlightCount requests.
	free, sent chan *sentRequest
	// Only receiveResponses uses these fields. ledgers is indexed by partition.
	ledgers   []ledger
	latencies *hdrhistogram.Histogram
}

type sentRequest struct {
	sentAt    time.Time
	sizeBytes int
	// checksums is indexed by partition.
	checksums []uint32
}

func newLatencyHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxLatencyMicros, 2) }

func newProducer(ctx context.Context, t *topic, address string, load workload, progress *progress) (p *producer, err error) {
	p = &producer{
		progress: progress, load: load, topicName: t.name, partitions: t.partitionsByLeader[address],
		free: make(chan *sentRequest, maxInFlightCount), sent: make(chan *sentRequest, maxInFlightCount),
		ledgers: make([]ledger, load.partitionCount), latencies: newLatencyHistogram(),
	}
	for range maxInFlightCount {
		p.free <- &sentRequest{checksums: make([]uint32, load.partitionCount)}
	}
	if p.producerID, err = t.createProducerID(ctx); err != nil {
		return nil, err
	}
	p.nextIndex = int(uint32(p.producerID) * 31 % uint32(len(p.partitions)))
	if load.partitionsPerConnection > 0 {
		firstIndex := mathrand.N(len(p.partitions))
		p.partitions, p.nextIndex = slices.Concat(p.partitions[firstIndex:], p.partitions)[:min(load.partitionsPerConnection, len(p.partitions))], 0
	}
	p.connection, err = dialBroker(ctx, address, t.credentials)
	return p, err
}

// buildBatch returns a batch of random values, without its sequence and checksum.
func buildBatch(producerID int64, recordCount int) []byte {
	nowMillis := time.Now().UnixMilli()
	batch := kmsg.RecordBatch{
		PartitionLeaderEpoch: -1, Magic: 2, LastOffsetDelta: int32(recordCount - 1),
		FirstTimestamp: nowMillis, MaxTimestamp: nowMillis, ProducerID: producerID, NumRecords: int32(recordCount),
	}
	for index := range recordCount {
		record := kmsg.Record{OffsetDelta: int32(index), Value: make([]byte, valueBytes)}
		rand.Read(record.Value)
		record.Length = int32(len(record.AppendTo(nil)) - 1) // a length of 0 takes one byte
		batch.Records = record.AppendTo(batch.Records)
	}
	batch.Length = int32(len(batch.AppendTo(nil)) - 12) // excludes the base offset and itself
	return batch.AppendTo(nil)
}

func setSequence(batch recordbatch.Header, sequence int32) {
	binary.BigEndian.PutUint32(batch[baseSequencePosition:], uint32(sequence))
	batch.SetChecksum(recordbatch.ComputeChecksum(batch))
}

// sendRequests returns when the run stops.
func (p *producer) sendRequests(ctx context.Context) error {
	defer close(p.sent)
	batches := make([]kmsg.ProduceRequestTopicPartition, min(p.load.batchesPerRequest, len(p.partitions)))
	template := buildBatch(p.producerID, p.load.recordsPerBatch)
	for index := range batches {
		batches[index].Records = slices.Clone(template)
	}
	request := &kmsg.ProduceRequest{
		Version: produceVersion, Acks: -1, TimeoutMillis: produceTimeoutMillis, Topics: []kmsg.ProduceRequestTopic{{Topic: p.topicName, Partitions: batches}},
	}
	nextSequences := make([]int32, p.load.partitionCount)
	for ctx.Err() == nil && !p.progress.isStopped.Load() {
		if p.load.pause > 0 {
			time.Sleep(mathrand.N(2 * p.load.pause))
		}
		next, isOpen := <-p.free
		if !isOpen {
			break
		}
		for index := range batches {
			batch, partition := &batches[index], p.partitions[p.nextIndex]
			setSequence(batch.Records, nextSequences[partition])
			batch.Partition, next.checksums[partition] = partition, recordbatch.Header(batch.Records).GetChecksum()
			nextSequences[partition] += int32(p.load.recordsPerBatch)
			p.nextIndex = (p.nextIndex + 1) % len(p.partitions)
		}
		next.sentAt, next.sizeBytes = time.Now(), len(batches)*len(template)
		p.sent <- next
		if err := p.connection.sendRequest(request); err != nil {
			return err
		}
	}
	return nil
}

// receiveResponses returns when sendRequests has returned, and every request has its response.
func (p *producer) receiveResponses() error {
	defer close(p.free)
	response := &kmsg.ProduceResponse{Version: produceVersion}
	for answered := range p.sent {
		if err := p.connection.receiveResponse(response); err != nil {
			return err
		}
		results := response.Topics[0].Partitions
		for index := range results {
			result := &results[index]
			if err := kerr.ErrorForCode(result.ErrorCode); err != nil {
				return fmt.Errorf("produce to partition %d: %w", result.Partition, err)
			}
			p.ledgers[result.Partition].addBatch(result.BaseOffset, answered.checksums[result.Partition], p.load.recordsPerBatch)
		}
		p.progress.recordRequest(len(results), answered.sizeBytes)
		if p.progress.isMeasuring.Load() {
			_ = p.latencies.RecordValue(time.Since(answered.sentAt).Microseconds()) // maxLatencyMicros exceeds the request's timeout
		}
		p.free <- answered
	}
	return nil
}
