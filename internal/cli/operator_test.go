package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

// startOperatorShell starts three nodes, each of which has every replica of the topic events.
func startOperatorShell(t *testing.T) testShell {
	shell := newTestShell(t, nodetest.StartCluster(t, 3)[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "topic create events --partitions 9 --replicas 3")
	shell.requireExit(exitSuccess, "status --wait-for balanced")
	return shell
}

func TestSecondMaintenanceIsRefusedUntilTheFirstEnds(t *testing.T) {
	t.Parallel()
	shell := startOperatorShell(t)
	require.True(t, requireDocument[admin.StopCheck](shell, "node check-stop host-1 --node-id 2").IsSafe)
	outcome := shell.requireExit(exitFailure, "node check-stop host-1 host-2 --json")
	require.Contains(t, outcome.stderr, "events/0")
	var check admin.StopCheck
	require.NoError(t, json.Unmarshal([]byte(outcome.stdout), &check))
	require.Len(t, check.Groups, 10)
	require.Contains(t, shell.requireExit(exitFailure, "node check-stop host-1 absent").stderr, "node not found")
	require.Contains(t, shell.requireExit(exitFailure, "node wait --node-id 99").stderr, "node not found")

	require.Equal(t, "node \"host-0\" (ID 1) is in maintenance for 1h\n", shell.requireExit(exitSuccess, "node maintenance host-0 --ttl 1h").stdout)
	node := requireDocument[admin.NodeList](shell, "node list").Nodes[0]
	require.Equal(t, admin.NodeMaintenance, node.State)
	require.Zero(t, node.LeaderCount)
	for _, commandLine := range []string{"node maintenance host-1", "node check-stop host-1"} {
		require.Regexp(t, `(?s)events/0.*host-0 \(ID 1\) is in maintenance.*--wait`, shell.requireExit(exitFailure, commandLine).stderr)
	}
	for range 2 {
		shell.requireExit(exitSuccess, "node maintenance --node-id 1 --end")
	}
	shell.requireExit(exitSuccess, "node maintenance host-1")
}

func TestImpossibleDrainSaysWhatIsMissing(t *testing.T) {
	t.Parallel()
	const shortage = `(?s)topic "events" has 3 replicas, so the cluster needs 1 more active node.*churnlog`
	shell := startOperatorShell(t)
	require.Regexp(t, shortage, shell.requireExit(exitFailure, "node drain host-2 --dry-run").stderr)
	require.Regexp(t, shortage, shell.requireExit(exitFailure, "node remove host-2").stderr)
	require.Equal(t, "no moves\n", shell.requireExit(exitSuccess, "move list").stdout)

	require.Regexp(t, shortage, shell.requireExit(exitSuccess, "node drain host-2").stderr)
	require.Regexp(t, `\nevents +0 +host-2 +- +evacuate +blocked .*add or undrain a node`, shell.requireExit(exitSuccess, "move list").stdout)
}

func TestLeaderIsTransferredInEveryArgumentForm(t *testing.T) {
	t.Parallel()
	shell := startOperatorShell(t)
	getLeader := func() string {
		return requireDocument[admin.Topic](shell, "topic describe events").Partitions[4].Leader
	}
	for index, form := range []string{"events 4 %s", "events/4 %s", "events 4 --to %s", "events --partition 4 %s", "--topic events --partition 4 --to %s"} {
		expected := fmt.Sprint("host-", index%3)
		shell.requireExit(exitSuccess, "partition transfer-leader "+fmt.Sprintf(form, expected))
		require.Equal(t, expected, getLeader(), form)
	}
	result := requireDocument[admin.TransferLeaderResult](shell, "partition transfer-leader events 4")
	require.NotEqual(t, "host-1", result.Leader)
	shell.requireExit(exitSuccess, "status --wait-for balanced")
	require.Equal(t, result.Leader, getLeader())
	require.False(t, requireDocument[admin.TransferLeaderResult](shell, "partition transfer-leader events 4 --unpin").IsPinned)

	shell.requireExit(exitSuccess, "node maintenance host-1")
	require.Contains(t, shell.requireExit(exitFailure, "partition transfer-leader events 4 host-1").stderr, "active voter (host-0, host-2)")
	require.Contains(t, shell.requireExit(exitFailure, "partition transfer-leader events 9").stderr, "partitions 0 to 8")
}

func TestSettingsAreChangedOneByOne(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t, nodetest.StartCluster(t, 1)[0].AdminListenAddress)
	require.Equal(t, admin.Settings{IsRebalancing: true, TransferConcurrency: 4, DiskLimitPercent: 95, AutoCreatesTopics: true, DefaultPartitionCount: 1},
		requireDocument[admin.Settings](shell, "config get"))
	for _, step := range []struct{ assignment, name, expected string }{
		{"rebalancing OFF", "rebalancing", "off"},
		{"transfer_rate=30MB/s", "transfer-rate", "30MB/s"},
		{"transfer-rate unlimited", "transfer_rate_bytes_per_second", "unlimited"},
		{"disk-limit 0.57", "disk-limit", "57%"},
		{"disk-limit=80% transfer-concurrency 2", "Transfer-Concurrency", "2"},
		{"refill-delay 2m", "refill_delay_ms", "2m"},
		{"refill-delay 0", "refill-delay", "0"},
		{"auto-create-topics off", "auto-create-topics", "off"},
		{"default-replicas=1 default-partitions=3", "default-replicas", "1"},
		{"default-replicas auto", "default-replicas", "auto"},
		{"default-retention-time 1d", "default-retention-time", "1d"},
	} {
		shell.requireExit(exitSuccess, "config set "+step.assignment)
		require.Equal(t, step.expected+"\n", shell.requireExit(exitSuccess, "config get "+step.name).stdout)
	}
	expected := admin.Settings{TransferConcurrency: 2, DiskLimitPercent: 80, DefaultPartitionCount: 3, DefaultRetentionMillis: 86_400_000}
	require.Equal(t, expected, requireDocument[admin.Settings](shell, "config get"))
	shell.requireExit(exitSuccess, "config set disk-limit 95%") // the host's disk may be too full for a topic under the lower limit
	created := requireDocument[admin.Topic](shell, "topic create events")
	require.Equal(t, []int64{3, 86_400_000}, []int64{int64(created.PartitionCount), created.RetentionMillis})
	created = requireDocument[admin.Topic](shell, "topic create __unlimited --partitions 1 --retention-time 0")
	require.Equal(t, []int64{1, 0}, []int64{int64(created.PartitionCount), created.RetentionMillis})
}

func TestVersionAndCompletionNeedNoCluster(t *testing.T) {
	shell := testShell{t: t}
	require.Contains(t, shell.requireExit(exitSuccess, "version").stdout, strings.TrimSpace(shell.requireExit(exitSuccess, "--version").stdout))
	require.NotEmpty(t, requireDocument[versionDocument](shell, "version").Version)
	for _, name := range []string{"bash", "zsh", "fish", "powershell"} {
		require.Contains(t, shell.requireExit(exitSuccess, "completion "+name).stdout, "churnlog")
	}
	for prefix, expected := range map[string]string{
		"node ma": "maintenance", "node drain --dry": "--dry-run", "config set disk": "disk-limit", "status --wait-for b": "balanced",
	} {
		require.Contains(t, shell.requireExit(exitSuccess, "__complete "+prefix).stdout, expected)
	}
}
