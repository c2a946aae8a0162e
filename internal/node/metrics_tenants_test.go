package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestMetricsNameTopicsUsersAndLaggingGroups(t *testing.T) {
	n, ctx := nodetest.StartCluster(t, 1)[0], nodetest.NewContext(t)
	createTopic(t, n, 1)
	appendRecord(t, n)
	client, err := kgo.NewClient(kgo.SeedBrokers(n.KafkaListenAddress))
	require.NoError(t, err)
	defer client.Close()
	offsets := kadm.Offsets{}
	offsets.AddOffset("events", 0, 0, -1)
	require.NoError(t, kadm.NewClient(client).CommitAllOffsets(ctx, `a "group"`, offsets))
	require.NoError(t, n.NewClient().ChangeQuotas(ctx, admin.Quota{QuotaEntity: admin.QuotaEntity{IsDefaultUser: true}, ProducerByteRate: new(int64(10))}))
	appendRecord(t, n)

	waitForMetrics(t, n,
		`churnlog_topic_bytes_total\{api="produce",topic="events"\} [1-9]`,
		`churnlog_user_bytes_total\{api="produce",user=""\} [1-9]`,
		`churnlog_user_throttled_seconds_total\{cause="quota",user=""\} [1-9]`,
		`churnlog_consumer_group_lag_records\{group="a \\"group\\""\} 2$`,
	)
}
