package telemetry

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/latency"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

const (
	requestBytes = 100
	// settleTime is enough for every sample to become a point, also after a leader change.
	settleTime = 6 * Interval
)

type testCluster struct {
	*coretest.Cluster
	t            *testing.T
	processes    map[*coretest.Node]*testProcess
	requestCount uint64
}

type testProcess struct {
	*Service
	recorder latency.Recorder
	stages   stage.Breakdown
	traffic  stage.Traffic
}

func newTestCluster(t *testing.T, seed uint64, nodeCount int) *testCluster {
	c := &testCluster{Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount}), t: t, processes: map[*coretest.Node]*testProcess{}}
	for _, node := range c.Nodes {
		c.startService(node)
	}
	c.Simulator.RunFor(settleTime)
	return c
}

func (c *testCluster) startService(node *coretest.Node) {
	process := &testProcess{stages: stage.Breakdown{}}
	process.Service = Start(Config{
		Name: node.Config.Name, Loop: node.Loop, Worker: node.Loop, Clock: node.Clock, Random: c.Random, Transport: node.Transport, Agent: node.Agent,
		GetAppends: func() Appends {
			latencies := process.recorder.TakeSnapshot().Histogram
			return Appends{Latencies: latencies, Bytes: requestBytes * latencies.CountAll()}
		},
		GetAppendStages: func() stage.Breakdown { return maps.Clone(process.stages) },
		TakeTraffic: func() (taken stage.Traffic) {
			taken, process.traffic = process.traffic, stage.Traffic{}
			return taken
		},
	})
	c.processes[node] = process
}

// runLoad makes each running node serve 10 requests of 1 ms per interval.
func (c *testCluster) runLoad(intervalCount int) {
	for range intervalCount {
		for _, node := range c.ListRunningNodes() {
			for range 10 {
				c.processes[node].recorder.Observe(time.Millisecond)
				c.requestCount++
			}
		}
		c.Simulator.RunFor(Interval)
	}
}

func (c *testCluster) readSnapshot() Snapshot {
	nodes := c.ListRunningNodes()
	node := nodes[c.Random.IntN(len(nodes))]
	snapshot, err := coretest.Await(node, c.processes[node].ReadSnapshot)
	require.NoError(c.t, err)
	return snapshot
}

func (c *testCluster) requireEachRequestCountedOnce() History {
	c.Simulator.RunFor(settleTime)
	history := c.readSnapshot().History
	var actual uint64
	for _, point := range history.Points {
		actual += point.RequestCount
		require.Equal(c.t, requestBytes*point.RequestCount, point.Bytes)
	}
	require.Equal(c.t, c.requestCount, actual)
	return history
}

func formatEvents(events []Event) (lines []string) {
	for _, event := range events {
		lines = append(lines, fmt.Sprintf("%s %d %s", event.Name, event.NodeID, event.Kind))
	}
	return lines
}

func TestPointMergesAllNodesAndNamesTheSlowest(t *testing.T) {
	c := newTestCluster(t, 1, 12)
	c.processes[c.Nodes[7]].recorder.Observe(300 * time.Millisecond)
	c.runLoad(1)
	c.Simulator.RunFor(Interval / 2)
	loads := c.readSnapshot().Loads
	require.Len(t, loads, 12)
	require.Contains(t, loads, NodeLoad{NodeID: c.Nodes[0].Agent.GetNodeID(), RequestsPerSecond: 5, BytesPerSecond: 500, P99Micros: 1123})

	c.Simulator.RunFor(settleTime)
	snapshot := c.readSnapshot()
	require.Empty(t, snapshot.Loads)
	require.Len(t, snapshot.History.Points, 1)
	point := snapshot.History.Points[0]
	require.EqualValues(t, 121, point.RequestCount)
	require.Equal(t, "host-8", point.SlowestNode)
	require.InEpsilonSlice(t, []int32{1e3, 1e3, 300e3, 300e3}, []int32{point.P50Micros, point.P99Micros, point.P999Micros, point.MaxMicros}, 0.125)
}

func TestIdleClusterMakesNoCall(t *testing.T) {
	c := newTestCluster(t, 1, 7)
	c.runLoad(2)
	c.requireEachRequestCountedOnce()
	callCount := 0
	for _, node := range c.Nodes {
		reportMethod.Handle(node.Agent, func(identity.NodeID, report, func(struct{}, error)) { callCount++ })
		shareMethod.Handle(node.Transport, func(identity.NodeID, shareRequest, func(History, error)) { callCount++ })
	}
	c.Simulator.RunFor(time.Minute)
	require.Zero(t, callCount)
	c.runLoad(2)
	require.NotZero(t, callCount)
}

func TestHistoryOutlastsEveryNode(t *testing.T) {
	coretest.RunSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 6)
		var expectedEvents []string
		for _, node := range c.Nodes {
			c.runLoad(2)
			c.Simulator.RunFor(settleTime)
			previousID := node.Agent.GetNodeID()
			node.Rebuild()
			c.startService(node)
			expectedEvents = append(expectedEvents,
				fmt.Sprintf("%s %d retired", node.Config.Name, previousID), fmt.Sprintf("%s %d joined", node.Config.Name, node.Agent.GetNodeID()))
		}
		events := slices.DeleteFunc(c.requireEachRequestCountedOnce().Events, func(event Event) bool { return event.Kind != "retired" && event.Kind != "joined" })
		require.Equal(t, expectedEvents, formatEvents(events))
	})
}

func TestDrainOfTheLeaderLosesNoSample(t *testing.T) {
	coretest.RunSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 7)
		c.runLoad(3)
		leader := c.WaitForLeader(identity.ControllerGroupID)
		_, err := c.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: leader.Agent.GetNodeID()}})
		require.NoError(t, err)
		c.runLoad(5)
		require.NotSame(t, leader, c.WaitForLeader(identity.ControllerGroupID))
		history := c.requireEachRequestCountedOnce()
		require.Contains(t, formatEvents(history.Events), fmt.Sprintf("%s %d drained", leader.Config.Name, leader.Agent.GetNodeID()))
		require.Zero(t, c.processes[leader].archive.history)
	})
}

func TestSamplesAndEventsOfAControllerOutageAreKept(t *testing.T) {
	coretest.RunSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 5)
		c.runLoad(3)
		c.Simulator.RunFor(settleTime)
		for _, node := range c.Nodes[:3] {
			node.Kill()
		}
		c.runLoad(10)
		history := c.readSnapshot().History
		require.Len(t, history.Points, 3)
		require.Contains(t, formatEvents(history.Events), "host-1 1 unreachable")

		for _, node := range c.Nodes[:3] {
			node.Start()
			c.startService(node)
		}
		c.WaitUntilHealthy()
		history = c.requireEachRequestCountedOnce()
		require.Len(t, history.Points, 13)
		require.Subset(t, formatEvents(history.Events), []string{"host-1 1 unreachable", "host-1 1 reachable"})
	})
}

func TestNewLeaderShowsTheEventsThatItMissed(t *testing.T) {
	coretest.RunSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 7)
		leader := c.WaitForLeader(identity.ControllerGroupID)
		holderIDs := c.processes[leader].config.listHolderIDs()
		other := c.Nodes[slices.IndexFunc(c.Nodes, func(node *coretest.Node) bool { return !slices.Contains(holderIDs, node.Agent.GetNodeID()) })]
		expected := []string{fmt.Sprintf("%s %d unreachable", other.Config.Name, other.Agent.GetNodeID()), fmt.Sprintf("%s %d reachable", other.Config.Name, other.Agent.GetNodeID())}
		for _, node := range c.Nodes { // as if they were paused, or the state ended between their ticks
			if node != leader && node != other {
				c.processes[node].tick.Stop()
			}
		}
		other.Kill()
		c.Simulator.RunFor(settleTime)
		other.Start()
		c.startService(other)
		c.Simulator.RunFor(settleTime)
		require.Equal(t, expected, formatEvents(c.readSnapshot().History.Events))

		leader.Kill()
		c.WaitForLeader(identity.ControllerGroupID)
		c.Simulator.RunFor(settleTime)
		require.Equal(t, expected, formatEvents(c.readSnapshot().History.Events))
	})
}

func TestAddEventsDropsRepeatedObservations(t *testing.T) {
	newEvent := func(unixMillis int64, kind string) Event {
		return Event{UnixMillis: unixMillis, Kind: kind, NodeID: 4, Name: "host-4"}
	}
	own := []Event{newEvent(2, "unreachable"), newEvent(2, "draining"), newEvent(8, "reachable"), newEvent(10, "unreachable")}
	history := History{Events: slices.Clone(own)}
	history.addEvents([]Event{newEvent(4, "draining"), newEvent(4, "unreachable"), newEvent(8, "reachable"), newEvent(12, "drained")})
	history.addEvents(own)
	require.Equal(t, append(own, newEvent(12, "drained")), history.Events)
}

func TestHistoryIsBounded(t *testing.T) {
	var history History
	for millis := range int64(2 * maxPointCount) {
		history.Points, history.Events = append(history.Points, Point{UnixMillis: millis}), append(history.Events, Event{UnixMillis: millis})
	}
	history.dropExpired(time.UnixMilli(0))
	require.Len(t, history.Points, maxPointCount)
	require.Len(t, history.Events, maxEventCount)

	lastMillis := int64(2*maxPointCount - 1)
	history.dropExpired(time.UnixMilli(lastMillis - 1).Add(Retention))
	require.Equal(t, History{Points: []Point{{UnixMillis: lastMillis}}, Events: []Event{{UnixMillis: lastMillis}}}, history)
}

func TestReportsGiveTheLeaderNoFurtherLink(t *testing.T) {
	c := newTestCluster(t, 1, 40)
	c.Simulator.RunFor(time.Minute) // the links of the joins end
	leader := c.WaitForLeader(identity.ControllerGroupID)
	expected := leader.Transport.CountPeers()
	require.Less(t, expected, 30)
	c.runLoad(3)
	require.Equal(t, expected, leader.Transport.CountPeers())
	c.requireEachRequestCountedOnce()
}
