package faulttest

import (
	"context"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

// injectLastingPartition leaves a node one peer, which half of the time is the controller leader.
func (i *injection) injectLastingPartition(ctx context.Context) error {
	cluster, err := i.admin.WaitForCondition(ctx, admin.Healthy)
	if err != nil {
		return err
	}
	target, peerName := i.candidates[0], i.candidates[1].Name
	if i.random.IntN(2) == 0 && cluster.ControllerLeader != target.Name {
		peerName = cluster.ControllerLeader
	}
	i.logger.Info("chose targets", "node", target.Name, "reachable_node", peerName)
	routes := slices.DeleteFunc(i.listOutgoingRoutes([]*node{target}), func(route proxy.Route) bool {
		return i.nodes[route.Destination].Name == peerName
	})
	return i.requireProgress(ctx, target, addReverseRoutes(routes), proxy.Condition{IsBlocked: true})
}

func (i *injection) injectLastingDelay(ctx context.Context) error {
	targets := i.chooseNodes(1)
	return i.requireProgress(ctx, targets[0], addReverseRoutes(i.listOutgoingRoutes(targets)), proxy.Condition{Delay: minPeerDelay})
}

// requireProgress applies condition to the routes of faulty until a healthy node has been
// drained and faulty has been repaired.
func (i *injection) requireProgress(ctx context.Context, faulty *node, routes []proxy.Route, condition proxy.Condition) error {
	i.network.SetCondition(routes, condition)
	defer i.network.SetCondition(routes, proxy.Condition{})
	waitForRepair := func(ctx context.Context, _ *node) error {
		return poll.WaitUntil(ctx, func() error { return i.checkRepair(ctx, faulty) })
	}
	return runSteps(ctx, i.churnTarget, i.drainNode, waitForRepair, i.undrainNode)
}

// checkRepair requires that the status names faulty, and that no partition lists it. If enough
// nodes remain for the internal groups, the cluster must also be healthy.
func (t *testbed) checkRepair(ctx context.Context, faulty *node) error {
	for _, name := range []string{topicName, expiringTopicName} {
		topic, err := t.admin.GetTopic(ctx, name)
		if err != nil {
			return err
		}
		for _, partition := range topic.Partitions {
			if slices.ContainsFunc(partition.Members, func(member admin.Member) bool { return member.Name == faulty.Name }) {
				return fmt.Errorf("%s still has a replica of %s/%d", faulty.Name, name, partition.Partition)
			}
		}
	}
	cluster, err := t.admin.GetCluster(ctx)
	member, _ := cluster.FindNode(admin.NodeSelector{Name: faulty.Name})
	remainingCount := len(t.nodes) - 2 // without faulty and the drained node
	switch {
	case err != nil:
		return err
	case len(member.Problems) == 0:
		return fmt.Errorf("the status names no problem of %s: %+v", faulty.Name, member)
	case !cluster.IsAvailable, remainingCount >= metadata.InternalReplicaCount && (!cluster.IsHealthy || member.ReplicaCount > 0):
		return fmt.Errorf("the repair of %s has not finished: %q", faulty.Name, cluster.Blockers)
	default:
		return nil
	}
}
