// Package coretest runs a cluster of core.Core instances on a simulated clock,
// network and disks. A seed determines the whole run.
package coretest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/peer/network/networktest"
)

const (
	// Timeout is the simulated time after which a wait or a retry loop fails the test.
	Timeout       = 2 * time.Minute
	pollInterval  = 5 * time.Millisecond
	retryInterval = 50 * time.Millisecond
)

// Config describes a simulated cluster.
type Config struct {
	Seed uint64
	// NodeCount is the number of nodes, named host-1 and so on, that start at once.
	NodeCount int
	// Configure, if set, adjusts the settings of each node when it is added.
	Configure func(*core.Config)
}

// Cluster is a set of simulated machines. Its methods advance the simulation, so
// they must be called from the test and not from a task.
type Cluster struct {
	Simulator *schedtest.Simulator
	Fabric    *networktest.Fabric
	Random    *rand.Rand
	// Nodes has every node that was added, running or not.
	Nodes []*Node

	t      testing.TB
	config Config
}

// NewEmptyCluster starts nodes that have each other's addresses but no cluster yet.
func NewEmptyCluster(t testing.TB, config Config) *Cluster {
	simulator := schedtest.NewSimulator(config.Seed)
	cluster := &Cluster{
		Simulator: simulator,
		Fabric:    networktest.NewFabric(simulator),
		Random:    simulator.NewRandom(),
		t:         t,
		config:    config,
	}
	for index := range config.NodeCount {
		cluster.AddNode(fmt.Sprintf("host-%d", index+1))
	}
	for _, node := range cluster.Nodes {
		node.Start()
	}
	return cluster
}

// NewCluster returns an initialized, balanced cluster that every node has joined.
func NewCluster(t testing.TB, config Config) *Cluster {
	t.Helper()
	cluster := NewEmptyCluster(t, config)
	founder := cluster.Nodes[0]
	_, err := Await(founder, founder.Agent.Init)
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		node.WaitUntilReady()
	}
	cluster.WaitUntilBalanced()
	return cluster
}

// RunSeeds runs test in a parallel subtest for each seed from 1 to seedCount.
func RunSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, seed uint64)) {
	for seed := uint64(1); seed <= seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// ListRunningNodes returns the nodes that have a process.
func (c *Cluster) ListRunningNodes() []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !node.IsRunning() })
}

// FindNode returns the running node with nodeID, or nil.
func (c *Cluster) FindNode(nodeID identity.NodeID) *Node {
	for _, node := range c.ListRunningNodes() {
		if node.Agent.GetNodeID() == nodeID {
			return node
		}
	}
	return nil
}

// FindLeader returns the running node that serves the group in the highest term, or nil.
func (c *Cluster) FindLeader(groupID identity.GroupID) *Node {
	var leader *Node
	var leaderTerm uint64
	for _, node := range c.ListRunningNodes() {
		if status, _ := node.Host.GetStatus(groupID); status.IsServing && uint64(status.Term) > leaderTerm {
			leader, leaderTerm = node, uint64(status.Term)
		}
	}
	return leader
}

// WaitForLeader returns the group's leader once it has one.
func (c *Cluster) WaitForLeader(groupID identity.GroupID) *Node {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("group %d has a leader", groupID), func() bool { return c.FindLeader(groupID) != nil })
	return c.FindLeader(groupID)
}

// WaitUntil advances the simulation until condition holds, and returns the
// simulated time that this took. It fails the test after Timeout.
func (c *Cluster) WaitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	startTime := c.Simulator.Now()
	for !condition() {
		require.Less(c.t, c.Simulator.Now().Sub(startTime), Timeout, "timed out waiting until %s", description)
		c.Simulator.RunFor(pollInterval)
	}
	return c.Simulator.Now().Sub(startTime)
}

// Await runs start on the loop of node and advances the simulation until the
// operation calls done. If the process ends first, the outcome is unknown.
func Await[T any](node *Node, start func(done func(T, error))) (value T, err error) {
	cluster, process, isFinished := node.cluster, node.process, false
	cluster.t.Helper()
	node.Loop.Post(func() {
		start(func(result T, resultErr error) { value, err, isFinished = result, resultErr, true })
	})
	hasEnded := cluster.Simulator.RunUntil(Timeout, func() bool { return isFinished || node.process != process })
	require.True(cluster.t, hasEnded, "an operation on %s never called done", node.Config.Name)
	if !isFinished {
		err = fmt.Errorf("the process of %s ended: %w", node.Config.Name, errcode.ErrUnknownOutcome)
	}
	return value, err
}

// Retry calls attempt with a random ready node until it returns no retryable error.
// It fails the test after Timeout.
func Retry[T any](c *Cluster, attempt func(*Node) (T, error)) (T, error) {
	c.t.Helper()
	for deadline := c.Simulator.Now().Add(Timeout); ; c.Simulator.RunFor(retryInterval) {
		var ready []*Node
		c.WaitUntil("a node is ready", func() bool {
			ready = slices.DeleteFunc(c.ListRunningNodes(), func(node *Node) bool { return !node.Agent.IsReady() })
			return len(ready) > 0
		})
		value, err := attempt(ready[c.Random.IntN(len(ready))])
		if !errcode.IsRetryable(err) {
			return value, err
		}
		require.True(c.t, c.Simulator.Now().Before(deadline), "timed out retrying: %v", err)
	}
}
