package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

// clusterCollector exports the status of the cluster, on the controller leader only.
type clusterCollector struct{ node *node }

// Describe implements prometheus.Collector. It declares nothing in advance.
func (clusterCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. Without a current status it exports nothing,
// rather than an estimate or an error that would fail the whole scrape.
func (c clusterCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	agent := c.node.core.Agent
	status, err := sched.Await(ctx, c.node.loop, func(done func(controller.Status, error)) {
		if agent.GetStats().IsControllerLeader {
			agent.GetClusterStatus(done)
		} else {
			done(controller.Status{}, nil)
		}
	})
	if err != nil || status.ControllerLeader != c.node.config.Name {
		return
	}
	samples := sampleList{
		newFlag("cluster_available", status.IsAvailable, "1 if every group has a leader."),
		newFlag("cluster_healthy", status.IsHealthy, "1 if every group has all its voters and disk space, and no change is in progress."),
		newFlag("cluster_balanced", status.IsBalanced, "1 if the cluster is healthy and placement plans nothing."),
		newGauge("cluster_groups", status.GroupCount, "Groups, internal ones included."),
		newGauge("cluster_leaderless_groups", status.LeaderlessGroupCount, "Groups without a leader."),
		newGauge("cluster_under_replicated_groups", status.UnderReplicatedGroupCount, "Groups with too few live, caught-up voters."),
		newGauge("cluster_out_of_space_partitions", status.Writes.OutOfSpaceCount, "Partitions that refuse appends for lack of disk space."),
		newGauge("cluster_reconfiguring_groups", status.ReconfiguringGroupCount, "Groups that are being created, moved or deleted."),
	}
	samples.addMembers(status.Nodes)
	samples.sendAll(output)
}

func (l *sampleList) addMembers(members []controller.NodeStatus) {
	counts := map[string]int{admin.NodeActive: 0, admin.NodeDraining: 0, admin.NodeDrained: 0, admin.NodeMaintenance: 0, admin.NodeRemoving: 0}
	for _, member := range members {
		counts[member.State]++
		if !member.IsLive {
			state := member.State
			if slices.ContainsFunc(members, func(other controller.NodeStatus) bool { return other.Name == member.Name && other.ID > member.ID }) {
				state = "replaced"
			}
			*l = append(*l, newGauge("cluster_unreachable_replicas", member.ReplicaCount, "Replicas on each member that the controller leader cannot reach.").
				addLabel("node_name", member.Name).addLabel("node_id", fmt.Sprint(member.ID)).addLabel("state", state))
		}
		for _, problem := range member.Problems {
			*l = append(*l, newFlag("cluster_node_problem", true, "1 for each problem of a live member, such as its health state.").
				addLabel("node_name", member.Name).addLabel("node_id", fmt.Sprint(member.ID)).addLabel("problem", problem))
		}
	}
	for state, count := range counts {
		*l = append(*l, newGauge("cluster_nodes", count, "Members by state.").addLabel("state", state))
	}
}
