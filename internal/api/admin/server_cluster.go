package admin

import (
	"net/http"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

func (s *clusterService) initCluster(request *http.Request) (InitResult, error) {
	clusterID, err := commitChange(s.backend, request, s.Core.Agent.InitForClient)
	return InitResult{ClusterID: clusterID.String()}, err
}

func (s *backend) getCluster(request *http.Request) (Cluster, error) {
	return s.getScopedCluster(request, controller.StatusScope{})
}

// getQueriedCluster is limited to one node if the query selects one.
func (s *clusterService) getQueriedCluster(request *http.Request) (Cluster, error) {
	query := request.URL.Query()
	if !query.Has(nodeNameParameter) && !query.Has(nodeIDParameter) {
		return s.getCluster(request)
	}
	skipsProbe := query.Get(probeParameter) == "false"
	if skipsProbe {
		query.Del(probeParameter)
	}
	selector, err := parseSingleNodeQuery(query.Encode())
	if err != nil {
		return Cluster{}, err
	}
	return s.getScopedCluster(request, controller.StatusScope{Name: selector.Name, NodeID: selector.NodeID, SkipsProbe: skipsProbe})
}

func (s *backend) getScopedCluster(request *http.Request, scope controller.StatusScope) (Cluster, error) {
	status, err := sched.Await(request.Context(), s.Loop, func(done func(controller.Status, error)) { s.Core.Agent.GetScopedStatus(scope, done) })
	if err != nil {
		return Cluster{}, err
	}
	nodes := make([]Node, len(status.Nodes))
	for index, node := range status.Nodes {
		nodes[index] = describeNode(node)
	}
	return Cluster{
		ClusterID:                 status.ClusterID.String(),
		IsAvailable:               status.IsAvailable,
		IsHealthy:                 status.IsHealthy,
		IsBalanced:                status.IsBalanced,
		Writes:                    describeWrites(status),
		ControllerLeader:          status.ControllerLeader,
		GroupCount:                status.GroupCount,
		LeaderlessGroupCount:      status.LeaderlessGroupCount,
		UnderReplicatedGroupCount: status.UnderReplicatedGroupCount,
		ReconfiguringGroupCount:   status.ReconfiguringGroupCount,
		CreatingGroupCount:        status.CreatingGroupCount,
		LostObjectCount:           status.LostObjectCount,
		Blockers:                  append([]string{}, status.Blockers...), // never null
		Warnings:                  append([]string{}, status.Warnings...),
		Nodes:                     nodes,
	}, nil
}

func describeNode(node controller.NodeStatus) Node {
	return Node{
		Name:           node.Name,
		NodeID:         node.ID,
		BrokerID:       node.BrokerID,
		Zone:           node.Zone,
		State:          node.State,
		IsLive:         node.IsLive,
		ReplicaCount:   node.ReplicaCount,
		LeaderCount:    node.LeaderCount,
		KafkaAddress:   node.Addresses.Kafka,
		PeerAddress:    node.Addresses.Peer,
		AdminAddress:   node.Addresses.Admin,
		DiskUsedBytes:  node.DiskUsedBytes,
		DiskTotalBytes: node.DiskTotalBytes,
		Problems:       node.Problems,

		IsConfirmed:              node.IsConfirmed,
		IsAwaitingReplicas:       node.IsAwaitingReplicas,
		ClockSkewMillis:          node.Clock.Skew.Milliseconds(),
		MaintenanceEndUnixMillis: node.MaintenanceEndUnixMillis,
	}
}
