package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/acl"
)

// brokerEndpointType selects brokers, as opposed to KRaft controllers.
const brokerEndpointType = 1

func (a *adminCall) describeCluster(request *kmsg.DescribeClusterRequest) kmsg.Response {
	response := kmsg.NewPtrDescribeClusterResponse()
	response.Version = request.Version
	if request.EndpointType != brokerEndpointType {
		refused := newRefusal(kerr.UnsupportedEndpointType, "endpoint type is %d: churnlog has only brokers", request.EndpointType)
		response.ErrorCode, response.ErrorMessage = refused.code, refused.message
		return response
	}
	cluster := a.server.config.Cluster
	view := cluster.GetView()
	brokers, controllerID := newMetadataBuilder(cluster, view, false).listBrokers()
	response.ClusterID, response.ControllerID = view.ClusterID.String(), controllerID
	if request.IncludeClusterAuthorizedOperations {
		response.ClusterAuthorizedOperations = a.call.listOperations(acl.Cluster, "")
	}
	for _, broker := range brokers {
		response.Brokers = append(response.Brokers, kmsg.DescribeClusterResponseBroker{
			NodeID: broker.NodeID, Host: broker.Host, Port: broker.Port, Rack: broker.Rack,
		})
	}
	return response
}
