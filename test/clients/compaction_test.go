//go:build clients

package clients

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/testing/poll"
)

// compactedTopic has one partition, and knows the offset of the latest value of each key.
type compactedTopic struct {
	name    string
	client  Client
	offsets map[int]int
}

// writeRecords sends one batch. A negative element of keys stands for a tombstone.
func (c *compactedTopic) writeRecords(ctx context.Context, t *testing.T, producer *kgo.Client, keys ...int) {
	var records []*kgo.Record
	for _, key := range keys {
		record := &kgo.Record{Topic: c.name, Key: []byte(strconv.Itoa(max(key, -key)))}
		if key > 0 {
			record.Value = []byte(formatValue(key))
		}
		records = append(records, record)
	}
	require.NoError(t, producer.ProduceSync(ctx, records...).FirstErr())
	for index, key := range keys {
		if delete(c.offsets, -key); key > 0 {
			c.offsets[key] = int(records[index].Offset)
		}
	}
}

func (c *compactedTopic) listOffsets() []int { return slices.Sorted(maps.Values(c.offsets)) }

// waitUntilCompacted reads the topic until it has only the latest values.
func (c *compactedTopic) waitUntilCompacted(ctx context.Context, t *testing.T, options []kgo.Opt) {
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		reader, err := kgo.NewClient(append(slices.Clip(options), kgo.ConsumeTopics(c.name))...)
		require.NoError(t, err)
		defer reader.Close()
		var actual []int
		expected := c.listOffsets()
		for len(actual) < len(expected) { // a remaining tombstone is in the same response
			fetches := reader.PollFetches(ctx)
			require.NoError(t, fetches.Err())
			fetches.EachRecord(func(record *kgo.Record) { actual = append(actual, int(record.Offset)) })
		}
		if !slices.Equal(expected, actual) {
			return fmt.Errorf("topic %s: expected the offsets %v, actual %v", c.name, expected, actual)
		}
		return nil
	}))
}

// requireConsumed waits until consumer has delivered the latest value of each key, and no other record.
func (c *compactedTopic) requireConsumed(ctx context.Context, t *testing.T, consumer *driver) {
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		require.Empty(t, slices.Collect(filterEvents(failed, consumer.getEvents())), c.name)
		actual := map[int]int{}
		for event := range filterEvents(consumed, consumer.getEvents()) {
			if _, isRepeated := actual[event.key]; isRepeated && len(c.client.defects) == 0 {
				t.Fatalf("%s has consumed key %d twice", c.name, event.key)
			}
			require.Equal(t, c.offsets[event.key], event.position.offset, "%s has consumed key %d", c.name, event.key)
			actual[event.key] = event.position.offset
		}
		if len(actual) < len(c.offsets) {
			return fmt.Errorf("%s has consumed %d of %d keys; see %s", c.name, len(actual), len(c.offsets), consumer.logPath)
		}
		return nil
	}))
}

// The log starts with an empty batch, has runs of them in small segments, and has sparse batches of every codec.
func TestClientsReadCompactedTopicsAcrossRebuilds(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	config := newTestConfig(t, "")
	testbed, err := startTestbed(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	options := []kgo.Opt{kgo.SeedBrokers(testbed.cluster.ListKafkaAddresses()...)}
	var producers []*kgo.Client
	for _, codec := range []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()} {
		producer, err := kgo.NewClient(append(slices.Clip(options), kgo.ProducerBatchCompression(codec))...)
		require.NoError(t, err)
		defer producer.Close()
		producers = append(producers, producer)
	}

	var topics []*compactedTopic
	kafkaAdmin, random := kadm.NewClient(producers[0]), rand.New(rand.NewPCG(1, 2))
	for _, client := range defaultClients {
		topic := &compactedTopic{name: client.Name, client: client, offsets: map[int]int{}}
		topics = append(topics, topic)
		_, err := kafkaAdmin.CreateTopic(ctx, 1, 3, map[string]*string{
			"cleanup.policy": new("compact"), "delete.retention.ms": new("0"), "max.compaction.lag.ms": new("1000"), "segment.bytes": new("1024"),
		}, topic.name)
		require.NoError(t, err)
		codecCount := len(producers)
		if client.Name == "java" || client.Name == "kafkajs" || client.command[len(client.command)-1] == "kafka_python_driver.py" {
			codecCount = 2 // the other codecs need further packages
		}
		topic.writeRecords(ctx, t, producers[0], 1, -1)
		for batchIndex := range 30 {
			keys := make([]int, 1+random.IntN(40))
			for index := range keys {
				keys[index] = (1 + random.IntN(keyCount)) * []int{1, 1, 1, -1}[random.IntN(4)]
			}
			topic.writeRecords(ctx, t, producers[batchIndex%codecCount], keys...)
		}
		topic.writeRecords(ctx, t, producers[0], 1, -1)
		topic.writeRecords(ctx, t, producers[0], 1)
		var start kadm.Offsets
		start.AddOffset(topic.name, 0, 0, -1)
		require.NoError(t, kafkaAdmin.CommitAllOffsets(ctx, topic.name, start))
	}

	consumers := make([]*driver, len(topics))
	for index, topic := range topics {
		topic.waitUntilCompacted(ctx, t, options)
		consumers[index], err = testbed.startConsumer(ctx, topic.client, 0)
		require.NoError(t, err)
	}
	rebuilder := &run{testbed: testbed}
	for nodeIndex, node := range testbed.cluster.Nodes[:2] {
		for index, topic := range topics {
			topic.requireConsumed(ctx, t, consumers[index])
		}
		require.NoError(t, rebuilder.rebuildNode(ctx, node))
		for _, topic := range topics {
			topic.writeRecords(ctx, t, producers[0], keyCount+1+nodeIndex)
		}
	}
	for index, topic := range topics {
		topic.requireConsumed(ctx, t, consumers[index])
		require.Less(t, len(consumers[index].getEvents()), len(topic.offsets)+50, "%s has started again", topic.name)
	}
}
