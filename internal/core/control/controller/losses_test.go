package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// newDefaultFixture returns a cluster in three zones with the default timeouts.
func newDefaultFixture(t *testing.T, seed uint64, size layout) *fixture {
	nodeCount := 0
	f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{
		Seed: seed, NodeCount: size.nodeCount,
		Configure: func(config *core.Config) { config.Zone, nodeCount = fmt.Sprint("zone-", nodeCount%3), nodeCount+1 },
	})}
	f.topic = f.CreateTopic("events", size.partitionCount, metadata.TopicSettings{ReplicaCount: size.replicaCount})
	f.WaitUntilBalanced()
	return f
}

func (f *fixture) exitInOrder(node *coretest.Node) {
	node.Loop.Post(node.Agent.AnnounceDeparture)
	node.HandOverLeadership()
	f.Simulator.RunFor(250 * time.Millisecond)
	node.Kill()
}

func (f *fixture) appendToEachPartition(value string) {
	for _, groupID := range f.topic.Groups {
		_, err := coretest.Retry(f.Cluster, func(*coretest.Node) (struct{}, error) {
			return struct{}{}, f.WaitForLeader(groupID).Append(groupID, value).Err
		})
		require.NoError(f.t, err)
	}
}

// loseNodes stops lossCount nodes for good, one per interval. Every other one is the controller leader.
func (f *fixture) loseNodes(lossCount int, interval time.Duration, stop func(*coretest.Node)) {
	var expectedValues []string
	for loss := range lossCount {
		expectedValues = append(expectedValues, fmt.Sprint("before loss ", loss))
		f.appendToEachPartition(expectedValues[loss])
		victim := f.ListRunningNodes()[0]
		if loss%2 == 1 {
			victim = f.getController()
		}
		stop(victim)
		f.Simulator.RunFor(interval)
	}
	f.appendToEachPartition("last")
	for _, groupID := range f.topic.Groups {
		var actualValues []string
		for _, record := range f.WaitForLeader(groupID).ReadRecords(groupID) {
			actualValues = append(actualValues, string(record.Value))
		}
		require.Equal(f.t, append(expectedValues, "last"), slices.Compact(actualValues))
	}
}

func (f *fixture) startReplacement(node *coretest.Node) {
	added := f.AddNode(fmt.Sprint("replacement-", len(f.Nodes)))
	added.Config.Zone = node.Config.Zone
	added.Start()
}

func TestDefaultsSurviveASeriesOfLosses(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		runCase := func(name string, nodeCount int, interval time.Duration, stop func(*fixture, *coretest.Node)) {
			t.Run(fmt.Sprintf("%s/replicas=%d", name, replicaCount), func(t *testing.T) {
				coretest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
					f := newDefaultFixture(t, seed, layout{nodeCount, 24, replicaCount})
					f.loseNodes(9, interval, func(node *coretest.Node) { stop(f, node) })
				})
			})
		}
		runCase("crashes with replacements", 9, 7*time.Second, func(f *fixture, node *coretest.Node) {
			node.PowerOff()
			f.startReplacement(node)
		})
		runCase("exits with replacements", 9, 7*time.Second, func(f *fixture, node *coretest.Node) {
			f.exitInOrder(node)
			f.startReplacement(node)
		})
		runCase("crashes without replacements", 18, 14*time.Second, func(_ *fixture, node *coretest.Node) { node.PowerOff() })
	}
}

func TestPlannedDowntimeAndOutagesChangeNoVoter(t *testing.T) {
	const downtime = 40 * time.Second
	// The last node returns long after the others, when too few are down for an outage.
	restartTogether := func(f *fixture, nodes []*coretest.Node, initialDowntime time.Duration) {
		for _, node := range nodes {
			node.Kill()
		}
		f.Simulator.RunFor(initialDowntime)
		for _, node := range nodes[1:] {
			node.Start()
		}
		f.Simulator.RunFor(downtime)
		nodes[0].Start()
	}
	for name, run := range map[string]func(*fixture){
		"maintenance": func(f *fixture) {
			node := f.Nodes[2]
			f.commitRequest(newMaintenanceRequest(node.Agent.GetNodeID(), time.Hour))
			node.Kill()
			f.Simulator.RunFor(downtime)
			node.Start()
		},
		"rolling restart": func(f *fixture) {
			for _, node := range f.Nodes {
				f.exitInOrder(node)
				f.Simulator.RunFor(downtime / 2)
				node.Start()
				f.WaitUntilHealthy()
			}
		},
		"restart of all nodes": func(f *fixture) { restartTogether(f, f.Nodes, time.Second) },
		"outage of a zone": func(f *fixture) {
			zone := f.getController().Config.Zone
			index := slices.IndexFunc(f.Nodes, func(node *coretest.Node) bool { return node.Config.Zone != zone })
			restartTogether(f, []*coretest.Node{f.Nodes[index], f.Nodes[index+3]}, downtime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			coretest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
				f := newDefaultFixture(t, seed, layout{6, 12, 3})
				expectedID := f.GetView().LastReplicaID
				run(f)
				f.WaitUntilHealthy()
				require.Equal(t, expectedID, f.GetView().LastReplicaID, "a move has issued a replica ID")
			})
		})
	}
}

func TestRepairByRiskKeepsTheDownVoterAndEndsWithItsReturn(t *testing.T) {
	const valueCount, copySeconds = 100, 60
	f := newCopyFixture(t, layout{7, 1, 3}, 0, valueCount*valueBytes/copySeconds)
	groupID := f.topic.Groups[0]
	for range valueCount {
		f.appendToEachPartition(strings.Repeat("x", valueBytes))
	}
	f.Simulator.RunFor(time.Minute)
	expectedVoters := f.getGroup(groupID).Voters
	index := slices.IndexFunc(expectedVoters, func(voter identity.Member) bool { return f.FindNode(voter.NodeID) != f.getController() })
	node := f.FindNode(expectedVoters[index].NodeID)
	node.Kill()
	f.Simulator.RunFor(15 * time.Second)
	status, _ := f.WaitForLeader(groupID).Host.GetStatus(groupID)
	require.Equal(t, expectedVoters, status.Configuration.Voters)
	require.Len(t, status.Configuration.Learners, 1)

	node.Start()
	f.WaitUntil("the move is closed", func() bool { return !f.getGroup(groupID).IsMoving() })
	require.Equal(t, expectedVoters, f.getGroup(groupID).Voters)
}

func TestLeadersOfADeadNodeSpreadOverTheSurvivors(t *testing.T) {
	t.Parallel()
	const partitionCount = 180
	f := newFixture(t, 1, layout{3, partitionCount, 3})
	f.Nodes[2].Kill()
	f.appendToEachPartition("value")
	for _, node := range f.Nodes[:2] {
		require.InEpsilon(t, partitionCount/2, node.Host.GetStats().LeaderCount, 0.12)
	}
}

func TestJoinAfterARemovalReplacesNoRestartingNode(t *testing.T) {
	t.Parallel()
	f := newDefaultFixture(t, 1, layout{9, 12, 3})
	rebuilt := f.Nodes[4]
	f.RemoveNode(rebuilt.Agent.GetNodeID())
	rebuilt.Kill()
	f.WaitUntilBalanced()
	restarted := f.Nodes[1] // in the same zone
	restartedID := restarted.Agent.GetNodeID()
	expectedCount := f.GetView().CountReplicas(restartedID)
	f.exitInOrder(restarted)
	f.startReplacement(rebuilt)
	f.Simulator.RunFor(time.Minute)
	require.Equal(f.t, expectedCount, f.GetView().CountReplicas(restartedID))
}
