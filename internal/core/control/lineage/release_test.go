package lineage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func TestImageOfAnEarlierReleaseStopsBesideAFinalizedCluster(t *testing.T) {
	f := newFixture(t, 1, 3, version.V3)
	restored := f.Nodes[0]
	backup, earlierVersions := takeBackup(restored), restored.Config.Versions
	for _, node := range f.Nodes {
		node.Kill()
		node.Config.Versions = version.Supported
		node.Start()
	}
	_, err := f.Submit(controller.Request{ActivateVersion: &metadata.ActivateVersion{Version: version.V4, LastNodeID: f.GetView().LastNodeID}})
	require.NoError(t, err)
	f.WaitUntilHealthy()

	var failure error
	restored.PowerOff()
	restored.FS.Restore(backup)
	restored.Config.Versions, restored.OnFailure = earlierVersions, func(err error) { failure = err }
	restored.Start()
	f.Simulator.RunFor(settleTime)
	require.ErrorIs(t, failure, version.ErrUnsupported)
}
