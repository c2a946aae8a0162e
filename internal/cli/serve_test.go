package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

func TestServeRunsFromEnvironmentUntilCanceled(t *testing.T) {
	t.Parallel()
	block := nodetest.ReservePorts(t)
	shell := testShell{t: t, environment: map[string]string{
		"CHURNLOG_NAME":         "host-0",
		"CHURNLOG_ZONE":         "zone-a",
		"CHURNLOG_DATA_DIR":     t.TempDir(),
		"CHURNLOG_RUNTIME_DIR":  t.TempDir(),
		"CHURNLOG_KAFKA_LISTEN": block.KafkaAddress,
		"CHURNLOG_PEER_LISTEN":  block.PeerAddress,
		"CHURNLOG_ADMIN_LISTEN": block.AdminAddress,
		"CHURNLOG_ADMIN":        block.AdminAddress,
	}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	exited := make(chan commandOutcome, 1)
	go func() { exited <- shell.runArguments(ctx, "serve") }()

	result := requireDocument[admin.InitResult](shell, "init")
	cluster := requireDocument[admin.Cluster](shell, "status --wait-for Balanced")
	require.Equal(t, result.ClusterID, cluster.ClusterID)
	require.True(t, cluster.IsBalanced)
	require.Regexp(t, `host-0 +1 +1 +zone-a +active +yes +1 +1 .*`+block.KafkaAddress, shell.requireExit(exitSuccess, "node list").stdout)
	require.Contains(t, shell.requireExit(exitFailure, "init").stderr, "Run `churnlog status`")
	require.Contains(t, shell.requireExit(exitFailure, "serve").stderr, shell.environment["CHURNLOG_DATA_DIR"])

	cancel()
	outcome := <-exited
	require.Equal(t, exitSuccess, outcome.exitStatus, outcome.stderr)
	require.Contains(t, shell.requireExit(exitFailure, "status --timeout 50ms").stderr, "Check that a node is running")
}
