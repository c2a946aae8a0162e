package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
)

const seedCount = 4

// startCluster returns a balanced cluster with one partition of 3 replicas per node.
func startCluster(t *testing.T, seed uint64, nodeCount int) (*coretest.Cluster, metadata.Topic) {
	t.Helper()
	c := coretest.NewCluster(t, coretest.Config{Seed: seed, NodeCount: nodeCount})
	topic := c.CreateTopic("events", nodeCount, metadata.TopicSettings{ReplicaCount: 3})
	c.WaitUntilBalanced()
	return c, topic
}

func listVoters(c *coretest.Cluster, groupID identity.GroupID) []*coretest.Node {
	group, _ := c.GetView().GetGroup(groupID)
	var nodes []*coretest.Node
	for _, voter := range group.Voters {
		nodes = append(nodes, c.FindNode(voter.NodeID))
	}
	return nodes
}

func deleteTopic(t *testing.T, c *coretest.Cluster, topic metadata.Topic) {
	t.Helper()
	_, err := c.Submit(controller.Request{DeleteTopic: &controller.DeleteTopic{ID: topic.ID}})
	require.NoError(t, err)
}

// commitChange alters topic through the controller leader, so that no other node
// receives the new view directly, and returns its version.
func commitChange(t *testing.T, c *coretest.Cluster, topic metadata.Topic) uint64 {
	t.Helper()
	leader := c.WaitForLeader(identity.ControllerGroupID)
	request := controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, RetentionBytes: new(c.Random.Int64N(1 << 50))}}
	view, err := coretest.Await(leader, func(done func(*metadata.View, error)) { leader.Agent.Submit(request, done) })
	require.NoError(t, err)
	return view.Version
}

// waitForAllNodes returns how long it took until condition held on every running node.
func waitForAllNodes(c *coretest.Cluster, description string, condition func(*coretest.Node) bool) time.Duration {
	return c.WaitUntil("every node "+description, func() bool {
		return !slices.ContainsFunc(c.ListRunningNodes(), func(node *coretest.Node) bool { return !condition(node) })
	})
}

func waitForVersion(c *coretest.Cluster, version uint64) time.Duration {
	return waitForAllNodes(c, "has the view", func(node *coretest.Node) bool { return node.Agent.GetStats().ViewVersion >= version })
}

// waitForSoftState waits until every running node knows the addresses and liveness of
// the others, and the leader of each group that has one.
func waitForSoftState(c *coretest.Cluster, groupIDs []identity.GroupID) time.Duration {
	return waitForAllNodes(c, "has the soft state", func(node *coretest.Node) bool {
		for _, other := range c.ListRunningNodes() {
			if otherID := other.Agent.GetNodeID(); !node.Agent.IsLive(otherID) || node.Agent.GetAddresses(otherID) != other.Config.AdvertisedAddresses {
				return false
			}
		}
		return !slices.ContainsFunc(groupIDs, func(groupID identity.GroupID) bool {
			leader := c.FindLeader(groupID)
			return leader != nil && node.Agent.GetLeader(groupID).NodeID != leader.Agent.GetNodeID()
		})
	})
}

func drawDuration(c *coretest.Cluster, limit time.Duration) time.Duration {
	return time.Duration(c.Random.Int64N(int64(limit)))
}
