package node

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

func TestMemberMetricsNameUnreachableAndUnhealthyNodes(t *testing.T) {
	var samples sampleList
	samples.addMembers([]controller.NodeStatus{
		{ID: 1, Name: "a", State: admin.NodeActive, IsLive: true},
		{ID: 2, Name: "b", State: admin.NodeActive, IsLive: true, Problems: []string{controller.ProblemDiskFull, controller.ProblemClockSkew}},
		{ID: 3, Name: "c", State: admin.NodeRemoving, ReplicaCount: 7},
		{ID: 4, Name: "d", State: admin.NodeRemoving, ReplicaCount: 5},
		{ID: 5, Name: "d", State: admin.NodeActive, IsLive: true},
	})
	var actual []string
	for _, s := range samples {
		require.Equal(t, prometheus.GaugeValue, s.valueType, s.name)
		if s.name != "cluster_nodes" {
			actual = append(actual, fmt.Sprintf("%s %v %v %v", metricPrefix+s.name, s.labelNames, s.labelValues, s.value))
		}
	}
	require.ElementsMatch(t, []string{
		"churnlog_cluster_node_problem [node_name node_id problem] [b 2 disk-full] 1",
		"churnlog_cluster_node_problem [node_name node_id problem] [b 2 clock-skew] 1",
		"churnlog_cluster_unreachable_replicas [node_name node_id state] [c 3 removing] 7",
		"churnlog_cluster_unreachable_replicas [node_name node_id state] [d 4 replaced] 5",
	}, actual)
}
