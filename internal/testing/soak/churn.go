package soak

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// eventsPerRebuild counts the removal and the addition.
const eventsPerRebuild = 2

// churnNodes rebuilds nodes in turn, workerCount at a time, for eventCount events. Every
// second rebuild gets a new name, and its previous name never returns.
func (t *testbed) churnNodes(ctx context.Context, nodes []*devcluster.Node, workerCount, eventCount int) error {
	idleNodes := make(chan *devcluster.Node, len(nodes))
	for _, node := range nodes {
		idleNodes <- node
	}
	var rebuildCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range workerCount {
		group.Go(func() error {
			for number := rebuildCount.Add(1); number*eventsPerRebuild <= int64(eventCount); number = rebuildCount.Add(1) {
				node := <-idleNodes
				err := t.rebuildNode(ctx, node, number%2 == 0)
				if idleNodes <- node; err != nil {
					return fmt.Errorf("rebuild the node at %s: %w", node.AdminAddress, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// rebuildNode returns once the next incarnation of node is a voter of some group.
func (t *testbed) rebuildNode(ctx context.Context, node *devcluster.Node, changesName bool) error {
	retiredID, err := t.removeNode(ctx, node)
	if err != nil {
		return err
	}
	if changesName {
		// The fixed width keeps the size of the metadata comparable.
		node.Name = fmt.Sprintf("n%07d", retiredID)
	}
	if err := node.Start(); err != nil {
		return err
	}
	_, err = t.waitForLocalState(ctx, node, isVoter)
	return err
}

func isMember(local admin.LocalReplicas) bool { return local.NodeID != 0 }

func isVoter(local admin.LocalReplicas) bool {
	return slices.ContainsFunc(local.Replicas, func(replica admin.Replica) bool {
		return replica.Role == "leader" || replica.Role == "follower"
	})
}

// removeNode retires node and wipes it. It waits for the exit of the process, which
// is faster than polling the cluster status.
func (t *testbed) removeNode(ctx context.Context, node *devcluster.Node) (identity.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	local, err := t.waitForLocalState(ctx, node, isMember)
	if err != nil {
		return 0, err
	}
	if err := changeNode(ctx, t.admin, "remove", local.NodeID); err != nil {
		return 0, err
	}
	exitStatus, err := node.WaitForExit(ctx)
	if err != nil {
		return 0, err
	}
	if exitStatus != 0 {
		return 0, node.CheckRunning()
	}
	return local.NodeID, node.Wipe()
}

// changeNode omits the status request that the methods of admin.Client make first.
func changeNode(ctx context.Context, client *admin.Client, operation string, nodeID identity.NodeID) error {
	request := admin.Request{Method: http.MethodPost, Path: "/v1/nodes/" + operation, Body: admin.NodeSelector{NodeID: nodeID}}
	if err := client.Call(ctx, request, &admin.NodeResult{}); err != nil {
		return fmt.Errorf("%s node %d: %w", operation, nodeID, err)
	}
	return nil
}

// resizeGroup sets the replica count of a topic with one partition, and returns once
// the change is complete. client must use one node, whose view never goes back.
func resizeGroup(ctx context.Context, client *admin.Client, topicName string, replicaCount int) error {
	err := runStep(ctx, func(ctx context.Context) error {
		_, err := client.AlterTopic(ctx, topicName, admin.AlterTopicRequest{TopicSettings: admin.TopicSettings{ReplicaCount: &replicaCount}})
		return err
	})
	if err != nil {
		return fmt.Errorf("set the replica count of topic %q to %d: %w", topicName, replicaCount, err)
	}
	return waitUntil(ctx, func(ctx context.Context) error {
		topic, err := client.GetTopic(ctx, topicName)
		if err != nil {
			return err
		}
		members := topic.Partitions[0].Members
		hasLearner := slices.ContainsFunc(members, func(member admin.Member) bool { return !member.IsVoter })
		if topic.ReplicaCount != replicaCount || len(members) != replicaCount || hasLearner {
			return fmt.Errorf("topic %q: expected %d voters, actual members %+v", topicName, replicaCount, members)
		}
		return nil
	})
}
