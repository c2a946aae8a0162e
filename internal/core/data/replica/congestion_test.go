package replica_test

import (
	"math/rand/v2"
	"slices"
	"strings"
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

// The reserves of 600 partitions exceed the queue of a link.
func TestOverloadOfManyPartitionsOverflowsNoLink(t *testing.T) {
	t.Parallel()
	const linkRate, stepCount, stepTime = 10 << 20, 100, 10 * time.Millisecond
	c := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 2, Configure: func(config *core.Config) {
		config.WALFileBytes, config.WALBudgetBytes = 64<<20, 1<<30
	}})
	groupIDs := c.CreateTopic("events", 1200, metadata.TopicSettings{ReplicaCount: 2}).Groups
	c.WaitUntilBalanced()
	leader, batch := c.Nodes[0], recordbatchtest.EncodeValues(strings.Repeat("v", 16_000))
	groupIDs = slices.DeleteFunc(slices.Clone(groupIDs), func(id identity.GroupID) bool { return c.FindLeader(id) != leader })
	c.Fabric.ConnectionBytesPerSecond, c.Fabric.CountsPartialFrames = linkRate, true
	random, committedBytes := rand.New(rand.NewPCG(1, 1)), 0
	for range stepCount {
		for range 50 { // 80 MB/s
			proposal := c.NewAppend(groupIDs[random.IntN(len(groupIDs))], batch)
			leader.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {
				if proposal.Err == nil {
					committedBytes += len(batch)
				}
			})
		}
		c.Simulator.RunFor(stepTime)
	}
	require.Zero(t, leader.Transport.GetStats().DroppedMessageCount)
	require.Greater(t, committedBytes, linkRate*9/10)
}
