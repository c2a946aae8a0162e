package version

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckNamesBothVersionsAndTheNextStep(t *testing.T) {
	supported := Range{Min: 2, Max: 3}
	require.NoError(t, supported.Check(2))
	require.NoError(t, supported.Check(3))
	require.ErrorIs(t, supported.Check(4), ErrUnsupported)
	require.ErrorContains(t, supported.Check(4), "the cluster has version 4, and the node supports 2 to 3; install a newer release")
	require.ErrorContains(t, supported.Check(1), "the cluster has version 1, and the node supports 2 to 3; install an older release")
}

func TestCheckSupportNamesTheFeatureAndTheNextStep(t *testing.T) {
	require.NoError(t, V4.CheckSupport(RemoteStorage))
	require.NoError(t, V4.CheckSupport(MonitorRole))
	require.EqualError(t, V3.CheckSupport(RemoteStorage),
		"remote storage needs cluster version 4, and the cluster has version 3: run `churnlog upgrade finalize` first")
}
