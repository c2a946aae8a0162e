package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestForkKeepsTheLastChangeBeforeAStop(t *testing.T) {
	node := nodetest.StartCluster(t, 1)[0]
	shell, directoryFlag := newTestShell(t, node.AdminListenAddress), " --data-dir "+node.DataDirectory
	originalID := requireDocument[admin.Cluster](shell, "status").ClusterID
	require.Contains(t, shell.requireExit(exitFailure, "fork drill --yes"+directoryFlag).stderr, "another process")
	shell.requireExit(exitSuccess, "config set transfer-concurrency=17")
	node.Stop()

	require.Contains(t, shell.requireExit(exitUsage, "fork drill"+directoryFlag).stderr, "--yes")
	require.Contains(t, shell.requireExit(exitUsage, "fork drill --yes").stderr, "--data-dir")
	require.Contains(t, shell.requireExit(exitFailure, "fork drill --yes --data-dir "+t.TempDir()).stderr, "no cluster")
	result := requireDocument[forkResult](shell, "fork drill --yes"+directoryFlag)
	require.Equal(t, originalID, result.PreviousClusterID)
	require.NotEqual(t, originalID, result.ClusterID)
	require.Contains(t, shell.requireExit(exitSuccess, "fork Drill --yes"+directoryFlag).stdout, "nothing was changed")

	nodetest.StartNode(t, node.Config)
	require.Equal(t, result.ClusterID, requireDocument[admin.Cluster](shell, "status --wait-healthy").ClusterID)
	require.Contains(t, shell.requireExit(exitSuccess, "config get transfer-concurrency").stdout, "17")
}
