package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestReplicasStayWithinTheMemoryOfEachNode(t *testing.T) {
	t.Parallel()
	limits := map[string]int{"host-1": 20, "host-2": 80, "host-3": 80, "host-4": 80}
	cluster := coretest.NewCluster(t, coretest.Config{
		Seed: 1, NodeCount: len(limits), Configure: func(config *core.Config) { config.MaxReplicaCount = limits[config.Name] },
	})
	cluster.WaitUntilBalanced()
	settings := metadata.TopicSettings{ReplicaCount: 3}
	cluster.CreateTopic("events", 80, settings)
	cluster.WaitUntilBalanced()
	for _, node := range cluster.Nodes {
		require.LessOrEqual(t, node.Host.GetStats().ReplicaCount, node.Config.MaxReplicaCount)
	}
	creation := &controller.CreateTopic{ID: identity.NewToken(cluster.Random), Name: "excess", PartitionCount: 6, Settings: settings}
	_, err := cluster.Submit(controller.Request{CreateTopic: creation})
	require.ErrorIs(t, err, placement.ErrMemoryLimit)
	require.ErrorContains(t, err, "18 replicas do not fit")

	cluster.RemoveNode(cluster.Nodes[0].Agent.GetNodeID())
	require.Greater(t, cluster.Nodes[1].Host.GetStats().ReplicaCount, 80, "required moves use the reserve")
}

func TestNewProducersAreRefusedUntilIdleOnesAreDemoted(t *testing.T) {
	t.Parallel()
	cluster := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 3, Configure: func(config *core.Config) { config.MaxProducerBytes = 32 << 10 }})
	groupID := cluster.CreateTopic("events", 1, metadata.TopicSettings{ReplicaCount: 3}).Groups[0]
	appendFirstBatch := func(producerID int64) *replica.Proposal {
		leader, batch := cluster.WaitForLeader(groupID), recordbatchtest.Batch{Producer: &recordbatchtest.Producer{ID: producerID}, Records: recordbatchtest.NewRecords("value")}
		proposal := &replica.Proposal{
			GroupID: groupID, Command: partition.EncodeAppendWithDigest(batch.Encode(), partition.ProducerOrigin{}, 1, cluster.Simulator.Now()),
		}
		_, _ = coretest.Await(leader, func(done func(struct{}, error)) {
			leader.Host.Propose([]*replica.Proposal{proposal}, time.Second, func() { done(struct{}{}, nil) })
		})
		return proposal
	}
	nextID := int64(1)
	for ; appendFirstBatch(nextID).Err == nil; nextID++ {
		require.Less(t, nextID, int64(200))
	}
	require.ErrorIs(t, appendFirstBatch(nextID).Err, partition.ErrProducerMemory)

	cluster.Simulator.RunFor(15 * time.Second)
	for _, node := range cluster.Nodes {
		require.Less(t, node.ProducerMemory.UsedBytes, int64(8<<10))
	}
	cluster.WaitForLeader(groupID).Kill()
	require.ErrorIs(t, appendFirstBatch(1).Result.Err, partition.ErrDuplicateSequence)
	require.EqualValues(t, nextID-1, appendFirstBatch(nextID).Result.Value)
}
