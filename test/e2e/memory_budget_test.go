//go:build linux

package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

func TestMemoryBudgetRefusesTopicsAndNewProducersAndLosesNoRecord(t *testing.T) {
	t.Parallel()
	const topicName, partitionCount, maxProducerCount = "events", 500, 2000
	ctx := newTestContext(t)
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: t.TempDir(), NodeCount: 1, ServeArguments: []string{"--memory", "128MiB"}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, cluster.Start(ctx))
	operator := cluster.NewAdminClient()
	defer operator.Close()
	_, err = operator.CreateTopic(ctx, admin.CreateTopicRequest{Name: topicName, PartitionCount: partitionCount})
	require.NoError(t, err)

	newClient := func(options ...kgo.Opt) *kgo.Client {
		client, err := kgo.NewClient(append(options, kgo.SeedBrokers(cluster.ListKafkaAddresses()...), kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		return client
	}
	expectedEnds := make([]int64, partitionCount)
	appendToAll := func(client *kgo.Client) error {
		records := make([]*kgo.Record, partitionCount)
		for index := range records {
			records[index] = &kgo.Record{Topic: topicName, Partition: int32(index)}
		}
		results := client.ProduceSync(ctx, records...)
		for _, result := range slices.DeleteFunc(slices.Clone(results), func(result kgo.ProduceResult) bool { return result.Err != nil }) {
			expectedEnds[result.Record.Partition]++
		}
		return results.FirstErr()
	}
	established := newClient(kgo.RecordRetries(0))
	require.NoError(t, appendToAll(established))

	refusal, err := kadm.NewClient(established).CreateTopic(ctx, 5000, 1, nil, "large")
	require.ErrorIs(t, err, kerr.PolicyViolation)
	require.Contains(t, refusal.ErrMessage, "too little memory")

	var appendErr error
	for producerCount := 0; appendErr == nil; producerCount++ {
		require.Less(t, producerCount, maxProducerCount, "no producer was refused")
		client := newClient(kgo.RecordRetries(0))
		appendErr = appendToAll(client)
		client.Close()
	}
	require.ErrorIs(t, appendErr, kerr.NotEnoughReplicas)
	require.NoError(t, appendToAll(established), "a known producer needs no memory")
	require.NoError(t, appendToAll(newClient()), "a default client retries until idle producers are demoted")
	require.NoError(t, appendToAll(established))

	ends, err := kadm.NewClient(established).ListEndOffsets(ctx, topicName)
	require.NoError(t, err)
	for index, expected := range expectedEnds {
		require.Equal(t, expected, ends[topicName][int32(index)].Offset, "partition %d", index)
	}
}
