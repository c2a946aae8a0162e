package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (c *testCluster) setMaintenance(id identity.NodeID, endUnixMillis int64) {
	c.applyOperations(metadata.Operation{SetMaintenance: &metadata.SetMaintenance{NodeID: id, EndUnixMillis: endUnixMillis}})
}

func (c *testCluster) changeSettings(change metadata.ChangeSettings) {
	c.applyOperations(metadata.Operation{ChangeSettings: &change})
}

func (c *testCluster) listLedGroups(id identity.NodeID) []metadata.Group {
	return slices.DeleteFunc(slices.Collect(c.view.GroupsOnNode(id)), func(g metadata.Group) bool { return g.PreferredLeader != id })
}

func TestMaintenanceMovesOnlyLeadersAndSuspendsRepair(t *testing.T) {
	c := newTestCluster(t, 1, 6, 1)
	c.createTopic(24, 3)
	c.setMaintenance(1, 1)
	require.Zero(t, c.settle())
	require.Empty(t, c.listLedGroups(1))
	c.stopNode(1, 48*time.Hour)
	require.Zero(t, c.settle())

	expectedCount := c.view.CountReplicas(1)
	c.setMaintenance(1, 0)
	require.False(t, c.executePlan().IsEmpty())
	c.setMaintenance(1, 1) // aborts the repairs
	c.settle()
	require.Equal(t, expectedCount, c.view.CountReplicas(1))

	c.restoreNode(1)
	c.setMaintenance(1, 0)
	require.Zero(t, c.settle())
	require.GreaterOrEqual(t, len(c.listLedGroups(1)), 3)
}

func TestGroupDoesNotShrinkBelowQuorumDuringMaintenance(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	c.setMaintenance(2, 1)
	c.setState(3, metadata.NodeRemoving)
	require.Zero(t, c.settle())
	expected := PendingMove{GroupID: identity.ControllerGroupID, Source: 3, Reason: metadata.ReasonEvacuate, Cause: CauseMaintenance}
	require.Equal(t, []PendingMove{expected}, c.executePlan().ListPendingMoves())
	c.setMaintenance(2, 0)
	c.settle()
	require.True(t, c.view.IsNodeRetired(3))
}

func TestOnlyRequiredMovesArePlannedWithoutRebalancing(t *testing.T) {
	c := newTestCluster(t, 1, 5, 1)
	c.createTopic(24, 3)
	c.changeSettings(metadata.ChangeSettings{IsRebalancing: new(false)})
	c.addNode("zone-1")
	require.Zero(t, c.settle())
	require.Zero(t, c.leaderChangeCount)
	c.setState(1, metadata.NodeDraining)
	require.Equal(t, c.view.CountReplicas(1), c.settle())
	c.setState(1, metadata.NodeActive)
	require.Zero(t, c.settle())
	c.changeSettings(metadata.ChangeSettings{IsRebalancing: new(true)})
	require.Positive(t, c.settle())
}

func TestPinnedLeadersStayUntilMaintenance(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	c.createTopic(9, 3)
	for g := range c.view.Groups() {
		c.applyOperations(metadata.Operation{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: g.ID, NodeID: 2, IsPinned: true}})
		c.loads[g.ID] = GroupLoad{BytesPerSecond: 10 << 20}
	}
	c.settle()
	require.Len(t, c.listLedGroups(2), 10)
	for _, endUnixMillis := range []int64{1, 0} {
		c.setMaintenance(2, endUnixMillis)
		c.settle()
	}
	require.Len(t, c.listLedGroups(2), 3)
}

func TestDrainPreviewReportsZonesAndTheDiskLimit(t *testing.T) {
	c := newTestCluster(t, 1, 7, 6) // node 2 is alone in its zone
	c.createTopic(12, 6)
	c.setState(2, metadata.NodeDraining)
	for id := range c.statuses {
		c.statuses[id] = NodeStatus{IsLive: true, DiskUsedBytes: 50, DiskCapacityBytes: 100}
	}
	moves := PreviewDrain(c.getInput(), 2)
	require.Len(t, moves, c.view.CountReplicas(2))
	for _, move := range moves[len(moves)-12:] {
		require.True(t, move.WorsensSpread)
		require.Contains(t, []identity.NodeID{1, 7}, move.Target)
	}
	c.changeSettings(metadata.ChangeSettings{DiskLimitPercent: new(55)})
	for _, move := range PreviewDrain(c.getInput(), 2) {
		if move.GroupID == identity.ControllerGroupID {
			require.NotZero(t, move.Target, "the controller group has no files")
		} else {
			require.Equal(t, CauseDiskFull, move.Cause)
		}
	}
}
