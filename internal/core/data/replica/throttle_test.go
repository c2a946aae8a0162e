package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	inFlight          []*pendingAppend
	acknowledgedBytes int
	lastProgressTime  time.Time
	maxPause          time.Duration
}

func (p *fastProducer) sendBatch() {
	const valueBytes, maxInFlightCount = 40_000, 50
	p.Simulator.Schedule(10*time.Millisecond, p.sendBatch)
	p.maxPause = max(p.maxPause, p.Simulator.Now().Sub(p.lastProgressTime))
	for ; len(p.inFlight) > 0 && p.inFlight[0].isDone && p.inFlight[0].Err == nil; p.inFlight = p.inFlight[1:] {
		p.acknowledgedBytes, p.lastProgressTime = p.acknowledgedBytes+valueBytes, p.Simulator.Now()
	}
	if len(p.inFlight) < maxInFlightCount {
		p.inFlight = append(p.inFlight, p.startAppend(p.leader, strings.Repeat("v", valueBytes), nil))
	}
}

// startThrottling returns once a leader throttles a fastProducer for a follower that copies at copyBytesPerSecond.
func startThrottling(t *testing.T, retentionTime time.Duration, copyBytesPerSecond int64) (*fixture, *fastProducer) {
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 1<<20, 16<<20
		config.CatchUpChunkBytes, config.CatchUpBytesPerSecond = 32<<10, copyBytesPerSecond
		config.Instrumentation.MaxTailBytes = 256 << 10
	}})}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3, RetentionTime: retentionTime}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	follower := f.Nodes[(slices.Index(f.Nodes, f.leader)+1)%len(f.Nodes)]
	follower.Kill()
	producer := &fastProducer{fixture: f, lastProgressTime: f.Simulator.Now()}
	producer.sendBatch()
	f.Simulator.RunFor(100*time.Millisecond + 2*retentionTime)
	follower.Start()

	f.WaitUntil("the leader throttles", func() bool { return f.leader.Host.GetStats().ThrottledGroupCount == 1 })
	return f, producer
}

func TestProducersThatOutrunACatchUpAreThrottledUntilItEnds(t *testing.T) {
	for name, retentionTime := range map[string]time.Duration{"every installation misses": 0, "retention ends every round": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, producer := startThrottling(t, retentionTime, 1_500_000)
			f.WaitUntil("the follower has caught up", func() bool { return f.getStatus(f.leader).HealthyVoterCount == 3 })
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

func TestCopyBelowTheLowestThrottledRateCatchesUp(t *testing.T) {
	t.Parallel()
	f, _ := startThrottling(t, 0, 500_000)
	hasCaughtUp := f.Simulator.RunUntil(coretest.Timeout, func() bool { return f.getStatus(f.leader).HealthyVoterCount == 3 })
	knownbug.ExpectFailure(t, "slow-learner-never-finishes", "the follower is still behind", func(t require.TestingT) {
		require.True(t, hasCaughtUp, "the follower is still behind")
	})
}

// startDistantDrain drains a sole replica whose messages take delay. The windows and the lag
// limit are a sixteenth of the defaults, so 4 MB/s stand for 64 MB/s.
func startDistantDrain(t *testing.T, delay time.Duration) (*fixture, *fastProducer) {
	f := &fixture{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2, Configure: func(config *core.Config) {
		limits := raft.DefaultLimits()
		limits.MaxMessageBytes, limits.MaxInflightBytes, limits.MaxLagBytes = 64<<10, 512<<10, 256<<10
		config.Instrumentation.RaftLimits, config.CatchUpChunkBytes = limits, 64<<10
	}})}
	f.groupID = f.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 1, RetentionTime: 10 * time.Second}).Groups[0]
	f.WaitUntilBalanced()
	f.leader = f.WaitForLeader(f.groupID)
	f.leader.SetDelay(delay)
	producer := &fastProducer{fixture: f, lastProgressTime: f.Simulator.Now()}
	producer.sendBatch()
	f.Simulator.RunFor(time.Second)

	_, err := f.Submit(controller.Request{DrainNode: &controller.DrainNode{NodeID: f.leader.Agent.GetNodeID()}})
	require.NoError(t, err)
	return f, producer
}

func TestMoveOfAnAdvancingLearnerIsNotAborted(t *testing.T) {
	t.Parallel()
	f, _ := startDistantDrain(t, 160*time.Millisecond)
	var learner raft.FollowerStatus
	f.WaitUntil("the learner follows the log", func() bool {
		if followers := f.leader.Host.ListFollowers(f.groupID); len(followers) > 0 {
			learner = followers[0]
		}
		return learner.MatchIndex > 0 && !learner.IsCatchingUp
	})
	advancedAt := f.Simulator.Now()
	isAborted := f.Simulator.RunUntil(time.Minute, func() bool {
		for _, follower := range f.leader.Host.ListFollowers(f.groupID) {
			if follower.MatchIndex > learner.MatchIndex {
				learner, advancedAt = follower, f.Simulator.Now()
			}
		}
		group, _ := f.leader.Agent.GetView().GetGroup(f.groupID)
		return group.Move.IsAborting
	})
	knownbug.ExpectFailure(t, "stall-rule-aborts-advancing-learner", "the move is aborted", func(t require.TestingT) {
		require.False(t, isAborted && f.Simulator.Now().Sub(advancedAt) < 5*time.Second, "the move is aborted although its learner advances")
	})
}

func TestDistantLearnerThatFollowsTheLogTooSlowlyBecomesAVoter(t *testing.T) {
	t.Parallel()
	f, producer := startDistantDrain(t, 80*time.Millisecond)
	require.True(t, f.Simulator.RunUntil(25*time.Second, func() bool {
		return slices.ContainsFunc(f.leader.Host.ListFollowers(f.groupID), func(follower raft.FollowerStatus) bool { return follower.IsVoter })
	}), "the learner is still behind")
	require.Less(t, producer.maxPause, 100*time.Millisecond)
	require.Zero(t, f.leader.Host.GetStats().ThrottledGroupCount)
}
