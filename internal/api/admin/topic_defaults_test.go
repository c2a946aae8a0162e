package admin_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (f *aclFixture) requestTopic(client *kgo.Client, name string, allowsCreation bool) error {
	request := &kmsg.MetadataRequest{AllowAutoTopicCreation: allowsCreation, Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}}
	response, err := request.RequestWith(f.ctx, client.SeedBrokers()[0])
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Topics[0].ErrorCode)
}

func TestAutomaticCreationNeedsTheFlagThePermissionAndTheSetting(t *testing.T) {
	t.Parallel()
	f := newACLFixture(t, account.RoleWrite)
	client := f.newKafkaClient(f.team)
	require.NoError(t, f.root.CreateACLs(f.ctx, newTeamRules("team-", false)))
	require.ErrorIs(t, f.requestTopic(client, "team-events", false), kerr.UnknownTopicOrPartition)
	require.ErrorIs(t, f.requestTopic(client, "other", true), kerr.UnknownTopicOrPartition)
	var clients sync.WaitGroup
	for range 8 {
		concurrent := f.newKafkaClient(f.team)
		clients.Go(func() { assert.NoError(t, f.requestTopic(concurrent, "team-events", true)) })
	}
	clients.Wait()
	require.NoError(t, client.ProduceSync(f.ctx, &kgo.Record{Topic: "team-events"}).FirstErr())

	require.NoError(t, discardResult(kadm.NewClient(client).DeleteTopic(f.ctx, "team-events")))
	require.ErrorIs(t, f.requestTopic(client, "team-events", true), kerr.UnknownTopicOrPartition)
	require.NoError(t, discardResult(f.root.ChangeSettings(f.ctx, admin.SettingsChange{AutoCreatesTopics: new(false)})))
	require.ErrorIs(t, f.requestTopic(client, "team-other", true), kerr.UnknownTopicOrPartition)
	for _, name := range []string{"other", "team-events", "team-other"} {
		require.ErrorIs(t, discardResult(f.root.GetTopic(f.ctx, name)), metadata.ErrTopicNotFound)
	}
}

func TestDefaultsOfAllBrokersReachOnlyNewTopics(t *testing.T) {
	t.Parallel()
	f := newACLFixture(t, account.RoleWrite)
	client := f.newKafkaClient(f.LoadCredentials())
	alterDefault := func(client *kgo.Client, name, value string) error {
		responses, err := kadm.NewClient(client).AlterBrokerConfigs(f.ctx, []kadm.AlterConfig{{Name: name, Value: &value}})
		require.NoError(t, err)
		return responses[0].Err
	}
	expected := map[string]string{"num.partitions": "4", "log.retention.ms": "60000", "message.max.bytes": "2000000"}
	for name, value := range expected {
		require.NoError(t, alterDefault(client, name, value))
	}
	for name, value := range map[string]string{"num.partitions": "0", "default.replication.factor": "2", "num.io.threads": "8", "log.local.retention.ms": "1"} {
		require.ErrorIs(t, alterDefault(client, name, value), kerr.InvalidConfig, name)
	}
	require.ErrorIs(t, alterDefault(f.newKafkaClient(f.team), "num.partitions", "5"), kerr.ClusterAuthorizationFailed)
	described, err := kadm.NewClient(client).DescribeBrokerConfigs(f.ctx)
	require.NoError(t, err)
	actual := map[string]string{}
	for _, entry := range described[0].Configs {
		actual[entry.Key] = entry.MaybeValue()
	}
	require.Equal(t, expected, actual)

	require.NoError(t, f.requestTopic(client, "automatic", true))
	require.NoError(t, discardResult(kadm.NewClient(client).CreateTopic(f.ctx, -1, -1, map[string]*string{"retention.ms": new("-1")}, "unlimited")))
	for name, expected := range map[string][3]int64{"automatic": {4, 60_000, 2_000_000}, "unlimited": {4, 0, 2_000_000}, foreignName: {1, 0, metadata.DefaultMaxBatchBytes}} {
		topic, err := f.root.GetTopic(f.ctx, name)
		require.NoError(t, err)
		require.Equal(t, expected, [3]int64{int64(topic.PartitionCount), topic.RetentionMillis, int64(topic.MaxBatchBytes)}, name)
	}
}
