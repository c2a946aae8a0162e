//go:build linux

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
	"github.com/churnlog/churnlog/internal/testing/soak"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// Churn opens and closes connections, whose goroutines fill the Go runtime's cache of each
// processor. Many processors and admin connections show in seconds what takes a soak test minutes.
func TestMemoryDoesNotGrowWithPastConnections(t *testing.T) {
	const clientCount, baselineConnectionCount, laterConnectionCount = 32, 3, 100
	t.Setenv("GOMAXPROCS", "64")
	ctx := newTestContext(t)
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: t.TempDir(), NodeCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, cluster.Start(ctx))
	node := cluster.Nodes[0]
	measureAfterConnections := func(connectionCount int) (heapBytes, residentBytes int64) {
		var clients errgroup.Group
		clients.SetLimit(clientCount)
		for range clientCount * connectionCount {
			clients.Go(func() error {
				client := admin.NewClient(admin.ClientConfig{Addresses: []string{node.AdminAddress}})
				defer client.Close()
				_, err := client.GetLocalReplicas(ctx, node.AdminAddress)
				return err
			})
		}
		require.NoError(t, clients.Wait())
		heapBytes, residentBytes, err := soak.MeasureMemory(ctx, node)
		require.NoError(t, err)
		return heapBytes, residentBytes
	}
	measureAfterConnections(0) // the first measurement initializes state
	baselineHeapBytes, baselineResidentBytes := measureAfterConnections(baselineConnectionCount)
	heapBytes, residentBytes := measureAfterConnections(laterConnectionCount)

	t.Logf("heap: %d to %d bytes; resident: %d to %d bytes", baselineHeapBytes, heapBytes, baselineResidentBytes, residentBytes)
	require.LessOrEqual(t, heapBytes, soak.ComputeGrowthLimit(baselineHeapBytes))
	knownbug.ExpectIntermittentFailure(t, "resident-memory-grows", "is not less than or equal to", func(t require.TestingT) {
		require.LessOrEqual(t, residentBytes, soak.ComputeGrowthLimit(baselineResidentBytes))
	})
}
