package raft

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

const (
	testGroupID        identity.GroupID = 7
	convergenceTimeout                  = time.Minute
)

// cluster runs one group on simulated nodes and checks safety at every output.
// Scenarios and the randomized simulation differ only in the faults that they inject.
type cluster struct {
	*schedtest.Simulator
	random  *rand.Rand
	limits  *Limits
	checker *checker
	nodes   []*node // nodes[i] has NodeID i+1

	// What the controller would store.
	lastReplicaID identity.ReplicaID
	move          Move

	lineageIDs    map[identity.BootID]identity.LineageID
	cutLinks      map[[2]identity.NodeID]bool
	inflightCount int
	sentCount     int

	// route passes a sent message to deliverAfter any number of times.
	route func(message *Message)
	// getLatency returns the duration of an fsync, of a transfer step or of noticing a link change.
	getLatency func() time.Duration
	// getLoopDelay returns the time from an input to TakeOutput.
	getLoopDelay func() time.Duration
	// recordEvent receives what a scenario prints.
	recordEvent func(n *node, format string, arguments ...any)
}

func newCluster(t testing.TB, seed uint64, nodeCount int) *cluster {
	c := &cluster{
		Simulator:    schedtest.NewSimulator(seed),
		limits:       DefaultLimits(),
		checker:      newChecker(t),
		lineageIDs:   map[identity.BootID]identity.LineageID{},
		cutLinks:     map[[2]identity.NodeID]bool{},
		getLatency:   func() time.Duration { return time.Millisecond },
		getLoopDelay: func() time.Duration { return 0 },
		recordEvent:  func(*node, string, ...any) {},
	}
	c.random = c.NewRandom()
	c.route = func(message *Message) { c.deliverAfter(time.Millisecond, message) }
	for index := range nodeCount {
		c.nodes = append(c.nodes, &node{cluster: c, id: identity.NodeID(index + 1)})
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.RunFor(time.Millisecond)
	return c
}

// createGroup creates the group on the first voterCount nodes and prefers the first as its leader.
func (c *cluster) createGroup(voterCount int) {
	var voters []identity.Member
	for _, n := range c.nodes[:voterCount] {
		voters = append(voters, c.issueMember(n))
	}
	for index, n := range c.nodes[:voterCount] {
		n.createReplica(voters[index])
		n.install(NewInitialCheckpoint(voters))
		// A real host installs the checkpoint again if a crash loses it.
		n.handleOutput()
		n.syncWrites(1)
	}
	c.nodes[0].group.Campaign(c.Now())
}

func (c *cluster) issueMember(n *node) identity.Member {
	c.lastReplicaID++
	return identity.Member{ReplicaID: c.lastReplicaID, NodeID: n.id}
}

func (c *cluster) getNode(nodeID identity.NodeID) *node { return c.nodes[nodeID-1] }

// listRunningReplicas returns the nodes that are up and host a replica.
func (c *cluster) listRunningReplicas() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.group == nil })
}

// findLeader returns the serving leader with the highest term, or nil.
func (c *cluster) findLeader() *node {
	var leader *node
	for _, n := range c.nodes {
		if n.group != nil && n.group.IsServing() && (leader == nil || n.group.GetTerm() > leader.group.GetTerm()) {
			leader = n
		}
	}
	return leader
}

// isIdle reports whether nothing will happen without a new input.
func (c *cluster) isIdle() bool {
	return c.inflightCount == 0 && !slices.ContainsFunc(c.nodes, (*node).isBusy)
}

func (c *cluster) setLinkCut(first, second *node, isCut bool) {
	c.cutLinks[[2]identity.NodeID{first.id, second.id}] = isCut
	c.cutLinks[[2]identity.NodeID{second.id, first.id}] = isCut
	first.scheduleLinkRefresh()
	second.scheduleLinkRefresh()
}

func (c *cluster) isLinkCut(first, second identity.NodeID) bool {
	return c.cutLinks[[2]identity.NodeID{first, second}]
}

// send routes a copy of message that went through the wire encoding.
func (c *cluster) send(message *Message) {
	c.sentCount++
	if c.isLinkCut(message.From.NodeID, message.To.NodeID) {
		return
	}
	var decoded Message
	reader := codec.NewReader(encodeMessage(message))
	ReadMessage(&reader, &decoded)
	decoded.From.NodeID, decoded.To.NodeID = message.From.NodeID, message.To.NodeID
	if err := reader.Finish(); err != nil || !decoded.isWellFormed() {
		c.checker.t.Fatalf("sent a malformed message %+v: %v", message, err)
	}
	c.route(&decoded)
}

func (c *cluster) deliverAfter(delay time.Duration, message *Message) {
	c.inflightCount++
	c.Schedule(delay, func() {
		c.inflightCount--
		c.getNode(message.To.NodeID).receive(message)
	})
}

// newIdleCluster returns a cluster whose first node leads term 2, with index 2 committed everywhere.
func newIdleCluster(t testing.TB, voterCount int) *cluster {
	c := newCluster(t, 1, voterCount)
	c.createGroup(voterCount)
	c.waitUntilIdle()
	return c
}

func (c *cluster) waitUntilIdle() {
	c.checker.t.Helper()
	if !c.RunUntil(convergenceTimeout, c.isIdle) {
		c.checker.t.Fatalf("the group is not idle after %v:\n%v", convergenceTimeout, c)
	}
}
