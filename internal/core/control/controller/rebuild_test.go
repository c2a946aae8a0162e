package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

const valueBytes = 16 << 10

// newCopyFixture returns a cluster with valueCount records in each partition, whose nodes copy at most bytesPerSecond.
func newCopyFixture(t *testing.T, size layout, valueCount int, bytesPerSecond int64) *fixture {
	t.Parallel()
	f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{
		Seed: 1, NodeCount: size.nodeCount, Configure: func(config *core.Config) { config.CatchUpBytesPerSecond = bytesPerSecond },
	})}
	f.topic = f.CreateTopic("events", size.partitionCount, metadata.TopicSettings{ReplicaCount: size.replicaCount})
	f.WaitUntilBalanced()
	for _, groupID := range f.topic.Groups {
		for range valueCount {
			require.NoError(t, f.WaitForLeader(groupID).Append(groupID, strings.Repeat("x", valueBytes)).Err)
		}
	}
	f.Simulator.RunFor(time.Minute) // the logs are compacted, so every move needs a transfer
	return f
}

func (f *fixture) sumTerms() (sum int) {
	for _, groupID := range f.topic.Groups {
		status, _ := f.WaitForLeader(groupID).Host.GetStatus(groupID)
		sum += int(status.Term)
	}
	return sum
}

func TestConsecutiveRebuildsTakeLittleLongerThanOneCopy(t *testing.T) {
	const nodeCount, partitionCount, bytesPerSecond = 8, 240, 512 << 10
	f := newCopyFixture(t, layout{nodeCount, partitionCount, 3}, 1, bytesPerSecond)
	f.Nodes[0].Rebuild()
	for _, node := range f.Nodes[1:5] {
		startTime, initialTermSum := f.Simulator.Now(), f.sumTerms()
		copyTime := time.Duration(f.GetView().CountReplicas(node.Agent.GetNodeID())) * valueBytes * time.Second / bytesPerSecond
		node.Rebuild()
		require.InDelta(t, copyTime, f.Simulator.Now().Sub(startTime), float64(time.Second))
		require.Less(t, f.sumTerms()-initialTermSum, 3*partitionCount/(nodeCount-1), "leader changes")
	}
}

func TestJoiningNodeTakesOverAMoveUnlessItHasCopiedHalf(t *testing.T) {
	for joinDelay, expected := range map[time.Duration]bool{10 * time.Second: true, 45 * time.Second: false} {
		t.Run(joinDelay.String(), func(t *testing.T) {
			const valueCount, copySeconds = 600, 60
			f := newCopyFixture(t, layout{5, 1, 3}, valueCount, valueCount*valueBytes/copySeconds)
			groupID := f.topic.Groups[0]
			f.drainNode(f.getGroup(groupID).Voters[1].NodeID)
			f.Simulator.RunFor(joinDelay)
			added := f.AddNode("added")
			added.Start()
			f.Simulator.RunFor(2 * time.Second)
			require.True(t, f.getGroup(groupID).IsMoving())
			require.Equal(t, expected, f.getGroup(groupID).Move.Add.NodeID == added.Agent.GetNodeID())
		})
	}
}
