package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tcpnet"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startTCPNode starts a member on loopback that advertises no address.
func startTCPNode(t *testing.T, nodeID identity.NodeID) *testNode {
	loop, err := eventloop.New()
	require.NoError(t, err)
	loops, err := eventloop.NewPool(loop, 0)
	require.NoError(t, err)
	tcp := tcpnet.New(loops, nil, tcpnet.DefaultMaxConnectionCount)
	node := &testNode{t: t}
	node.attachTransport(Config{
		Loop: loop, Network: tcp, Random: rand.New(rand.NewPCG(uint64(nodeID), 0)), BootID: 1,
		ListenAddress: "127.0.0.1:0", SilenceTimeout: time.Minute,
	})
	t.Cleanup(func() {
		loop.Post(node.Close)
		tcp.Close()
		loop.Close()
	})
	require.NoError(t, evaluateOnLoop(node, func() error {
		node.SetIdentity(testClusterID, nodeID)
		return node.Listen()
	}))
	node.address = evaluateOnLoop(node, node.GetListenAddress)
	return node
}

func evaluateOnLoop[T any](node *testNode, evaluate func() T) T {
	result := make(chan T, 1)
	node.config.Loop.Post(func() { result <- evaluate() })
	return <-result
}

func (n *testNode) waitOnLoop(condition func() bool) {
	n.t.Helper()
	require.Eventually(n.t, func() bool { return evaluateOnLoop(n, condition) }, 20*time.Second, time.Millisecond)
}

func TestRetirementEndsTheGoroutinesOfATCPLink(t *testing.T) {
	local, remote := startTCPNode(t, 1), startTCPNode(t, 2)
	baseline := goleak.IgnoreCurrent()
	local.config.Loop.Post(func() {
		local.addresses[remote.nodeID] = remote.address
		local.Retain(remote.nodeID)
	})
	local.waitOnLoop(func() bool {
		defer local.Flush()
		return local.sendMessage(remote, make([]byte, 17<<20))
	})
	remote.waitOnLoop(func() bool { return len(remote.received) == 1 })

	local.config.Loop.Post(func() {
		local.retired[remote.nodeID] = true
		local.RefreshPeers()
	})
	remote.waitOnLoop(func() bool { return remote.GetStats().ConnectionCount == 0 })
	require.Zero(t, evaluateOnLoop(local, local.CountPeers))
	goleak.VerifyNone(t, baseline)
}
