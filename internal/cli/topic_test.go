package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestTopicCommandsChainThroughDifferentNodes(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 3)
	first, second := newTestShell(t, nodes[1].AdminListenAddress), newTestShell(t, nodes[2].AdminListenAddress)

	created := requireDocument[admin.Topic](first, "topic create events --partitions 4 --replicas 2 --retention-time 7d --retention-bytes 10GiB")
	require.EqualValues(t, 7*24*3600*1000, created.RetentionMillis)
	description := second.requireExit(exitSuccess, "topic describe events").stdout
	require.Regexp(t, `events +active +4 +2 +7d +10GiB +1048588\n`, description)
	require.Regexp(t, `\n3 +host-\d +\d+ +host-\d,host-\d `, description)
	require.Contains(t, second.requireExit(exitFailure, "topic create events").stderr, "already exists")

	second.requireExit(exitSuccess, "topic alter events --replicas 3 --retention-bytes 0 --max-batch-bytes 2MiB")
	require.Regexp(t, `events +active +4 +3 +7d +unlimited +2.0MiB\n`, first.requireExit(exitSuccess, "topic list").stdout)
	first.requireExit(exitSuccess, "status --wait-healthy")
	for _, partition := range requireDocument[admin.Topic](second, "topic describe events").Partitions {
		require.Len(t, partition.Members, 3)
	}

	require.Equal(t, exitSuccess, first.runArguments(t.Context(), "topic", "delete", "events\r", "--yes").exitStatus)
	require.Empty(t, requireDocument[admin.TopicList](second, "topic list").Topics)
	require.Contains(t, second.requireExit(exitFailure, "topic delete events --yes").stderr, "Run `churnlog topic list`")
	recreated := requireDocument[admin.Topic](second, "topic create events")
	require.NotEqual(t, created.TopicID, recreated.TopicID)
	require.Equal(t, 3, recreated.ReplicaCount)
	require.Zero(t, recreated.RetentionMillis)

	require.Len(t, requireDocument[admin.Topic](first, "topic describe __controller").Partitions, 1)
}

func TestTopicDescriptionShowsManualAssignments(t *testing.T) {
	t.Parallel()
	shell, nodes := startTopic(t, 1)
	require.NotContains(t, shell.requireExit(exitSuccess, "topic describe events").stdout, "ASSIGNED")
	client, err := kadm.NewOptClient(kgo.SeedBrokers(nodes[0].KafkaListenAddress))
	require.NoError(t, err)
	defer client.Close()
	ctx := nodetest.NewContext(t)
	brokers, err := client.ListBrokers(ctx)
	require.NoError(t, err)
	responses, err := client.AlterPartitionAssignments(ctx, kadm.AlterPartitionAssignmentsReq{"events": {2: brokers.NodeIDs()}})
	require.NoError(t, err)
	require.NoError(t, responses.Error())
	require.Regexp(t, `ADDING +ASSIGNED\n0 .* - +-\n1 .* - +-\n2 .* - +host-0\n`, shell.requireExit(exitSuccess, "topic describe events").stdout)
}

func TestAddedPartitionsAcceptAppendsAtOnce(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 3)
	altered := requireDocument[admin.Topic](shell, "topic alter events --partitions 6 --replicas 2 --yes")
	require.Len(t, altered.Partitions, 6)
	require.Len(t, altered.Partitions[5].Members, 2)
	shell.requireAppend(exitSuccess, "--partition 5", "a")
	shell.requireExit(exitSuccess, "topic alter events --partitions 6")
	require.Contains(t, shell.requireExit(exitFailure, "topic alter events --partitions 5 --retention-time 1s").stderr, "none can be removed")
	require.Zero(t, requireDocument[admin.Topic](shell, "topic describe events").RetentionMillis)
}

func TestTrimWorksThroughEveryNode(t *testing.T) {
	t.Parallel()
	shell, nodes := startTopic(t, 4) // one node has no replica of the partition
	shell.requireAppend(exitSuccess, "--partition 1", "0\n1\n2\n3\n4\n")
	for index, node := range nodes {
		other := newTestShell(t, node.AdminListenAddress)
		result := requireDocument[admin.TrimResult](other, fmt.Sprint("topic trim events --partition 1 --yes --before-offset ", index+1))
		require.Equal(t, admin.TrimResult{Topic: "events", Partition: 1, LogStartOffset: int64(index + 1)}, result)
		require.Contains(t, other.requireExit(exitFailure, "topic trim events --partition 1 --yes --before-offset 6").stderr, "end offset 5, actual 6")
	}
	for _, flags := range []string{"--partition 1 --before-offset 5", "--before-offset 5 --yes", "--partition 1 --before-offset -1 --yes"} {
		shell.requireExit(exitUsage, "topic trim events "+flags)
	}
	outcome := shell.requireExit(exitSuccess, "read events --start-offset 2")
	require.Equal(t, "4\n", outcome.stdout)
	require.Equal(t, "partition 1: offsets 2 to 3 were deleted before they were read\n", outcome.stderr)
	shell.requireExit(exitSuccess, "verify events")
}

func TestLossOfFaultToleranceNeedsConfirmation(t *testing.T) {
	t.Parallel()
	shell, _ := startTopic(t, 4)
	currentCount := 3
	for _, step := range []struct {
		replicaCount      int
		needsConfirmation bool
	}{{4, false}, {3, false}, {2, true}, {1, true}, {1, false}, {2, false}} {
		commandLine := fmt.Sprint("topic alter events --replicas ", step.replicaCount)
		if step.needsConfirmation {
			require.Contains(t, shell.requireExit(exitUsage, commandLine+" --retention-time 1s").stderr, "add --yes")
			topic := requireDocument[admin.Topic](shell, "topic describe events")
			require.Equal(t, currentCount, topic.ReplicaCount)
			require.Zero(t, topic.RetentionMillis)
			commandLine += " --yes"
		}
		currentCount = requireDocument[admin.Topic](shell, commandLine).ReplicaCount
		require.Equal(t, step.replicaCount, currentCount)
	}
}
