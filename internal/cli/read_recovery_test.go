package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestFollowReportsATruncationAndPrintsTheRecordsAfterIt(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 3)
	newShell := func(node *nodetest.Node) testShell {
		shell := newTestShell(t, node.AdminListenAddress)
		shell.environment["CHURNLOG_BROKERS"] = node.KafkaListenAddress
		return shell
	}
	survivor, lost := newShell(nodes[0]), newShell(nodes[1])
	lost.requireExit(exitSuccess, "topic create events --partitions 1 --replicas 3")
	lost.requireAppend(exitSuccess, "", "kept")
	lost.requireExit(exitSuccess, "status --wait-healthy")
	lost.requireExit(exitSuccess, "verify")
	reader := survivor.startCommand("read events --follow --timeout 5m")
	reader.waitForLine("kept")
	nodes[0].Stop()
	lost.requireAppend(exitSuccess, "", "lost")
	reader.waitForLine("lost")
	nodes[1].Stop()
	nodes[2].Stop()
	nodetest.StartNode(t, nodes[0].Config)
	survivor.requireExit(exitSuccess, "recover apply --accept-data-loss")

	survivor.requireAppend(exitSuccess, "", "new-1\nnew-2")
	require.Equal(t, "new-1", reader.waitForLine("new"))
	reader.waitForLine("new-2")
	reader.cancel()
	require.Contains(t, (<-reader.outcomes).stderr, "partition 0 was truncated")
}
