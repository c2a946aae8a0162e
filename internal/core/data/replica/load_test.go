package replica_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestRoundTripAndNotLoadDeterminesFramesAndLatency(t *testing.T) {
	const appendsPerSecond = 25_000
	for name, test := range map[string]struct {
		roundTripTime, maxAppendLatency, maxReaderLatency time.Duration
		maxFramesPerNodeSecond                            float64
	}{
		// A commit takes 3 to 4.5 ms. A node sends four frames for each batch and acknowledges four.
		"near": {3 * time.Millisecond, 9 * time.Millisecond, 18 * time.Millisecond, 8 * 333},
		// A batch starts every millisecond. A reader needs up to two more round trips.
		"distant": {30 * time.Millisecond, 33 * time.Millisecond, 97 * time.Millisecond, 8 * 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 5, Configure: func(config *core.Config) {
				config.WALFileBytes, config.WALBudgetBytes = 1<<20, 64<<20
			}})
			topic := cluster.CreateTopic("events", 30, metadata.TopicSettings{ReplicaCount: 5})
			cluster.WaitUntilBalanced()
			workload := load{Cluster: cluster, groupIDs: topic.Groups, appendsPerSecond: appendsPerSecond, readerCount: 3, roundTripTime: test.roundTripTime}
			result := workload.run(time.Second / 2)
			require.InEpsilon(t, appendsPerSecond/2, len(result.appendLatencies), 0.05)
			require.Len(t, result.readerLatencies, 3*len(result.appendLatencies))
			require.Less(t, result.framesPerNodeSecond, test.maxFramesPerNodeSecond)
			require.Less(t, getPercentile(result.appendLatencies, 0.999), test.maxAppendLatency)
			require.Less(t, getPercentile(result.readerLatencies, 0.999), test.maxReaderLatency)
		})
	}
}

// load is an open-loop producer with Zipf keys, and readers that tail every partition as Fetch requests do.
type load struct {
	*coretest.Cluster
	groupIDs         []identity.GroupID
	appendsPerSecond float64
	readerCount      int
	// roundTripTime is added to that of the simulated network, between nodes and to readers.
	roundTripTime time.Duration

	leaders    map[identity.GroupID]*coretest.Node
	startTimes map[*coretest.Node][]time.Time // of the acknowledged appends
	endTime    time.Time
	result     loadResult
}

type loadResult struct {
	framesPerNodeSecond float64
	// Both are sorted, and start at the proposal.
	appendLatencies, readerLatencies []time.Duration
}

func getPercentile(sorted []time.Duration, fraction float64) time.Duration {
	return sorted[int(fraction*float64(len(sorted)-1))]
}

func (l *load) run(duration time.Duration) loadResult {
	l.leaders, l.startTimes = map[identity.GroupID]*coretest.Node{}, map[*coretest.Node][]time.Time{}
	for _, node := range l.Nodes {
		node.SetDelay(l.roundTripTime / 2)
	}
	l.Simulator.RunFor(3 * time.Second) // the nodes measure their links
	l.endTime = l.Simulator.Now().Add(duration)
	ledReads := map[*coretest.Node][]replica.Read{}
	for _, groupID := range l.groupIDs {
		leader := l.WaitForLeader(groupID)
		l.leaders[groupID], ledReads[leader] = leader, append(ledReads[leader], replica.Read{GroupID: groupID})
	}
	for _, node := range l.Nodes {
		for range l.readerCount {
			l.fetchRecords(node, slices.Clone(ledReads[node]), 0)
		}
	}
	startFrameCount := l.countFrames()
	l.sendAppend(rand.NewZipf(l.Random, 1.1, 1, 1_000_000), recordbatchtest.EncodeValues("value"))
	l.Simulator.RunFor(duration)
	l.result.framesPerNodeSecond = float64(l.countFrames()-startFrameCount) / duration.Seconds() / float64(len(l.Nodes))
	l.Simulator.RunFor(time.Second)
	slices.Sort(l.result.appendLatencies)
	slices.Sort(l.result.readerLatencies)
	return l.result
}

func (l *load) countFrames() (frameCount uint64) {
	for _, node := range l.Nodes {
		frameCount += node.Transport.GetStats().SentFrameCount
	}
	return frameCount
}

func (l *load) sendAppend(keys *rand.Zipf, batch []byte) {
	startTime, groupID := l.Simulator.Now(), l.groupIDs[keys.Uint64()%uint64(len(l.groupIDs))]
	if startTime.After(l.endTime) {
		return
	}
	leader, proposal := l.leaders[groupID], l.NewAppend(groupID, batch)
	leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {
		if proposal.Err == nil {
			l.result.appendLatencies = append(l.result.appendLatencies, l.Simulator.Now().Sub(startTime))
			l.startTimes[leader] = append(l.startTimes[leader], startTime)
		}
	})
	delay := time.Duration(l.Random.ExpFloat64() / l.appendsPerSecond * float64(time.Second))
	l.Simulator.Schedule(delay, func() { l.sendAppend(keys, batch) })
}

// fetchRecords is a long poll for the appends of node after the first readCount.
func (l *load) fetchRecords(node *coretest.Node, reads []replica.Read, readCount int) {
	respond := func() {
		startTimes := l.startTimes[node]
		for _, startTime := range startTimes[readCount:] {
			l.result.readerLatencies = append(l.result.readerLatencies, l.Simulator.Now().Sub(startTime))
		}
		l.Simulator.Schedule(l.roundTripTime, func() { l.fetchRecords(node, reads, len(startTimes)) })
	}
	node.Host.ConfirmReads(reads, coretest.RequestTimeout, func() {
		if len(l.startTimes[node]) > readCount {
			respond()
			return
		}
		var watch *replica.Watch
		isNotified := false
		watch = node.Host.Watch(reads, func() {
			if !isNotified {
				isNotified = true
				l.Simulator.Schedule(0, func() {
					watch.Stop()
					respond()
				})
			}
		})
	})
}
