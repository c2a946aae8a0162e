package admin

import (
	"context"
	"fmt"
	"sync"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// catchUpTargets has the LastIndex that a wait first saw on the leader of each group.
// The targets are fixed, so that continuous appends cannot prolong the wait.
type catchUpTargets map[identity.GroupID]uint64

// compareWithLeaders replaces GET /readyz/voters for a node of the first release. It returns an error
// unless each replica of node is a leader, or a follower whose MatchIndex has reached its entry in targets.
func (c *Client) compareWithLeaders(ctx context.Context, cluster Cluster, node Node, targets catchUpTargets) error {
	local, err := c.GetLocalReplicas(ctx, node.AdminAddress)
	if err != nil {
		return err
	}
	if local.NodeID != node.NodeID || len(local.Replicas) < node.ReplicaCount {
		return fmt.Errorf("expected node ID %d with %d replicas, actual ID %d with %d", node.NodeID, node.ReplicaCount, local.NodeID, len(local.Replicas))
	}
	hasReachedTarget := map[identity.GroupID]bool{}
	for _, peer := range c.collectPeerReplicas(ctx, cluster, node.NodeID) {
		for _, replica := range peer.Replicas {
			for _, follower := range replica.Followers {
				if follower.NodeID != node.NodeID {
					continue
				}
				if targets[replica.GroupID] == 0 {
					targets[replica.GroupID] = replica.LastIndex
				}
				// A later leader can have a shorter log.
				hasReachedTarget[replica.GroupID] = follower.MatchIndex >= min(targets[replica.GroupID], replica.LastIndex)
			}
		}
	}
	for _, replica := range local.Replicas {
		if replica.Role != "leader" && (replica.Role != "follower" || !hasReachedTarget[replica.GroupID]) {
			return fmt.Errorf("no leader reports its replica of %s/%d (role %s) as caught up", replica.Topic, replica.Partition, replica.Role)
		}
	}
	return nil
}

// collectPeerReplicas queries the live nodes other than nodeID. The element of a node that does not answer is empty.
func (c *Client) collectPeerReplicas(ctx context.Context, cluster Cluster, nodeID identity.NodeID) []LocalReplicas {
	peers := make([]LocalReplicas, len(cluster.Nodes))
	var requests sync.WaitGroup
	for index, peer := range cluster.Nodes {
		if peer.IsLive && peer.NodeID != nodeID {
			requests.Go(func() { peers[index], _ = c.GetLocalReplicas(ctx, peer.AdminAddress) })
		}
	}
	requests.Wait()
	return peers
}
