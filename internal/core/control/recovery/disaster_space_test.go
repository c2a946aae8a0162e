package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestRecoveryDoesNotWaitForASurvivorWithAFullDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, shape{nodeCount: 5, partitionCount: 1, replicaCount: 5})
	groupID, best, full, lost := f.groupIDs[0], f.Nodes[0], f.Nodes[1], f.Nodes[2:]
	f.appendValue(f.Nodes, groupID, "first")
	f.Simulator.RunFor(2 * time.Second)
	usage := full.Store.GetUsage()
	full.Kill()
	full.FS.SetCapacity(usage.TotalBytes - usage.AvailableBytes + 1<<20)
	f.Simulator.RunFor(time.Second)
	const recordCount = 100
	for range recordCount {
		f.appendValue(f.Nodes, groupID, strings.Repeat("v", 500_000))
	}
	f.Simulator.RunFor(20 * time.Second)
	runOnEach(lost, (*coretest.Node).Kill)
	full.Start()

	require.Len(t, findGroupRecovery(f.runRecovery(best), groupID).Survivors, 1)
	require.Equal(t, 1+recordCount, f.appendValue(f.Nodes, groupID, "new"))
}
