package catchup

import (
	"bytes"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/network/networktest"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// Sizes are scaled down by 1024, so one simulated chunk stands for 1 MiB.
const (
	testChunkBytes     = 1 << 10
	testFileBytes      = 20*testChunkBytes + 100
	testBytesPerSecond = 200 * testChunkBytes
)

const (
	testTimeout       = time.Minute
	replicasDirectory = "/data/replicas"
)

// Every group has two followers and a leader, which are up to date, and one receiver.
const (
	firstFollowerID identity.NodeID = iota + 1
	secondFollowerID
	leaderID
	receiverID
)

// staticPeers is a transport.Directory with fixed addresses and an idle transport.Receiver.
type staticPeers func(identity.NodeID) string

func (p staticPeers) GetPeerAddress(nodeID identity.NodeID) string      { return p(nodeID) }
func (staticPeers) IsRetired(identity.NodeID) bool                      { return false }
func (staticPeers) ObserveAddresses(identity.NodeID, network.Addresses) {}
func (staticPeers) GetViewPosition() identity.ViewPosition              { return identity.ViewPosition{} }
func (staticPeers) HandleRetirement()                                   {}
func (staticPeers) HandleMessages(identity.NodeID, []byte)              {}
func (staticPeers) BuildHeartbeat(identity.NodeID) []byte               { return nil }
func (staticPeers) HandleHeartbeat(identity.NodeID, []byte)             {}

// startService completes config with a logger and a listening transport.
func startService(
	config Config, nodeID identity.NodeID, host network.Network, listenAddress string, peers staticPeers,
) (*Service, error) {
	config.ListPolicies = repeatPolicy(pacing.Policy{Priority: pacing.PriorityRepair, ReservedFraction: 1})
	config.Logger = slog.New(slog.DiscardHandler)
	config.Transport = transport.New(transport.Config{
		Loop: config.Loop, Network: host, Random: config.Random, Logger: config.Logger,
		BootID: identity.NewBootID(config.Random), ListenAddress: listenAddress,
	})
	config.Transport.SetDirectory(peers)
	config.Transport.SetReceiver(peers)
	config.Transport.SetIdentity(identity.ClusterID{1}, nodeID)
	return NewService(config), config.Transport.Listen()
}

func repeatPolicy(policy pacing.Policy) func([]identity.GroupID) []pacing.Policy {
	return func(groupIDs []identity.GroupID) []pacing.Policy {
		return slices.Repeat([]pacing.Policy{policy}, len(groupIDs))
	}
}

type testNode struct {
	*Service
	process  *schedtest.Process
	host     *networktest.Host
	disk     *vfstest.FS
	replicas testReplicas
	failure  error
}

type testCluster struct {
	*schedtest.Simulator
	*networktest.Fabric
	t          *testing.T
	nodes      map[identity.NodeID]*testNode
	receiver   *testNode
	chunkBytes int64
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	return newScaledCluster(t, seed, testChunkBytes)
}

func newScaledCluster(t *testing.T, seed uint64, chunkBytes int64) *testCluster {
	simulator := schedtest.NewSimulator(seed)
	c := &testCluster{Simulator: simulator, Fabric: networktest.NewFabric(simulator), t: t, chunkBytes: chunkBytes}
	c.nodes = map[identity.NodeID]*testNode{}
	for nodeID := firstFollowerID; nodeID <= receiverID; nodeID++ {
		c.nodes[nodeID] = &testNode{disk: vfstest.New(), replicas: testReplicas{}}
		c.startProcess(nodeID)
	}
	c.receiver = c.nodes[receiverID]
	require.NoError(t, vfs.CreateDirectory(c.receiver.disk, replicasDirectory))
	return c
}

func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, c *testCluster)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			test(t, newTestCluster(t, seed))
		})
	}
}

func getHostName(nodeID identity.NodeID) string { return fmt.Sprint("host-", nodeID) }
func getAddress(nodeID identity.NodeID) string  { return getHostName(nodeID) + ":9093" }

// startProcess kills the previous process of the node.
func (c *testCluster) startProcess(nodeID identity.NodeID) {
	node := c.nodes[nodeID]
	if node.process != nil {
		node.process.Kill()
	}
	node.process = c.NewProcess()
	loop := node.process.NewQueue("loop")
	node.host = c.NewHost(getHostName(nodeID), loop)
	service, err := startService(Config{
		Loop: loop, Scheduler: node.process, FS: node.disk, Volume: unlimitedVolume{}, Replicas: node.replicas, Random: c.NewRandom(),
		OnFailure:  func(err error) { node.failure = err },
		ChunkBytes: c.chunkBytes, MaxBytesPerSecond: testBytesPerSecond / testChunkBytes * c.chunkBytes,
	}, nodeID, node.host, getAddress(nodeID), getAddress)
	require.NoError(c.t, err)
	node.Service = service
}

func (c *testCluster) waitUntil(timeout time.Duration, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(timeout, condition), "condition does not hold after %s: %+v", timeout, c.receiver.GetStats())
}

func (c *testCluster) getReceivedBytes() int64 { return int64(c.receiver.stats.ReceivedBytes) }

func (c *testCluster) waitForChunks(chunkCount int64) {
	c.t.Helper()
	c.waitUntil(testTimeout, func() bool { return c.getReceivedBytes() >= chunkCount*testChunkBytes })
}

// requireNoResources checks that finished transfers leave nothing on any node.
func (c *testCluster) requireNoResources() {
	c.t.Helper()
	c.RunFor(testTimeout)
	for nodeID, node := range c.nodes {
		actual := map[string]int{
			"transfers": len(node.listTransfers()), "ranks": node.admission.requesting.Len(), "start slots": node.admission.usedStartSlotCount,
			"clients": len(node.clients), "sessions": len(node.server.sessions),
			"in-flight bytes": int(node.admission.inFlightBytes), "unsent bytes": int(node.server.unsentBytes),
			"buffers": len(node.server.spareBuffers.buffers) + len(node.spareFrames.buffers), "open files": node.disk.CountOpenFiles(),
			"pending bytes": int(node.window.pendingBytes), "connections": node.host.CountConnections(),
		}
		for resource, count := range actual {
			require.Zero(c.t, count, "%s of node %d", resource, nodeID)
		}
		require.NoError(c.t, node.failure)
	}
}

// testGroup is one group and the receiver's transfer for it.
type testGroup struct {
	*Transfer
	cluster   *testCluster
	id        identity.GroupID
	directory string
	log       *testLog
	machines  map[identity.NodeID]*testMachine
	target    raft.CatchUp

	doneAt       time.Time
	checkpoint   raft.Checkpoint
	machineState []byte
	lagBytes     int64 // of checkpoint behind log, at doneAt
}

func (c *testCluster) addGroup(groupID identity.GroupID, sizeBytes int64) *testGroup {
	g := &testGroup{
		cluster: c, id: groupID, directory: filepath.Join(replicasDirectory, fmt.Sprint(groupID)),
		log:      &testLog{end: sizeBytes, fileBytes: testFileBytes},
		machines: map[identity.NodeID]*testMachine{receiverID: {log: &testLog{fileBytes: testFileBytes}}},
		target:   raft.CatchUp{MinIndex: raft.Index(sizeBytes)},
	}
	for nodeID := firstFollowerID; nodeID <= leaderID; nodeID++ {
		g.machines[nodeID] = &testMachine{log: g.log}
		c.nodes[nodeID].replicas[groupID] = g.machines[nodeID]
		g.target.Sources = append(g.target.Sources, identity.Member{ReplicaID: identity.ReplicaID(nodeID), NodeID: nodeID})
	}
	return g
}

func (g *testGroup) startTransfer() *testGroup {
	g.Transfer = g.cluster.receiver.Start(Request{
		GroupID: g.id, Directory: g.directory, Machine: g.machines[receiverID], Target: g.target,
		Done: func(checkpoint raft.Checkpoint, machineState []byte) {
			require.False(g.cluster.t, g.isDone(), "second call of Done")
			g.doneAt, g.checkpoint, g.machineState = g.cluster.Now(), checkpoint, machineState
			g.lagBytes = g.log.end - int64(checkpoint.Position.Index)
		},
	})
	return g
}

func (g *testGroup) isDone() bool { return !g.doneAt.IsZero() }

// startLoad appends until the transfer is done. A retainedBytes of 0 retains everything.
func (g *testGroup) startLoad(bytesPerSecond, retainedBytes int64) {
	g.cluster.Schedule(time.Millisecond, func() {
		if g.isDone() {
			return
		}
		g.log.end += bytesPerSecond / 1000
		if retainedBytes > 0 {
			g.log.trimTo(retainedBytes)
		}
		g.startLoad(bytesPerSecond, retainedBytes)
	})
}

// applyLocally advances the receiver's own machine to end.
func (g *testGroup) applyLocally(end int64) {
	local := g.machines[receiverID]
	local.log.end = end
	require.NoError(g.cluster.t, local.writeFiles(g.cluster.receiver.disk, g.directory))
}

// requireDone waits for Done. It then checks that the files of the delivered state
// survive a power loss, and that the directory has no others besides extraNames.
func (g *testGroup) requireDone(timeout time.Duration, extraNames ...string) {
	c := g.cluster
	c.t.Helper()
	c.waitUntil(timeout, g.isDone)
	require.GreaterOrEqual(c.t, g.checkpoint.Position.Index, g.target.MinIndex)
	installed, err := decodeState(g.machineState)
	require.NoError(c.t, err)
	require.EqualValues(c.t, g.checkpoint.Position.Index, installed.end)

	actualNames, _ := c.receiver.disk.List(g.directory) // an empty transfer creates no directory
	durable := c.receiver.disk.Clone()
	durable.LosePower(nil)
	require.ElementsMatch(c.t, append(verifyFiles(c.t, durable, g.directory, installed), extraNames...), actualNames)
}

// verifyFiles checks the content of the files of log and returns their names.
func verifyFiles(t testing.TB, fileSystem vfs.FS, directory string, log testLog) (names []string) {
	t.Helper()
	for _, file := range log.listFiles() {
		content, err := vfs.ReadFile(fileSystem, filepath.Join(directory, file.Name))
		require.NoError(t, err)
		require.True(t, bytes.HasPrefix(content, fillContent(file.Name, 0, make([]byte, file.SizeBytes))), "content of %q", file.Name)
		names = append(names, file.Name)
	}
	return names
}
