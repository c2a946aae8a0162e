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
	"github.com/churnlog/churnlog/internal/testing/poll"
)

func TestDashboardMeasuresMoreConsumerGroupsThanItDetails(t *testing.T) {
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

	var content admin.DashboardConsumers
	require.NoError(t, poll.WaitUntil(ctx, func() error { // a slow refresh leaves groups to the next one
		var response struct{ Content admin.DashboardConsumers }
		err := n.NewClient().Call(ctx, admin.Request{Method: http.MethodGet, Path: "/dashboard/consumers"}, &response)
		if content = response.Content; len(content.Unmeasured) > 0 {
			return fmt.Errorf("%d groups are not measured", len(content.Unmeasured))
		}
		return err
	}))
	require.Len(t, content.Measured, groupCount)
	for index, group := range content.Measured {
		require.EqualValues(t, 1, group.Lag)
		require.Len(t, group.Partitions, map[bool]int{true: 50, false: 1}[index < 100])
		require.EqualValues(t, partitionCount-1, group.Partitions[0].Partition)
	}
}
