package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

const wrongClockOffset = 8 * 24 * time.Hour

// clockFixture is a cluster of three nodes, and one way to change their clocks.
type clockFixture struct {
	*coretest.Cluster
	t         *testing.T
	setOffset func(*coretest.Node, time.Duration)
	offset    time.Duration
	groupIDs  []identity.GroupID
}

func runWithClockFaults(t *testing.T, test func(*testing.T, *clockFixture)) {
	for name, setOffset := range map[string]func(*coretest.Node, time.Duration){
		"jump": (*coretest.Node).SetWallOffset,
		"restart": func(node *coretest.Node, offset time.Duration) {
			node.Kill()
			node.SetWallOffset(offset)
			node.Start()
		},
	} {
		for _, offset := range []time.Duration{wrongClockOffset, -wrongClockOffset} {
			t.Run(fmt.Sprint(name, " ", offset), func(t *testing.T) {
				t.Parallel()
				test(t, &clockFixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3}), t: t, setOffset: setOffset, offset: offset})
			})
		}
	}
}

// createTopics gives each node partitions of one, two and three replicas.
func (f *clockFixture) createTopics(retentionTime time.Duration) {
	for replicaCount := 1; replicaCount <= 3; replicaCount++ {
		topic := f.CreateTopic(fmt.Sprint("events-", replicaCount), 3, metadata.TopicSettings{ReplicaCount: replicaCount, RetentionTime: retentionTime})
		f.groupIDs = append(f.groupIDs, topic.Groups...)
	}
	f.WaitUntilBalanced()
}

func (f *clockFixture) appendToAllPartitions() {
	for _, groupID := range f.groupIDs {
		_, err := coretest.Retry(f.Cluster, func(*coretest.Node) (*replica.Proposal, error) {
			proposal := f.WaitForLeader(groupID).Append(groupID, "value")
			return proposal, proposal.Err
		})
		require.NoError(f.t, err)
	}
}

func (f *clockFixture) requireRecordCount(expected int) {
	f.t.Helper()
	for _, groupID := range f.groupIDs {
		require.Len(f.t, f.WaitForLeader(groupID).ReadRecords(groupID), expected, "group %d", groupID)
	}
}

// skewEachNode makes the clocks wrong one after the other, without a gap.
func (f *clockFixture) skewEachNode(duration time.Duration, whileSkewed func()) {
	for _, node := range f.Nodes {
		f.setOffset(node, f.offset)
		whileSkewed()
		f.Simulator.RunFor(duration)
		whileSkewed()
		f.setOffset(node, 0)
	}
}

func TestBrieflyWrongClocksNeitherShortenNorExtendRetention(t *testing.T) {
	runWithClockFaults(t, func(_ *testing.T, f *clockFixture) {
		f.createTopics(time.Minute)
		f.skewEachNode(6*time.Second, f.appendToAllPartitions)
		f.Simulator.RunFor(25 * time.Second)
		f.requireRecordCount(2 * len(f.Nodes))
		f.Simulator.RunFor(40 * time.Second)
		f.requireRecordCount(0)
	})
}

func TestRetentionWorksWhileOneClockStaysWrong(t *testing.T) {
	runWithClockFaults(t, func(_ *testing.T, f *clockFixture) {
		f.createTopics(20 * time.Second)
		f.setOffset(f.WaitForLeader(identity.ControllerGroupID), f.offset)
		f.WaitUntilBalanced()
		f.appendToAllPartitions()
		f.Simulator.RunFor(19 * time.Second)
		f.requireRecordCount(1)
		f.Simulator.RunFor(6 * time.Second)
		f.requireRecordCount(0)
	})
}

func TestForwardJumpOfBothClocksDeletesNothing(t *testing.T) {
	f := &clockFixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3}), t: t}
	f.createTopics(time.Minute)
	f.appendToAllPartitions()
	f.WaitForLeader(identity.ControllerGroupID).SetClockOffset(wrongClockOffset)
	f.Simulator.RunFor(55 * time.Second)
	f.requireRecordCount(1)
	f.Simulator.RunFor(10 * time.Second)
	f.requireRecordCount(0)
}

func TestStatusWarnsWhileTwoClocksDisagree(t *testing.T) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2})
	cluster.Simulator.RunFor(controller.ReportInterval / 2) // no exchange is in progress
	cluster.Nodes[1].SetWallOffset(-time.Minute)
	cluster.Simulator.RunFor(20 * time.Second)
	require.Equal(t, []string{
		"nodes with clock skew (check their time synchronization): host-2 (ID 2) is 1m0s behind",
		"nodes that expire nothing by time, because no majority of the clocks agrees: host-2 (ID 2)",
	}, cluster.WaitUntilBalanced().Warnings)

	cluster.Nodes[1].SetWallOffset(0)
	cluster.WaitForStatus("free of warnings", func(status controller.Status) bool { return len(status.Warnings) == 0 })
}

func TestWrongClocksExpireNoConsumerGroup(t *testing.T) {
	runWithClockFaults(t, func(t *testing.T, f *clockFixture) {
		executeRequest := func(request coordinator.Request) coordinator.Response {
			request.Group, request.Sender.Generation = "billing", coordinator.NoGeneration
			response, err := coretest.Retry(f.Cluster, func(node *coretest.Node) (coordinator.Response, error) {
				return coretest.Await(node, func(done func(coordinator.Response, error)) { node.Groups.Execute(request, done) })
			})
			require.NoError(t, err)
			return response
		}
		view, err := f.Submit(controller.Request{CreateCoordinators: &controller.CreateCoordinators{ShardCount: 1}})
		require.NoError(t, err)
		offsets := []coordinator.Offset{{PartitionID: f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3}).Groups[0], Offset: 7}}
		f.WaitUntilBalanced()
		leader := f.WaitForLeader(coordinator.FindShard(view, "billing"))

		f.setOffset(leader, min(f.offset, 0))
		f.WaitUntilBalanced()
		executeRequest(coordinator.Request{CommitOffsets: &coordinator.CommitOffsets{Offsets: offsets}})
		f.setOffset(leader, max(f.offset, 0))
		f.Simulator.RunFor(70 * time.Second)
		require.Equal(t, offsets, executeRequest(coordinator.Request{FetchOffsets: &coordinator.FetchOffsets{IncludesAll: true}}).Offsets)
	})
}

func TestWrongClocksNeitherShortenNorExtendMaintenance(t *testing.T) {
	runWithClockFaults(t, func(t *testing.T, f *clockFixture) {
		leader := f.WaitForLeader(identity.ControllerGroupID)
		nodeID := leader.Agent.GetNodeID()%3 + 1
		f.setOffset(leader, f.offset)
		f.WaitUntilBalanced()
		_, err := f.Submit(controller.Request{StartMaintenance: &controller.StartMaintenance{NodeID: nodeID, TTL: 30 * time.Second}})
		require.NoError(t, err)
		f.setOffset(leader, 0)
		duration := f.WaitUntil("the maintenance expires", func() bool {
			f.Simulator.RunFor(time.Second)
			node, _ := f.GetView().GetNode(nodeID)
			return !node.IsInMaintenance()
		})
		require.InDelta(t, 31, duration.Seconds(), 1.5)
	})
}

func TestTerminatedNodesDoNotPreventAgreedTime(t *testing.T) {
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 7})
	for _, node := range cluster.Nodes[3:] {
		nodeID := node.Agent.GetNodeID()
		_, err := cluster.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: nodeID}})
		require.NoError(t, err)
		cluster.WaitUntil("the node is drained", func() bool { return cluster.GetView().CountReplicas(nodeID) == 0 })
		node.Kill()
	}
	cluster.Simulator.RunFor(time.Minute)

	restarted := cluster.Nodes[0]
	restarted.Kill()
	restarted.SetWallOffset(wrongClockOffset)
	restarted.Start()
	cluster.WaitUntil("the node knows the time", func() bool { return !restarted.Clock.GetAgreedTime().IsZero() })
	require.WithinDuration(t, cluster.Simulator.Now(), restarted.Clock.GetAgreedTime(), time.Second)
}

func TestMaintenanceWithoutAgreedTimeIsRefusedWithItsCause(t *testing.T) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3})
	c.WaitUntilBalanced()
	c.Nodes[1].SetWallOffset(wrongClockOffset)
	for _, node := range c.Nodes {
		node.Kill() // a running node would keep the last agreed time
	}
	c.Nodes[0].Start()
	c.Nodes[1].Start()
	c.Simulator.RunFor(time.Minute)

	node, startedAt := c.Nodes[0], c.Nodes[0].Loop.Now()
	_, err := coretest.Await(node, func(done func(*metadata.View, error)) {
		node.Agent.Submit(controller.Request{StartMaintenance: &controller.StartMaintenance{NodeID: node.Agent.GetNodeID(), TTL: time.Hour}}, done)
	})
	require.ErrorContains(t, err, "no majority of the nodes' clocks agrees")
	require.Less(t, node.Loop.Now().Sub(startedAt), time.Second)
}
