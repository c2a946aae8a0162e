package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitWithoutTimeAgesFromNextScan(t *testing.T) {
	f := newMachineFixture(t)
	require.NoError(t, f.commitOffsets(nonMember, newOffsets(2)...))
	scanTime := f.now.Add(2 * offsetRetention)
	f.now = time.Time{}
	require.NoError(t, f.commitOffsets(nonMember, newOffsets(2)...))
	require.Nil(t, f.PlanCommand(time.Time{}))

	require.NoError(t, f.Apply(testTerm, f.PlanCommand(scanTime)).Err)
	requireConsistentState(t, f.Machine)
	require.Equal(t, newOffsets(2), f.getCurrentGroup().Offsets)
	require.Nil(t, f.PlanCommand(scanTime.Add(offsetRetention-expiryScanInterval)))
	require.NoError(t, f.Apply(testTerm, f.PlanCommand(scanTime.Add(offsetRetention))).Err)
	require.Empty(t, f.getCurrentGroup().Offsets)
}
