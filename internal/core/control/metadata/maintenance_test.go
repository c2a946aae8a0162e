package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func newSetMaintenance(id identity.NodeID, endUnixMillis int64) Operation {
	return Operation{SetMaintenance: &SetMaintenance{NodeID: id, EndUnixMillis: endUnixMillis}}
}

func TestMaintenanceIsRefusedAfterItsCheckIsOutdated(t *testing.T) {
	f := newFixture(t, 5)
	group := f.createPartition(2, 3, 4)
	for _, interference := range []Operation{newSetMaintenance(3, 1), newSetMaintenance(3, 0), newMove(group.ID, 4, 5)} {
		checked := f.NewCommand(newSetMaintenance(2, 1))
		f.mustApply(interference)
		f.requireUnchanged(checked, ErrStale)
	}
	checked := f.NewCommand(newSetMaintenance(2, 1))
	f.mustApply(newSetMaintenance(1, 1)) // shares no group with node 2
	require.NoError(t, f.commitCommand(checked))
}

func TestExpiryDoesNotEndExtendedMaintenance(t *testing.T) {
	f := newFixture(t, 2)
	f.mustApply(newSetMaintenance(2, 1))
	expiry := f.NewCommand(newSetMaintenance(2, 0))
	f.mustApply(newSetMaintenance(2, 2))
	f.requireUnchanged(expiry, ErrStale)
}

func TestPlanFromBeforeMaintenanceIsRefused(t *testing.T) {
	f := newFixture(t, 5)
	group := f.createPartition(1, 2, 3)
	plan := f.NewCommand(newMove(group.ID, 1, 4))
	f.mustApply(newSetMaintenance(2, 1), newSetMaintenance(5, 1))
	f.requireUnchanged(plan, ErrStale)
	f.requireRefused(newMove(group.ID, 1, 5), ErrStale)
	f.requireRefused(f.newCreateTopic("other", []identity.NodeID{5}), ErrStale)
	f.mustApply(newMove(group.ID, 1, 4))
}

func TestOnlyOneOfTwoRemovalsGetsTheSpareNode(t *testing.T) {
	f := newFixture(t, 4)
	f.createPartition(1, 2, 3)
	newRemoval := func(id identity.NodeID) Command {
		return f.NewCommand(Operation{SetNodeState: &SetNodeState{NodeID: id, State: NodeRemoving, ChecksNodeCount: true}})
	}
	first, second := newRemoval(1), newRemoval(2)
	require.NoError(t, f.commitCommand(first))
	f.requireUnchanged(second, ErrTooFewNodes)
	f.requireUnchanged(first, nil)
	f.mustApply(f.newJoin("host-5", 0))
	require.NoError(t, f.commitCommand(second))
}

func TestDelayedSettingsChangeDoesNotOverwriteLaterOne(t *testing.T) {
	f := newFixture(t, 1)
	delayed := f.mustApply(Operation{ChangeSettings: &ChangeSettings{IsRebalancing: new(false), DiskLimitPercent: new(80)}})
	f.mustApply(Operation{ChangeSettings: &ChangeSettings{IsRebalancing: new(true)}})
	f.requireUnchanged(delayed, ErrStale)
	f.requireRefused(Operation{ChangeSettings: &ChangeSettings{TransferConcurrency: new(0)}}, ErrInvalidSetting)
	require.Equal(t, Settings{IsRebalancing: true, TransferConcurrency: 4, DiskLimitPercent: 80, Version: f.Version}, f.Settings)
}
