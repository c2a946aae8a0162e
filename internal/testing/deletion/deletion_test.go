package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrimPermitsOnlyRecordsBeforeItsOffset(t *testing.T) {
	var permission Permission
	require.Error(t, permission.CheckStartOffset(1))
	permission.PermitTrim(5)
	permission.PermitTrim(2)
	require.NoError(t, permission.CheckStartOffset(5))
	require.ErrorContains(t, permission.CheckStartOffset(7), "offsets 5 to 6")
}

func TestRemovedRetentionLimitPermitsOnlyEarlierRecords(t *testing.T) {
	var permission Permission
	permission.SetRetentionLimit()
	require.NoError(t, permission.CheckStartOffset(3))
	permission.RemoveRetentionLimit(10)
	permission.RemoveRetentionLimit(20)
	require.NoError(t, permission.CheckStartOffset(10))
	require.Error(t, permission.CheckStartOffset(11))
}
