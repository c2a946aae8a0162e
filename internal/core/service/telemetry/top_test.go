package telemetry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/latency"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

// addAppends records count appends of 1,000 bytes that each spent duration in one stage.
func (p *testProcess) addAppends(groupID identity.GroupID, user string, count uint64, spent stage.Stage, duration time.Duration) {
	var seconds stage.Seconds
	seconds[spent] = float64(count) * duration.Seconds()
	p.stages.Add(stage.Breakdown{uint8(latency.FindBucket(duration)): {RequestCount: count, Seconds: &seconds}})
	p.traffic.Partitions.AddBytes(groupID, stage.Produce, 1000*count)
	p.traffic.Users.AddBytes(user, stage.Produce, 1000*count)
}

func (c *testCluster) readTop(duration time.Duration, endTime time.Time) Top {
	node := c.ListRunningNodes()[0]
	history, err := coretest.Await(node, c.processes[node].ReadUsage)
	require.NoError(c.t, err)
	return history.Summarize(duration, endTime)
}

// listBytes returns the bytes of each row in the period of top.
func listBytes(top Top, rows []Traffic) (lines []string) {
	seconds := float64(top.EndUnixMillis-top.StartUnixMillis) / 1000
	for _, row := range rows {
		if row.Partition != nil {
			row.Name += fmt.Sprint("/", *row.Partition)
		}
		lines = append(lines, fmt.Sprintf("%s %.0f %.0f", row.Name, row.AppendedBytesPerSecond*seconds, row.FetchedBytesPerSecond*seconds))
	}
	return lines
}

func TestTopRanksASelectedPeriodAndOutlastsItsNodes(t *testing.T) {
	coretest.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 6)
		orders, clicks := c.CreateTopic("orders", 2, metadata.TopicSettings{ReplicaCount: 3}), c.CreateTopic("clicks", 1, metadata.TopicSettings{ReplicaCount: 3})
		c.processes[c.Nodes[1]].addAppends(orders.Groups[0], "alice", 600, stage.Replication, time.Millisecond)
		c.processes[c.Nodes[2]].addAppends(orders.Groups[1], "alice", 390, stage.Replication, time.Millisecond)
		c.processes[c.Nodes[2]].addAppends(orders.Groups[1], "bob", 10, stage.WALSync, 200*time.Millisecond)
		c.Simulator.RunFor(3 * UsageInterval)
		firstEndTime := c.Nodes[0].Clock.Now()
		c.Simulator.RunFor(3 * UsageInterval)
		c.processes[c.Nodes[3]].traffic.Partitions.AddBytes(clicks.Groups[0], stage.Fetch, 700_000)
		c.Simulator.RunFor(2 * UsageInterval)
		require.Equal(t, []string{"clicks 0 700000"}, func(top Top) []string { return listBytes(top, top.Topics) }(c.readTop(3*UsageInterval, time.Time{})))
		require.Equal(t, []string{"orders 1000000 0"}, func(top Top) []string { return listBytes(top, top.Topics) }(c.readTop(time.Minute, firstEndTime)))
		require.Empty(t, c.readSnapshot().History.Points, "usage alone makes no point")

		for _, node := range c.Nodes {
			node.Rebuild()
			c.startService(node)
			c.Simulator.RunFor(time.Minute)
		}
		top := c.readTop(Retention, time.Time{})
		require.Equal(t, []string{"orders 1000000 0", "clicks 0 700000"}, listBytes(top, top.Topics))
		require.Equal(t, []string{"clicks/0 0 700000", "orders/0 600000 0", "orders/1 400000 0"}, listBytes(top, top.Partitions))
		require.Equal(t, []string{"alice 990000 0", "bob 10000 0"}, listBytes(top, top.Users))
		require.Equal(t, []string{"host-4 0 700000", "host-2 600000 0", "host-3 400000 0"}, listBytes(top, top.Nodes))
		require.EqualValues(t, 1000, top.AppendCount)
		require.Equal(t, "replication", top.TypicalAppend.LongestStage)
		require.Equal(t, "host-3 wal_sync", top.SlowNodes[0].Name+" "+top.SlowNodes[0].LongestStage)
		require.InDelta(t, 1, top.SlowNodes[0].Share, 1e-6)
		require.InDelta(t, 0.2, top.SlowAppend.LatencySeconds, 1e-6)

		c.Simulator.RunFor(Retention)
		require.Empty(t, c.readTop(Retention, time.Time{}).Topics)
	})
}

func TestTopIncludesTheTrafficBeforeTheFirstTick(t *testing.T) {
	for startOffset := time.Duration(0); startOffset < UsageInterval; startOffset += Interval / 2 {
		c := &testCluster{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1}), t: t, processes: map[*coretest.Node]*testProcess{}}
		node, orders := c.Nodes[0], c.CreateTopic("orders", 1, metadata.TopicSettings{ReplicaCount: 1})
		now := node.Clock.Now()
		c.Simulator.RunFor(now.Truncate(UsageInterval).Add(UsageInterval + startOffset).Sub(now))
		c.startService(node)
		c.processes[node].addAppends(orders.Groups[0], "alice", 1, stage.Apply, time.Millisecond)
		c.Simulator.RunFor(3 * UsageInterval)
		top := c.readTop(Retention, time.Time{})
		require.Equal(t, []string{"orders 1000 0"}, listBytes(top, top.Topics), "startOffset %v", startOffset)
	}
}

func TestUsageHistoryIsBoundedAndKeepsItsTotals(t *testing.T) {
	const nodeCount, firstSlot = 100, 900_000_000
	var leader, follower usageWindows
	now := slot(firstSlot)
	for ; now < firstSlot+2*slot(Retention/Interval); now += usageSlots {
		sum := &usage{}
		for number := range nodeCount {
			name, counts := fmt.Sprint("name-", now, "-", number), byteCounts{10, 0}
			appends := newStageTable(stage.Breakdown{uint8(number): {RequestCount: 1, Seconds: &stage.Seconds{stage.Apply: 1}}})
			table := byteTable{name: counts}
			sum.add(&usage{Topics: table, Partitions: table, Users: table, Nodes: table, TotalBytes: counts, Appends: appends, NodeAppends: map[string]stageTable{name: appends}})
		}
		leader.merge(usageWindows{newUsageWindow(now, now, sum)})
		follower.merge(leader) // repeats windows that it has merged, and gets merged ones of which it has the parts
		leader.compact(now)
		follower.compact(now - now%(3*coarseSlots))
		require.Less(t, len(leader), 50)
	}
	sizeBytes := 0
	for _, window := range leader {
		sizeBytes += cap(window.Encoded)
	}
	require.Less(t, sizeBytes, 160<<10)
	for _, windows := range []usageWindows{leader, follower} {
		top := (&UsageHistory{Windows: windows, LastSlot: now - usageSlots}).Summarize(20*time.Minute, time.Time{})
		require.InDelta(t, nodeCount, top.Total.AppendedBytesPerSecond, 1e-9)
		require.Len(t, top.Topics, MaxRowCount)
	}
}
