package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestKafkaAdminClientManagesATopic(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 3)
	producer, err := kgo.NewClient(kgo.SeedBrokers(nodes[0].KafkaListenAddress), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	require.NoError(t, err)
	defer producer.Close()
	client := kadm.NewClient(producer)

	_, err = client.CreateTopic(ctx, 1, 3, map[string]*string{"min.insync.replicas": new("2")}, "events")
	require.NoError(t, err)
	_, err = client.AlterTopicConfigs(ctx, []kadm.AlterConfig{{Name: "retention.ms", Value: new("3600000")}}, "events")
	require.NoError(t, err)
	_, err = client.UpdatePartitions(ctx, 2, "events")
	require.NoError(t, err)
	topic, err := nodes[1].NewClient().GetTopic(ctx, "events")
	require.NoError(t, err)
	require.EqualValues(t, 3_600_000, topic.RetentionMillis)
	require.Equal(t, 2, topic.PartitionCount)

	for range 3 {
		require.NoError(t, producer.ProduceSync(ctx, &kgo.Record{Topic: "events", Partition: 1}).FirstErr())
	}
	_, err = client.DeleteRecords(ctx, kadm.Offsets{"events": {1: {At: 2}}})
	require.NoError(t, err)
	starts, err := client.ListStartOffsets(ctx, "events")
	require.NoError(t, err)
	require.EqualValues(t, 2, starts["events"][1].Offset)

	directories, err := client.DescribeAllLogDirs(ctx, nil)
	require.NoError(t, err)
	var paths []string
	var sizeBytes int64
	directories.Each(func(directory kadm.DescribedLogDir) {
		paths, sizeBytes = append(paths, directory.Dir), sizeBytes+directory.Size()
	})
	require.ElementsMatch(t, []string{nodes[0].DataDirectory, nodes[1].DataDirectory, nodes[2].DataDirectory}, paths)
	require.Positive(t, sizeBytes)
}
