package transport

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestSimultaneousDialsYieldOneLinkWithoutFlapping(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, c *testCluster, local, remote *testNode) {
		local.Retain(remote.nodeID)
		c.RunFor(time.Duration(c.NewRandom().Int64N(int64(2 * time.Millisecond))))
		remote.Retain(local.nodeID)
		c.waitForLink(roundTripsTimeout, local, remote)
		c.RunFor(time.Minute)
		for _, node := range []*testNode{local, remote} {
			require.Equal(t, []string{"up"}, node.events)
			require.Equal(t, 1, node.host.CountConnections())
		}
	})
}

func TestLinkIsStableThroughSecondsOfDelay(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, c *testCluster, local, remote *testNode) {
		random := c.NewRandom()
		c.SetDelay(local.hostName, remote.hostName, time.Duration(random.IntN(6))*time.Second)
		c.SetDelay(remote.hostName, local.hostName, time.Duration(random.IntN(6))*time.Second)
		local.Retain(remote.nodeID)
		if random.IntN(2) == 0 {
			remote.Retain(local.nodeID)
		}
		c.RunFor(2 * time.Minute)
		for _, node := range []*testNode{local, remote} {
			require.Equal(t, []string{"up"}, node.events)
			require.Equal(t, 1, node.host.CountConnections())
		}
	})
}

func TestOneFrameCarriesAllMessagesOfAnIteration(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		require.Nil(t, local.GetOutbox(remote.nodeID, 0))
		c.connectNodes(local, remote)
		frameCount := local.GetStats().SentFrameCount
		var expected []string
		for index := range 1000 {
			expected = append(expected, fmt.Sprint(index))
			require.True(t, local.sendMessage(remote, []byte(expected[index])))
		}
		local.Flush()
		local.Flush()
		require.Equal(t, frameCount+1, local.GetStats().SentFrameCount)
		c.RunFor(roundTripsTimeout)
		require.Equal(t, expected, remote.received)
	})
}

func TestLinkWithoutMessagesFreesItsOutbox(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		for _, message := range []string{"first", "second"} {
			require.True(t, local.sendMessage(remote, []byte(message)))
			local.Flush()
			c.RunFor(outboxIdleTimeout / 2)
			require.Positive(t, cap(local.peers[remote.nodeID].outbox.Tail))
			c.RunFor(outboxIdleTimeout)
			require.Zero(t, cap(local.peers[remote.nodeID].outbox.Tail))
		}
		require.Equal(t, []string{"first", "second"}, remote.received)
	})
}

func TestLinkWithFewMessagesShrinksItsOutbox(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		sendMessages := func(sizeBytes int, interval time.Duration) {
			for range 20 {
				require.True(t, local.sendMessage(remote, make([]byte, sizeBytes)))
				local.Flush()
				c.RunFor(interval)
			}
		}
		sendMessages(256, time.Millisecond)
		require.Greater(t, cap(local.peers[remote.nodeID].outbox.Tail), firstOutboxBytes)
		sendMessages(8, outboxIdleTimeout/10)
		require.LessOrEqual(t, cap(local.peers[remote.nodeID].outbox.Tail), firstOutboxBytes)
		require.Len(t, remote.received, 40)
	})
}

func TestDeferredMessageWaitsForALaterOneOrItsDeadline(t *testing.T) {
	const maxDelay = time.Millisecond
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		deferMessage := func(message string) {
			outbox := local.GetOutbox(remote.nodeID, maxDelay)
			outbox.Tail = codec.AppendBytes(outbox.Tail, []byte(message))
			local.Flush()
		}
		frameCount := local.GetStats().SentFrameCount
		deferMessage("first")
		require.Equal(t, frameCount, local.GetStats().SentFrameCount)
		local.sendMessage(remote, []byte("second"))
		local.Flush()
		deferMessage("third")
		require.Equal(t, frameCount+1, local.GetStats().SentFrameCount)
		c.RunFor(2 * maxDelay)
		require.Equal(t, frameCount+2, local.GetStats().SentFrameCount)
		c.RunFor(roundTripsTimeout)
		require.Equal(t, []string{"first", "second", "third"}, remote.received)
	})
}

func TestHeartbeatIsOrderedWithMessages(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		large := strings.Repeat("x", 17<<20)
		local.sendMessage(remote, []byte(large))
		local.sendMessage(remote, []byte("before"))
		local.heartbeat = "heartbeat"
		local.SendHeartbeats()
		local.sendMessage(remote, []byte("after"))
		local.Flush()
		c.RunFor(roundTripsTimeout)
		require.Len(t, remote.received[0], len(large))
		require.Equal(t, []string{"before", "heartbeat", "after"}, remote.received[1:])
	})
}

func TestSendQueueIsBounded(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		c.Block(local.hostName, remote.hostName)
		message, acceptedCount := make([]byte, 1<<20), 0
		for range 100 {
			if local.sendMessage(remote, message) {
				acceptedCount++
			}
		}
		require.Equal(t, maxQueuedMessageBytes/len(message), acceptedCount)

		c.Heal()
		c.RunFor(roundTripsTimeout)
		require.Len(t, remote.received, acceptedCount)
		require.True(t, local.sendMessage(remote, message))
	})
}

func TestKilledPeerIsDownAtOnceAndRedialedWithBackoff(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		local.sendMessage(remote, []byte("for the previous process"))
		remote.kill()
		c.waitUntil(roundTripsTimeout, func() bool { return !local.isUp[remote.nodeID] })
		c.RunFor(time.Minute)
		require.Less(t, local.GetStats().DialCount, uint64(2*time.Minute/maxDialBackoff))

		restarted := c.startNode(remote.nodeID)
		c.waitForLink(maxDialBackoff+roundTripsTimeout, local, restarted)
		c.RunFor(time.Second)
		require.Empty(t, restarted.received)
	})
}

func TestSilentPeerIsDownAfterTheTimeoutAndUpSoonAfterHealing(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		c.RunFor(time.Duration(c.NewRandom().Int64N(int64(time.Second))))
		c.Block(remote.hostName, local.hostName)
		c.RunFor(defaultSilenceTimeout - defaultHeartbeatInterval)
		require.True(t, local.isUp[remote.nodeID])
		c.waitUntil(2*defaultHeartbeatInterval+roundTripsTimeout, func() bool {
			return !local.isUp[remote.nodeID] && !remote.isUp[local.nodeID]
		})

		require.False(t, c.RunUntil(time.Minute, func() bool { return local.host.CountConnections() > 2 }))
		c.Heal()
		c.waitForLink(redialInterval+roundTripsTimeout, local, remote)
	})
}

func TestRestartedPeerReplacesAHalfOpenLinkAtOnce(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		remote.powerOff()
		restarted := c.startProcess("another-host")
		restarted.SetIdentity(testClusterID, remote.nodeID)
		c.connectNodes(restarted, local)
		require.Equal(t, []string{"up", "down", "up"}, local.events)
		require.Equal(t, restarted.address, local.addresses[remote.nodeID])
	})
}

func TestDelayedHelloOfADeadProcessDoesNotDisplaceTheLink(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.SetDelay(remote.hostName, local.hostName, 3*time.Second)
		remote.Retain(local.nodeID)
		c.RunFor(roundTripsTimeout)
		remote.powerOff()
		restarted := c.startProcess("another-host")
		restarted.SetIdentity(testClusterID, remote.nodeID)
		c.connectNodes(restarted, local)

		c.RunFor(time.Minute)
		require.Equal(t, []string{"up"}, local.events)
		require.Equal(t, restarted.address, local.addresses[remote.nodeID])
		require.Equal(t, 1, local.host.CountConnections())
	})
}

func TestLocalStallIsNotAttributedToThePeer(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		c.RunFor(time.Second)
		// Nothing arrives during the stall or the first tick after it, as when the
		// reading goroutines have stalled too.
		c.Isolate(local.hostName)
		c.RunFor(2 * defaultHeartbeatInterval)
		local.loop.isPaused, remote.loop.isPaused = true, true
		c.RunFor(time.Minute)
		local.loop.resume()
		remote.loop.resume()
		c.Heal()
		c.RunFor(time.Minute)
		require.Equal(t, []string{"up"}, local.events)
	})
}

func TestUnusedLinkLeavesNothing(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		local.Retain(remote.nodeID)
		local.Release(remote.nodeID)
		c.RunFor(time.Minute)
		require.Equal(t, []string{"up"}, remote.events, "one Retain on one side keeps the link")

		local.Release(remote.nodeID)
		for range 10 {
			require.True(t, remote.sendMessage(local, []byte("use keeps the link too")))
			remote.Flush()
			c.RunFor(idleTimeout / 2)
		}
		c.waitUntil(2*idleTimeout, func() bool { return local.hasNoState() && remote.hasNoState() })
		require.Equal(t, []string{"up", "down"}, local.events)
	})
}

func TestRetiredPeerIsDroppedAndLearnsOfItsRetirement(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, c *testCluster, local, remote *testNode) {
		c.connectNodes(local, remote)
		remote.Retain(local.nodeID)
		local.retired[remote.nodeID] = true
		local.RefreshPeers()
		dialCount := local.GetStats().DialCount
		c.RunFor(time.Minute)
		require.Equal(t, 1, remote.retirementCount)
		require.Equal(t, []string{"up", "down"}, local.events)

		remote.kill()
		local.Release(remote.nodeID)
		local.Retain(remote.nodeID)
		c.RunFor(roundTripsTimeout)
		require.True(t, local.hasNoState())
		require.Equal(t, dialCount, local.GetStats().DialCount)
	})
}

func TestChangedAddressIsDialedAtOnce(t *testing.T) {
	runSeeds(t, 10, func(_ *testing.T, c *testCluster, local, remote *testNode) {
		c.Isolate("previous-host")
		local.addresses[remote.nodeID] = "previous-host:9093"
		local.Retain(remote.nodeID)
		c.RunFor(30*time.Second + redialInterval/2)
		delete(local.addresses, remote.nodeID)
		local.RefreshPeers()
		c.waitForLink(roundTripsTimeout, local, remote)
	})
}

func TestPeerRetainedBeforeSetIdentityIsDialedAfterIt(t *testing.T) {
	c := newTestCluster(t, 1)
	local, remote := c.startProcess("host-1"), c.startNode(2)
	local.Retain(remote.nodeID)
	c.RunFor(time.Minute)
	require.Zero(t, local.GetStats().DialCount)
	local.SetIdentity(testClusterID, 1)
	c.waitForLink(roundTripsTimeout, local, remote)
}

func TestMeshConvergesAfterRandomFaults(t *testing.T) {
	const nodeCount = 4
	for seed := range uint64(30) {
		c := newTestCluster(t, seed)
		random, nodes := c.NewRandom(), make([]*testNode, nodeCount)
		startMember := func(index int) {
			nodes[index] = c.startNode(identity.NodeID(index + 1))
			for peerID := range identity.NodeID(nodeCount) {
				nodes[index].Retain(peerID + 1)
			}
		}
		for index := range nodes {
			startMember(index)
		}
		for range 100 {
			index := random.IntN(nodeCount)
			node, otherName := nodes[index], nodes[random.IntN(nodeCount)].hostName
			faults := []func(){
				func() { node.kill(); startMember(index) },
				func() { node.powerOff(); startMember(index) },
				func() { c.Block(node.hostName, otherName) },
				func() { c.SetDelay(node.hostName, otherName, time.Duration(random.Int64N(int64(5*time.Second)))) },
				node.host.ResetConnections,
				c.Heal,
			}
			faults[random.IntN(len(faults))]()
			c.RunFor(time.Duration(random.Int64N(int64(100*time.Microsecond) << random.IntN(16))))
		}

		c.Heal()
		c.RunFor(2 * handshakeTimeout)
		for _, node := range nodes {
			require.Equal(t, nodeCount-1, node.GetStats().LinkCount, "seed %d", seed)
			require.Equal(t, nodeCount-1, node.host.CountConnections(), "seed %d", seed)
			node.events = nil
		}
		c.RunFor(2 * handshakeTimeout)
		for _, node := range nodes {
			require.Empty(t, node.events, "seed %d", seed)
		}
	}
}
