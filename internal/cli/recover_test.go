package cli

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestTrustDiskRestartsAClusterWithoutControllerLeader(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 3)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "topic create events --partitions 2 --replicas 3")
	shell.requireExit(exitSuccess, "status --wait-healthy")
	require.Contains(t, shell.requireExit(exitSuccess, "recover trust-disk --yes").stdout, "nothing was changed")
	for _, node := range nodes {
		node.Stop()
	}
	rebootNode := func(node *nodetest.Node) {
		config := node.Config
		config.RuntimeDirectory = t.TempDir()
		require.NoError(t, nodetest.StartNode(t, config).NewClient().WaitUntilReady(nodetest.NewContext(t), config.AdminListenAddress))
	}

	rebootNode(nodes[0])
	require.Contains(t, shell.requireExit(exitFailure, "recover trust-disk --yes").stderr, "no majority of voters is left in 3 groups")

	rebootNode(nodes[1])
	require.Regexp(t, `trust-disk.*: host-2 \(ID 3\)\n`, shell.requireExit(exitFailure, "status --wait-for available --timeout 3s").stderr)
	require.Regexp(t, `(?s)events +1 +host-2 \(ID 3\) .*Risk: .*3 groups would proceed`,
		shell.requireExit(exitSuccess, "recover trust-disk --dry-run").stdout)
	require.Contains(t, shell.requireExit(exitUsage, "recover trust-disk").stderr, "volume snapshots")
	result := requireDocument[admin.TrustDiskResult](shell, "recover trust-disk --yes")
	require.Len(t, result.Groups, 3)
	require.Len(t, result.Groups[0].TrustedNodes, 2)
	shell.requireExit(exitSuccess, "status --wait-for available")
}

func TestRecoveryWorksThroughAWipedNode(t *testing.T) {
	t.Parallel()
	ctx, nodes := nodetest.NewContext(t), nodetest.StartCluster(t, 3)
	nodes[1].Stop()
	nodes[2].Stop()
	wiped := nodes[0].StartPeer(nodes[1].Name)
	shell := newTestShell(t, wiped.AdminListenAddress)
	require.Len(t, requireDocument[admin.RecoveryPlan](shell, "recover plan").LostNodes, 2)
	require.Contains(t, shell.requireExit(exitFailure, "recover trust-disk --yes").stderr, "no majority of voters is left")

	err := wiped.NewClient().CallNode(ctx, wiped.AdminListenAddress, admin.Request{Method: http.MethodGet, Path: "/v1/cluster"}, &admin.Cluster{})
	require.ErrorContains(t, err, "has found a cluster and cannot join it yet")
	require.NotContains(t, err.Error(), "churnlog init")

	shell.requireExit(exitSuccess, "recover apply --accept-data-loss")
	shell.requireExit(exitSuccess, "node wait "+wiped.Name)
}
