package e2e

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

func TestClientsNoticeTheRecordsThatADisasterRecoveryLoses(t *testing.T) {
	ctx := newTestContext(t)
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: t.TempDir(), NodeCount: 3})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, cluster.Start(ctx))
	runCommand := func(expectedStatus int, arguments string) string {
		t.Helper()
		arguments += " --timeout 5m --admin " + strings.Join(cluster.ListAdminAddresses(), ",")
		command := exec.CommandContext(ctx, binaryPath, strings.Fields(arguments)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "%s: %s", arguments, output)
		return string(output)
	}
	newClient := func(options ...kgo.Opt) *kgo.Client {
		client, err := kgo.NewClient(append(options, kgo.SeedBrokers(cluster.ListKafkaAddresses()...), kgo.MetadataMinAge(100*time.Millisecond))...)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		return client
	}
	runCommand(0, "topic create events --partitions 1 --replicas 3")
	producer, consumer := newClient(kgo.DefaultProduceTopic(topicName)), newClient(kgo.ConsumeTopics(topicName))
	survivor, lost := cluster.Nodes[2], cluster.Nodes[:2]
	kept := produceValues(ctx, t, producer, "kept", 10)
	groups, committed := kadm.NewClient(newClient()), kadm.Offsets{}
	committed.AddOffset(topicName, 0, 7, -1)
	require.NoError(t, groups.CommitAllOffsets(ctx, "readers", committed))
	// A replica stores its commit index with its next entry. Otherwise the cut depends on whether the survivor leads.
	var unchangedStart kadm.Offsets
	unchangedStart.AddOffset(topicName, 0, 0, -1)
	trimmed, err := groups.DeleteRecords(ctx, unchangedStart)
	require.NoError(t, errors.Join(err, trimmed.Error()))
	runCommand(0, "status --wait-healthy")
	runCommand(0, "verify") // every replica has applied the records
	require.Contains(t, runCommand(0, "recover apply --accept-data-loss"), "nothing to recover")

	survivor.Kill()
	truncated := produceValues(ctx, t, producer, "truncated", 10)
	values, _ := consumeValues(ctx, t, consumer, 20)
	require.Equal(t, slices.Concat(kept, truncated), values)
	consumer.PauseFetchTopics(topicName)
	for _, node := range lost {
		node.Kill()
	}
	require.NoError(t, lost[0].Wipe())
	require.NoError(t, errors.Join(lost[0].Start(), survivor.Start()))

	require.Regexp(t, `events +0 +host-1,host-2 +host-3 +records from offset \d+ on`, runCommand(0, "recover plan"))
	require.Contains(t, runCommand(1, "status"), "run `churnlog recover plan`")
	require.Contains(t, runCommand(2, "recover apply"), "add --accept-data-loss")
	require.Contains(t, runCommand(0, "recover apply --accept-data-loss --json"), `"action": "restart_from_survivor"`)

	// The new records reach beyond the consumer's position, so only the leader epoch reveals the loss.
	appended := produceValues(ctx, t, producer, "appended", 15)
	consumer.ResumeFetchTopics(topicName)
	values, loss := consumeValues(ctx, t, consumer, 5)
	require.Equal(t, appended[:5], values)
	require.NotNil(t, loss)
	require.Equal(t, []int64{20, 10}, []int64{loss.ConsumedTo, loss.ResetTo})

	producer.Close()
	consumer.Close()
	groups.Close()
	require.NoError(t, lost[1].Start())
	exitStatus, err := lost[1].WaitForExit(ctx)
	require.NoError(t, err)
	require.Zero(t, exitStatus)
	require.NoError(t, errors.Join(lost[1].Wipe(), lost[1].Start(), lost[1].WaitUntilReady(ctx)))
	runCommand(0, "status --wait-healthy")
	runCommand(0, "verify")
	values, _ = consumeValues(ctx, t, newClient(kgo.ConsumeTopics(topicName)), 25)
	require.Equal(t, slices.Concat(kept, appended), values)
	fetched, err := kadm.NewClient(newClient()).FetchOffsets(ctx, "readers")
	require.NoError(t, err)
	require.EqualValues(t, 7, fetched[topicName][0].At)
}

func produceValues(ctx context.Context, t *testing.T, client *kgo.Client, prefix string, count int) (values []string) {
	t.Helper()
	for number := range count {
		values = append(values, fmt.Sprintf("%s-%d", prefix, number))
		require.NoError(t, client.ProduceSync(ctx, kgo.StringRecord(values[number])).FirstErr())
	}
	return values
}

// consumeValues accepts no error except the report of a truncation.
func consumeValues(ctx context.Context, t *testing.T, client *kgo.Client, count int) (values []string, loss *kgo.ErrDataLoss) {
	t.Helper()
	for len(values) < count {
		fetches := client.PollRecords(ctx, count-len(values))
		fetches.EachError(func(_ string, _ int32, err error) { require.ErrorAs(t, err, &loss) })
		fetches.EachRecord(func(record *kgo.Record) { values = append(values, string(record.Value)) })
	}
	return values, loss
}
