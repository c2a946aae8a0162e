package stall

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const loadedPartitionCount = 1000

// newLoadedModel returns busy nodes, each of which needs utilization of a core: 40% of that as a follower, and the rest
// for its leaders. Node i gets coreFractions[i] of a core, or a whole one.
func newLoadedModel(utilization float64, coreFractions []float64) *model {
	m := newModel(1, loadedPartitionCount, time.Millisecond)
	random := m.simulator.NewRandom()
	for index, n := range m.nodes {
		n.busyFraction = 0.9
		n.getQueueTime = func() time.Duration {
			load := utilization * (1 + 0.6*float64(n.gainedCount)/loadedPartitionCount)
			if index < len(coreFractions) {
				load /= coreFractions[index]
			}
			return time.Duration((0.5 + random.Float64()) * float64(time.Millisecond) / max(1-load, 0.01))
		}
	}
	return m
}

// measureLongestDelay returns the mean over time of the longest delay of any node.
func (m *model) measureLongestDelay(duration time.Duration) (mean time.Duration) {
	for range duration / time.Second {
		m.simulator.RunFor(time.Second)
		var longest time.Duration
		for _, n := range m.nodes {
			longest = max(longest, n.balancer.delay.Recent)
		}
		mean += longest / (duration / time.Second)
	}
	return mean
}

func TestEquallyOverloadedNodesKeepTheirLeaders(t *testing.T) {
	for _, utilization := range []float64{0.8, 0.95, 1.5} {
		m := newLoadedModel(utilization, nil)
		m.simulator.RunFor(time.Minute)
		require.Zero(t, m.changeCount, "utilization %v", utilization)
	}
}

func TestStarvedNodeKeepsTheLeadersThatItCanServeAndLaterRegainsAll(t *testing.T) {
	coreFractions := []float64{0.55}
	m := newLoadedModel(0.7, coreFractions)
	m.simulator.RunFor(10 * time.Second)
	require.InDelta(t, -0.6*loadedPartitionCount, m.nodes[0].gainedCount, 0.3*loadedPartitionCount)

	require.Less(t, m.measureLongestDelay(2*time.Minute), 2*minBacklogDelay, "100 ms with all its leaders")
	require.Less(t, m.changeCount, 3*loadedPartitionCount)

	coreFractions[0] = 1
	require.True(t, m.simulator.RunUntil(time.Minute, func() bool { return m.nodes[0].gainedCount == 0 }))
}

func TestNodeWithABacklogKeepsAHotPartition(t *testing.T) {
	coreFractions := []float64{1}
	m := newLoadedModel(0.7, coreFractions)
	hot := m.partitions[0]
	hot.bytesPerSecond = 1e6
	m.simulator.RunFor(3 * time.Second)
	coreFractions[0] = 0.1
	m.simulator.RunFor(20 * time.Second)
	require.Equal(t, 0, slices.Index(m.nodes, hot.leader))
	require.Less(t, m.nodes[0].gainedCount, -loadedPartitionCount/2)
}

func TestSinglePauseIsNoBacklog(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, time.Minute} {
		m := newLoadedModel(0.5, nil)
		m.simulator.RunFor(3 * time.Second)
		m.nodes[0].stallEndTime = m.simulator.Now().Add(pause)
		m.simulator.RunFor(pause + 100*time.Millisecond)
		require.Less(t, m.nodes[0].balancer.delay.Peak, minBacklogDelay, pause)
		require.Zero(t, m.changeCount)
	}
}

func TestOnlyANodeThatLoadHasSlowedSparesPeersWithABacklog(t *testing.T) {
	backlog, none := Delay{Recent: 40 * time.Millisecond, Peak: 40 * time.Millisecond}, Delay{Recent: time.Millisecond, Peak: time.Millisecond}
	relieved := Delay{Recent: time.Millisecond, Peak: 40 * time.Millisecond}
	require.True(t, backlog.sharesBacklog(backlog))
	require.True(t, relieved.sharesBacklog(backlog))
	require.False(t, none.sharesBacklog(backlog), "its network or its disk is slow")
	require.False(t, backlog.sharesBacklog(relieved))
}

func TestBusyNodeSpreadsItsTransfersOverTime(t *testing.T) {
	for busyFraction, expectedSeconds := range map[float64]float64{0: 0.8, 1: 7.8} {
		m := newModel(1, loadedPartitionCount, time.Millisecond)
		m.nodes[0].busyFraction = busyFraction
		m.simulator.RunFor(2500 * time.Millisecond)
		for _, p := range m.listLed(m.nodes[0]) {
			p.preferred = m.nodes[1]
		}
		require.True(t, m.simulator.RunUntil(time.Second, func() bool { return m.changeCount > 0 }))
		require.Equal(t, transfersPerStep, m.changeCount)
		startTime := m.simulator.Now()
		require.True(t, m.simulator.RunUntil(time.Minute, func() bool { return m.changeCount == loadedPartitionCount }))
		require.InDelta(t, expectedSeconds, m.simulator.Now().Sub(startTime).Seconds(), 0.1)
	}
}

// BenchmarkStarvedNode reports the longest delay and the leader changes per second while one node lacks CPU time for ten minutes.
func BenchmarkStarvedNode(b *testing.B) {
	for _, utilization := range []float64{0.5, 0.7, 0.85} {
		for _, coreFraction := range []float64{0.7, 0.55, 0.4} {
			b.Run(fmt.Sprintf("utilization=%v/core=%v", utilization, coreFraction), func(b *testing.B) {
				for b.Loop() {
					m := newLoadedModel(utilization, []float64{coreFraction})
					b.ReportMetric(m.measureLongestDelay(10*time.Minute).Seconds()*1e3, "ms-delay")
					b.ReportMetric(float64(m.changeCount)/600, "changes/s")
				}
			})
		}
	}
}

func TestNodeCountsAsStallingUntilWellAfterItsStalls(t *testing.T) {
	m := newModel(1, 1, 20*time.Millisecond)
	m.nodes[0].setStalledFraction(0.3)
	m.simulator.RunFor(5 * time.Second)
	require.True(t, m.nodes[0].balancer.IsStalling())
	require.False(t, m.nodes[1].balancer.IsStalling())
	m.nodes[0].setStalledFraction(0)
	m.simulator.RunFor(time.Minute)
	require.False(t, m.nodes[0].balancer.IsStalling())
}

// Waits for a core count as busy time, so such a node hands over only for its backlog.
func TestStarvedNodeHandsOverItsOnlyPartition(t *testing.T) {
	m := newModel(1, 1, time.Millisecond)
	m.nodes[0].busyFraction = 1
	m.simulator.RunFor(3 * time.Second)
	m.nodes[0].getQueueTime = func() time.Duration { return 100 * time.Millisecond }
	require.True(t, m.simulator.RunUntil(2*time.Second, func() bool { return len(m.listLed(m.nodes[0])) == 0 }))
}
