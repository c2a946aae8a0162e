package controller_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// lastingFault makes one node unhealthy until the fabric is healed.
type lastingFault struct {
	name          string
	expectedState string
	inject        func(*fixture, *coretest.Node)
}

var lastingFaults = []lastingFault{
	{"reaches_only_controller_leader", "disconnected", func(f *fixture, node *coretest.Node) {
		if node == f.getController() {
			node.CutOffExceptFrom(f.listControllerFollowers()[:2]...) // it keeps its quorum
		} else {
			node.CutOffExceptFrom(f.getController())
		}
	}},
	{"reaches_one_other_peer", "disconnected", func(f *fixture, node *coretest.Node) {
		node.CutOffExceptFrom(f.chooseNodeExcept(node, f.getController()))
	}},
	{"misses_three_peers", "disconnected", func(f *fixture, node *coretest.Node) {
		node.CutOffExceptFrom(f.listNodesExcept(f.listPeers(node)[:3]...)...)
	}},
	{"sudden_delay", "delayed", func(_ *fixture, node *coretest.Node) { node.SetDelay(2 * time.Second) }},
	{"gradual_delay", "delayed", func(f *fixture, node *coretest.Node) {
		// No step exceeds the silence timeout, so the links stay up.
		for delay := 500 * time.Millisecond; delay <= 2*time.Second; delay += 500 * time.Millisecond {
			node.SetDelay(delay)
			f.Simulator.RunFor(250 * time.Millisecond)
		}
	}},
}

// faultTargets choose a node by its part in the control plane.
var faultTargets = []struct {
	name   string
	choose func(*fixture) *coretest.Node
}{
	{"controller_leader", (*fixture).getController},
	// The other nodes have these as their sources and relays.
	{"controller_follower", func(f *fixture) *coretest.Node { return f.listControllerFollowers()[0] }},
	{"other_node", func(f *fixture) *coretest.Node {
		return f.chooseNodeExcept(append(f.listControllerFollowers(), f.getController())...)
	}},
}

// newZonedFixture returns nine nodes, which belong to three zones in turn.
func newZonedFixture(t *testing.T, seed uint64, timeout time.Duration) *fixture {
	nodeCount := 0
	cluster := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 9, Configure: func(config *core.Config) {
		config.DeadNodeTimeout, config.Zone = timeout, fmt.Sprint("zone-", nodeCount%3)
		nodeCount++
	}})
	topic := cluster.CreateTopic("events", 9, metadata.TopicSettings{ReplicaCount: 5})
	cluster.WaitUntilBalanced()
	return &fixture{Cluster: cluster, t: t, topic: topic}
}

func runLastingFaults(t *testing.T, timeout time.Duration, test func(t *testing.T, f *fixture, node *coretest.Node, fault lastingFault)) {
	seed := uint64(0)
	for _, fault := range lastingFaults {
		for _, target := range faultTargets {
			seed++
			seed := seed
			t.Run(fmt.Sprintf("%s/%s/seed=%d", fault.name, target.name, seed), func(t *testing.T) {
				t.Parallel()
				f := newZonedFixture(t, seed, timeout)
				test(t, f, target.choose(f), fault)
			})
		}
	}
}

func (f *fixture) listNodesExcept(excluded ...*coretest.Node) []*coretest.Node {
	return slices.DeleteFunc(f.ListRunningNodes(), func(node *coretest.Node) bool { return slices.Contains(excluded, node) })
}

func (f *fixture) chooseNodeExcept(excluded ...*coretest.Node) *coretest.Node {
	nodes := f.listNodesExcept(excluded...)
	return nodes[f.Random.IntN(len(nodes))]
}

func (f *fixture) listControllerFollowers() []*coretest.Node {
	group := f.getGroup(identity.ControllerGroupID)
	return slices.DeleteFunc(f.listNodesExcept(f.getController()), func(node *coretest.Node) bool {
		_, isMember := group.FindMember(node.Agent.GetNodeID())
		return !isMember
	})
}

// listPeers returns the nodes that share a group with node.
func (f *fixture) listPeers(node *coretest.Node) (peers []*coretest.Node) {
	for group := range f.GetView().GroupsOnNode(node.Agent.GetNodeID()) {
		for member := range group.Members() {
			if peer := f.FindNode(member.NodeID); peer != node && !slices.Contains(peers, peer) {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}

// waitUntilEmpty reads the leader's view, because a request could be sent through the unhealthy node.
func (f *fixture) waitUntilEmpty(node *coretest.Node) {
	f.t.Helper()
	f.WaitUntil(node.HostName+" has no replica", func() bool {
		return f.getController().Agent.GetView().CountReplicas(node.Agent.GetNodeID()) == 0
	})
}

func (f *fixture) listTerms() (terms []raft.Term) {
	for _, groupID := range f.topic.Groups {
		status, _ := f.WaitForLeader(groupID).Host.GetStatus(groupID)
		terms = append(terms, status.Term)
	}
	return terms
}

// listProblems returns the problems that the status names, by node name.
func (f *fixture) listProblems() map[string]string {
	problems := map[string]string{}
	for _, node := range f.getStatus().Nodes {
		if len(node.Problems) > 0 {
			problems[node.Name] = strings.Join(node.Problems, ",")
		}
	}
	return problems
}

func (f *fixture) waitForProblems(expected map[string]string) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprint("the status names exactly ", expected), func() bool {
		f.Simulator.RunFor(time.Second / 2)
		return maps.Equal(expected, f.listProblems())
	})
}

func (f *fixture) transferControllerLeadership() {
	successor := f.listControllerFollowers()[0]
	f.commitRequest(controller.Request{
		SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: identity.ControllerGroupID, NodeID: successor.Agent.GetNodeID()},
	})
	f.WaitUntil("the controller leader has changed", func() bool { return f.getController() == successor })
}

func TestUnhealthyNodeIsRepairedAndStaysEmptyUntilItRecovers(t *testing.T) {
	runLastingFaults(t, deadNodeTimeout, func(t *testing.T, f *fixture, node *coretest.Node, fault lastingFault) {
		workload := f.StartWorkload(f.topic.Groups[:1])
		fault.inject(f, node)
		f.waitUntilEmpty(node)
		workload.Finish()
		f.WaitUntilBalanced()

		expectedCounters := f.GetView().Counters
		f.waitForProblems(map[string]string{node.HostName: fault.expectedState})
		f.transferControllerLeadership()
		f.Simulator.RunFor(20 * time.Second)
		require.Equal(t, expectedCounters, f.GetView().Counters, "no move is opened")

		f.Fabric.Heal()
		f.WaitUntil("the node is refilled", func() bool { return node.Host.GetStats().ReplicaCount > 0 })
		f.waitForProblems(nil)
		f.requireConvergence()
	})
}

func TestUnhealthyNodeBlocksNothingBeforeItsRepair(t *testing.T) {
	runLastingFaults(t, time.Hour, func(t *testing.T, f *fixture, node *coretest.Node, fault lastingFault) {
		drained := f.chooseNodeExcept(node)
		ledGroupIDs := slices.DeleteFunc(slices.Clone(f.topic.Groups), func(id identity.GroupID) bool { return f.FindLeader(id) != node })
		workload := f.StartWorkload(ledGroupIDs)
		// Both requests precede the verdict, so the node receives moves and new replicas.
		fault.inject(f, node)
		f.drainNode(drained.Agent.GetNodeID())
		f.CreateTopic("second", 9, metadata.TopicSettings{ReplicaCount: 3})
		f.waitUntilEmpty(drained)
		f.waitForProblems(map[string]string{node.HostName: fault.expectedState})
		f.WaitUntil("the node leads nothing", func() bool { return node.Host.GetStats().LeaderCount == 0 })

		f.Simulator.RunFor(10 * time.Second)
		for _, server := range f.listNodesExcept(node) {
			startTime := f.Simulator.Now()
			status, err := coretest.Await(server, server.Agent.GetClusterStatus)
			require.NoError(t, err)
			require.Less(t, f.Simulator.Now().Sub(startTime), 200*time.Millisecond, server.HostName)
			require.True(t, status.IsAvailable, status.Blockers)
			require.Contains(t, status.Blockers[0], "unhealthy nodes that hold replicas: "+node.HostName)
			require.Len(t, status.Warnings, 1)
			require.Regexp(t, "^node "+node.HostName+" .* is "+fault.expectedState+": .*: host-", status.Warnings[0])
		}
		f.Fabric.Heal()
		workload.Finish()
	})
}

func TestUnhealthyNodeDoesNotRaiseTermsOfIdlePartitions(t *testing.T) {
	runLastingFaults(t, time.Hour, func(t *testing.T, f *fixture, node *coretest.Node, fault lastingFault) {
		initialTerms := f.listTerms()
		fault.inject(f, node)
		f.Simulator.RunFor(40 * time.Second)
		for index, term := range f.listTerms() {
			require.LessOrEqual(t, term, initialTerms[index]+2, "partition %d", index)
		}
	})
}

func TestBothEndsOfAFaultyLinkKeepTheirReplicasAndLeadNothing(t *testing.T) {
	runFixtures(t, layout{nodeCount: 6, partitionCount: 6, replicaCount: 5}, func(t *testing.T, f *fixture) {
		left, right := f.getController(), f.listControllerFollowers()[0]
		expectedCounters := f.GetView().Counters
		f.Fabric.Block(left.HostName, right.HostName)
		f.waitForProblems(map[string]string{left.HostName: "link-faulty", right.HostName: "link-faulty"})
		f.WaitUntilBalanced()
		require.Equal(t, expectedCounters, f.GetView().Counters)

		drained := f.chooseNodeExcept(left, right)
		f.drainNode(drained.Agent.GetNodeID())
		f.waitUntilEmpty(drained)
		f.CreateTopic("second", 5, metadata.TopicSettings{ReplicaCount: 5})
		f.WaitUntilBalanced()
		require.Zero(t, left.Host.GetStats().LeaderCount+right.Host.GetStats().LeaderCount)
	})
}

func TestFaultsOfManyNodesStartNoRepair(t *testing.T) {
	for name, setRoute := range map[string]func(f *fixture, from, to *coretest.Node){
		"distance": func(f *fixture, from, to *coretest.Node) {
			f.Fabric.SetDelay(from.HostName, to.HostName, 40*time.Millisecond)
		},
		"overload": func(f *fixture, from, to *coretest.Node) {
			f.Fabric.SetDelay(from.HostName, to.HostName, 600*time.Millisecond)
		},
		"two_zones_lose_each_other": func(f *fixture, from, to *coretest.Node) {
			if from.Config.Zone == "zone-1" && to.Config.Zone == "zone-2" {
				f.Fabric.Block(from.HostName, to.HostName)
			}
		},
		"zone_reaches_only_one_node": func(f *fixture, from, to *coretest.Node) {
			if from.Config.Zone == "zone-1" && to.Config.Zone != "zone-1" && to != f.Nodes[0] {
				f.Fabric.Block(from.HostName, to.HostName)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newZonedFixture(t, 1, deadNodeTimeout)
			expectedCounters := f.GetView().Counters
			for _, from := range f.Nodes {
				for _, to := range f.listNodesExcept(from) {
					setRoute(f, from, to)
				}
			}
			f.Simulator.RunFor(5 * deadNodeTimeout / 2)
			require.Equal(t, expectedCounters, f.GetView().Counters)
			require.True(t, f.getStatus().IsAvailable)
			require.Equal(t, strings.Contains(name, "zone"), len(f.listProblems()) > 0)
		})
	}
}

func TestDrainFinishesIfTheLeaderReachesOnlyTheDrainedVoter(t *testing.T) {
	runFixtures(t, layout{nodeCount: 7, partitionCount: 1, replicaCount: 3}, func(_ *testing.T, f *fixture) {
		group := f.getGroup(f.topic.Groups[0])
		leader := f.FindLeader(group.ID)
		index := slices.IndexFunc(group.Voters, func(voter identity.Member) bool { return f.FindNode(voter.NodeID) != leader })
		drained := f.FindNode(group.Voters[index].NodeID)
		leader.CutOffExceptFrom(drained)
		f.Simulator.RunFor(2 * time.Second)
		f.drainNode(drained.Agent.GetNodeID())
		f.waitUntilEmpty(drained)
	})
}

func TestNodeWithFlappingLinksReceivesNoLeaders(t *testing.T) {
	for _, outageTime := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 7 * time.Second} {
		t.Run(outageTime.String(), func(t *testing.T) {
			t.Parallel()
			f := newZonedFixture(t, 1, time.Hour)
			node := f.FindLeader(f.topic.Groups[0])
			flapLinks := func(count int) {
				for range count {
					node.Network.ResetConnections()
					f.Simulator.RunFor(time.Millisecond)
					node.CutOffExceptFrom()
					f.Simulator.RunFor(outageTime)
					f.Fabric.Heal()
					f.Simulator.RunFor(1200 * time.Millisecond)
				}
			}
			flapLinks(4)
			expectedTerms := f.listTerms()
			flapLinks(8)
			require.Equal(t, expectedTerms, f.listTerms())
			require.Equal(t, map[string]string{node.HostName: "flapping"}, f.listProblems())
			require.Regexp(t, "is flapping: most of its links", f.getStatus().Warnings[0])
			f.WaitUntil("the leader returns", func() bool { return f.FindLeader(f.topic.Groups[0]) == node })
		})
	}
}

// appendLargeRecords proposes a record of 3000 bytes to each partition per interval, until isDone
// returns true or timeout elapses. It reports the last result of isDone.
func (f *fixture) appendLargeRecords(interval, timeout time.Duration, isDone func() bool) bool {
	for range timeout / interval {
		for _, groupID := range f.topic.Groups {
			if leader := f.FindLeader(groupID); leader != nil {
				proposal := f.NewAppend(groupID, recordbatchtest.EncodeValues(strings.Repeat("v", 3000)))
				leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {})
			}
		}
		if f.Simulator.RunFor(interval); isDone() {
			return true
		}
	}
	return false
}

func TestLeadershipStopsReturningToANodeWhoseLargeFramesAreLost(t *testing.T) {
	for _, interval := range []time.Duration{500 * time.Millisecond, 20 * time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1, layout{nodeCount: 6, partitionCount: 6, replicaCount: 3})
			// Only the links to the two followers of this partition fail.
			f.topic.Groups = f.topic.Groups[:1]
			groupID := f.topic.Groups[0]
			node := f.FindLeader(groupID)
			for _, peer := range f.listNodesExcept(node) {
				f.Fabric.BlockLargeFrames(node.HostName, peer.HostName, 1450)
			}
			hasHighTerm := func() bool {
				status, _ := node.Host.GetStatus(groupID)
				return status.Term > 16
			}
			require.False(t, f.appendLargeRecords(interval, 4*time.Minute, hasHighTerm), "the term exceeds 16")
			require.Equal(t, map[string]string{node.HostName: "flapping"}, f.listProblems())

			f.Fabric.Heal()
			require.True(t, f.Simulator.RunUntil(5*time.Minute, func() bool { return f.FindLeader(groupID) == node }))
		})
	}
}
