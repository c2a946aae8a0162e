package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// Each dial costs both ends a TLS handshake, so redundant ones prolong the starvation that causes them.
func TestStarvedNodesNeedOneDialPerLink(t *testing.T) {
	const peerCount, wakeUpDelay = 10, 1500 * time.Millisecond
	c := newTestCluster(t, 1)
	startStarvedNode := func(nodeID identity.NodeID) *testNode {
		node := c.startNode(nodeID)
		node.process.SetDelay(func(string) time.Duration { return wakeUpDelay })
		return node
	}
	local := startStarvedNode(1)
	c.RunFor(10 * wakeUpDelay) // so that local has had late ticks
	for index := range identity.NodeID(peerCount) {
		local.Retain(startStarvedNode(2 + index).nodeID)
	}
	c.waitUntil(time.Minute, func() bool { return local.GetStats().LinkCount == peerCount })
	require.EqualValues(t, peerCount, local.GetStats().DialCount, "redundant dials")
}
