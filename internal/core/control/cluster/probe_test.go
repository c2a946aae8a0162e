package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
)

func TestUnansweredProbesReduceProbeRate(t *testing.T) {
	c := coretest.NewEmptyCluster(t, coretest.Config{Seed: 1, NodeCount: 60})
	prober := c.AddNode("prober")
	prober.Config.JoinAddresses = nil
	for _, node := range c.ListRunningNodes() {
		prober.Config.JoinAddresses = append(prober.Config.JoinAddresses, node.Config.AdvertisedAddresses.Peer)
		node.PowerOff()
	}
	prober.Start()
	c.Simulator.RunFor(1900 * time.Millisecond)
	// The first of 10 rounds probes 8 addresses, and each later round one.
	require.EqualValues(t, 8+9, prober.Transport.GetStats().ConnectionCount)
}
