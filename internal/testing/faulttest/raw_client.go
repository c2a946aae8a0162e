package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/faulttest/history"
)

const (
	maxRawRequestInterval = 200 * time.Millisecond
	// rawProduceTimeout outlasts a pause, so that the answer of a deposed leader is recorded.
	rawProduceTimeout = 8 * time.Second
	// rawReadTimeout is short, so that a paused leader resumes with a read that started
	// after its successor acknowledged writes.
	rawReadTimeout = 700 * time.Millisecond
	// maxFetchLag is how far before the known end offset a Fetch starts.
	maxFetchLag            = 3
	maxFetchPartitionBytes = 4 << 10
	latestTimestamp        = -1
)

// apiVersions are the versions that a rawClient sends.
type apiVersions struct{ produce, fetch, listOffsets int16 }

// rawClientVersions has the versions that a node refuses unless it leads, and some that it forwards.
var rawClientVersions = map[string]apiVersions{
	"raw":       {produce: 11, fetch: 16, listOffsets: 6},
	"forwarded": {produce: 7, fetch: 11, listOffsets: 1},
}

// rawClient sends single attempts of one API to one node, whether or not it leads.
type rawClient struct {
	workload   *workload
	name       string
	topicID    [16]byte
	versions   apiVersions
	connection rawConnection
	// isServed has the partitions that the node has served and has not refused since.
	isServed map[int32]bool
	// pending has the operations of the current request that are not recorded yet.
	pending map[int32]history.Operation
}

func (c *rawClient) repeatRequest(ctx context.Context, sendRequest func(*rawClient) error) {
	defer c.connection.closeSocket()
	c.isServed = map[int32]bool{}
	for wakeup.Sleep(ctx, rand.N(maxRawRequestInterval)) {
		err := sendRequest(c)
		if err == nil && len(c.pending) > 0 {
			err = fmt.Errorf("%w: %d partitions are missing", errMalformedResponse, len(c.pending))
		}
		outcome := history.OutcomeUnknown
		if errors.Is(err, errNotSent) {
			outcome = history.OutcomeRefused
		} else if errors.Is(err, errMalformedResponse) {
			outcome = history.OutcomeFailed
		}
		for _, operation := range c.pending {
			c.workload.failOperation(operation, outcome, err)
		}
	}
}

// startOperations selects one random partition and all that the node served at its last answer.
func (c *rawClient) startOperations(kind history.Kind) {
	c.pending = map[int32]history.Operation{}
	partitionCount := int32(c.workload.partitionCount)
	randomPartition := rand.Int32N(partitionCount)
	for partition := range partitionCount {
		if partition == randomPartition || c.isServed[partition] {
			c.pending[partition] = c.workload.startOperation(kind, c.name, partition)
		}
	}
}

// finishOperation records the answer for one partition. It calls storeResult if errorCode is 0.
func (c *rawClient) finishOperation(partition int32, errorCode int16, storeResult func(*history.Operation) error) {
	operation := c.pending[partition]
	delete(c.pending, partition)
	c.isServed[partition] = errorCode != kerr.NotLeaderForPartition.Code
	if errorCode != 0 {
		c.workload.failOperation(operation, classifyErrorCode(&operation, errorCode), errors.New(kerr.TypedErrorForCode(errorCode).Message))
	} else if err := storeResult(&operation); err != nil {
		c.workload.failOperation(operation, history.OutcomeFailed, err)
	} else {
		c.workload.finishOperation(operation)
	}
}

// classifyErrorCode accepts only the codes that docs/kafka.md gives for an existing
// partition. Some clients pass other retriable codes on to the application.
func classifyErrorCode(operation *history.Operation, code int16) history.Outcome {
	switch {
	case code == kerr.NotLeaderForPartition.Code, operation.IsWrite() && code == kerr.NotEnoughReplicas.Code:
		return history.OutcomeRefused
	case operation.IsWrite() && code == kerr.RequestTimedOut.Code:
		return history.OutcomeUnknown
	default:
		return history.OutcomeFailed
	}
}

func (c *rawClient) sendProduce() error {
	c.startOperations(history.KindProduce)
	topic := kmsg.ProduceRequestTopic{Topic: topicName}
	for partition, operation := range c.pending {
		batch := recordbatchtest.EncodeValues(string(encodeValue(operation.Value)))
		topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: partition, Records: batch})
	}
	// acks=1 promises the same durability as acks=all.
	acks := []int16{1, -1}[rand.IntN(2)]
	request := &kmsg.ProduceRequest{Version: c.versions.produce, Acks: acks, TimeoutMillis: 3000, Topics: []kmsg.ProduceRequestTopic{topic}}
	response, err := c.connection.callAPI(request, rawProduceTimeout)
	if err != nil {
		return err
	}
	for _, topic := range response.(*kmsg.ProduceResponse).Topics {
		for _, result := range topic.Partitions {
			c.finishOperation(result.Partition, result.ErrorCode, func(operation *history.Operation) error {
				operation.Offset = result.BaseOffset
				return nil
			})
		}
	}
	return nil
}

func (c *rawClient) sendFetch() error {
	c.startOperations(history.KindFetch)
	topic := kmsg.FetchRequestTopic{Topic: topicName, TopicID: c.topicID}
	for partition, operation := range c.pending {
		// The offset is committed, so OFFSET_OUT_OF_RANGE would be a stale read.
		operation.Offset = max(c.workload.endOffsets.getOffset(partition)-rand.Int64N(maxFetchLag+1), 0)
		c.pending[partition] = operation
		requested := kmsg.NewFetchRequestTopicPartition()
		requested.Partition, requested.FetchOffset, requested.PartitionMaxBytes = partition, operation.Offset, maxFetchPartitionBytes
		topic.Partitions = append(topic.Partitions, requested)
	}
	request := kmsg.NewPtrFetchRequest()
	request.Version, request.Topics = c.versions.fetch, []kmsg.FetchRequestTopic{topic}
	request.MinBytes, request.MaxWaitMillis = rand.Int32N(2), 100 // half are long polls
	response, err := c.connection.callAPI(request, rawReadTimeout)
	if err != nil {
		return err
	}
	for _, topic := range response.(*kmsg.FetchResponse).Topics {
		for _, result := range topic.Partitions {
			c.finishOperation(result.Partition, result.ErrorCode, func(operation *history.Operation) error {
				fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: operation.Offset}, &result, kgo.DefaultDecompressor(), nil)
				operation.HighWatermark, operation.Records = result.HighWatermark, decodeRecords(fetched.Records)
				return fetched.Err
			})
		}
	}
	return nil
}

func (c *rawClient) sendListOffsets() error {
	c.startOperations(history.KindListOffsets)
	topic := kmsg.ListOffsetsRequestTopic{Topic: topicName}
	for partition := range c.pending {
		requested := kmsg.NewListOffsetsRequestTopicPartition()
		requested.Partition, requested.Timestamp = partition, latestTimestamp
		topic.Partitions = append(topic.Partitions, requested)
	}
	request := kmsg.NewPtrListOffsetsRequest()
	request.Version, request.Topics = c.versions.listOffsets, []kmsg.ListOffsetsRequestTopic{topic}
	response, err := c.connection.callAPI(request, rawReadTimeout)
	if err != nil {
		return err
	}
	for _, topic := range response.(*kmsg.ListOffsetsResponse).Topics {
		for _, result := range topic.Partitions {
			c.finishOperation(result.Partition, result.ErrorCode, func(operation *history.Operation) error {
				operation.HighWatermark = result.Offset
				return nil
			})
		}
	}
	return nil
}
