package admin_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

func TestDashboardBoundsTheConsumerGroupsThatItMeasures(t *testing.T) {
	t.Parallel()
	const groupCount, partitionCount = 102, 52
	ctx, n := nodetest.NewContext(t), nodetest.StartCluster(t, 1)[0]
	_, err := n.NewClient().CreateTopic(ctx, admin.CreateTopicRequest{Name: "events", PartitionCount: partitionCount})
	require.NoError(t, err)
	client, err := kgo.NewClient(kgo.SeedBrokers(n.KafkaListenAddress), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.ProduceSync(ctx, &kgo.Record{Topic: "events", Partition: partitionCount - 1}).FirstErr())
	var offsets kadm.Offsets
	for partition := range int32(partitionCount) {
		offsets.AddOffset("events", partition, 0, -1)
	}
	for index := range groupCount {
		require.NoError(t, poll.WaitUntil(ctx, func() error { return kadm.NewClient(client).CommitAllOffsets(ctx, fmt.Sprint(index), offsets) }))
	}

	var response struct{ Content admin.DashboardConsumers }
	require.NoError(t, n.NewClient().Call(ctx, admin.Request{Method: http.MethodGet, Path: "/dashboard/consumers"}, &response))
	require.Len(t, response.Content.Measured, 100)
	require.Len(t, response.Content.Unmeasured, 2)
	knownbug.ExpectFailure(t, "dashboard-omits-group-lag", "Should be empty", func(t require.TestingT) { require.Empty(t, response.Content.Unmeasured) })
	for _, group := range response.Content.Measured {
		require.EqualValues(t, 1, group.Lag)
		require.Len(t, group.Partitions, 50)
		require.EqualValues(t, partitionCount-1, group.Partitions[0].Partition)
	}
}
