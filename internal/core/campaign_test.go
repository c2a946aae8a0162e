package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// Each partition has a synchronous producer that knows only the leaders that refusals name.
func TestBackToBackRebuildsDelayAnAppendByAFewRoundTrips(t *testing.T) {
	const roundTripTime = 3 * time.Millisecond
	coretest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		cluster := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: 7, Configure: func(config *core.Config) {
			config.WALFileBytes, config.WALBudgetBytes = 1<<20, 64<<20
		}})
		topic := cluster.CreateTopic("events", 21, metadata.TopicSettings{ReplicaCount: 5})
		for _, node := range cluster.Nodes {
			node.SetDelay(roundTripTime / 2)
		}
		cluster.WaitUntilBalanced()

		var maxDelay time.Duration
		var sendAppend func(groupID identity.GroupID, nodeID identity.NodeID, dueTime time.Time)
		sendAppend = func(groupID identity.GroupID, nodeID identity.NodeID, dueTime time.Time) {
			proposal := cluster.NewAppend(groupID, recordbatchtest.EncodeValues("value"))
			node := cluster.FindNode(nodeID)
			require.NotNil(t, node, "leader %d of group %d", nodeID, groupID)
			node.Host.Propose([]*replica.Proposal{proposal}, coretest.RequestTimeout, func() {
				nextSendTime := cluster.Simulator.Now().Add(roundTripTime)
				if maxDelay = max(maxDelay, nextSendTime.Sub(dueTime)); proposal.Err == nil {
					dueTime = nextSendTime
				} else {
					require.ErrorIs(t, proposal.Err, errcode.ErrNotLeader)
					nodeID = proposal.Leader.NodeID
				}
				cluster.Simulator.Schedule(roundTripTime, func() { sendAppend(groupID, nodeID, dueTime) })
			})
		}
		for _, groupID := range topic.Groups {
			sendAppend(groupID, cluster.WaitForLeader(groupID).Agent.GetNodeID(), cluster.Simulator.Now())
		}
		for _, node := range cluster.Nodes[:4] {
			node.Rebuild()
		}
		cluster.WaitUntilBalanced()
		require.Less(t, maxDelay, 12*roundTripTime)
	})
}
