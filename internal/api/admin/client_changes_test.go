package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func discardResult[Result any](_ Result, err error) error { return err }

func TestRetryAfterLostResponseDoesNotUndoLaterChange(t *testing.T) {
	t.Parallel()
	ctx, n := nodetest.NewContext(t), nodetest.StartCluster(t, 1)[0]
	other := n.NewClient()
	require.NoError(t, discardResult(other.CreateTopic(ctx, eventsTopic)))
	consumer, err := kgo.NewClient(kgo.SeedBrokers(n.KafkaListenAddress))
	require.NoError(t, err)
	defer consumer.Close()
	commitOffset := func(offset int64) error {
		request := kmsg.OffsetCommitRequest{Group: "billing", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "events", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}},
		}}
		response, err := request.RequestWith(ctx, consumer)
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	require.NoError(t, commitOffset(1))
	setRetention := func(client *admin.Client, millis int64) error {
		return discardResult(client.AlterTopic(ctx, "events", admin.AlterTopicRequest{TopicSettings: admin.TopicSettings{RetentionMillis: &millis}}))
	}

	for _, test := range []struct {
		method  string
		change  func(*admin.Client) error
		reverse func() error
	}{
		{http.MethodPatch, func(c *admin.Client) error { return setRetention(c, 60_000) }, func() error { return setRetention(other, 0) }},
		{
			http.MethodPost,
			func(c *admin.Client) error {
				return discardResult(c.CreateTopic(ctx, admin.CreateTopicRequest{Name: "new", PartitionCount: 1}))
			},
			func() error { return discardResult(other.DeleteTopic(ctx, "new")) },
		},
		{
			http.MethodDelete,
			func(c *admin.Client) error { return discardResult(c.DeleteConsumerGroup(ctx, "billing")) },
			func() error { return commitOffset(2) },
		},
	} {
		client := nodetest.NewClient(t, startLossyProxy(t, n, test.method, func() { assert.NoError(t, test.reverse()) }))
		require.ErrorIs(t, test.change(client), controller.ErrSuperseded, test.method)
	}
}

func TestEmptyNodeRefersAUserToAMember(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartSecuredCluster(t, 2)
	creation := admin.CreateUserRequest{Name: "operator", Role: "admin", Password: authtest.Password}
	require.NoError(t, discardResult(nodes[0].NewClient().CreateUser(ctx, creation)))
	nodes[1].Stop() // without a quorum, the next node cannot join
	empty := nodes[0].StartPeer("host-2")
	client := empty.NewClientAs(authtest.LoadUser(t, empty.SecretFile, creation.Name, creation.Password))
	require.NoError(t, discardResult(client.TrustDisks(ctx, admin.TrustDiskRequest{IsDryRun: true})))
}
