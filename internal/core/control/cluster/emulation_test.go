package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	emulationStep = 100 * time.Millisecond
	// fullDiskFraction is enough for placement to avoid a node, and too little to stop its writes.
	fullDiskFraction = 0.88
)

// emulatedCluster has five complete nodes, which hold only the controller group. The other
// members are rows of the metadata that send reports and complete each move at once. That
// many complete nodes would not fit in memory, because each has a view.
type emulatedCluster struct {
	*coretest.Cluster
	t testing.TB

	stepCount       int
	reportedVersion uint64
	// busyTime is the real time that the complete nodes have used, and longestTask its longest part.
	busyTime, longestTask time.Duration
}

func (c *emulatedCluster) getLocalView() *metadata.View { return c.Nodes[0].Agent.GetView() }

func (c *emulatedCluster) getRelay(index int) *coretest.Node { return c.Nodes[index%len(c.Nodes)] }

func (c *emulatedCluster) runStep() {
	for _, node := range c.Nodes {
		usage, err := node.FS.GetUsage(coretest.DataDirectory)
		require.NoError(c.t, err)
		node.FS.SetCapacity(int64(float64(usage.TotalBytes-usage.AvailableBytes) / fullDiskFraction))
	}
	view, isReportDue := c.getLocalView(), map[identity.NodeID]bool{}
	if view.Version != c.reportedVersion {
		for group := range view.Groups() {
			if group.IsCreating || group.IsMoving() {
				isReportDue[group.PreferredLeader] = true
			}
		}
	}
	c.stepCount, c.reportedVersion = c.stepCount+1, view.Version
	for index, nodeID := range view.ListNodeIDs()[len(c.Nodes):] {
		if isReportDue[nodeID] || (index+c.stepCount)%int(controller.ReportInterval/emulationStep) == 0 {
			c.sendReport(view, nodeID)
		}
	}
	taskStart := time.Now()
	c.Simulator.RunUntil(emulationStep, func() bool {
		elapsed := time.Since(taskStart)
		c.busyTime, c.longestTask, taskStart = c.busyTime+elapsed, max(c.longestTask, elapsed), taskStart.Add(elapsed)
		return false
	})
}

func (c *emulatedCluster) runSteps(duration time.Duration) {
	for range duration / emulationStep {
		c.runStep()
	}
}

func (c *emulatedCluster) sendReport(view *metadata.View, nodeID identity.NodeID) {
	var report controller.Report
	for group := range view.GroupsOnNode(nodeID) {
		if group.PreferredLeader == nodeID {
			committed := metadata.ReportGroup{GroupID: group.ID, MoveVersion: group.Move.Version, MoveOutcome: raft.MoveCompleted}
			report.Groups = append(report.Groups, controller.GroupReport{Committed: committed, BytesPerSecond: 60_000, HasRate: true})
		}
	}
	c.getRelay(int(nodeID)).Agent.RelayReport(nodeID, report, func(_ struct{}, err error) { require.NoError(c.t, err) })
}

func (c *emulatedCluster) joinNodes(nodeCount int) {
	const joinsPerStep = 500
	firstIndex := int(c.getLocalView().LastNodeID)
	for index := firstIndex; index < firstIndex+nodeCount; index++ {
		name := fmt.Sprint("emulated-", index)
		c.getRelay(index).Agent.RelayJoin(metadata.Join{
			Token: identity.NewToken(c.Random), Name: name, Zone: fmt.Sprint("zone-", index%3),
			Addresses: network.Addresses{Kafka: name + ":9092", Peer: name + ":9093", Admin: name + ":9094"},
		}, func(nodeID identity.NodeID, err error) {
			require.NoError(c.t, err)
			c.sendReport(c.getLocalView(), nodeID)
		})
		if index%joinsPerStep == 0 {
			c.runStep()
		}
	}
	c.runSteps(time.Second)
}

func (c *emulatedCluster) submitRequest(request controller.Request) {
	c.Nodes[0].Agent.Submit(request, func(_ *metadata.View, err error) { require.NoError(c.t, err) })
	c.runSteps(time.Second)
}

func (c *emulatedCluster) runPhase(name string, action func()) {
	startTime := c.Simulator.Now()
	c.busyTime, c.longestTask = 0, 0
	_, highest := measureTraffic(c.Cluster, action)
	require.False(c.t, c.getLocalView().HasCreatingGroups(), name)
	require.Zero(c.t, c.getLocalView().CountMoves(), name)
	c.t.Logf("phase=%s duration=%v busy_time=%v longest_task=%v leader=%+v",
		name, c.Simulator.Now().Sub(startTime), c.busyTime.Round(time.Millisecond), c.longestTask.Round(time.Millisecond), highest)
}

func runEmulatedPhases(t testing.TB, nodeCount int) {
	const topicCount = 10
	config := coretest.Config{Seed: 1, NodeCount: metadata.InternalReplicaCount, Configure: configureZones()}
	c := &emulatedCluster{Cluster: coretest.NewCluster(t, config), t: t}
	c.runSteps(2 * controller.ReportInterval)
	c.runPhase("join", func() { c.joinNodes(nodeCount) })
	c.runPhase("create", func() {
		for index := range topicCount {
			c.submitRequest(controller.Request{CreateTopic: &controller.CreateTopic{
				ID: identity.NewToken(c.Random), Name: fmt.Sprint("events-", index),
				PartitionCount: groupsPerNode * nodeCount / topicCount, Settings: metadata.TopicSettings{ReplicaCount: 5},
			}})
		}
	})
	require.Equal(t, groupsPerNode*nodeCount+1, c.getLocalView().CountGroups())
	c.runPhase("steady", func() { c.runSteps(10 * time.Second) })
	removedID := identity.NodeID(nodeCount / 2)
	c.runPhase("rebuild", func() {
		c.submitRequest(controller.Request{RemoveNode: &controller.RemoveNode{NodeID: removedID}})
		c.joinNodes(1)
	})
	view := c.getLocalView()
	require.True(t, view.IsNodeRetired(removedID))
	require.Greater(t, view.CountReplicas(view.LastNodeID), 3*groupsPerNode)

	startTime := time.Now()
	encoded := view.Encode()
	encodingTime := time.Since(startTime)
	_, err := metadata.DecodeView(encoded)
	require.NoError(t, err)
	t.Logf("view_bytes=%d encoding=%v decoding=%v", len(encoded), encodingTime, time.Since(startTime)-encodingTime)
}

// BenchmarkEmulatedCluster prints what a cluster with 50 replicas per node costs the
// controller group. busy_time is the sum over its five voters.
func BenchmarkEmulatedCluster(b *testing.B) {
	for _, nodeCount := range []int{1000, 10_000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			for b.Loop() {
				runEmulatedPhases(b, nodeCount)
			}
		})
	}
}

func TestControllerManagesNodesThatItCannotDial(t *testing.T) { runEmulatedPhases(t, 60) }
