package cli

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestNodeIsRebuiltThroughItsOwnAddress(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 4)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "topic create events --partitions 8 --replicas 3")
	require.Equal(t, "node \"host-0\" (ID 1) is drained\n", shell.requireExit(exitSuccess, "node drain host-0 --wait").stdout)
	require.Equal(t, admin.NodeDrained, requireDocument[admin.NodeList](shell, "node list").Nodes[0].State)
	require.True(t, requireDocument[admin.NodeResult](shell, "node remove host-0 --wait").IsRetired)
	require.NoError(t, nodes[0].WaitForExit())

	rebuilt := nodes[1].StartPeer("host-0")
	shell = newTestShell(t, rebuilt.AdminListenAddress)
	for _, commandLine := range []string{"node remove host-0 --node-id 1 --wait", "node drain --node-id 1", "node undrain --node-id 1"} {
		require.Contains(t, shell.requireExit(exitSuccess, commandLine).stdout, "is already removed")
	}
	successor := requireDocument[admin.Cluster](shell, "status --wait-for balanced").Nodes[0]
	require.EqualValues(t, 5, successor.NodeID)
	require.Equal(t, admin.NodeActive, successor.State)
	require.Positive(t, successor.ReplicaCount)

	require.Equal(t, "node \"host-0\" (ID 5) is removed\n", shell.requireExit(exitSuccess, "node remove --node-id 5 --wait").stdout)
	require.NoError(t, rebuilt.WaitForExit())

	shell = newTestShell(t, nodes[1].AdminListenAddress)
	outcome := shell.requireExit(exitSuccess, "node remove host-0 --if-exists --wait")
	require.Equal(t, "node \"host-0\" is not a member\n", outcome.stdout)
	require.NotContains(t, outcome.stderr, "to join")
	shell.requireExit(exitFailure, "node remove --node-id 99 --if-exists")
}

func TestTimeoutNamesWhatBlocks(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 3)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "topic create events --partitions 2 --replicas 3")
	shell.requireExit(exitSuccess, "status --wait-healthy")
	nodes[2].Stop()
	shell.requireExit(exitSuccess, "status --wait-for available")

	outcome := shell.requireExit(exitFailure, "status --wait-healthy --timeout 3s --json")
	require.Regexp(t, `(?s)timed out: the cluster is not healthy.*\n  - [^\n]*host-2.*--timeout`, outcome.stderr)
	var cluster admin.Cluster
	require.NoError(t, json.Unmarshal([]byte(outcome.stdout), &cluster))
	require.Positive(t, cluster.UnderReplicatedGroupCount)

	outcome = shell.requireExit(exitFailure, "node remove host-2 --wait --timeout 3s")
	require.Regexp(t, `(?s)timed out: node "host-2" \(ID 3\) still has \d replicas.*add or undrain a node`, outcome.stderr)

	nodes[0].StartPeer("host-3")
	shell.requireExit(exitSuccess, "node remove host-2 --node-id 3 --wait")
	require.Len(t, requireDocument[admin.Cluster](shell, "status --wait-healthy").Nodes, 3)
}

func TestRemovalByNameWaitsForAnEarlierIncarnation(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 4)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "topic create events --partitions 4 --replicas 1")
	shell.requireExit(exitSuccess, "status --wait-for balanced")
	nodes[3].Stop()
	withoutVolume := nodes[0].StartPeer("host-3")
	shell.requireExit(exitSuccess, "node wait host-3")
	withoutVolume.Stop()

	for _, command := range []string{"drain", "remove"} {
		outcome := shell.requireExit(exitFailure, "node "+command+" host-3 --wait --timeout 6s")
		require.Contains(t, outcome.stderr, `the earlier node "host-3" (ID 4) still has`)
	}
	nodetest.StartNode(t, nodes[3].Config)
	shell.requireExit(exitSuccess, "node remove host-3 --node-id 5 --wait")
	require.Len(t, requireDocument[admin.NodeList](shell, "node list").Nodes, 3)
}
