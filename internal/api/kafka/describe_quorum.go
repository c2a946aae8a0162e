package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	quorumTopicName = "__cluster_metadata"
	// clusterVersionFeature is the feature as which ApiVersions announces the cluster version.
	clusterVersionFeature = "churnlog.cluster.version"
	// Tools infer the Kafka release from kafkaReleaseFeature. The level is 4.0-IV3, whose APIs the server follows.
	kafkaReleaseFeature, kafkaReleaseLevel = "metadata.version", 25
)

// describeQuorum describes the controller group. Only its leader knows the progress of its members, so their offsets are -1.
func (a *adminCall) describeQuorum(request *kmsg.DescribeQuorumRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.DescribeQuorumResponse)
	topics, refused := a.syncAuthorized(0)
	if refused.code == 0 && (len(request.Topics) != 1 || request.Topics[0].Topic != quorumTopicName || len(request.Topics[0].Partitions) != 1) {
		refused = newRefusal(kerr.UnknownTopicOrPartition, "expected partition 0 of %s", quorumTopicName)
	}
	if response.ErrorCode, response.ErrorMessage = refused.code, refused.message; refused.code != 0 {
		return response
	}
	view, leader := topics.view, a.server.config.Cluster.GetLeader(identity.ControllerGroupID)
	group, _ := view.GetGroup(identity.ControllerGroupID)
	described := kmsg.DescribeQuorumResponseTopicPartition{LeaderID: noValue, LeaderEpoch: getLeaderEpoch(leader), HighWatermark: noValue}
	for node := range view.Nodes() {
		state := kmsg.DescribeQuorumResponseTopicPartitionReplicaState{
			ReplicaID: int32(node.BrokerID), LogEndOffset: noValue, LastFetchTimestamp: noValue, LastCaughtUpTimestamp: noValue,
		}
		if node.ID == leader.NodeID {
			described.LeaderID = state.ReplicaID
		}
		if node.ID == leader.NodeID || slices.ContainsFunc(group.Voters, func(voter identity.Member) bool { return voter.NodeID == node.ID }) {
			described.CurrentVoters = append(described.CurrentVoters, state)
		} else {
			described.Observers = append(described.Observers, state)
		}
	}
	response.Topics = []kmsg.DescribeQuorumResponseTopic{{Topic: quorumTopicName, Partitions: []kmsg.DescribeQuorumResponseTopicPartition{described}}}
	return response
}

// announceClusterVersion takes a nil view before the node has joined.
func announceClusterVersion(response *kmsg.ApiVersionsResponse, view *metadata.View) {
	response.SupportedFeatures = append(response.SupportedFeatures, kmsg.ApiVersionsResponseSupportedFeature{
		Name: clusterVersionFeature, MinVersion: int16(version.Supported.Min), MaxVersion: int16(version.Supported.Max),
	}, kmsg.ApiVersionsResponseSupportedFeature{Name: kafkaReleaseFeature, MinVersion: kafkaReleaseLevel, MaxVersion: kafkaReleaseLevel})
	response.FinalizedFeatures = append(response.FinalizedFeatures,
		kmsg.ApiVersionsResponseFinalizedFeature{Name: kafkaReleaseFeature, MinVersionLevel: kafkaReleaseLevel, MaxVersionLevel: kafkaReleaseLevel})
	if view != nil && view.ClusterVersion > 0 {
		level := int16(view.ClusterVersion)
		response.FinalizedFeatures = append(response.FinalizedFeatures,
			kmsg.ApiVersionsResponseFinalizedFeature{Name: clusterVersionFeature, MinVersionLevel: level, MaxVersionLevel: level})
	}
}
