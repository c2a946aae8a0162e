package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/faulttest/history"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

// maxConsumerGroupCount is small, so that the operations on one group overlap. Each of
// the first partitions has a group of its own.
const maxConsumerGroupCount = 4

// offsetConnection is how an offsetClient reaches the cluster.
type offsetConnection interface {
	callAPI(request kmsg.Request, timeout time.Duration) (kmsg.Response, error)
	closeSocket()
}

// offsetClient commits and fetches offsets, and records each call as one operation.
type offsetClient struct {
	workload      *workload
	name          string
	connection    offsetConnection
	commitTimeout time.Duration
}

// newOffsetClient returns a client that sends single attempts to node.
func (w *workload) newOffsetClient(node *node) *offsetClient {
	return &offsetClient{workload: w, name: "raw-" + node.Name, connection: &rawConnection{address: node.KafkaAddress}, commitTimeout: rawProduceTimeout}
}

func (w *workload) countConsumerGroups() int32 {
	return int32(min(w.partitionCount, maxConsumerGroupCount))
}

func formatGroupName(partition int32) string { return fmt.Sprint("consumers-", partition) }

func (w *workload) startOffsetClients(ctx context.Context, nodes []*node) error {
	// The first FindCoordinator creates the shards.
	connection := rawConnection{address: nodes[0].KafkaAddress}
	defer connection.closeSocket()
	if _, err := connection.callAPI(&kmsg.FindCoordinatorRequest{Version: 3}, convergenceTimeout); err != nil {
		return err
	}
	for _, node := range nodes {
		for _, sendRequest := range []func(*offsetClient, int32) error{(*offsetClient).commitOffset, (*offsetClient).fetchOffset} {
			w.writers.Go(func() {
				client := w.newOffsetClient(node)
				defer client.connection.closeSocket()
				for wakeup.Sleep(ctx, rand.N(maxRawRequestInterval)) {
					_ = sendRequest(client, rand.Int32N(w.countConsumerGroups())) // the history has the error
				}
			})
		}
	}
	return w.startSequentialCommitters(ctx, nodes)
}

// fetchFinalOffsets ends the history with a fetch of each offset, which shows a lost commit.
func (w *workload) fetchFinalOffsets(ctx context.Context, node *node) error {
	client := w.newOffsetClient(node)
	defer client.connection.closeSocket()
	for partition := range w.countConsumerGroups() {
		if err := poll.WaitUntil(ctx, func() error { return client.fetchOffset(partition) }); err != nil {
			return fmt.Errorf("fetch the final offset of %s: %w", formatGroupName(partition), err)
		}
	}
	return nil
}

func (c *offsetClient) commitOffset(partition int32) error {
	operation := c.workload.startOperation(history.KindOffsetCommit, c.name, partition)
	operation.Value = history.Value(c.workload.lastValue.Add(1))
	request := &kmsg.OffsetCommitRequest{Version: 8, Group: formatGroupName(partition), Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: topicName, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition, Offset: int64(operation.Value)}}},
	}}
	response, err := c.connection.callAPI(request, c.commitTimeout)
	if err != nil {
		return c.recordOutcome(operation, err)
	}
	topics := response.(*kmsg.OffsetCommitResponse).Topics
	if len(topics) != 1 || len(topics[0].Partitions) != 1 {
		return c.recordOutcome(operation, errMalformedResponse)
	}
	return c.recordOutcome(operation, kerr.ErrorForCode(topics[0].Partitions[0].ErrorCode))
}

func (c *offsetClient) fetchOffset(partition int32) error {
	operation := c.workload.startOperation(history.KindOffsetFetch, c.name, partition)
	request := &kmsg.OffsetFetchRequest{
		Version: 7, Group: formatGroupName(partition), Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topicName, Partitions: []int32{partition}}},
	}
	response, err := c.connection.callAPI(request, rawReadTimeout)
	if err != nil {
		return c.recordOutcome(operation, err)
	}
	topics := response.(*kmsg.OffsetFetchResponse).Topics
	if len(topics) != 1 || len(topics[0].Partitions) != 1 {
		return c.recordOutcome(operation, errMalformedResponse)
	}
	operation.Value = history.Value(max(topics[0].Partitions[0].Offset, 0))
	return c.recordOutcome(operation, kerr.ErrorForCode(topics[0].Partitions[0].ErrorCode))
}

// recordOutcome returns err. NOT_COORDINATOR is the only code that a fault justifies, and
// it leaves the outcome open.
func (c *offsetClient) recordOutcome(operation history.Operation, err error) error {
	switch _, isErrorCode := errors.AsType[*kerr.Error](err); {
	case err == nil:
		c.workload.finishOperation(operation)
	case errors.Is(err, errNotSent):
		c.workload.failOperation(operation, history.OutcomeRefused, err)
	case errors.Is(err, errMalformedResponse), isErrorCode && !errors.Is(err, kerr.NotCoordinator):
		c.workload.failOperation(operation, history.OutcomeFailed, err)
	default:
		c.workload.failOperation(operation, history.OutcomeUnknown, err)
	}
	return err
}
