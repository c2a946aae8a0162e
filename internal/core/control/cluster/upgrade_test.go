package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

var (
	oldVersions = version.Range{Min: 1, Max: 3}
	newVersions = version.Range{Min: 1, Max: 4}
)

func newClusterWithVersions(t *testing.T, versions version.Range) *coretest.Cluster {
	return coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 7, Configure: func(config *core.Config) { config.Versions = versions }})
}

func restartWithVersions(node *coretest.Node, versions version.Range) {
	node.Kill()
	node.Config.Versions = versions
	node.Start()
}

func finalizeUpgrade(c *coretest.Cluster) error {
	_, err := coretest.Retry(c, func(node *coretest.Node) (cluster.ReleaseSurvey, error) {
		return coretest.Await(node, func(done func(cluster.ReleaseSurvey, error)) { node.Agent.FinalizeUpgrade(nil, done) })
	})
	return err
}

func TestUpgradeIsFinalizedOnlyOnceEveryMemberSupportsIt(t *testing.T) {
	c := newClusterWithVersions(t, oldVersions)
	workload := c.StartWorkload(c.CreateTopic("events", 4, metadata.TopicSettings{ReplicaCount: 3}).Groups)
	for _, node := range c.Nodes {
		restartWithVersions(node, newVersions)
		c.WaitUntilHealthy()
	}
	last := c.Nodes[6]
	restartWithVersions(last, oldVersions)
	c.WaitUntilHealthy()
	require.ErrorContains(t, finalizeUpgrade(c), `"host-7" runs release (devel), which does not support cluster version 4`)
	last.Kill()
	require.ErrorContains(t, finalizeUpgrade(c), `"host-7" did not answer`)
	require.EqualValues(t, 3, c.GetView().ClusterVersion)

	last.Config.Versions = newVersions
	last.Start()
	c.WaitUntilHealthy()
	require.NoError(t, finalizeUpgrade(c))
	require.NoError(t, finalizeUpgrade(c))
	for _, node := range c.Nodes {
		c.WaitUntil("the node knows version 4", func() bool { return node.Agent.GetView().ClusterVersion == 4 })
	}
	workload.Finish()
}

func TestFinalizationThatIsAbandonedDuringItsSurveyHasNoEffect(t *testing.T) {
	c := newClusterWithVersions(t, oldVersions)
	for _, node := range c.Nodes {
		restartWithVersions(node, newVersions)
	}
	c.WaitUntilHealthy()
	node, isAbandoned := c.Nodes[0], false
	_, err := coretest.Await(node, func(done func(cluster.ReleaseSurvey, error)) {
		node.Agent.FinalizeUpgrade(func() bool { return isAbandoned }, done)
		isAbandoned = true
	})
	require.ErrorContains(t, err, "abandoned")
	require.EqualValues(t, 3, c.GetView().ClusterVersion)
}

func TestNodeRefusesADataDirectoryOutsideItsVersions(t *testing.T) {
	for expected, versions := range map[string]version.Range{
		"the cluster has version 4, and the node supports 1 to 3; install a newer release":  oldVersions,
		"the cluster has version 4, and the node supports 5 to 6; install an older release": {Min: 5, Max: 6},
	} {
		c := newClusterWithVersions(t, newVersions)
		var failure error
		node := c.Nodes[0]
		node.OnFailure = func(err error) { failure = err }
		restartWithVersions(node, versions)
		c.WaitUntil("the node exits", func() bool { return !node.IsRunning() })
		require.ErrorContains(t, failure, expected)

		node.Config.Versions = newVersions
		node.Start()
		c.WaitUntilHealthy()
		require.EqualValues(t, 1, node.Agent.GetNodeID())
	}
}

func TestOlderReleaseCannotJoin(t *testing.T) {
	c := newClusterWithVersions(t, newVersions)
	newcomer := c.AddNode("host-8")
	newcomer.Config.Versions = oldVersions
	newcomer.Start()
	c.Simulator.RunFor(10 * time.Second)
	require.Zero(t, newcomer.Agent.GetNodeID())

	// A member with a stale view would let the handshake pass.
	view := c.GetView()
	_, _, err := view.ApplyCommand(view.NewCommand(metadata.Operation{Join: &metadata.Join{Name: "host-8", Versions: oldVersions}}))
	require.ErrorIs(t, err, version.ErrUnsupported)

	restartWithVersions(newcomer, newVersions)
	newcomer.WaitUntilReady()
}

func TestActivationIsRefusedAfterAJoinThatItsSurveyMissed(t *testing.T) {
	view := newClusterWithVersions(t, oldVersions).GetView()
	activation := metadata.ActivateVersion{Version: 4, LastNodeID: view.LastNodeID - 1}
	next, _, err := view.ApplyCommand(view.NewCommand(metadata.Operation{ActivateVersion: &activation}))
	require.ErrorIs(t, err, metadata.ErrStale)
	require.EqualValues(t, 3, next.ClusterVersion)
}

func TestNodeThatWasDowngradedAfterTheSurveyStops(t *testing.T) {
	c := newClusterWithVersions(t, oldVersions)
	for _, node := range c.Nodes[:6] {
		restartWithVersions(node, newVersions)
	}
	c.WaitUntilHealthy()
	var failure error
	c.Nodes[6].OnFailure = func(err error) { failure = err }
	_, err := c.Submit(controller.Request{ActivateVersion: &metadata.ActivateVersion{Version: 4, LastNodeID: 7}})
	require.NoError(t, err)
	c.WaitUntil("the node fails", func() bool { return failure != nil })
	require.ErrorIs(t, failure, version.ErrUnsupported)
}

func TestNodeDoesNotRunBesideTheSecondRelease(t *testing.T) {
	c := newClusterWithVersions(t, version.Range{Min: version.V1, Max: version.V2})
	upgraded := c.Nodes[6]
	restartWithVersions(upgraded, version.Supported)
	c.Simulator.RunFor(10 * time.Second)
	require.False(t, c.Nodes[0].Agent.IsLive(upgraded.Agent.GetNodeID()))

	for _, node := range c.Nodes[:6] {
		restartWithVersions(node, version.Supported)
	}
	c.WaitUntilHealthy()
	require.NoError(t, finalizeUpgrade(c))
}
