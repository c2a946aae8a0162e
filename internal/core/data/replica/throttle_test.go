package replica_test

import (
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
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// fastProducer offers 4 MB/s, with at most 2 MB in flight.
type fastProducer struct {
	*fixture
	skipsFailures     bool
	inFlight          []*pendingAppend
	acknowledgedBytes int
	lastProgressTime  time.Time
	maxPause          time.Duration
}

func (p *fastProducer) sendBatch() {
	const valueBytes, maxInFlightCount = 40_000, 50
	p.Simulator.Schedule(10*time.Millisecond, p.sendBatch)
	p.maxPause = max(p.maxPause, p.Simulator.Now().Sub(p.lastProgressTime))
	for ; len(p.inFlight) > 0 && p.inFlight[0].isDone; p.inFlight = p.inFlight[1:] {
		if p.inFlight[0].Err == nil {
			p.acknowledgedBytes, p.lastProgressTime = p.acknowledgedBytes+valueBytes, p.Simulator.Now()
		} else if !p.skipsFailures {
			break
		}
	}
	if len(p.inFlight) < maxInFlightCount {
		p.inFlight = append(p.inFlight, p.startAppend(p.leader, strings.Repeat("v", valueBytes), nil))
	}
}

// startLagging starts a fastProducer, and restarts a follower that is then behind and copies at copyBytesPerSecond.
func startLagging(t *testing.T, nodeCount int, retentionTime time.Duration, copyBytesPerSecond int64) (*fixture, *fastProducer, *coretest.Node) {
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: nodeCount, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 1<<20, 16<<20
		config.CatchUpChunkBytes, config.CatchUpBytesPerSecond = 32<<10, copyBytesPerSecond
		config.Instrumentation.MaxTailBytes = 256 << 10
	}})}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3, RetentionTime: retentionTime}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	follower := f.FindNode(f.leader.Host.ListFollowers(f.groupID)[0].Member.NodeID)
	follower.Kill()
	producer := &fastProducer{fixture: f, lastProgressTime: f.Simulator.Now()}
	producer.sendBatch()
	f.Simulator.RunFor(100*time.Millisecond + 2*retentionTime)
	follower.Start()
	return f, producer, follower
}

// startThrottling returns once a leader throttles a fastProducer for the target of a drain that copies at copyBytesPerSecond.
func startThrottling(t *testing.T, retentionTime time.Duration, copyBytesPerSecond int64) (*fixture, *fastProducer) {
	f, producer, follower := startLagging(t, 4, retentionTime, copyBytesPerSecond)
	follower.WaitUntilReady()
	_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: follower.Agent.GetNodeID()}})
	require.NoError(t, err)
	f.WaitUntil("the leader throttles", func() bool { return f.leader.Host.GetStats().ThrottledGroupCount == 1 })
	return f, producer
}

func TestProducersThatOutrunACatchUpAreThrottledUntilItEnds(t *testing.T) {
	for name, retentionTime := range map[string]time.Duration{"every installation misses": 0, "retention ends every round": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, producer := startThrottling(t, retentionTime, 1_500_000)
			f.requireMoveCompletes(t)
			require.Zero(t, f.leader.Host.GetStats().ThrottledGroupCount)
			startBytes := producer.acknowledgedBytes
			f.Simulator.RunFor(time.Second)
			require.GreaterOrEqual(t, producer.acknowledgedBytes-startBytes, 4_000_000)
			require.Less(t, producer.maxPause, 100*time.Millisecond)
			require.Equal(t, 3, f.getStatus(f.leader).HealthyVoterCount)
		})
	}
}

func TestThrottleAddsQueueTimeThatPacingIgnores(t *testing.T) {
	t.Parallel()
	f, _ := startThrottling(t, 0, 500_000)
	before := f.leader.Host.GetStats()
	for range 40 {
		f.Simulator.RunFor(50 * time.Millisecond)
		require.False(t, f.leader.Host.ObserveTransfer(true), "pacing has read the queue time")
	}
	after := f.leader.Host.GetStats()
	require.Equal(t, 1, after.ThrottledGroupCount)
	require.Greater(t, after.AppendQueueTime-before.AppendQueueTime, 100*(after.AppendServiceTime-before.AppendServiceTime))
}

func TestCopyBelowOneMebibytePerSecondCatchesUp(t *testing.T) {
	t.Parallel()
	f, _ := startThrottling(t, 0, 500_000)
	f.requireMoveCompletes(t)
	require.Zero(t, f.leader.Host.GetStats().ThrottledGroupCount)
}

// measureRate returns the acknowledged bytes per second of the next 5 s.
func (p *fastProducer) measureRate() int {
	const seconds = 5
	startBytes := p.acknowledgedBytes
	p.Simulator.RunFor(seconds * time.Second)
	return (p.acknowledgedBytes - startBytes) / seconds
}

func TestCopyBelowTheLowestThrottledRateGainsOnProducers(t *testing.T) {
	t.Parallel()
	const copyBytesPerSecond = 50_000
	_, producer := startThrottling(t, 2*time.Second, copyBytesPerSecond)
	bytesPerSecond := producer.measureRate()
	knownbug.ExpectFailure(t, "slow-learner-never-finishes", "the gap grows", func(t require.TestingT) {
		require.Less(t, bytesPerSecond, copyBytesPerSecond, "the gap grows")
	})
}

// startDistantDrain drains a replica, a follower if possible, to a node whose messages take delay.
// The windows and the lag limit are a sixteenth of the defaults, so 4 MB/s stand for 64 MB/s.
func startDistantDrain(t *testing.T, replicaCount int, delay time.Duration) (*fixture, *fastProducer) {
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: replicaCount + 1, Configure: func(config *core.Config) {
		limits := raft.DefaultLimits()
		limits.MaxMessageBytes, limits.MaxInflightBytes, limits.MaxLagBytes = 64<<10, 512<<10, 256<<10
		config.Instrumentation.RaftLimits, config.CatchUpChunkBytes = limits, 64<<10
	}})}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: replicaCount, RetentionTime: 10 * time.Second}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	drained := f.leader
	for _, node := range f.Nodes {
		if _, hasReplica := node.Host.GetStatus(f.groupID); !hasReplica {
			node.SetDelay(delay)
		} else if node != f.leader {
			drained = node
		}
	}
	producer := &fastProducer{fixture: f, lastProgressTime: f.Simulator.Now()}
	producer.sendBatch()
	f.Simulator.RunFor(time.Second)

	_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: drained.Agent.GetNodeID()}})
	require.NoError(t, err)
	return f, producer
}

// requireMoveCompletes requires that the open or next move is not aborted.
func (f *fixture) requireMoveCompletes(t *testing.T) {
	t.Helper()
	var group metadata.Group
	isMoving := func() bool {
		group, _ = f.leader.Agent.GetView().GetGroup(f.groupID)
		return group.IsMoving()
	}
	f.WaitUntil("the move has opened", isMoving)
	target := group.Move.Add
	f.WaitUntil("the move has closed", func() bool { return !isMoving() || group.Move.IsAborting })
	require.Contains(t, group.Voters, target, "the move was aborted")
}

func TestMoveOfAnAdvancingLearnerIsNotAborted(t *testing.T) {
	for _, delay := range []time.Duration{160 * time.Millisecond, 350 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			f, _ := startDistantDrain(t, 1, delay)
			f.requireMoveCompletes(t)
		})
	}
}

func TestBacklogThatOutlastsTheStallTimeoutCountsAsACopy(t *testing.T) {
	t.Parallel()
	f := newPartialFixture(t, coretest.Config{Seed: 1, NodeCount: 2, Configure: func(config *core.Config) {
		limits := raft.DefaultLimits()
		limits.MaxMessageBytes, limits.MaxInflightBytes, limits.MaxLagBytes = 1, 1, 1<<10 // one entry per round trip
		config.Instrumentation.RaftLimits = limits
	}}, 1)
	f.leader.SetDelay(100 * time.Millisecond)
	_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: f.leader.Agent.GetNodeID()}})
	require.NoError(t, err)
	target := f.Nodes[1-slices.Index(f.Nodes, f.leader)]
	f.WaitUntil("the target has state", func() bool {
		status, _ := target.Host.GetStatus(f.groupID)
		return status.AppliedIndex > 0
	})
	for range 300 {
		f.startAppend(f.leader, "value", nil)
	}
	f.Simulator.RunFor(20 * time.Second)
	moves, err := coretest.Await(f.leader, f.leader.Agent.ListMoves)
	require.NoError(t, err)

	f.requireMoveCompletes(t)
	require.Len(t, moves, 1)
	require.Equal(t, controller.MoveCopying, moves[0].State)
}

func TestNewLeaderContinuesTheThrottle(t *testing.T) {
	t.Parallel()
	f, producer := startDistantDrain(t, 3, 160*time.Millisecond)
	f.WaitUntil("the leader has measured the learner", func() bool {
		targets := f.leader.Host.ListAdvancingTargets()
		return len(targets) == 1 && targets[0].BytesPerSecond > 0
	})
	producer.skipsFailures = true
	f.leader.HandOverLeadership()
	f.leader = f.WaitForLeader(f.groupID)
	require.Equal(t, 1, f.leader.Host.GetStats().ThrottledGroupCount)
	startBytes := producer.acknowledgedBytes
	f.Simulator.RunFor(time.Second)
	require.InDelta(t, 800_000, producer.acknowledgedBytes-startBytes, 200_000, "half of 512 KiB per round trip")

	f.requireMoveCompletes(t)
	require.Zero(t, f.leader.Host.GetStats().ThrottledGroupCount)
}

func TestStatusNamesAThrottle(t *testing.T) {
	t.Parallel()
	f, _ := startThrottling(t, 0, 1_500_000)
	status, err := coretest.Await(f.leader, f.leader.Agent.GetClusterStatus)
	require.NoError(t, err)
	require.Regexp(t, `appends are throttled .*: events/0 \([0-9.]+ [KM]iB/s\)`, strings.Join(status.Warnings, "\n"))
}

func TestSlowVoterThrottlesNothingAndCountsAsDownForAStop(t *testing.T) {
	t.Parallel()
	f, producer, follower := startLagging(t, 3, 2*time.Second, 1_500_000)
	for range 9 {
		require.InEpsilon(t, 4_000_000, producer.measureRate(), 0.02)
	}
	status, err := coretest.Await(f.leader, f.leader.Agent.GetClusterStatus)
	require.NoError(t, err)
	require.Contains(t, strings.Join(status.Warnings, "\n"), "cannot keep up with the producers of their partitions: "+follower.HostName)
	check, err := coretest.Await(f.leader, func(done func(controller.StopCheck, error)) {
		f.leader.Agent.CheckStop([]identity.NodeID{f.leader.Agent.GetNodeID()}, done)
	})
	require.NoError(t, err)
	require.False(t, check.IsTransient)
	require.Contains(t, strings.Join(check.Blockers, "\n"), "is too slow for its producers")
}

func TestSlowVoterIsReplacedWhereATargetExists(t *testing.T) {
	t.Parallel()
	f, producer, follower := startLagging(t, 4, 2*time.Second, 0)
	f.Fabric.SetReceiveRate(follower.HostName, 2_000_000)
	f.WaitUntil("the slow voter is replaced", func() bool {
		require.InEpsilon(t, 4_000_000, producer.measureRate(), 0.02)
		_, hasReplica := follower.Host.GetStatus(f.groupID)
		return !hasReplica
	})
	require.Equal(t, 3, f.getStatus(f.leader).HealthyVoterCount)
}

func TestDistantLearnerThatFollowsTheLogTooSlowlyBecomesAVoter(t *testing.T) {
	t.Parallel()
	f, producer := startDistantDrain(t, 1, 80*time.Millisecond)
	require.True(t, f.Simulator.RunUntil(25*time.Second, func() bool {
		return slices.ContainsFunc(f.leader.Host.ListFollowers(f.groupID), func(follower raft.FollowerStatus) bool { return follower.IsVoter })
	}), "the learner is still behind")
	require.Less(t, producer.maxPause, 100*time.Millisecond)
	f.requireMoveCompletes(t)
	require.Zero(t, f.leader.Host.GetStats().ThrottledGroupCount)
}

func TestDrainLeavesATargetThatIsTooSlowToThrottleFor(t *testing.T) {
	t.Parallel()
	f, _, follower := startLagging(t, 5, 2*time.Second, 50_000)
	follower.WaitUntilReady()
	drainedID := follower.Agent.GetNodeID()
	view, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: drainedID}})
	require.NoError(t, err)
	f.WaitUntil("the leader throttles", func() bool { return f.leader.Host.GetStats().ThrottledGroupCount == 1 })
	group, _ := f.GetView().GetGroup(f.groupID)
	for node := range view.Nodes() {
		if node.ID != group.Move.Add.NodeID {
			f.FindNode(node.ID).CatchUp.SetLimits(1<<30, 4)
		}
	}
	f.WaitUntil("the drain has finished", func() bool { return f.GetView().CountReplicas(drainedID) == 0 })
}

func TestSlowMoveForBalanceThrottlesNothingAndIsAborted(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1, Configure: func(config *core.Config) {
		config.CatchUpChunkBytes, config.CatchUpBytesPerSecond = 32<<10, 200_000
	}})}
	groupIDs := f.CreateTopic("events", 2, metadata.TopicSettings{ReplicaCount: 1}).Groups
	for _, groupID := range groupIDs {
		f.leader = f.WaitForLeader(groupID)
		for range 20 {
			require.NoError(t, f.leader.Append(groupID, strings.Repeat("v", 40_000)).Err)
		}
	}
	f.AddNode("added").Start()
	f.WaitUntil("a partition moves", func() bool {
		return slices.ContainsFunc(groupIDs, func(groupID identity.GroupID) bool {
			group, _ := f.GetView().GetGroup(groupID)
			f.groupID = groupID
			return group.IsMoving()
		})
	})
	producer := &fastProducer{fixture: f, lastProgressTime: f.Simulator.Now()}
	producer.sendBatch()
	f.WaitUntil("the move is aborted", func() bool {
		require.InEpsilon(t, 4_000_000, producer.measureRate(), 0.02)
		return f.leader.Agent.GetView().CountMoves() == 0
	})
	require.Equal(t, f.leader, f.FindLeader(f.groupID))
}
