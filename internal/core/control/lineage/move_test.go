package lineage_test

import (
	"testing"

	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestClusterOnNewAddressesReconnectsThroughANodeThatLostItsLineageCommit(t *testing.T) {
	runWithFixture(t, 3, func(_ *testing.T, f *fixture) {
		seed := f.Nodes[0]
		backup := takeBackup(seed)
		f.reboot(seed)
		stopNodes((*coretest.Node).PowerOff, f.Nodes...)
		seed.FS.Restore(backup)
		for _, node := range f.Nodes {
			node.HostName = "moved-" + node.HostName
		}
		setJoinAddresses(f.Nodes, seed)
		startNodes(f.Nodes...)
		f.WaitUntilHealthy()
	})
}
