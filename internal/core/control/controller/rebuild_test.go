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

func TestConsecutiveRebuildsTakeLittleLongerThanOneCopy(t *testing.T) {
	t.Parallel()
	const groupCount, groupBytes, bytesPerSecond = 240, 16 << 10, 512 << 10
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 8, Configure: func(config *core.Config) {
		config.CatchUpBytesPerSecond = bytesPerSecond
	}})
	topic := c.CreateTopic("events", groupCount, metadata.TopicSettings{ReplicaCount: 3})
	c.WaitUntilBalanced()
	for _, groupID := range topic.Groups {
		require.NoError(t, c.WaitForLeader(groupID).Append(groupID, strings.Repeat("x", groupBytes)).Err)
	}
	c.Simulator.RunFor(time.Minute) // the logs are compacted, so every move needs a transfer
	sumTerms := func() (sum int) {
		for _, groupID := range topic.Groups {
			status, _ := c.WaitForLeader(groupID).Host.GetStatus(groupID)
			sum += int(status.Term)
		}
		return sum
	}

	c.Nodes[0].Rebuild()
	for _, node := range c.Nodes[1:5] {
		startTime, initialTermSum := c.Simulator.Now(), sumTerms()
		copyTime := time.Duration(c.GetView().CountReplicas(node.Agent.GetNodeID())) * groupBytes * time.Second / bytesPerSecond
		node.Rebuild()
		require.Less(t, sumTerms()-initialTermSum, 3*groupCount/7, "leader changes")
		require.InDelta(t, copyTime, c.Simulator.Now().Sub(startTime), float64(time.Second))
	}
}
