package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/testing/faulttest"
)

func TestClientHistoryHasNoAnomalyUnderFaults(t *testing.T) {
	config := faulttest.DefaultConfig()
	config.BinaryPath, config.Progress = binaryPath, t.Output()
	summary, err := faulttest.Run(newTestContext(t), config)
	require.NoError(t, err)
	require.True(t, summary.HasPassed, "%+v", summary)
}
