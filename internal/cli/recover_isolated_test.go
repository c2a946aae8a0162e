package cli

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
		// Stop does not wait for the goroutine that closes the listener of the node.
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", node.PeerListenAddress)
			require.NoError(attempt, err)
			t.Cleanup(func() { listener.Close() })
		}, nodetest.Timeout, 10*time.Millisecond)
	}
	require.Regexp(t, `host-1.*host-2.*--lost-nodes-are-off`, shell.requireExit(exitFailure, "recover apply --accept-data-loss").stderr)
	require.Regexp(t, `May still run: +host-. \(ID .\), host-. `, shell.requireExit(exitSuccess, "recover plan").stdout)
	shell.requireExit(exitSuccess, "recover apply --accept-data-loss --lost-nodes-are-off")
	shell.requireExit(exitSuccess, "status --wait-for available")
}
