package faulttest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/deletion"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	maxTopicChangeInterval   = 4 * time.Second
	changingRetentionTime    = time.Second
	maxChangedPartitionCount = 4
	// topicRequestTimeout is below maxFaultDuration, so that a paused node resumes with abandoned requests.
	topicRequestTimeout = time.Second
	// maxAbandonDelay is so short that a node without a fault is still executing the request.
	maxAbandonDelay = 20 * time.Millisecond
)

// topicClient is the only client of one topic. It makes one change at a time, and requires
// that the topic loses only the records that its changes permit.
type topicClient struct {
	run    *run
	name   string
	random *rand.Rand
	logger *slog.Logger

	mayHaveRetentionLimit bool
	partitions            []changedPartition // empty before the first creation
}

type changedPartition struct {
	deletions deletion.Permission
	// endOffset follows the last acknowledged record.
	endOffset int64
}

type adminCall func(context.Context, *admin.Client) error

func (r *run) newTopicClients() []*topicClient {
	clients := make([]*topicClient, r.config.ChangingTopicCount)
	for index := range clients {
		name := fmt.Sprintf("changing-%d", index)
		clients[index] = &topicClient{run: r, name: name, random: rand.New(rand.NewPCG(r.config.Seed, uint64(index))), logger: r.logger.With("topic", name)}
	}
	return clients
}

// runTopicClients runs action for all clients concurrently, until the first error.
func (r *run) runTopicClients(ctx context.Context, action func(*topicClient, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, client := range r.topicClients {
		group.Go(func() error {
			if err := action(client, ctx); err != nil {
				return fmt.Errorf("topic %q: %w", client.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// changeTopic starts changes for roundDuration.
func (c *topicClient) changeTopic(ctx context.Context) error {
	changes := []func(context.Context) error{c.toggleRetention, c.toggleRetention, c.toggleRetention, c.addPartition, c.trimPartition, c.recreateTopic}
	for endTime := time.Now().Add(roundDuration); time.Now().Before(endTime); {
		change := changes[c.random.IntN(len(changes))]
		if len(c.partitions) == 0 {
			change = c.createTopic
		}
		// The check comes first, because the change may permit a loss that has already happened.
		if err := runSequence(ctx, c.checkStartOffsets, change, c.appendRecords); err != nil {
			return err
		}
		if !wakeup.Sleep(ctx, time.Duration(c.random.Int64N(int64(maxTopicChangeInterval)))) {
			return ctx.Err()
		}
	}
	return nil
}

func runSequence(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *topicClient) chooseNode() *node {
	return c.run.testbed.nodes[c.random.IntN(len(c.run.testbed.nodes))]
}

// attemptCall sends call to one node. It abandons a third of the attempts within maxAbandonDelay.
func (c *topicClient) attemptCall(ctx context.Context, call adminCall) error {
	timeout := topicRequestTimeout
	if c.random.IntN(3) == 0 {
		timeout = time.Duration(c.random.Int64N(int64(maxAbandonDelay)))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Unlike a deadline, a cancellation cannot be announced to the node.
	defer time.AfterFunc(timeout, cancel).Stop()
	client := admin.NewClient(admin.ClientConfig{Addresses: []string{c.chooseNode().AdminAddress}})
	defer client.Close()
	err := call(ctx, client)
	if err != nil && ctx.Err() != nil {
		c.run.countFault("abandoned-request")
	}
	return err
}

func (c *topicClient) repeatCall(ctx context.Context, call adminCall) error {
	return poll.WaitUntil(ctx, func() error { return c.attemptCall(ctx, call) })
}

func (c *topicClient) recordChange(name string, attributes ...any) {
	c.logger.Info(name, attributes...)
	c.run.countFault(name)
}

func (c *topicClient) createTopic(ctx context.Context) error {
	c.recordChange("create-topic")
	c.partitions, c.mayHaveRetentionLimit = make([]changedPartition, maxChangedPartitionCount/2), false
	request := admin.CreateTopicRequest{
		Name: c.name, TopicID: fmt.Sprintf("%016x%016x", c.random.Uint64(), c.random.Uint64()), PartitionCount: len(c.partitions),
		TopicSettings: admin.TopicSettings{ReplicaCount: &c.run.config.ReplicaCount},
	}
	return c.repeatCall(ctx, func(ctx context.Context, client *admin.Client) error {
		_, err := client.CreateTopic(ctx, request)
		return err
	})
}

func (c *topicClient) recreateTopic(ctx context.Context) error {
	return runSequence(ctx, c.deleteTopic, c.createTopic)
}

func (c *topicClient) deleteTopic(ctx context.Context) error {
	c.recordChange("delete-topic")
	return c.repeatCall(ctx, func(ctx context.Context, client *admin.Client) error {
		list, err := client.ListTopics(ctx)
		if err == nil && slices.ContainsFunc(list.Topics, func(topic admin.Topic) bool { return topic.Name == c.name }) {
			_, err = client.DeleteTopic(ctx, c.name)
		}
		return err
	})
}

func (c *topicClient) addPartition(ctx context.Context) error {
	if len(c.partitions) == maxChangedPartitionCount {
		return nil
	}
	c.recordChange("add-partition")
	c.partitions = append(c.partitions, changedPartition{})
	if c.mayHaveRetentionLimit {
		c.permitRetention()
	}
	return c.repeatCall(ctx, c.newAlteration(admin.AlterTopicRequest{PartitionCount: new(len(c.partitions))}))
}

func (c *topicClient) newAlteration(request admin.AlterTopicRequest) adminCall {
	return func(ctx context.Context, client *admin.Client) error {
		_, err := client.AlterTopic(ctx, c.name, request)
		return err
	}
}

func (c *topicClient) newRetentionChange(retentionMillis int64) adminCall {
	return c.newAlteration(admin.AlterTopicRequest{TopicSettings: admin.TopicSettings{RetentionMillis: &retentionMillis}})
}

func (c *topicClient) permitRetention() {
	c.mayHaveRetentionLimit = true
	for index := range c.partitions {
		c.partitions[index].deletions.SetRetentionLimit()
	}
}

// toggleRetention makes one attempt to set a limit, or removes the limit for certain.
func (c *topicClient) toggleRetention(ctx context.Context) error {
	if !c.mayHaveRetentionLimit {
		c.permitRetention()
		c.recordChange("set-retention", "error", c.attemptCall(ctx, c.newRetentionChange(changingRetentionTime.Milliseconds())))
		return nil
	}
	if err := c.repeatCall(ctx, c.newRetentionChange(0)); err != nil {
		return err
	}
	c.recordChange("remove-retention")
	// Abandoned appends make the end offsets unknown until the next acknowledgement.
	if err := c.appendRecords(ctx); err != nil {
		return err
	}
	c.mayHaveRetentionLimit = false
	for index := range c.partitions {
		c.partitions[index].deletions.RemoveRetentionLimit(c.partitions[index].endOffset - 1)
	}
	return nil
}

// trimPartition makes one attempt.
func (c *topicClient) trimPartition(ctx context.Context) error {
	index := c.random.IntN(len(c.partitions))
	offset := c.random.Int64N(c.partitions[index].endOffset + 1)
	c.partitions[index].deletions.PermitTrim(offset)
	err := c.attemptCall(ctx, func(ctx context.Context, client *admin.Client) error {
		_, err := client.TrimTopic(ctx, c.name, int32(index), offset)
		return err
	})
	c.recordChange("trim-partition", "partition", index, "offset", offset, "error", err)
	return nil
}

// checkStartOffsets reads each start offset through the partition's log, with a trim that deletes nothing.
func (c *topicClient) checkStartOffsets(ctx context.Context) error {
	for index := range c.partitions {
		var result admin.TrimResult
		err := c.repeatCall(ctx, func(ctx context.Context, client *admin.Client) (err error) {
			result, err = client.TrimTopic(ctx, c.name, int32(index), 0)
			return err
		})
		if err == nil {
			err = c.partitions[index].deletions.CheckStartOffset(result.LogStartOffset)
		}
		if err != nil {
			return fmt.Errorf("check the start offset of partition %d: %w", index, err)
		}
	}
	return nil
}

// appendRecords appends a record to each partition, and requires it to follow all acknowledged ones.
func (c *topicClient) appendRecords(ctx context.Context) error {
	for index := range c.partitions {
		var offset int64
		err := poll.WaitUntil(ctx, func() (err error) {
			offset, err = c.attemptAppend(int32(index))
			return err
		})
		if err != nil {
			return fmt.Errorf("append to partition %d: %w", index, err)
		}
		if expected := c.partitions[index].endOffset; offset < expected {
			return fmt.Errorf("append to partition %d: expected offset %d or higher, actual %d", index, expected, offset)
		}
		c.partitions[index].endOffset = offset + 1
	}
	return nil
}

func (c *topicClient) attemptAppend(partition int32) (offset int64, err error) {
	connection := rawConnection{address: c.chooseNode().KafkaAddress}
	defer connection.closeSocket()
	topic := kmsg.ProduceRequestTopic{
		Topic: c.name, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: partition, Records: recordbatchtest.EncodeValues(c.name)}},
	}
	response, err := connection.callAPI(&kmsg.ProduceRequest{
		Version: rawClientVersions["forwarded"].produce, Acks: -1, TimeoutMillis: int32(rawProduceTimeout.Milliseconds()),
		Topics: []kmsg.ProduceRequestTopic{topic},
	}, topicRequestTimeout)
	if err != nil {
		return 0, err
	}
	topics := response.(*kmsg.ProduceResponse).Topics
	if len(topics) != 1 || len(topics[0].Partitions) != 1 {
		return 0, fmt.Errorf("%w: expected one partition, actual %+v", errMalformedResponse, topics)
	}
	return topics[0].Partitions[0].BaseOffset, kerr.ErrorForCode(topics[0].Partitions[0].ErrorCode)
}
