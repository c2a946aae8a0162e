package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

var pingMethod = Method[string, string]{Name: "test.ping"}

// fillLink queues 10 s of messages on the link of local, and leaves time for a handshake.
func (c *testCluster) fillLink(local, remote *testNode, clusterVersion version.Number) {
	local.SetMinVersion(clusterVersion)
	c.connectNodes(local, remote)
	c.ConnectionBytesPerSecond, c.CountsPartialFrames = 100_000, true
	local.sendMessage(remote, make([]byte, 1_000_000))
	local.Flush()
	c.RunFor(roundTripsTimeout)
}

func (n *testNode) sendUrgentMessage(to *testNode, message string) {
	outbox := n.GetUrgentOutbox(to.nodeID)
	outbox.Tail = codec.AppendBytes(outbox.Tail, []byte(message))
	n.Flush()
}

func TestCallsHeartbeatsAndUrgentMessagesOvertakeABacklog(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, c *testCluster, local, remote *testNode) {
		var earlyHeartbeat string
		remote.HandleEarlyHeartbeats(func(_ identity.NodeID, payload []byte) { earlyHeartbeat = string(payload) })
		c.fillLink(local, remote, version.V4)

		responseCount := 0
		for caller, callee := range map[*testNode]*testNode{local: remote, remote: local} {
			pingMethod.Handle(callee.Transport, func(_ identity.NodeID, request string, respond func(string, error)) { respond(request, nil) })
			pingMethod.Call(caller.Transport, callee.nodeID, "ping", time.Minute, func(_ string, err error) {
				require.NoError(t, err)
				responseCount++
			})
		}
		local.sendUrgentMessage(remote, "urgent")
		local.heartbeat = "disk is full"
		local.SendHeartbeats()
		c.RunFor(roundTripsTimeout)
		require.Equal(t, 2, responseCount)
		require.Equal(t, []string{"urgent"}, remote.received)
		require.Equal(t, "disk is full", earlyHeartbeat)

		c.RunFor(11*time.Second + bypassIdleTimeout)
		for _, node := range []*testNode{local, remote} {
			require.Equal(t, 1, node.GetStats().ConnectionCount, "the bypass outlasts the load")
			require.Equal(t, []string{"up"}, node.events)
		}
	})
}

func TestNoBypassOpensBeforeItsClusterVersion(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.fillLink(local, remote, version.V3)
		require.Equal(t, 1, local.GetStats().ConnectionCount)
	})
}

func TestSilentBypassIsReplacedAndItsLinkStays(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.fillLink(local, remote, version.V4)
		stalled := local.peers[remote.nodeID].outgoing
		stalled.Send(make([]byte, 1_000_000)) // no heartbeat arrives behind it
		c.waitUntil(2*time.Second, func() bool { return stalled.isClosed })
		c.waitUntil(2*time.Second, func() bool { return local.HasBypass(remote.nodeID) })
		local.sendUrgentMessage(remote, "urgent")
		c.RunFor(roundTripsTimeout)
		require.Equal(t, []string{"urgent"}, remote.received)
		require.Equal(t, []string{"up"}, local.events)
	})
}

func TestBypassEndsWithItsLink(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.fillLink(local, remote, version.V4)
		incoming := remote.peers[local.nodeID].incoming
		remote.peers[local.nodeID].link.fail(errSilent)
		require.True(t, incoming.isClosed)
		c.waitUntil(roundTripsTimeout, func() bool { return !local.HasBypass(remote.nodeID) })
	})
}
