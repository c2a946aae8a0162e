package cli

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestRecoveryRequiresAConfirmationWhileTheLostMajorityMayRun(t *testing.T) {
	t.Parallel()
	nodes := nodetest.StartCluster(t, 3)
	shell := newTestShell(t, nodes[0].AdminListenAddress)
	shell.requireExit(exitSuccess, "status --wait-healthy")
	// A socket that never answers is what a survivor sees of a node that is cut off or paused.
	for _, node := range nodes[1:] {
		node.Stop()
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", node.PeerListenAddress)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
	}
	require.Regexp(t, `host-1.*host-2.*--lost-nodes-are-off`, shell.requireExit(exitFailure, "recover apply --accept-data-loss").stderr)
	require.Regexp(t, `May still run: +host-. \(ID .\), host-. `, shell.requireExit(exitSuccess, "recover plan").stdout)
	shell.requireExit(exitSuccess, "recover apply --accept-data-loss --lost-nodes-are-off")
	shell.requireExit(exitSuccess, "status --wait-for available")
}
