package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func (f *fixture) listMoves(state string) []controller.MoveStatus {
	f.t.Helper()
	leader := f.getController()
	moves, err := coretest.Await(leader, leader.Agent.ListMoves)
	require.NoError(f.t, err)
	return slices.DeleteFunc(moves, func(move controller.MoveStatus) bool { return move.State != state })
}

func (f *fixture) previewDrain(nodeID identity.NodeID) controller.DrainPreview {
	f.t.Helper()
	leader := f.getController()
	preview, err := coretest.Await(leader, func(done func(controller.DrainPreview, error)) { leader.Agent.PreviewDrain(nodeID, done) })
	require.NoError(f.t, err)
	return preview
}

func TestMoveListFollowsTransferSettingsAndNamesBlockers(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 3, replicaCount: 3})
	f.slowDownCopies()
	f.commitRequest(controller.Request{ChangeSettings: &metadata.ChangeSettings{TransferConcurrency: new(1)}})
	f.drainNode(3)
	blocked := f.listMoves(controller.MoveBlocked)
	require.Len(t, blocked, 3)
	require.Contains(t, blocked[0].BlockedReason, "add or undrain a node")
	require.InEpsilon(t, 8_000_000, blocked[0].RemainingBytes, 0.01)

	target := f.AddNode("target")
	target.Start()
	f.Simulator.RunFor(5 * time.Second)
	copying := f.listMoves(controller.MoveCopying)
	require.Len(t, copying, 1)
	require.Len(t, f.listMoves(controller.MoveQueued), 2)
	require.Equal(t, 2, target.CatchUp.GetStats().WaitingTransferCount)
	require.Equal(t, "target", copying[0].Target.Name)
	require.InEpsilon(t, slowBytesPerSecond, copying[0].BytesPerSecond, 0.3)
	require.InEpsilon(t, 5*slowBytesPerSecond, copying[0].TotalBytes-copying[0].RemainingBytes, 0.3)

	target.Kill()
	require.Equal(t, `the target "target" is unreachable`, f.listMoves(controller.MoveBlocked)[0].BlockedReason)
	target.Start()
	f.Simulator.RunFor(5 * time.Second)
	require.LessOrEqual(t, target.CatchUp.GetStats().ReceivedBytes, uint64(6*slowBytesPerSecond), "the limit applies after a restart")

	f.commitRequest(controller.Request{ChangeSettings: &metadata.ChangeSettings{TransferBytesPerSecond: new(int64(0))}})
	require.Less(t, f.WaitUntil("the node is drained", func() bool { return f.GetView().CountReplicas(3) == 0 }), 3*time.Second)
}

func TestDrainPreviewNamesShortagesAndChangesNothing(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 3, partitionCount: 1, replicaCount: 3})
	f.slowDownCopies()
	require.Equal(t, []string{`too few nodes: topic "events" has 3 replicas, so the cluster needs 1 more active node`}, f.previewDrain(1).Shortages)

	spare := f.AddNode("spare")
	spare.FS.LimitCapacity(8 << 20)
	spare.Start()
	spare.WaitUntilReady()
	expectedVersion := f.WaitUntilBalanced().ViewVersion
	require.Equal(t, []string{"too little disk space: no eligible node has room for 1 replica with 7.6 MiB"}, f.previewDrain(3).Shortages)

	spare.FS.LimitCapacity(1 << 30)
	f.WaitUntil("the disk is reported", func() bool { return len(f.previewDrain(3).Shortages) == 0 })
	move := f.previewDrain(3).Moves[1]
	require.Equal(t, []string{"events", "spare", controller.MovePlanned}, []string{move.Group.Topic, move.Target.Name, move.State})
	require.Equal(t, expectedVersion, f.GetView().Version)

	spare.Kill()
	f.Simulator.RunFor(time.Second)
	require.Equal(t, []string{"every node that could receive 1 replica is unreachable or in maintenance"}, f.previewDrain(3).Warnings)
}
