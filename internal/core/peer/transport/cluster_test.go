package transport

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/network/networktest"
)

// roundTripsTimeout covers a few simulated round trips, but no timer of the transport
// except the first redial.
const roundTripsTimeout = 20 * time.Millisecond

var testClusterID = identity.ClusterID{1}

// testCluster runs transports in the simulator. Node N is on host "host-N" by default.
type testCluster struct {
	*schedtest.Simulator
	*networktest.Fabric
	t *testing.T
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	simulator := schedtest.NewSimulator(seed)
	return &testCluster{simulator, networktest.NewFabric(simulator), t}
}

// runSeeds runs test for each seed. local has the lower NodeID for half of them.
func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, c *testCluster, local, remote *testNode)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newTestCluster(t, seed)
			test(t, c, c.startNode(identity.NodeID(1+seed%2)), c.startNode(identity.NodeID(2-seed%2)))
		})
	}
}

func getHostName(nodeID identity.NodeID) string { return fmt.Sprint("host-", nodeID) }

func (c *testCluster) startNode(nodeID identity.NodeID) *testNode {
	node := c.startProcess(getHostName(nodeID))
	node.SetIdentity(testClusterID, nodeID)
	return node
}

// startProcess starts a transport without an identity.
func (c *testCluster) startProcess(hostName string) *testNode {
	node := &testNode{t: c.t, hostName: hostName, address: hostName + ":9093", process: c.NewProcess()}
	node.loop = &pausableQueue{Queue: node.process.NewQueue("loop")}
	node.host = c.NewHost(hostName, node.loop)
	random := c.NewRandom()
	node.attachTransport(Config{
		Loop: node.loop, Network: node.host, Random: random, BootID: identity.NewBootID(random),
		ListenAddress: node.address, Addresses: network.Addresses{Peer: node.address},
	})
	require.NoError(c.t, node.Listen())
	return node
}

func (c *testCluster) waitUntil(timeout time.Duration, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(timeout, condition), "condition does not hold after %s", timeout)
}

func (c *testCluster) waitForLink(timeout time.Duration, left, right *testNode) {
	c.t.Helper()
	c.waitUntil(timeout, func() bool {
		return left.GetBootID(right.nodeID) == right.config.BootID && right.GetBootID(left.nodeID) == left.config.BootID
	})
}

// connectNodes makes only local retain the link.
func (c *testCluster) connectNodes(local, remote *testNode) {
	c.t.Helper()
	local.Retain(remote.nodeID)
	c.waitForLink(roundTripsTimeout, local, remote)
}

// testNode is a Transport with its Directory, Observer and Receiver.
type testNode struct {
	*Transport
	t                 testing.TB
	hostName, address string
	process           *schedtest.Process
	loop              *pausableQueue
	host              *networktest.Host

	addresses       map[identity.NodeID]string // those that are not the default
	retired         map[identity.NodeID]bool
	retirementCount int
	isUp            map[identity.NodeID]bool
	events          []string
	received        []string // messages and nonempty heartbeats
	heartbeat       string
}

func (n *testNode) attachTransport(config Config) {
	n.addresses, n.retired, n.isUp = map[identity.NodeID]string{}, map[identity.NodeID]bool{}, map[identity.NodeID]bool{}
	config.Logger = slog.New(slog.DiscardHandler)
	n.Transport = New(config)
	n.SetDirectory(n)
	n.SetReceiver(n)
	n.AddObserver(n)
}

func (n *testNode) GetPeerAddress(nodeID identity.NodeID) string {
	if address, ok := n.addresses[nodeID]; ok {
		return address
	}
	return getHostName(nodeID) + ":9093"
}

func (n *testNode) IsRetired(nodeID identity.NodeID) bool { return n.retired[nodeID] }
func (*testNode) GetViewPosition() identity.ViewPosition  { return identity.ViewPosition{} }
func (n *testNode) HandleRetirement()                     { n.retirementCount++ }

func (n *testNode) ObserveAddresses(nodeID identity.NodeID, addresses network.Addresses) {
	n.addresses[nodeID] = addresses.Peer
}

func (n *testNode) HandlePeerUp(nodeID identity.NodeID)   { n.recordEvent(nodeID, "up") }
func (n *testNode) HandlePeerDown(nodeID identity.NodeID) { n.recordEvent(nodeID, "down") }

func (n *testNode) recordEvent(nodeID identity.NodeID, event string) {
	isUp := event == "up"
	if n.isUp[nodeID] == isUp || (n.GetBootID(nodeID) != 0) != isUp {
		n.t.Errorf("node %d got event %q for node %d with boot ID %d after %v", n.nodeID, event, nodeID, n.GetBootID(nodeID), n.events)
	}
	n.isUp[nodeID] = isUp
	n.events = append(n.events, event)
}

func (n *testNode) HandleMessages(_ identity.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	for reader.Len() > 0 {
		n.received = append(n.received, string(reader.ReadBytes()))
	}
	if err := reader.Err(); err != nil {
		n.t.Errorf("frame ends inside a message: %v", err)
	}
}

func (n *testNode) BuildHeartbeat(identity.NodeID) []byte { return []byte(n.heartbeat) }

func (n *testNode) HandleHeartbeat(_ identity.NodeID, payload []byte) {
	if len(payload) > 0 {
		n.received = append(n.received, string(payload))
	}
}

// sendMessage reports whether the transport accepted message.
func (n *testNode) sendMessage(to *testNode, message []byte) bool {
	outbox := n.GetOutbox(to.nodeID, 0)
	if outbox != nil {
		outbox.Tail = codec.AppendUvarint(outbox.Tail, uint64(len(message)))
		outbox.AppendShared(message)
	}
	return outbox != nil
}

func (n *testNode) kill() {
	n.process.Kill()
	n.host.Kill()
}

func (n *testNode) powerOff() {
	n.process.Kill()
	n.host.PowerOff()
}

func (n *testNode) hasNoState() bool {
	return len(n.peers)+len(n.peerList)+len(n.connections)+n.host.CountConnections() == 0
}

// pausableQueue simulates SIGSTOP: its tasks wait, while the host keeps receiving.
type pausableQueue struct {
	sched.Queue
	isPaused bool
	deferred []func()
}

func (q *pausableQueue) Post(task func()) { q.Queue.Post(func() { q.runOrDefer(task) }) }

func (q *pausableQueue) PostAfter(delay time.Duration, task func()) sched.Timer {
	return q.Queue.PostAfter(delay, func() { q.runOrDefer(task) })
}

func (q *pausableQueue) runOrDefer(task func()) {
	if q.isPaused {
		q.deferred = append(q.deferred, task)
	} else {
		task()
	}
}

func (q *pausableQueue) resume() {
	q.isPaused = false
	for _, task := range q.deferred {
		task()
	}
	q.deferred = nil
}
