package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

func (f *fixture) joinNode() *coretest.Node {
	node := f.AddNode(fmt.Sprint("host-", len(f.Nodes)+1))
	node.Start()
	node.WaitUntilReady()
	return node
}

func (f *fixture) requireVoterCount(topic metadata.Topic, expected int) {
	f.t.Helper()
	f.WaitUntilBalanced()
	actual, _ := f.GetView().GetTopicByID(topic.ID)
	require.Equal(f.t, expected, actual.Settings.ReplicaCount, topic.Name)
	for _, groupID := range topic.Groups {
		require.Len(f.t, f.getGroup(groupID).Voters, expected, topic.Name)
	}
}

func TestDefaultReplicaCountGrowsAsNodesJoin(t *testing.T) {
	runFixtures(t, layout{nodeCount: 1, partitionCount: 4}, func(_ *testing.T, f *fixture) {
		explicit := f.CreateTopic("explicit", 2, metadata.TopicSettings{ReplicaCount: 1})
		altered := f.CreateTopic("altered", 2, metadata.TopicSettings{})
		f.commitRequest(controller.Request{AlterTopic: &controller.AlterTopic{ID: altered.ID, ReplicaCount: new(1)}})
		workload := f.StartWorkload(f.topic.Groups)
		for _, expected := range []int{2, 3, 3} {
			f.joinNode()
			f.requireVoterCount(f.topic, expected)
		}
		f.requireVoterCount(explicit, 1)
		f.requireVoterCount(altered, 1)
		f.Nodes[0].PowerOff()
		workload.Finish()
	})
}

func TestDefaultReplicaCountLetsTheOnlyNodeBeReplacedAndIsFinalAtThree(t *testing.T) {
	runFixtures(t, layout{nodeCount: 1, partitionCount: 4}, func(t *testing.T, f *fixture) {
		removeNode := func(node *coretest.Node) error {
			_, err := f.Submit(controller.Request{RemoveNode: &controller.RemoveNode{NodeID: node.Agent.GetNodeID(), ChecksNodeCount: true}})
			return err
		}
		workload := f.StartWorkload(f.topic.Groups)
		second := f.joinNode()
		f.requireVoterCount(f.topic, 2)
		require.NoError(t, removeNode(f.Nodes[0]))
		f.WaitUntil("the first node is retired", func() bool { return f.Nodes[0].IsRetired })
		f.Nodes[0].Kill()
		f.requireVoterCount(f.topic, 1)

		f.joinNode()
		f.joinNode()
		f.requireVoterCount(f.topic, 3)
		require.ErrorIs(t, removeNode(second), metadata.ErrTooFewNodes)
		workload.Finish()
	})
}

func TestDefaultReplicaCountIsNotMarkedForThePreviousRelease(t *testing.T) {
	f := &fixture{t: t, Cluster: coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1, Configure: func(config *core.Config) {
		config.Versions = version.Range{Min: version.V3, Max: version.V3}
	}})}
	require.Zero(t, f.CreateTopic("events", 1, metadata.TopicSettings{}).InitialReplicaCount)
}
