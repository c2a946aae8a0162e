package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/admin"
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
