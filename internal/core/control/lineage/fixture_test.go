package lineage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

const (
	seedCount = 2
	// settleTime covers every timer of a Guard and of discovery.
	settleTime = 8 * time.Second
)

// fixture is a cluster with one topic, whose nodes name each other in their join addresses.
type fixture struct {
	*coretest.Cluster
	t        *testing.T
	groupIDs []identity.GroupID
}

func newFixture(t *testing.T, seed uint64, nodeCount int, clusterVersion version.Number) *fixture {
	c := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount, Configure: func(config *core.Config) {
		config.Versions, config.JoinAddresses = version.Range{Min: 1, Max: clusterVersion}, nil
		for index := range nodeCount {
			config.JoinAddresses = append(config.JoinAddresses, fmt.Sprintf("host-%d:9093", index+1))
		}
	}})
	topic := c.CreateTopic("events", 3, metadata.TopicSettings{})
	c.WaitUntilBalanced()
	return &fixture{Cluster: c, t: t, groupIDs: topic.Groups}
}

func runWithFixture(t *testing.T, nodeCount int, test func(t *testing.T, f *fixture)) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) { test(t, newFixture(t, seed, nodeCount, version.V2)) })
}

func runInEachVersion(t *testing.T, test func(t *testing.T, f *fixture)) {
	for _, number := range []version.Number{1, version.V2} {
		t.Run(fmt.Sprint("version=", number), func(t *testing.T) {
			coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) { test(t, newFixture(t, seed, 3, number)) })
		})
	}
}

func takeBackup(node *coretest.Node) *vfstest.Backup { return node.FS.Backup(coretest.DataDirectory) }

func (f *fixture) addCopy(original *coretest.Node) *coretest.Node {
	return f.AddCopy(original, takeBackup(original), "copy")
}

// newDrill returns copies of originals that have no process, and name only each other in their join addresses.
func (f *fixture) newDrill(originals ...*coretest.Node) *coretest.Cluster {
	drill := f.NewSibling()
	for _, original := range originals {
		drill.AddCopy(original, takeBackup(original), "drill-"+original.HostName)
	}
	setJoinAddresses(drill.Nodes, drill.Nodes...)
	return drill
}

func setJoinAddresses(nodes []*coretest.Node, targets ...*coretest.Node) {
	for _, node := range nodes {
		node.Config.JoinAddresses = nil
		for _, target := range targets {
			node.Config.JoinAddresses = append(node.Config.JoinAddresses, target.GetPeerAddress())
		}
	}
}

func startNodes(nodes ...*coretest.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

// stopMethods end a process with and without the proof of its disk.
var stopMethods = map[string]func(*coretest.Node){"restart": (*coretest.Node).Kill, "reboot": (*coretest.Node).PowerOff}

func stopNodes(stop func(*coretest.Node), nodes ...*coretest.Node) {
	for _, node := range nodes {
		stop(node)
	}
}

// reboot returns once every node has stored the commit of the new lineage.
func (f *fixture) reboot(node *coretest.Node) {
	node.PowerOff()
	node.Start()
	f.WaitUntilHealthy()
	f.Simulator.RunFor(settleTime)
}

// awaitRefusal requires that nodes exit for reason, and have stored it.
func (f *fixture) awaitRefusal(reason string, nodes ...*coretest.Node) {
	f.t.Helper()
	for _, node := range nodes {
		node.OnFailure = func(err error) {
			require.ErrorIs(f.t, err, storage.ErrRefusedCopy)
			require.ErrorContains(f.t, err, reason)
		}
	}
	for _, node := range nodes {
		f.WaitUntil(node.HostName+" is refused", func() bool { return !node.IsRunning() })
		stored, err := storage.ReadIdentity(node.FS.NewDurableView(), coretest.DataDirectory)
		require.NoError(f.t, err)
		require.Contains(f.t, stored.Refusal, reason)
	}
}

// requireSeparation checks, for the rest of the test, that no node of one cluster has a link
// to a node of the other, or would direct a client or a peer there.
func (f *fixture) requireSeparation(drill *coretest.Cluster) {
	for _, sides := range [][2]*coretest.Cluster{{f.Cluster, drill}, {drill, f.Cluster}} {
		for _, node := range sides[0].ListRunningNodes() {
			for _, foreign := range sides[1].Nodes {
				for nodeID := range identity.NodeID(len(f.Nodes) + len(drill.Nodes)) {
					if address := foreign.GetPeerAddress(); address == node.Agent.GetAddresses(nodeID).Peer || address == node.Transport.GetPeerAddress(nodeID) {
						f.t.Fatalf("%s has the address %s for node %d", node.HostName, address, nodeID)
					}
				}
			}
		}
	}
	f.Simulator.Schedule(10*time.Millisecond, func() { f.requireSeparation(drill) })
}
