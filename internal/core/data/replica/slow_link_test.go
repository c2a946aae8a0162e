package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// newPartialFixture returns a partition that has replicas on replicaCount of the nodes.
func newPartialFixture(t *testing.T, config coretest.Config, replicaCount int) *fixture {
	f := &fixture{Cluster: coretest.NewCluster(t, config)}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: replicaCount}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	for _, node := range f.Nodes {
		if _, hasReplica := node.Host.GetStatus(f.groupID); hasReplica && node != f.leader {
			f.followers = append(f.followers, node)
		}
	}
	return f
}

// requireStableLeader requires that one leader acknowledges every append for 20 s.
func (f *fixture) requireStableLeader(t *testing.T) {
	t.Helper()
	leader := f.WaitForLeader(f.groupID)
	term := f.getStatus(leader).Term
	for endTime := f.Simulator.Now().Add(20 * time.Second); f.Simulator.Now().Before(endTime); f.Simulator.RunFor(time.Second) {
		require.NoError(t, leader.Append(f.groupID, "value").Err)
	}
	require.Equal(t, term, f.getStatus(leader).Term)
}

func TestReadTimeoutCoversTheRoundTripToTheQuorum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 3)
	confirmRead := func() error {
		reads, isDone := []replica.Read{{GroupID: f.groupID}}, false
		f.leader.Host.ConfirmReads(reads, 250*time.Millisecond, func() { isDone = true })
		f.WaitUntil("the read has an outcome", func() bool { return isDone })
		return reads[0].Err
	}
	delayMessages(f.Cluster, 140*time.Millisecond, f.Nodes...)
	f.Simulator.RunFor(time.Second)
	require.NoError(t, confirmRead())
	f.leader.CutOffExceptFrom()
	require.True(t, errcode.IsRetryable(confirmRead()))
}

func TestTransferToADistantVoterTakesOneElection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// One follower shares the site of the preferred leader, which is therefore not slow.
		for _, remote := range []*coretest.Node{f.leader, f.followers[0]} {
			for _, local := range f.followers[1:] {
				f.Fabric.SetDelay(remote.HostName, local.HostName, 225*time.Millisecond)
				f.Fabric.SetDelay(local.HostName, remote.HostName, 225*time.Millisecond)
			}
		}
		f.Simulator.RunFor(time.Second)
		f.leader.Kill()
		term := f.getStatus(f.waitForNewLeader()).Term
		f.leader.Start()
		f.WaitUntil("the preferred leader leads", func() bool { return f.FindLeader(f.groupID) == f.leader })
		require.Equal(t, term+1, f.getStatus(f.leader).Term)
	})
}

func TestGroupElectsAStableLeaderAtRoundTripsOfSeconds(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, []int{3, 5}[seed%2])
		delayMessages(f.Cluster, []time.Duration{1500 * time.Millisecond, 4 * time.Second}[seed/2%2], f.Nodes...)
		f.leader.Kill()
		f.leader.Start()
		f.WaitForLeader(f.groupID)
		f.Simulator.RunFor(2 * time.Minute) // for the recovery of the restarted voter, and a transfer to it
		f.requireStableLeader(t)
	})
}

func TestGroupWithADelayedMajorityKeepsItsLeader(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f := newPartialFixture(t, coretest.Config{Seed: seed, NodeCount: 6}, 3)
		term := f.getStatus(f.leader).Term
		f.leader.SetDelay(600 * time.Millisecond)
		f.followers[0].SetDelay(600 * time.Millisecond)
		f.WaitUntil("the leader is delayed", func() bool { return f.leader.Health.GetLocalState() == health.Delayed })
		f.WaitUntil("the healthy voter leads", func() bool { return f.FindLeader(f.groupID) == f.followers[1] })
		f.requireStableLeader(t)
		require.Equal(t, term+1, f.getStatus(f.leader).Term)
	})
}

func TestLeaderStaysWhileALargeEntryCrossesSlowLinks(t *testing.T) {
	t.Parallel()
	f := newPartialFixture(t, coretest.Config{Seed: 1, NodeCount: 5, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 1<<20, 16<<20
	}}, 5)
	term := f.getStatus(f.leader).Term
	f.Fabric.ConnectionBytesPerSecond, f.Fabric.CountsPartialFrames = 100_000, true
	require.NoError(t, f.leader.Append(f.groupID, strings.Repeat("v", 800_000)).Err)
	f.requireStableLeader(t)
	require.Equal(t, term, f.getStatus(f.leader).Term)
}

// blockLargeFrames makes the leader's links stall on its entries, at different times.
func (f *fixture) blockLargeFrames() {
	for _, follower := range f.followers {
		f.Fabric.BlockLargeFrames(f.leader.HostName, follower.HostName, 1450)
		f.startAppend(f.leader, strings.Repeat("v", 3000), nil)
		f.Simulator.RunFor(time.Second / time.Duration(len(f.followers)))
	}
}

func TestLeaderWhoseLargeFramesAreLostIsReplaced(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		f := newFixture(t, seed, []int{3, 5}[seed%2])
		f.blockLargeFrames()
		hasNewLeader := func() bool { return f.FindLeader(f.groupID) != nil && f.FindLeader(f.groupID) != f.leader }
		require.True(t, f.Simulator.RunUntil(3*time.Second, hasNewLeader))
		require.NoError(t, f.FindLeader(f.groupID).Append(f.groupID, strings.Repeat("v", 3000)).Err)
	})
}

func TestLeaderWithGrowingInboundDelayIsReplaced(t *testing.T) {
	coretest.RunSeeds(t, seedCount, func(t *testing.T, seed uint64) {
		nodeCount := []int{3, 5}[seed%2]
		c := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount})
		groupIDs := c.CreateTopic("events", nodeCount, metadata.TopicSettings{ReplicaCount: nodeCount}).Groups
		c.WaitUntilBalanced()
		// The controller leader would have its own verdict without delay.
		groupID := groupIDs[slices.IndexFunc(groupIDs, func(id identity.GroupID) bool {
			return c.WaitForLeader(id) != c.WaitForLeader(identity.ControllerGroupID)
		})]
		leader := c.WaitForLeader(groupID)
		// It receives at a quarter of the sending rate, so a verdict after 6 s arrives after 24 s.
		for step := range 150 {
			for _, node := range c.Nodes {
				c.Fabric.SetDelay(node.HostName, leader.HostName, time.Duration(step)*300*time.Millisecond)
			}
			c.Simulator.RunFor(100 * time.Millisecond)
		}
		index := slices.IndexFunc(c.Nodes, func(node *coretest.Node) bool {
			status, _ := node.Host.GetStatus(groupID)
			return node != leader && status.IsServing
		})
		require.NotEqual(t, -1, index, "no other node leads after 15 s")
		require.NoError(t, c.Nodes[index].Append(groupID, "value").Err)
	})
}

// measureHealthAfterBurst makes two of three nodes append 400 kB to each partition that they lead. Either all links
// carry 100 kB/s, or only those of the third node. It returns that node's worst verdict within 10 s.
func measureHealthAfterBurst(t *testing.T, areAllLinksSlow bool) (worstState health.State) {
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 1<<20, 16<<20
	}})
	groupIDs := c.CreateTopic("events", 9, metadata.TopicSettings{ReplicaCount: 3}).Groups
	c.WaitUntilBalanced()
	controllerLeader := c.WaitForLeader(identity.ControllerGroupID)
	receiver := c.Nodes[(slices.Index(c.Nodes, controllerLeader)+1)%len(c.Nodes)]
	c.Fabric.ConnectionBytesPerSecond, c.Fabric.CountsPartialFrames = 100_000, true
	if !areAllLinksSlow {
		c.Fabric.RateLimitedHostName = receiver.HostName
	}
	for _, groupID := range groupIDs {
		if leader := c.WaitForLeader(groupID); leader != receiver {
			proposal := c.NewAppend(groupID, recordbatchtest.EncodeValues(strings.Repeat("v", 400_000)))
			leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {})
		}
	}
	for range 10 {
		c.Simulator.RunFor(time.Second)
		worstState = max(worstState, controllerLeader.Health.GetState(receiver.Agent.GetNodeID()))
	}
	return worstState
}

func TestNodeBehindASendBacklogIsDelayed(t *testing.T) {
	t.Parallel()
	state := measureHealthAfterBurst(t, false)
	require.Equal(t, health.Delayed, state, "the slow node is %s", state)
}

func TestSendBacklogOnEquallySlowLinksDoesNotFailTheReceiver(t *testing.T) {
	t.Parallel()
	state := measureHealthAfterBurst(t, true)
	require.False(t, state.IsFailed(), "the receiver is %s", state)
}

func TestReadsAndTheControllerDoNotWaitBehindEntries(t *testing.T) {
	t.Parallel()
	f := newPartialFixture(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 1<<20, 16<<20
	}}, 3)
	bulkIDs := f.CreateTopic("bulk", 3, metadata.TopicSettings{ReplicaCount: 3}).Groups
	f.WaitUntilBalanced()
	f.Fabric.ConnectionBytesPerSecond, f.Fabric.CountsPartialFrames = 100_000, true
	for _, groupID := range bulkIDs { // every link has 8 s of entries in each direction
		proposal := f.NewAppend(groupID, recordbatchtest.EncodeValues(strings.Repeat("v", 800_000)))
		f.WaitForLeader(groupID).Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {})
	}
	f.Simulator.RunFor(100 * time.Millisecond)

	reads := []replica.Read{{GroupID: f.groupID, IsUrgent: true}}
	require.Less(t, f.confirmReads(t, reads), 5*time.Millisecond)
	require.NoError(t, reads[0].Err)
	startTime := f.Simulator.Now()
	_, err := f.Submit(controller.Request{ChangeSettings: &metadata.ChangeSettings{IsRebalancing: new(false)}})
	require.NoError(t, err)
	require.Less(t, f.Simulator.Now().Sub(startTime), 200*time.Millisecond)
}
