package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// stalledCluster has five nodes, and ten busy partitions with a replica on each.
type stalledCluster struct {
	*coretest.Cluster
	groupIDs []identity.GroupID
	workload *coretest.Workload
}

func newStalledCluster(t testing.TB, seed uint64) *stalledCluster {
	c := &stalledCluster{Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 5})}
	c.groupIDs = c.CreateTopic("events", 10, metadata.TopicSettings{ReplicaCount: 5}).Groups
	c.WaitUntilBalanced()
	c.workload = c.StartWorkload(c.groupIDs)
	c.Simulator.RunFor(3 * time.Second)
	return c
}

// startStalls stops the loop of node for 30 ms, after exponentially distributed times of meanRunTime.
func (c *stalledCluster) startStalls(node *coretest.Node, meanRunTime time.Duration) (stop func()) {
	const stallTime = 30 * time.Millisecond
	isStopped := false
	var startStall func()
	startStall = func() {
		if !isStopped {
			node.StallQueues(stallTime, "loop")
			c.Simulator.Schedule(stallTime+time.Duration(c.Random.ExpFloat64()*float64(meanRunTime)), startStall)
		}
	}
	c.Simulator.Schedule(time.Duration(c.Random.Float64()*float64(meanRunTime)), startStall)
	return func() { isStopped = true }
}

func (c *stalledCluster) countLedPartitions(node *coretest.Node) (ledCount int) {
	for _, groupID := range c.groupIDs {
		if c.FindLeader(groupID) == node {
			ledCount++
		}
	}
	return ledCount
}

func (c *stalledCluster) countTransfers() (transferCount uint64) {
	for _, node := range c.Nodes {
		transferCount += node.Host.GetStats().LeaderTransferCount
	}
	return transferCount
}

func TestLeadersFollowStallsThatMoveBetweenNodes(t *testing.T) {
	coretest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		c := newStalledCluster(t, seed)
		initialCount := c.countTransfers()
		for _, node := range c.Nodes[:2] {
			require.GreaterOrEqual(t, c.countLedPartitions(node), 2)
			stop := c.startStalls(node, 70*time.Millisecond)
			elapsed := c.WaitUntil("the stalled node leads no partition", func() bool { return c.countLedPartitions(node) == 0 })
			require.Less(t, elapsed, 2*time.Second)

			c.WaitUntilBalanced()
			c.Simulator.RunFor(5 * time.Second)
			require.Zero(t, c.countLedPartitions(node), "partitions that returned during the stalls")
			stop()
		}
		for _, node := range c.Nodes {
			c.WaitUntil("the preferred leaders lead again", func() bool { return c.countLedPartitions(node) == 2 })
		}
		require.LessOrEqual(t, c.countTransfers()-initialCount, uint64(10), "two transfers for each of the 4 or 5 partitions that the nodes led")
		c.workload.Finish()
	})
}

func TestEquallyStalledNodesKeepTheirLeaders(t *testing.T) {
	for _, meanRunTime := range []time.Duration{30 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second} {
		t.Run(meanRunTime.String(), func(t *testing.T) {
			t.Parallel()
			c := newStalledCluster(t, 1)
			initialCount := c.countTransfers()
			for _, node := range c.Nodes {
				c.startStalls(node, meanRunTime)
			}
			c.Simulator.RunFor(30 * time.Second)
			require.Equal(t, initialCount, c.countTransfers())
			c.workload.Finish()
		})
	}
}

func TestSinglePauseMovesNoLeader(t *testing.T) {
	c := newStalledCluster(t, 1)
	initialCount := c.countTransfers()
	c.Nodes[0].StallQueues(500*time.Millisecond, "loop")
	c.Simulator.RunFor(3 * time.Second)
	require.Equal(t, initialCount, c.countTransfers())
}

func TestStalledNodeKeepsPinnedLeadership(t *testing.T) {
	c := newStalledCluster(t, 1)
	node := c.FindLeader(c.groupIDs[0])
	_, err := c.Submit(controller.Request{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: c.groupIDs[0], NodeID: node.Agent.GetNodeID(), IsPinned: true}})
	require.NoError(t, err)
	c.startStalls(node, 70*time.Millisecond)
	c.Simulator.RunFor(3 * time.Second)
	require.Equal(t, 1, c.countLedPartitions(node))
	require.Same(t, node, c.FindLeader(c.groupIDs[0]))
}

func TestStalledNodeKeepsExemptPartition(t *testing.T) {
	c := newStalledCluster(t, 1)
	node := c.FindLeader(c.groupIDs[0])
	node.Host.GetStallBalancer().SetExemption(func(groupID identity.GroupID) bool { return groupID == c.groupIDs[0] })
	c.startStalls(node, 70*time.Millisecond)
	c.Simulator.RunFor(3 * time.Second)
	require.Equal(t, 1, c.countLedPartitions(node))
	require.Same(t, node, c.FindLeader(c.groupIDs[0]))
}

func TestStallsMoveNoLeaderWithoutRebalancing(t *testing.T) {
	c := newStalledCluster(t, 1)
	_, err := c.Submit(controller.Request{ChangeSettings: &metadata.ChangeSettings{IsRebalancing: new(false)}})
	require.NoError(t, err)
	c.Simulator.RunFor(time.Second)
	c.startStalls(c.Nodes[0], 70*time.Millisecond)
	c.Simulator.RunFor(3 * time.Second)
	require.Equal(t, 2, c.countLedPartitions(c.Nodes[0]))
}

// BenchmarkMovingStalls stalls one node at a time for 25% of 20 s, and reports the simulated milliseconds of 1,000 appends/s.
// A refused append is sent again after 10 ms, as franz-go does. Run it with -benchtime 1x.
func BenchmarkMovingStalls(b *testing.B) {
	for _, handsOver := range []bool{false, true} {
		b.Run(fmt.Sprintf("hands-over=%t", handsOver), func(b *testing.B) {
			for b.Loop() {
				c := newStalledCluster(b, 1)
				c.workload.Finish()
				var latencies []time.Duration
				var sendAppend func(groupID identity.GroupID, startTime time.Time)
				sendAppend = func(groupID identity.GroupID, startTime time.Time) {
					retry := func() { c.Simulator.Schedule(10*time.Millisecond, func() { sendAppend(groupID, startTime) }) }
					leader, proposal := c.FindLeader(groupID), c.NewAppend(groupID, recordbatchtest.EncodeValues("value"))
					if leader == nil {
						retry()
						return
					}
					leader.Loop.Post(func() {
						leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {
							if proposal.Err != nil {
								retry()
							} else {
								latencies = append(latencies, c.Simulator.Now().Sub(startTime))
							}
						})
					})
				}
				initialCount := c.countTransfers()
				for _, node := range c.Nodes {
					node.Host.GetStallBalancer().SetExemption(func(identity.GroupID) bool { return !handsOver })
					stop := c.startStalls(node, 90*time.Millisecond)
					for range 20_000 {
						sendAppend(c.groupIDs[c.Random.IntN(len(c.groupIDs))], c.Simulator.Now())
						c.Simulator.RunFor(time.Millisecond)
					}
					stop()
				}
				delayedCount := len(slices.DeleteFunc(slices.Clone(latencies), func(latency time.Duration) bool { return latency < 10*time.Millisecond }))
				b.ReportMetric(100*float64(delayedCount)/float64(len(latencies)), "%-over-10ms")
				b.ReportMetric(getQuantile(latencies, 0.99).Seconds()*1000, "p99")
				b.ReportMetric(getQuantile(latencies, 0.999).Seconds()*1000, "p99.9")
				b.ReportMetric(float64(c.countTransfers()-initialCount), "transfers")
			}
		})
	}
}
