package kafka

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

// The values of MemberType.
const classicMemberType, consumerMemberType = 0, 1

var errTopicsDenied = errors.New("the members consume a topic that the user may not describe")

// describeConsumerGroups answers GROUP_ID_NOT_FOUND for a classic group, after which clients send DescribeGroups.
func (g *groupCall) describeConsumerGroups(request *kmsg.ConsumerGroupDescribeRequest) kmsg.Response {
	response := &kmsg.ConsumerGroupDescribeResponse{}
	for _, name := range request.Groups {
		described := kmsg.ConsumerGroupDescribeResponseGroup{Group: name, AuthorizedOperations: math.MinInt32}
		result, err := g.executeRequest(coordinator.Request{Group: name, Describe: &coordinator.Describe{SelectsConsumers: true}})
		switch {
		case err != nil:
		case result.Consumers == nil:
			err = fmt.Errorf("%w: %q uses the classic protocol", coordinator.ErrGroupNotFound, name)
		case slices.ContainsFunc(result.Consumers.Plan.Topics, func(topic consumergroup.Topic) bool { return !g.call.mayList(access.DescribeTopic, topic.Name) }):
			err = errTopicsDenied
		default:
			described.State = result.Group.State.String()
			setConsumerGroupDescription(&described, result.Consumers)
		}
		if err != nil {
			described.ErrorCode, described.ErrorMessage = g.reportError(err, groupNotFoundCode, errorMapping{errTopicsDenied, kerr.TopicAuthorizationFailed}), new(err.Error())
		} else if request.IncludeAuthorizedOperations {
			described.AuthorizedOperations = g.call.listOperations(acl.Group, name)
		}
		response.Groups = append(response.Groups, described)
	}
	return response
}

func setConsumerGroupDescription(described *kmsg.ConsumerGroupDescribeResponseGroup, group *consumergroup.Group) {
	describePartitions := func(partitions []consumergroup.Partition) (assignment kmsg.Assignment) {
		for topicID, indexes := range consumergroup.IterateTopics(partitions) {
			if name := group.FindTopicName(topicID); name != "" {
				assignment.TopicPartitions = append(assignment.TopicPartitions, kmsg.AssignmentTopicPartition{TopicID: topicID, Topic: name, Partitions: indexes})
			}
		}
		return assignment
	}
	described.Epoch, described.AssignmentEpoch, described.AssignorName = group.Epoch, group.TargetEpoch, group.Plan.Assignor
	for index := range group.Members {
		m := &group.Members[index]
		member := kmsg.ConsumerGroupDescribeResponseGroupMember{
			MemberID: m.ID, InstanceID: encodeNullable(m.InstanceID), RackID: encodeNullable(m.Client.RackID), MemberEpoch: m.Epoch, MemberType: consumerMemberType,
			ClientID: m.Client.ID, ClientHost: "/" + m.Client.Host, SubscribedTopics: m.Subscription.Topics, SubscribedTopicRegex: encodeNullable(m.Subscription.Pattern),
			Assignment: describePartitions(m.Assigned), TargetAssignment: describePartitions(m.Target),
		}
		if m.IsClassic() {
			member.MemberType = classicMemberType
		}
		if m.HasLeft {
			member.MemberEpoch = consumergroup.StaticLeaveEpoch
		}
		described.Members = append(described.Members, member)
	}
}
