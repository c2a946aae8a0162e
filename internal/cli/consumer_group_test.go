package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestConsumerGroupCommandsShowLagAndDelete(t *testing.T) {
	t.Parallel()
	ctx, node := nodetest.NewContext(t), nodetest.StartCluster(t, 1)[0]
	shell := newTestShell(t, node.AdminListenAddress)
	require.JSONEq(t, `{"consumer_groups": []}`, shell.requireExit(exitSuccess, "consumer-group list --json").stdout)
	require.Contains(t, shell.requireExit(exitFailure, "consumer-group describe billing").stderr, "Run `churnlog consumer-group list`")

	shell.requireExit(exitSuccess, "topic create events --partitions 2")
	consumer, err := kgo.NewClient(kgo.SeedBrokers(node.KafkaListenAddress), kgo.ClientID("invoicer"), kgo.ConsumerGroup("billing"),
		kgo.ConsumeTopics("events"), kgo.DisableAutoCommit(), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	require.NoError(t, err)
	defer consumer.Close()
	for range 3 {
		require.NoError(t, consumer.ProduceSync(ctx, &kgo.Record{Topic: "events"}).FirstErr())
	}
	require.NoError(t, consumer.CommitRecords(ctx, consumer.PollRecords(ctx, 1).Records()...))

	description := shell.requireExit(exitSuccess, "consumer-group describe billing").stdout
	require.Regexp(t, `\nbilling +Stable +1 +1 +consumer +cooperative-sticky +classic\n`, description)
	require.Regexp(t, `\ninvoicer-\S+ +- +invoicer +127.0.0.1 +2\n`, description)
	require.Regexp(t, `\nevents +0 +1 +3 +2 +invoicer-\S+\nevents +1 +- +0 +0 +invoicer-\S+\n\ntotal lag: 2\n`, description)
	require.Contains(t, shell.requireExit(exitFailure, "consumer-group delete billing").stderr, "has members")
	require.NoError(t, consumer.LeaveGroupContext(ctx))
	require.NoError(t, consumer.ProduceSync(ctx, &kgo.Record{Topic: "events", Partition: 1}).FirstErr())
	require.Regexp(t, `\nevents +1 +- +1 +1 +-\n\ntotal lag: 3\n`, shell.requireExit(exitSuccess, "consumer-group describe billing").stdout)
	require.Regexp(t, `\nevents +0 +1 +3 +2 +-\n`, shell.requireExit(exitSuccess, "consumer-group delete billing").stdout)

	var offsets kadm.Offsets
	offsets.AddOffset("events", 0, 1, -1)
	for _, name := range []string{"/", "..", "a/../b c?d#e%", "\x1b[2Jred", " billing ", " "} {
		require.NoError(t, kadm.NewClient(consumer).CommitAllOffsets(ctx, name, offsets))
		require.Equal(t, name, requireDocument[admin.ConsumerGroupList](shell, "consumer-group list").ConsumerGroups[0].Name)
		require.NotContains(t, shell.requireExit(exitSuccess, "consumer-group list").stdout, "\x1b")
		outcome := shell.runArguments(ctx, "consumer-group", "delete", name)
		require.Equal(t, exitSuccess, outcome.exitStatus, outcome.stderr)
		require.Empty(t, requireDocument[admin.ConsumerGroupList](shell, "consumer-group list").ConsumerGroups)
	}
}

func TestTotalLagIsALowerBoundWhilePartitionHasNoLeader(t *testing.T) {
	require.Equal(t, "at least 2", formatTotalLag(admin.ConsumerGroup{Lag: 2, Partitions: []admin.ConsumerGroupPartition{{Lag: new(int64(2))}, {}}}))
}
