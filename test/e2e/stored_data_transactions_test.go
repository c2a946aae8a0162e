package e2e

import (
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

const storedTransactionalID = "ledger-writer"

// newTransactionalProducer fences the previous one.
func (c storedCluster) newTransactionalProducer() *kgo.Client {
	producer, err := kgo.NewClient(append(c.Credentials.ListKafkaOptions(), kgo.SeedBrokers(c.ListKafkaAddresses()...),
		kgo.TransactionalID(storedTransactionalID), kgo.TransactionTimeout(registry.MaxTimeout), kgo.ProducerBatchCompression(kgo.NoCompression()))...)
	require.NoError(c.t, err)
	c.t.Cleanup(producer.Close)
	return producer
}

// beginTransaction appends value, and commits offset for the group "ledger".
func (c storedCluster) beginTransaction(producer *kgo.Client, value string, offset int64) {
	ctx := newTestContext(c.t)
	require.NoError(c.t, producer.BeginTransaction())
	require.NoError(c.t, producer.ProduceSync(ctx, &kgo.Record{Topic: "ledger", Value: []byte(value)}).FirstErr())
	producerID, epoch, err := producer.ProducerID(ctx)
	require.NoError(c.t, err)
	response, err := (&kmsg.TxnOffsetCommitRequest{
		TransactionalID: storedTransactionalID, Group: "ledger", ProducerID: producerID, ProducerEpoch: epoch, Generation: -1,
		Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: "ledger", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: offset}}}},
	}).RequestWith(ctx, producer)
	require.NoError(c.t, err)
	require.Zero(c.t, response.Topics[0].Partitions[0].ErrorCode)
}

// writeTransactions leaves aborted transactions in a rolled and in the active segment, a committed one, and an open one with a pending offset.
func (c storedCluster) writeTransactions() {
	_, err := c.newKafkaAdmin().CreateTopic(newTestContext(c.t), 1, 3, nil, "ledger")
	require.NoError(c.t, err)
	producer := c.newTransactionalProducer()
	for index, value := range []string{"aborted", formatStoredRecords(0, 600), "committed", "aborted"} {
		c.beginTransaction(producer, value, int64(index))
		require.NoError(c.t, producer.EndTransaction(newTestContext(c.t), value == "committed"))
	}
	c.beginTransaction(producer, "open", 9)
}

// checkTransactions accepts that the open transaction has timed out since.
func (c storedCluster) checkTransactions() {
	require.Equal(c.t, "committed\n", c.runCommand("read ledger", ""))
	require.Contains(c.t, c.runCommand("read ledger --uncommitted --start-offset 8", ""), "open\n")
	producer := c.newTransactionalProducer()
	_, _, err := producer.ProducerID(newTestContext(c.t))
	require.NoError(c.t, err)
	offsets, err := c.newKafkaAdmin().FetchOffsets(kadm.RequireStable(newTestContext(c.t)), "ledger")
	require.NoError(c.t, err)
	// A group without members loses its offsets after a week.
	if offset, exists := offsets.Lookup("ledger", 0); exists {
		require.NoError(c.t, offset.Err)
		require.EqualValues(c.t, 2, offset.At)
	}
	c.beginTransaction(producer, "later", 10)
	require.NoError(c.t, producer.EndTransaction(newTestContext(c.t), kgo.TryCommit))
	require.Equal(c.t, "committed\nlater\n", c.runCommand("read ledger", ""))
}
