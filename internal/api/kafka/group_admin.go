package kafka

import (
	"errors"
	"math"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// deadGroupState is how DescribeGroups reports a group that does not exist.
const deadGroupState = "Dead"

// minGroupNotFoundVersion is the first version of DescribeGroups that also has an error for it.
const minGroupNotFoundVersion = 6

const maxOffsetDeletionAttempts = 8

var errGenerationChanged = errors.New("the group started a generation after its subscriptions were read")

var groupNotFoundCode = errorMapping{coordinator.ErrGroupNotFound, kerr.GroupIDNotFound}

func (g *groupCall) describeGroups(request *kmsg.DescribeGroupsRequest) kmsg.Response {
	response := &kmsg.DescribeGroupsResponse{}
	for _, name := range request.Groups {
		described := kmsg.DescribeGroupsResponseGroup{Group: name, AuthorizedOperations: math.MinInt32}
		switch result, err := g.executeRequest(coordinator.Request{Group: name, Describe: &coordinator.Describe{}}); {
		case errors.Is(err, coordinator.ErrGroupNotFound):
			if described.State = deadGroupState; request.Version >= minGroupNotFoundVersion {
				described.ErrorCode, described.ErrorMessage = kerr.GroupIDNotFound.Code, new("the group does not exist")
			}
		case err != nil:
			described.ErrorCode = g.reportError(err)
		default:
			setGroupDescription(&described, &result)
		}
		if request.IncludeAuthorizedOperations && described.ErrorCode == 0 {
			described.AuthorizedOperations = g.call.listOperations(acl.Group, name)
		}
		response.Groups = append(response.Groups, described)
	}
	return response
}

// setGroupDescription omits the protocol and its metadata during a rebalance, as Kafka does.
func setGroupDescription(described *kmsg.DescribeGroupsResponseGroup, result *coordinator.Response) {
	isStable := result.Group.State == coordinator.StateStable
	described.State, described.ProtocolType = result.Group.State.String(), result.Group.ProtocolType
	if isStable {
		described.Protocol = result.Group.Protocol
	}
	for _, member := range result.Members {
		if !isStable {
			member.Metadata = nil
		}
		described.Members = append(described.Members, kmsg.DescribeGroupsResponseGroupMember{
			MemberID: member.ID, InstanceID: encodeNullable(member.InstanceID), ClientID: member.ClientID, ClientHost: "/" + member.ClientHost,
			ProtocolMetadata: member.Metadata, MemberAssignment: member.Assignment,
		})
	}
}

func (g *groupCall) deleteGroups(request *kmsg.DeleteGroupsRequest) kmsg.Response {
	response := &kmsg.DeleteGroupsResponse{}
	for _, name := range request.Groups {
		_, err := g.executeRequest(coordinator.Request{Group: name, Delete: &coordinator.Delete{}})
		response.Groups = append(response.Groups, kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: g.reportError(err, groupNotFoundCode)})
	}
	return response
}

func (g *groupCall) deleteOffsets(request *kmsg.OffsetDeleteRequest) kmsg.Response {
	topics, err := g.deleteUnsubscribedOffsets(request)
	for attemptCount := 1; errors.Is(err, errGenerationChanged) && attemptCount < maxOffsetDeletionAttempts; attemptCount++ {
		g.usedBytes = 0 // the subscriptions of the last attempt are garbage
		topics, err = g.deleteUnsubscribedOffsets(request)
	}
	if err != nil {
		return &kmsg.OffsetDeleteResponse{ErrorCode: g.reportError(err, groupNotFoundCode)}
	}
	return &kmsg.OffsetDeleteResponse{Topics: topics}
}

func (g *groupCall) deleteUnsubscribedOffsets(request *kmsg.OffsetDeleteRequest) (topics []kmsg.OffsetDeleteResponseTopic, err error) {
	resolver, deletion := g.syncResolver(), &coordinator.DeleteOffsets{}
	isSubscribed, generation, err := g.readSubscriptions(request.Group)
	if err != nil {
		return nil, err
	}
	for _, topic := range request.Topics {
		results := make([]kmsg.OffsetDeleteResponseTopicPartition, len(topic.Partitions))
		denied := g.call.authorizePermission(access.ReadTopic, topic.Topic)
		for index, requested := range topic.Partitions {
			if results[index].Partition, results[index].ErrorCode = requested.Partition, denied.code; denied.code != 0 {
				continue
			}
			switch partitionID, exists := resolver.findID(topic.Topic, requested.Partition); {
			case !exists:
				results[index].ErrorCode = kerr.UnknownTopicOrPartition.Code
			case isSubscribed[topic.Topic]:
				results[index].ErrorCode = kerr.GroupSubscribedToTopic.Code
			case partitionID != 0:
				deletion.PartitionIDs = append(deletion.PartitionIDs, partitionID)
			}
		}
		topics = append(topics, kmsg.OffsetDeleteResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	_, err = g.executeResolved(resolver, coordinator.Request{
		Group: request.Group, Sender: coordinator.Sender{Generation: generation}, DeleteOffsets: deletion,
	})
	if errors.Is(err, coordinator.ErrGroupNotEmpty) {
		return nil, errGenerationChanged
	}
	return topics, err
}

// readSubscriptions fails with coordinator.ErrGroupNotEmpty if the topics of a member are unknown.
func (g *groupCall) readSubscriptions(groupName string) (isSubscribed map[string]bool, generation int32, err error) {
	result, err := g.executeRequest(coordinator.Request{Group: groupName, Describe: &coordinator.Describe{}})
	isSubscribed = map[string]bool{}
	for _, member := range result.Members {
		topics, isValid := coordinator.ParseSubscription(member.Metadata)
		if !isValid || result.Group.ProtocolType != coordinator.ConsumerProtocolType {
			return nil, 0, coordinator.ErrGroupNotEmpty
		}
		for _, topic := range topics {
			isSubscribed[topic] = true
		}
	}
	return isSubscribed, result.Group.Generation, err
}
