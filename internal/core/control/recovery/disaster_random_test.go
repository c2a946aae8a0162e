package recovery_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

var randomSeedCount = flag.Uint64("seed-count", 24, "number of runs of TestRandomDisaster")

// repeatTask runs task between the tasks of the nodes for as long as it returns true.
func (f *fixture) repeatTask(interval time.Duration, task func() bool) {
	f.Simulator.Schedule(interval, func() {
		if task() {
			f.repeatTask(interval, task)
		}
	})
}

// idOwners has what each ID has named in any view of any node.
type idOwners struct {
	nodes    map[identity.NodeID]identity.Token
	groups   map[identity.GroupID]identity.Token
	replicas map[identity.ReplicaID][2]uint64
}

// watchIDOwners fails the test if an ID is reused, in either history.
func (f *fixture) watchIDOwners() idOwners {
	owners := idOwners{map[identity.NodeID]identity.Token{}, map[identity.GroupID]identity.Token{}, map[identity.ReplicaID][2]uint64{}}
	isChecked := map[identity.ViewPosition]bool{{}: true}
	f.repeatTask(10*time.Millisecond, func() bool {
		for _, node := range f.ListRunningNodes() {
			if view := node.Agent.GetView(); !isChecked[view.GetPosition()] {
				isChecked[view.GetPosition()] = true
				owners.recordView(f.t, view)
			}
		}
		return true
	})
	return owners
}

func (o idOwners) recordView(t *testing.T, view *metadata.View) {
	for node := range view.Nodes() {
		recordOwner(t, o.nodes, node.ID, node.JoinToken)
	}
	for group := range view.Groups() {
		recordOwner(t, o.groups, group.ID, group.TopicID)
		for member := range group.Members() {
			recordOwner(t, o.replicas, member.ReplicaID, [2]uint64{uint64(group.ID), uint64(member.NodeID)})
		}
	}
}

func recordOwner[ID, Owner comparable](t *testing.T, owners map[ID]Owner, id ID, owner Owner) {
	if previous, exists := owners[id]; exists && previous != owner {
		t.Fatalf("%T %v is reused: it named %v and now %v", id, id, previous, owner)
	}
	owners[id] = owner
}

type acknowledgement struct {
	generation raft.Generation
	offset     int
	value      string
}

// randomRun is one seed of TestRandomDisaster.
type randomRun struct {
	*fixture
	acknowledgements map[identity.GroupID][]acknowledgement
	isStopped        bool
}

// TestRandomDisaster loses random nodes during churn and load. They return, in contact or cut
// off, before, during or after recoveries that overlap and whose coordinators fail.
func TestRandomDisaster(t *testing.T) {
	t.Parallel()
	coretest.RunSeeds(t, *randomSeedCount, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodeCount := 3 + random.IntN(5)
		size := shape{nodeCount: nodeCount, partitionCount: 4, replicaCount: min(nodeCount, pickRandom(random, 1, 2, 3, 3, 5, 5))}
		r := &randomRun{fixture: newFixture(t, seed, size), acknowledgements: map[identity.GroupID][]acknowledgement{}}
		r.watchIDOwners()
		r.repeatTask(40*time.Millisecond, r.sendAppends)
		for range 1 + random.IntN(2) {
			r.runRound()
		}
		r.isStopped = true
		r.requireConvergence()
		for _, groupID := range r.groupIDs {
			r.requireValues(groupID, r.checkAcknowledgements(groupID)...)
		}
	})
}

func pickRandom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// runBriefly advances the simulation by a duration whose order of magnitude is random too.
func (r *randomRun) runBriefly() {
	limit := pickRandom(r.Random, 5*time.Millisecond, 50*time.Millisecond, 500*time.Millisecond, 4*time.Second)
	r.Simulator.RunFor(time.Duration(r.Random.Int64N(int64(limit))))
}

// sendAppends sends one record to every node that believes that it leads a random partition.
func (r *randomRun) sendAppends() bool {
	groupID := pickRandom(r.Random, r.groupIDs...)
	for _, node := range r.ListRunningNodes() {
		if status, _ := node.Host.GetStatus(groupID); status.IsServing {
			value, wasRetired := fmt.Sprintf("%0200x", r.Random.Uint64()), node.IsRetired
			proposal := r.NewAppend(groupID, recordbatchtest.EncodeValues(value))
			node.Host.Propose([]*replica.Proposal{proposal}, time.Second, func() {
				if proposal.Err == nil {
					require.False(r.t, wasRetired, "the retired node %s acknowledged a record", node.HostName)
					received := acknowledgement{proposal.Leader.Term.GetGeneration(), int(proposal.Result.Value), value}
					r.acknowledgements[groupID] = append(r.acknowledgements[groupID], received)
				}
			})
		}
	}
	return !r.isStopped
}

func (r *randomRun) runRound() {
	nodes := slices.Clone(r.Nodes)
	r.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	lostCount := 1 + r.Random.IntN(len(nodes)-1)
	lost, survivors := nodes[:lostCount], nodes[lostCount:]
	lostIDs := listNodeIDs(lost)

	r.cutOff(pickRandom(r.Random, nodes...))
	r.runBriefly()
	r.submitRandomChange(pickRandom(r.Random, nodes...))
	r.runBriefly()
	for _, node := range lost {
		r.stopRandomly(node)
	}
	r.Fabric.Heal()
	r.cutOff(lost...)
	r.Simulator.RunFor(100 * time.Millisecond) // the survivors sync their logs
	applied := r.watchAppliedValues(survivors)

	for range r.Random.IntN(8) {
		r.injectEvent(lost, survivors, lostIDs)
		r.runBriefly()
	}
	r.cutOff(lost...)
	r.Simulator.RunFor(3 * time.Second)
	r.runRecovery(pickRandom(r.Random, survivors...))
	r.startStoppedNodes(lost)
	r.runBriefly()
	r.submitRandomChange(lost[0])
	r.runBriefly()

	r.Fabric.Heal()
	r.WaitUntil("every excluded node has stopped", func() bool {
		return !slices.ContainsFunc(nodes, func(node *coretest.Node) bool {
			return node.IsRetired != survivors[0].Agent.GetView().IsNodeExcluded(node.Agent.GetNodeID())
		})
	})
	r.Simulator.RunFor(3 * time.Second) // requests that waited for a link arrive
	r.restoreCapacity(survivors)
	for _, groupID := range r.groupIDs {
		values := r.checkAcknowledgements(groupID)
		for _, prefix := range applied {
			isKept := len(values) >= len(prefix.values) && slices.Equal(prefix.values, values[:len(prefix.values)])
			require.True(r.t, prefix.groupID != groupID || isKept, "group %d lacks a record that a survivor had applied", groupID)
		}
	}
	clear(applied)
}

type appliedPrefix struct {
	groupID    identity.GroupID
	generation raft.Generation
	values     []string
}

// watchAppliedValues returns the records of each replica on survivors. Until the map is empty,
// it deletes the replicas that an ordinary move retires, because that may be to a lost node.
func (r *randomRun) watchAppliedValues(survivors nodeList) map[identity.ReplicaID]appliedPrefix {
	applied := map[identity.ReplicaID]appliedPrefix{}
	for _, node := range survivors {
		for _, groupID := range r.groupIDs {
			if status, exists := node.Host.GetStatus(groupID); exists {
				applied[status.ReplicaID] = appliedPrefix{groupID, status.Term.GetGeneration(), readValues(node, groupID)}
			}
		}
	}
	r.repeatTask(time.Millisecond, func() bool {
		for _, node := range survivors {
			maps.DeleteFunc(applied, func(replicaID identity.ReplicaID, prefix appliedPrefix) bool {
				view := node.Agent.GetView()
				group, _ := view.GetGroup(prefix.groupID)
				return group.Origin.Generation == prefix.generation && view.IsReplicaRetired(replicaID)
			})
		}
		return len(applied) > 0
	})
	return applied
}

func (r *randomRun) injectEvent(lost, survivors nodeList, lostIDs []identity.NodeID) {
	switch survivor := pickRandom(r.Random, survivors...); r.Random.IntN(6) {
	case 0:
		r.stopRandomly(survivor)
		survivor.Start()
	case 1:
		r.startStoppedNodes(lost)
	case 2:
		r.submitRandomChange(pickRandom(r.Random, r.ListRunningNodes()...))
	case 3:
		r.startStoppedNodes(lost)
		r.Fabric.Heal()
		r.runBriefly()
		r.cutOff(lost...)
	default:
		survivor.Recovery.ApplyDisaster(lostIDs, func(error) {})
	}
}

func (r *randomRun) stopRandomly(node *coretest.Node) {
	pickRandom(r.Random, node.Kill, node.Kill, node.PowerOff)()
}

func (r *randomRun) startStoppedNodes(nodes nodeList) {
	runOnEach(omitNodes(nodes, r.ListRunningNodes()...), (*coretest.Node).Start)
}

func (r *randomRun) submitRandomChange(node *coretest.Node) {
	drain := controller.Request{DrainNode: &controller.DrainNode{NodeID: node.Agent.GetNodeID()}}
	creation := r.newTopicRequest(fmt.Sprint("topic-", r.Random.Uint64()))
	node.Agent.Submit(pickRandom(r.Random, drain, drain, creation), func(*metadata.View, error) {})
}

// restoreCapacity replaces the retired nodes and cancels all drains.
func (r *randomRun) restoreCapacity(survivors nodeList) {
	for _, node := range r.Nodes {
		if node.IsRetired {
			require.NotContains(r.t, listNodeIDs(survivors), node.Agent.GetNodeID(), "a survivor was retired")
			replaceNodes(nodeList{node})
		}
	}
	for _, node := range r.Nodes {
		node.WaitUntilReady()
		r.submitThrough(node, controller.Request{UndrainNode: &controller.UndrainNode{NodeID: node.Agent.GetNodeID()}})
	}
	r.WaitUntilHealthy()
}

// checkAcknowledgements returns the records of a partition, which must include all that its
// current generation has acknowledged. For a group that was never restarted, those are all.
func (r *randomRun) checkAcknowledgements(groupID identity.GroupID) []string {
	generation := r.getGroup(groupID).Origin.Generation
	values := readValues(r.WaitForLeader(groupID), groupID)
	for _, received := range r.acknowledgements[groupID] {
		if received.generation == generation {
			require.Greater(r.t, len(values), received.offset, "group %d", groupID)
			require.Equal(r.t, received.value, values[received.offset], "group %d", groupID)
		}
	}
	return values
}
