package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestCommandsShowOpenTransactionsAndReadOnlyCommittedOnes(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 1)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.environment["CHURNLOG_BROKERS"] = nodes[0].KafkaListenAddress
	getOutput := func(commandLine string) string { return shell.requireExit(exitSuccess, commandLine).stdout }
	getOutput("topic create events --partitions 1")
	require.NotContains(t, getOutput("transaction list"), "orders")
	begin := func(id, value string) *kgo.Client {
		producer, err := kgo.NewClient(kgo.SeedBrokers(nodes[0].KafkaListenAddress), kgo.TransactionalID(id))
		require.NoError(t, err)
		t.Cleanup(producer.Close)
		require.NoError(t, producer.BeginTransaction())
		require.NoError(t, producer.ProduceSync(ctx, &kgo.Record{Topic: "events", Value: []byte(value)}).FirstErr())
		return producer
	}
	require.NoError(t, begin("first", "committed").EndTransaction(ctx, kgo.TryCommit))
	require.Equal(t, "committed\n", getOutput("read events"))

	aborted, open := begin("second", "aborted"), begin("orders/1", "open")
	require.NoError(t, aborted.EndTransaction(ctx, kgo.TryAbort))
	require.Equal(t, "committed\n", getOutput("read events"), "the last stable record is aborted")
	require.Equal(t, "committed\naborted\nopen\n", getOutput("read events --uncommitted"))
	require.Regexp(t, `^ID .*\norders/1 +Ongoing +\S+ +40s .*\n$`, getOutput("transaction list"))
	require.Regexp(t, `first +CompleteCommit`, getOutput("transaction list --all"))
	require.Regexp(t, `\nevents +0 +3 +3 +5\n`, getOutput("transaction describe orders/1"))

	require.NoError(t, open.EndTransaction(ctx, kgo.TryCommit))
	require.Equal(t, "committed\nopen\n", getOutput("read events"))
}
