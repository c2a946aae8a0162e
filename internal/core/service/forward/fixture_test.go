package forward_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

const (
	seedCount      = 4
	appendInterval = 500 * time.Microsecond
)

// fixture is a cluster with one partition, and one node without a replica of it.
type fixture struct {
	*coretest.Cluster
	t         *testing.T
	groupID   identity.GroupID
	leader    *coretest.Node
	followers []*coretest.Node
	outsider  *coretest.Node
}

func newFixture(t *testing.T, seed uint64, replicaCount int) *fixture {
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: replicaCount + 1}), t: t}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: replicaCount}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	for _, node := range f.Nodes {
		if _, isMember := node.Host.GetStatus(f.groupID); !isMember {
			f.outsider = node
		} else if node != f.leader {
			f.followers = append(f.followers, node)
		}
	}
	return f
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) { test(t, newFixture(t, seed, 3)) })
}

// producer pipelines appends through one node. It has no sequence numbers and never
// retries, and its values count from 0.
type producer struct {
	*fixture
	origin       *coretest.Node
	proposals    []*replica.Proposal
	pendingCount int
	maxDelay     time.Duration
	isStopped    bool
}

func (p *producer) sendAppend() {
	proposal, startTime := p.NewAppend(p.groupID, recordbatchtest.EncodeValues(strconv.Itoa(len(p.proposals)))), p.Simulator.Now()
	if p.pendingCount > 0 {
		proposal.Previous = p.proposals[len(p.proposals)-1]
	}
	p.proposals = append(p.proposals, proposal)
	p.pendingCount++
	p.origin.Router.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {
		p.pendingCount--
		p.maxDelay = max(p.maxDelay, p.Simulator.Now().Sub(startTime))
	})
}

func (f *fixture) startProducer(origin *coretest.Node) *producer {
	p := &producer{fixture: f, origin: origin}
	p.repeatAppend()
	return p
}

func (p *producer) repeatAppend() {
	if !p.isStopped {
		p.sendAppend()
		p.Simulator.Schedule(appendInterval, p.repeatAppend)
	}
}

func (p *producer) waitForOutcomes() {
	p.isStopped = true
	p.WaitUntil("every append has an outcome", func() bool { return p.pendingCount == 0 })
}

// requireOrderedSuccess requires that the log has exactly the producer's appends, in order.
func (p *producer) requireOrderedSuccess() {
	p.waitForOutcomes()
	for offset, proposal := range p.proposals {
		require.NoError(p.t, proposal.Err)
		require.EqualValues(p.t, offset, proposal.Result.Value)
	}
	require.Len(p.t, p.WaitForLeader(p.groupID).ReadRecords(p.groupID), len(p.proposals))
	require.Less(p.t, p.maxDelay, 100*time.Millisecond, "simulated time")
}

// appendOnce returns a finished proposal and the simulated time that it took.
func (f *fixture) appendOnce(origin *coretest.Node) (*replica.Proposal, time.Duration) {
	p := f.startProducer(origin)
	p.waitForOutcomes()
	return p.proposals[0], p.maxDelay
}

func (f *fixture) readOnce(origin *coretest.Node, query forward.Query) forward.Read {
	query.GroupID = f.groupID
	reads, isDone := []forward.Read{{Query: query}}, false
	origin.Router.Read(reads, func() { isDone = true })
	f.WaitUntil("the read has an outcome", func() bool { return isDone })
	return reads[0]
}

func (f *fixture) waitUntilStateless() {
	f.WaitUntil("no router has any state", func() bool {
		return !slices.ContainsFunc(f.ListRunningNodes(), func(node *coretest.Node) bool {
			stats := node.Router.GetStats()
			return stats.LaneCount+stats.ChannelCount+stats.SessionCount+stats.ServedBytes > 0
		})
	})
}
