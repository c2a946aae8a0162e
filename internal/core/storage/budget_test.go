package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestBudgetFollowsTheReplicaCount(t *testing.T) {
	const budgetBytes, scale, replicaCount = 1 << 20, 2, 2 * replicasPerBudget
	countCheckpoints := func(maxScale int) (*testNode, int64) {
		node := startJoinedNode(t)
		node.store.config.WALBudgetBytes, node.store.config.WALFileBytes, node.store.config.MaxWALBudgetScale = budgetBytes, budgetBytes, maxScale
		busy := node.addReplica(1)
		for id := range identity.ReplicaID(replicaCount - 1) {
			replica := node.openEmptyReplica(id + 2)
			replica.castVote()
			node.replicas = append(node.replicas, replica)
		}
		for node.store.checkpoints.appendedBytes < 4*budgetBytes {
			busy.generateLoad(16 << 10)
		}
		return node, node.store.GetStats().CheckpointCount
	}
	_, unscaledCount := countCheckpoints(1)
	node, scaledCount := countCheckpoints(scale)
	require.Less(t, scaledCount, unscaledCount*2/3)

	for _, replica := range node.replicas[replicaCount/4:] {
		replica.storage.Delete()
	}
	for node.store.checkpoints.getBudgetBytes() > budgetBytes {
		node.replicas[0].generateLoad(16 << 10)
		node.simulator.RunFor(time.Second)
		require.False(t, node.store.IsNearBudget(), "a deletion must not stop the appends")
	}
}
