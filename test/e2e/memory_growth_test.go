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
	t.Run("default processors", func(t *testing.T) {
		baseline, later := measureConnectionChurn(t, "")
		require.LessOrEqual(t, later.heapBytes, soak.ComputeGrowthLimit(baseline.heapBytes))
		knownbug.ExpectIntermittentFailure(t, "resident-memory-grows", "is not less than or equal to", func(t require.TestingT) {
			require.LessOrEqual(t, later.residentBytes, soak.ComputeGrowthLimit(baseline.residentBytes))
		})
	})
	t.Run("64 processors", func(t *testing.T) {
		baseline, later := measureConnectionChurn(t, "64")
		knownbug.ExpectIntermittentFailure(t, "soak-heap-exceeds-limit", "is not less than or equal to", func(t require.TestingT) {
			require.LessOrEqual(t, later.heapBytes, soak.ComputeGrowthLimit(baseline.heapBytes))
		})
	})
}

type memoryUsage struct{ heapBytes, residentBytes int64 }

// measureConnectionChurn runs one node with maxProcessors as its GOMAXPROCS.
func measureConnectionChurn(t *testing.T, maxProcessors string) (baseline, later memoryUsage) {
	const clientCount, baselineConnectionCount, laterConnectionCount = 32, 3, 100
	t.Setenv("GOMAXPROCS", maxProcessors)
	ctx := newTestContext(t)
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: t.TempDir(), NodeCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, cluster.Start(ctx))
	node := cluster.Nodes[0]
	measureAfterConnections := func(connectionCount int) memoryUsage {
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
		return memoryUsage{heapBytes, residentBytes}
	}
	measureAfterConnections(0) // the first measurement initializes state
	baseline = measureAfterConnections(baselineConnectionCount)
	later = measureAfterConnections(laterConnectionCount)
	t.Logf("from %+v to %+v", baseline, later)
	return baseline, later
}
