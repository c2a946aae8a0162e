package replica_test

import (
	"slices"
	"testing"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const seedCount = 8

// fixture is a cluster with one idle partition that has a replica on every node.
type fixture struct {
	*coretest.Cluster
	groupID   identity.GroupID
	leader    *coretest.Node
	followers []*coretest.Node
}

func newFixture(t testing.TB, seed uint64, nodeCount int) *fixture {
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount})}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: nodeCount}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	f.followers = slices.DeleteFunc(slices.Clone(f.Nodes), func(node *coretest.Node) bool { return node == f.leader })
	return f
}

// runWithFixture runs test on five nodes.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) { test(t, newFixture(t, seed, 5)) })
}

func (f *fixture) getStatus(node *coretest.Node) replica.Status {
	status, _ := node.Host.GetStatus(f.groupID)
	return status
}

type pendingAppend struct {
	*replica.Proposal
	isDone bool
}

// startAppend proposes value without advancing the simulation.
func (f *fixture) startAppend(node *coretest.Node, value string, previous *replica.Proposal) *pendingAppend {
	pending := &pendingAppend{Proposal: f.NewAppend(f.groupID, recordbatchtest.EncodeValues(value))}
	pending.Previous = previous
	node.Host.Propose([]*replica.Proposal{pending.Proposal}, coretest.RequestTimeout, func() { pending.isDone = true })
	return pending
}

func (f *fixture) waitForOutcome(pending *pendingAppend) error {
	f.WaitUntil("the proposal has an outcome", func() bool { return pending.isDone })
	return pending.Err
}

func (f *fixture) readValues(node *coretest.Node) []string {
	var values []string
	for _, record := range node.ReadRecords(f.groupID) {
		values = append(values, string(record.Value))
	}
	return values
}

func (f *fixture) waitForNewLeader() *coretest.Node {
	f.WaitUntil("another node leads", func() bool {
		leader := f.FindLeader(f.groupID)
		return leader != nil && leader != f.leader
	})
	return f.FindLeader(f.groupID)
}
