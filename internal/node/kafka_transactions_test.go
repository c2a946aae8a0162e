package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

// transactionFixture is a cluster of four nodes with the topic "events", each of whose partitions lacks a replica on one.
type transactionFixture struct {
	t     *testing.T
	ctx   context.Context
	nodes []*nodetest.Node
	admin *kadm.Client
	// versions selects the protocol of producers.
	versions *kversion.Versions
}

func runWithBothProtocols(t *testing.T, test func(*transactionFixture)) {
	t.Parallel()
	for name, versions := range map[string]*kversion.Versions{"first protocol": kversion.V3_7_0(), "second protocol": kversion.Stable()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &transactionFixture{t: t, ctx: nodetest.NewContext(t), nodes: nodetest.StartCluster(t, 4), versions: versions}
			f.admin = kadm.NewClient(f.newClient())
			_, err := f.admin.CreateTopic(f.ctx, 2, 3, nil, "events")
			require.NoError(t, err)
			test(f)
		})
	}
}

func (f *transactionFixture) newClient(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options,
		kgo.SeedBrokers(f.nodes[0].KafkaListenAddress), kgo.MaxVersions(f.versions), kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
	require.NoError(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

// beginTransaction sends value to both partitions.
func (f *transactionFixture) beginTransaction(producer *kgo.Client, value string) {
	require.NoError(f.t, producer.BeginTransaction())
	for partition := range int32(2) {
		require.NoError(f.t, producer.ProduceSync(f.ctx, &kgo.Record{Topic: "events", Partition: partition, Value: []byte(value)}).FirstErr())
	}
}

// requireCommitted reads partition 0 with one request to each node, in a version that a node forwards.
func (f *transactionFixture) requireCommitted(stableOffset, endOffset int64, expected ...string) {
	f.t.Helper()
	for _, node := range f.nodes {
		client, err := kgo.NewClient(kgo.SeedBrokers(node.KafkaListenAddress), kgo.MaxVersions(kversion.V2_4_0()))
		require.NoError(f.t, err)
		defer client.Close()
		request := &kmsg.FetchRequest{MaxBytes: 1 << 20, IsolationLevel: 1, SessionEpoch: -1, ReplicaID: -1, Topics: []kmsg.FetchRequestTopic{
			{Topic: "events", Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20, CurrentLeaderEpoch: -1}}},
		}}
		require.NoError(f.t, poll.WaitUntil(f.ctx, func() error { // a follower's own replica may have only a prefix
			response, err := request.RequestWith(f.ctx, client.SeedBrokers()[0])
			require.NoError(f.t, err)
			fetched := &response.Topics[0].Partitions[0]
			if fetched.ErrorCode != 0 {
				return kerr.ErrorForCode(fetched.ErrorCode)
			}
			require.Equal(f.t, []int64{stableOffset, endOffset}, []int64{fetched.LastStableOffset, fetched.HighWatermark})
			decoded, nextOffset := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{IsolationLevel: kgo.ReadCommitted()}, fetched, kgo.DefaultDecompressor(), nil)
			var actual []string
			for _, record := range decoded.Records {
				actual = append(actual, string(record.Value))
			}
			if nextOffset < stableOffset {
				return fmt.Errorf("expected records up to offset %d, actual %d", stableOffset, nextOffset)
			}
			require.Equal(f.t, expected, actual)
			return nil
		}))
	}
	committed, err := f.admin.ListCommittedOffsets(f.ctx, "events")
	require.NoError(f.t, err)
	require.Equal(f.t, stableOffset, committed["events"][0].Offset)
}

func TestReadCommittedHidesOpenAndAbortedTransactionsOnEveryNode(t *testing.T) {
	runWithBothProtocols(t, func(f *transactionFixture) {
		t, producer := f.t, f.newClient(kgo.TransactionalID("orders"))
		consumer := f.newClient(kgo.ConsumeTopics("events"), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(time.Minute))
		f.beginTransaction(producer, "aborted")
		f.requireCommitted(0, 1)
		require.NoError(t, producer.EndTransaction(f.ctx, kgo.TryAbort))
		f.beginTransaction(producer, "committed")
		f.requireCommitted(2, 3)

		described, err := f.nodes[1].NewClient().DescribeTransaction(f.ctx, "orders")
		require.NoError(t, err)
		require.Equal(t, "Ongoing", described.State)
		require.Equal(t, admin.TransactionPartition{
			Topic: "events", Partition: 1, FirstOffset: new(int64(2)), LastStableOffset: new(int64(2)), HighWatermark: new(int64(3)),
		}, described.Partitions[1])
		listed, err := f.admin.ListTransactions(f.ctx, nil, []string{"Ongoing"})
		require.NoError(t, err)
		require.Equal(t, []string{"orders"}, listed.TransactionalIDs())
		transactions, err := f.admin.DescribeTransactions(f.ctx, "orders", "absent")
		require.NoError(t, err)
		require.Equal(t, kadm.TopicsSet{"events": {0: {}, 1: {}}}, transactions["orders"].Topics)
		require.ErrorIs(t, transactions["absent"].Err, kerr.TransactionalIDNotFound)
		producers, err := f.admin.DescribeProducers(f.ctx, kadm.TopicsSet{"events": {0: {}}})
		require.NoError(t, err)
		require.EqualValues(t, 2, producers["events"].Partitions[0].ActiveProducers[listed["orders"].ProducerID].CurrentTxnStartOffset)

		require.NoError(t, producer.EndTransaction(f.ctx, kgo.TryCommit))
		f.requireCommitted(4, 4, "committed")
		for recordCount := 0; recordCount < 2; { // the marker ends its long polls
			fetches := consumer.PollFetches(f.ctx)
			require.NoError(t, fetches.Err())
			fetches.EachRecord(func(record *kgo.Record) { require.Equal(t, "committed", string(record.Value)) })
			recordCount += fetches.NumRecords()
		}
		open, err := f.nodes[2].NewClient().ListTransactions(f.ctx, false)
		require.NoError(t, err)
		require.Empty(t, open.Transactions)
	})
}

func TestSuccessorAndTimeoutFenceAProducer(t *testing.T) {
	runWithBothProtocols(t, func(f *transactionFixture) {
		t, zombie := f.t, f.newClient(kgo.TransactionalID("orders"))
		f.beginTransaction(zombie, "fenced")
		successor := f.newClient(kgo.TransactionalID("orders"), kgo.TransactionTimeout(2*time.Second))
		_, _, err := successor.ProducerID(f.ctx)
		require.NoError(t, err)
		f.requireCommitted(2, 2)
		require.ErrorIs(t, zombie.ProduceSync(f.ctx, &kgo.Record{Topic: "events"}).FirstErr(), kerr.InvalidProducerEpoch)
		f.requireCommitted(2, 2)

		require.NoError(t, successor.BeginTransaction())
		require.NoError(t, successor.ProduceSync(f.ctx, &kgo.Record{Topic: "events"}).FirstErr())
		require.NoError(t, poll.WaitUntil(f.ctx, func() error {
			if described, err := f.nodes[0].NewClient().DescribeTransaction(f.ctx, "orders"); err != nil || described.State != "CompleteAbort" {
				return fmt.Errorf("the transaction is %s: %w", described.State, err)
			}
			return nil
		}))
		require.ErrorIs(t, successor.EndTransaction(f.ctx, kgo.TryCommit), kerr.ProducerFenced)
		f.requireCommitted(4, 4)

		_, _, err = f.newClient(kgo.TransactionalID("orders"), kgo.TransactionTimeout(25*time.Hour)).ProducerID(f.ctx)
		require.ErrorIs(t, err, kerr.InvalidTransactionTimeout)
	})
}

// Flink ends a transaction in this way.
func TestEndTxnOfTheFirstProtocolFromANewConnectionNeedsARepetition(t *testing.T) {
	runWithBothProtocols(t, func(f *transactionFixture) {
		t, producer := f.t, f.newClient(kgo.TransactionalID("orders"))
		f.beginTransaction(producer, "committed")
		producerID, epoch, err := producer.ProducerID(f.ctx)
		require.NoError(t, err)
		f.versions = kversion.V3_7_0()
		broker := f.newClient().SeedBrokers()[0]
		sendEnd := func(isCommit bool) error {
			response, err := (&kmsg.EndTxnRequest{TransactionalID: "orders", ProducerID: producerID, ProducerEpoch: epoch, Commit: isCommit}).RequestWith(f.ctx, broker)
			require.NoError(t, err)
			return kerr.ErrorForCode(response.ErrorCode)
		}
		require.ErrorIs(t, sendEnd(true), kerr.ConcurrentTransactions)
		f.requireCommitted(0, 1)
		require.NoError(t, sendEnd(true))
		require.NoError(t, sendEnd(true))
		require.Error(t, sendEnd(false))
		f.requireCommitted(2, 2, "committed")
	})
}

func TestTransactionEndsAfterTheDeletionOfOneOfItsTopics(t *testing.T) {
	runWithBothProtocols(t, func(f *transactionFixture) {
		t, producer := f.t, f.newClient(kgo.TransactionalID("orders"))
		_, err := f.admin.CreateTopic(f.ctx, 1, 3, nil, "deleted")
		require.NoError(t, err)
		f.beginTransaction(producer, "committed")
		require.NoError(t, producer.ProduceSync(f.ctx, &kgo.Record{Topic: "deleted"}).FirstErr())
		_, err = f.admin.DeleteTopic(f.ctx, "deleted")
		require.NoError(t, err)
		require.NoError(t, producer.EndTransaction(f.ctx, kgo.TryCommit))
		f.requireCommitted(2, 2, "committed")
	})
}
