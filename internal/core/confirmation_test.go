package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// confirmationRun has the simulated times of one leader with 250 appends/s and three tailing readers, at a round trip of 1.5 ms.
type confirmationRun struct {
	// A delivery lasts from the commit of a record until a Fetch returns it.
	appends, confirmations, deliveries []time.Duration
	framesPerAppend                    float64
}

// runConfirmations stalls each follower for 30 ms after its element of meanRunTimes, unless that is 0. Only the other nodes have syncTime.
func runConfirmations(t testing.TB, duration, syncTime time.Duration, meanRunTimes [4]time.Duration) (run confirmationRun) {
	const roundTripTime, meanAppendInterval = 1500 * time.Microsecond, 4 * time.Millisecond
	c := &stalledCluster{Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5})}
	groupID, leader, simulator := c.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 5}).Groups[0], c.Nodes[4], c.Simulator
	_, err := c.Submit(controller.Request{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: groupID, NodeID: leader.Agent.GetNodeID(), IsPinned: true}})
	require.NoError(t, err)
	c.WaitUntilBalanced()
	for index, node := range c.Nodes {
		for _, other := range c.Nodes {
			c.Fabric.SetDelay(node.HostName, other.HostName, roundTripTime/2)
		}
		if node.DelayQueues(syncTime, "wal-writer"); node != leader && meanRunTimes[index] > 0 {
			c.startStalls(node, meanRunTimes[index])
		}
	}

	var commitTimes []time.Time
	var sendAppend func()
	sendAppend = func() {
		simulator.Schedule(time.Duration(c.Random.ExpFloat64()*float64(meanAppendInterval)), sendAppend)
		startTime := simulator.Now()
		leader.Host.Propose([]*replica.Proposal{c.NewAppend(groupID, recordbatchtest.EncodeValues("value"))}, coretest.RequestTimeout, func() {
			run.appends, commitTimes = append(run.appends, simulator.Now().Sub(startTime)), append(commitTimes, simulator.Now())
		})
	}
	sendAppend()
	var fetchRecords func(offset int, read replica.Read)
	fetchRecords = func(offset int, read replica.Read) {
		reads, startTime := []replica.Read{read}, simulator.Now()
		leader.Host.ConfirmReads(reads, coretest.RequestTimeout, func() {
			require.NoError(t, reads[0].Err)
			var awaitRecords func()
			awaitRecords = func() {
				switch round := reads[0].PendingRound; {
				case len(commitTimes) == offset:
					simulator.Schedule(100*time.Microsecond, awaitRecords)
				case round != 0:
					fetchRecords(offset, replica.Read{GroupID: groupID, IsUrgent: true, PendingRound: round})
				default:
					for ; offset < len(commitTimes); offset++ {
						run.deliveries = append(run.deliveries, simulator.Now().Sub(commitTimes[offset]))
					}
					simulator.Schedule(roundTripTime, func() { fetchRecords(offset, replica.Read{GroupID: groupID, IsLongPoll: true, Offset: int64(offset)}) })
				}
			}
			if reads[0].PendingRound == 0 {
				run.confirmations = append(run.confirmations, simulator.Now().Sub(startTime))
			}
			awaitRecords()
		})
	}
	for range 3 {
		fetchRecords(0, replica.Read{GroupID: groupID})
	}

	countFrames := func() float64 {
		stats := leader.Transport.GetStats()
		return float64(stats.SentFrameCount + stats.ReceivedFrameCount)
	}
	simulator.RunFor(3 * time.Second)
	run = confirmationRun{framesPerAppend: -countFrames()}
	simulator.RunFor(duration)
	run.framesPerAppend = (run.framesPerAppend + countFrames()) / float64(len(run.appends))
	return run
}

func getQuantile(durations []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(durations))[int(quantile*float64(len(durations)))]
}

func TestReadProbesAvoidStalledFollowers(t *testing.T) {
	t.Parallel()
	for _, meanRunTimes := range [][4]time.Duration{{100 * time.Millisecond, 100 * time.Millisecond}, {2: 100 * time.Millisecond, 3: 100 * time.Millisecond}} {
		run := runConfirmations(t, 5*time.Second, 0, meanRunTimes)
		require.Less(t, getQuantile(run.confirmations, 0.99), getQuantile(run.appends, 0.99)+time.Millisecond)
	}
}

// BenchmarkConfirmations reports simulated milliseconds. Run it with -benchtime 1x.
func BenchmarkConfirmations(b *testing.B) {
	const often, rarely = 100 * time.Millisecond, 600 * time.Millisecond
	for _, test := range []struct {
		name         string
		syncTime     time.Duration
		meanRunTimes [4]time.Duration
	}{
		{"quiet", 500 * time.Microsecond, [4]time.Duration{}},
		{"slow disks", 8 * time.Millisecond, [4]time.Duration{}},
		{"two stalled followers", 500 * time.Microsecond, [4]time.Duration{often, often}},
		{"four stalled followers", 500 * time.Microsecond, [4]time.Duration{often, often, rarely, rarely}},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				run := runConfirmations(b, time.Minute, test.syncTime, test.meanRunTimes)
				for name, durations := range map[string][]time.Duration{"append": run.appends, "confirm": run.confirmations, "deliver": run.deliveries} {
					b.ReportMetric(getQuantile(durations, 0.5).Seconds()*1000, name+"-p50")
					b.ReportMetric(getQuantile(durations, 0.99).Seconds()*1000, name+"-p99")
				}
				b.ReportMetric(run.framesPerAppend, "frames/append")
			}
		})
	}
}
