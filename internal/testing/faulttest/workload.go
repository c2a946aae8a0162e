package faulttest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/faulttest/history"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	topicName = "events"
	// appendInterval is the time between two records of one franz-go producer.
	appendInterval  = 12 * time.Millisecond
	valueBytes      = 8
	maxPaddingWords = 64
)

// A second topic gets a copy of the first partitions' appends. Its segments roll and
// expire during the faults. The history has only its errors, and `verify` checks its replicas.
const (
	expiringTopicName      = "expiring"
	expiringPartitionCount = 3
	expiringRetentionTime  = 4 * time.Second
)

// clientProfiles are the franz-go settings under test. Each gets a producer and a consumer.
var clientProfiles = map[string][]kgo.Opt{
	"default": nil,
	// Produce 7 and Fetch 11, which nodes forward.
	"pinned": {kgo.MaxVersions(kversion.V2_3_0())},
	"tuned": {
		kgo.ProducerLinger(0),
		kgo.RetryBackoffFn(func(int) time.Duration { return 10 * time.Millisecond }),
		kgo.MetadataMinAge(50 * time.Millisecond),
	},
}

// workload runs all clients and records their operations.
type workload struct {
	recorder       *history.Recorder
	seedAddresses  []string
	partitionCount int

	lastValue atomic.Uint64
	// endOffsets has the highest end offset of each partition that any client has seen.
	endOffsets offsetTable

	producers        []*kgo.Client
	consumerOffsets  map[string]*offsetTable
	clients          []*kgo.Client
	stopWriters      context.CancelFunc
	writers, readers sync.WaitGroup
	pendingAppends   sync.WaitGroup
}

// offsetTable has one offset per partition, which never decreases.
type offsetTable struct {
	mutex   sync.Mutex
	offsets map[int32]int64
}

func (t *offsetTable) raiseOffset(partition int32, offset int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.offsets == nil {
		t.offsets = map[int32]int64{}
	}
	t.offsets[partition] = max(t.offsets[partition], offset)
}

func (t *offsetTable) getOffset(partition int32) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.offsets[partition]
}

// encodeValue returns value followed by padding that is a function of it.
func encodeValue(value history.Value) []byte {
	random := rand.New(rand.NewPCG(uint64(value), 0))
	encoded := binary.BigEndian.AppendUint64(nil, uint64(value))
	for range 1 + random.IntN(maxPaddingWords) {
		encoded = binary.BigEndian.AppendUint64(encoded, random.Uint64())
	}
	return encoded
}

// decodeValue returns 0 unless encoded is a result of encodeValue.
func decodeValue(encoded []byte) history.Value {
	if len(encoded) < valueBytes {
		return 0
	}
	value := history.Value(binary.BigEndian.Uint64(encoded))
	if !bytes.Equal(encoded, encodeValue(value)) {
		return 0
	}
	return value
}

// startClients starts the franz-go clients, which connect through the proxies, and the
// raw clients, which connect directly so that they reach a node in any partition.
func (w *workload) startClients(nodes []*node, topicID [16]byte) error {
	var writeCtx context.Context
	writeCtx, w.stopWriters = context.WithCancel(context.Background())
	w.consumerOffsets = map[string]*offsetTable{}
	for profile, options := range clientProfiles {
		err := errors.Join(w.startProducer(writeCtx, profile+"-producer", options), w.startConsumer(profile+"-consumer", history.KindPoll, options))
		if err != nil {
			return err
		}
	}
	for _, node := range nodes {
		for _, sendRequest := range []func(*rawClient) error{(*rawClient).sendProduce, (*rawClient).sendFetch, (*rawClient).sendListOffsets} {
			for profile, versions := range rawClientVersions {
				client := &rawClient{
					workload: w, name: profile + "-" + node.Name, topicID: topicID, versions: versions,
					connection: rawConnection{address: node.KafkaAddress},
				}
				w.writers.Go(func() { client.repeatRequest(writeCtx, sendRequest) })
			}
		}
	}
	return w.startOffsetClients(writeCtx, nodes)
}

func (w *workload) newClient(profileOptions []kgo.Opt, options ...kgo.Opt) (*kgo.Client, error) {
	options = append(options, kgo.SeedBrokers(w.seedAddresses...))
	client, err := kgo.NewClient(append(options, profileOptions...)...)
	if err == nil {
		w.clients = append(w.clients, client)
	}
	return client, err
}

func (w *workload) startOperation(kind history.Kind, client string, partition int32) history.Operation {
	operation := history.Operation{Kind: kind, Client: client, Partition: partition, StartTime: w.recorder.GetTime(), Outcome: history.OutcomeOK}
	if operation.IsWrite() {
		operation.Value = history.Value(w.lastValue.Add(1))
	}
	return operation
}

func (w *workload) finishOperation(operation history.Operation) {
	w.recorder.RecordOperation(operation)
	w.endOffsets.raiseOffset(operation.Partition, operation.GetProvenEndOffset())
}

func (w *workload) failOperation(operation history.Operation, outcome history.Outcome, err error) {
	operation.Outcome, operation.Error = outcome, err.Error()
	w.finishOperation(operation)
}

// startProducer starts an idempotent producer. It retries without limit, so every error is a violation.
func (w *workload) startProducer(ctx context.Context, name string, options []kgo.Opt) error {
	// By default franz-go continues silently under a new epoch after a sequence error.
	client, err := w.newClient(options, kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.StopProducerOnDataLossDetected())
	if err != nil {
		return err
	}
	w.producers = append(w.producers, client)
	w.writers.Go(func() {
		for wakeup.Sleep(ctx, appendInterval) {
			operation := w.startOperation(history.KindAppend, name, rand.Int32N(int32(w.partitionCount)))
			w.appendRecord(client, topicName, operation)
			if operation.Partition < expiringPartitionCount {
				w.appendRecord(client, expiringTopicName, operation)
			}
		}
	})
	return nil
}

func (w *workload) appendRecord(client *kgo.Client, topic string, operation history.Operation) {
	record := &kgo.Record{Topic: topic, Partition: operation.Partition, Value: encodeValue(operation.Value)}
	w.pendingAppends.Add(1)
	client.TryProduce(context.Background(), record, func(record *kgo.Record, err error) {
		defer w.pendingAppends.Done()
		if err != nil {
			w.failOperation(operation, history.OutcomeFailed, fmt.Errorf("topic %q: %w", topic, err))
		} else if topic == topicName {
			operation.Offset = record.Offset
			w.finishOperation(operation)
		}
	})
}

// startConsumer reads every partition from offset 0 until closeClients.
func (w *workload) startConsumer(name string, kind history.Kind, options []kgo.Opt) error {
	startOffsets := map[int32]kgo.Offset{}
	for partition := range int32(w.partitionCount) {
		startOffsets[partition] = kgo.NoResetOffset().At(0)
	}
	// By default franz-go resets its position silently after OFFSET_OUT_OF_RANGE.
	client, err := w.newClient(options, kgo.ConsumeResetOffset(kgo.NoResetOffset()),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topicName: startOffsets}))
	if err != nil {
		return err
	}
	nextOffsets := new(offsetTable)
	w.consumerOffsets[name] = nextOffsets
	recordDelivery := func(fetched kgo.FetchTopicPartition) {
		operation := w.startOperation(kind, name, fetched.Partition)
		if fetched.Err != nil {
			w.failOperation(operation, history.OutcomeFailed, fetched.Err)
		}
		if len(fetched.Records) > 0 {
			operation.HighWatermark, operation.Records = fetched.HighWatermark, decodeRecords(fetched.Records)
			w.finishOperation(operation)
			nextOffsets.raiseOffset(fetched.Partition, fetched.Records[len(fetched.Records)-1].Offset+1)
		}
	}
	w.readers.Go(func() {
		for {
			fetches := client.PollFetches(context.Background())
			if fetches.IsClientClosed() {
				return
			}
			fetches.EachPartition(recordDelivery)
		}
	})
	return nil
}

func decodeRecords(records []*kgo.Record) []history.Record {
	decoded := make([]history.Record, len(records))
	for index, record := range records {
		decoded[index] = history.Record{Offset: record.Offset, Value: decodeValue(record.Value)}
	}
	return decoded
}

// finishWrites stops the producers and raw clients, and waits for all their results.
func (w *workload) finishWrites(ctx context.Context) error {
	w.stopWriters()
	w.writers.Wait()
	for _, producer := range w.producers {
		if err := producer.Flush(ctx); err != nil {
			return fmt.Errorf("wait for %d unacknowledged records: %w", producer.BufferedProduceRecords(), err)
		}
	}
	return nil
}

// readFinalLog starts a new consumer, and waits until it and the tailing consumers have
// received every record that any client knows of.
func (w *workload) readFinalLog(ctx context.Context) error {
	if err := w.startConsumer("final-consumer", history.KindFinalRead, clientProfiles["tuned"]); err != nil {
		return err
	}
	return poll.WaitUntil(ctx, func() error {
		for name, nextOffsets := range w.consumerOffsets {
			for partition := range int32(w.partitionCount) {
				if expected, actual := w.endOffsets.getOffset(partition), nextOffsets.getOffset(partition); actual < expected {
					return fmt.Errorf("%s is at offset %d of partition %d, expected %d", name, actual, partition, expected)
				}
			}
		}
		return nil
	})
}

// closeClients returns once nothing more is recorded.
func (w *workload) closeClients() {
	w.stopWriters()
	w.writers.Wait()
	for _, client := range w.clients {
		client.Close()
	}
	w.readers.Wait()
	w.pendingAppends.Wait()
}
