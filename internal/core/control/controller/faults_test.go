package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// faults each disturb one node. recoverNodes reverts them.
var faults = []func(*fixture, *coretest.Node){
	func(_ *fixture, node *coretest.Node) { node.Kill() },
	func(_ *fixture, node *coretest.Node) { node.PowerOff() },
	func(_ *fixture, node *coretest.Node) { node.Network.ResetConnections() },
	func(f *fixture, node *coretest.Node) { f.Fabric.Isolate(node.HostName) },
	func(f *fixture, node *coretest.Node) { f.Fabric.Block(node.HostName, f.chooseNode().HostName) },
	func(f *fixture, node *coretest.Node) {
		for _, other := range f.Nodes {
			f.Fabric.SetDelay(node.HostName, other.HostName, 3*time.Second)
		}
	},
	func(_ *fixture, node *coretest.Node) {
		node.Kill()
		node.HostName += "m"
	},
}

func (f *fixture) chooseNode() *coretest.Node {
	nodes := f.ListRunningNodes()
	return nodes[f.Random.IntN(len(nodes))]
}

// runForRandomTime draws from every magnitude between 1 ms and maxDuration.
func (f *fixture) runForRandomTime(maxDuration time.Duration) {
	for maxDuration > 2*time.Millisecond && f.Random.IntN(5) > 0 {
		maxDuration /= 2
	}
	f.Simulator.RunFor(time.Duration(f.Random.Int64N(int64(maxDuration))))
}

func (f *fixture) recoverNodes() {
	f.Fabric.Heal()
	for _, node := range f.Nodes {
		if !node.IsRunning() {
			node.Start()
		}
	}
	for _, node := range f.Nodes {
		node.WaitUntilReady()
	}
}

// changeMembership undrains a node, or else drains or wipes one.
func (f *fixture) changeMembership() {
	for row := range f.GetView().Nodes() {
		if row.State == metadata.NodeDraining {
			f.undrainNode(row.ID)
			return
		}
	}
	node := f.chooseNode()
	if f.Random.IntN(2) == 0 {
		f.drainNode(node.Agent.GetNodeID())
		return
	}
	f.WaitUntilHealthy() // only a minority may lack its data
	node.Kill()
	node.Wipe()
	node.Start()
	node.WaitUntilReady()
}

func TestMembershipChangesConvergeUnderRandomFaults(t *testing.T) {
	runFixtures(t, layout{nodeCount: 8, partitionCount: 4, replicaCount: 5}, func(t *testing.T, f *fixture) {
		workload := f.StartWorkload(f.topic.Groups)
		for range 15 {
			f.changeMembership()
			f.runForRandomTime(200 * time.Millisecond)
			target := f.chooseNode()
			if f.Random.IntN(3) == 0 {
				target = f.getController()
			}
			faultIndex := f.Random.IntN(len(faults))
			t.Logf("%s: fault %d on %s", f.Simulator.Now().Format(time.StampMilli), faultIndex, target.HostName)
			faults[faultIndex](f, target)
			f.runForRandomTime(4 * time.Second)
			f.recoverNodes()
		}
		workload.Finish()
		f.requireConvergence()
		require.Equal(t, len(f.Nodes), f.GetView().CountNodes())
	})
}
