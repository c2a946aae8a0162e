package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/service/verify"
)

func TestVerifyPassesUntilANodeIsDown(t *testing.T) {
	t.Parallel()
	shell, nodes := startTopic(t, 3)
	shell.requireAppend(exitSuccess, "", "a\n")
	report := requireDocument[verify.Report](shell, "verify events")
	require.Equal(t, 12, report.VerifiedReplicaCount)
	require.Positive(t, report.ReadBytes)
	require.Contains(t, shell.requireExit(exitFailure, "verify absent").stderr, "topic not found")

	nodes[2].Stop()
	outcome := shell.requireExit(exitFailure, "verify --retry-timeout 2s")
	require.Contains(t, outcome.stdout, "unverified: events/3 on host-2")
	require.Contains(t, outcome.stderr, "5 unverified")
}
