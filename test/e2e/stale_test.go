package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/testing/faulttest"
)

func TestStaleAcknowledgementsChangeNoProgress(t *testing.T) {
	config := faulttest.DefaultConfig()
	config.BinaryPath, config.Progress = binaryPath, t.Output()
	config.NodeCount, config.ReplicaCount, config.PartitionCount = 5, 3, 10
	config.StaleRejoinCount = 2 // one round of each method
	summary, err := faulttest.Run(newTestContext(t), config)
	require.NoError(t, err)
	require.True(t, summary.HasPassed, "%+v", summary)
}
