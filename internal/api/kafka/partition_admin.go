package kafka

import (
	"cmp"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// Placement chooses replicas and leaders, and would undo another choice. So these APIs report its work, and change nothing.

const uncleanElectionType = 1

var reassignmentRefusal = newRefusal(kerr.InvalidReplicaAssignment,
	"churnlog assigns replicas itself: use `churnlog node drain`, `churnlog topic alter --replicas` or `churnlog partition transfer-leader`")

// findPartition refuses a partition that the user may not describe.
func (t topicCatalog) findPartition(current *call, topicName string, partitionIndex int32) (metadata.Group, refusal) {
	if denied := current.authorizePermission(access.DescribeTopic, topicName); denied.code != 0 {
		return metadata.Group{}, refusal{code: denied.code}
	}
	topic, refused := t.findTopic(topicName)
	if refused.code != 0 || partitionIndex < 0 || int(partitionIndex) >= len(topic.Groups) {
		return metadata.Group{}, cmp.Or(refused, refusal{code: kerr.UnknownTopicOrPartition.Code})
	}
	group, _ := t.view.GetGroup(topic.Groups[partitionIndex])
	return group, refusal{}
}

// visitPartitions calls visit for each partition that the user may describe.
func visitPartitions(current *call, view *metadata.View, visit func(topicName string, group metadata.Group)) {
	for topic := range view.Topics() {
		if !topic.IsInternal() && !topic.IsDeleting && current.mayList(access.DescribeTopic, topic.Name) {
			for _, groupID := range topic.Groups {
				group, _ := view.GetGroup(groupID)
				visit(topic.Name, group)
			}
		}
	}
}

// listMemberBrokers omits the zero member.
func listMemberBrokers(view *metadata.View, members ...identity.Member) (brokerIDs []int32) {
	for _, member := range members {
		if node, exists := view.GetNode(member.NodeID); exists {
			brokerIDs = append(brokerIDs, int32(node.BrokerID))
		}
	}
	return brokerIDs
}

func (c *connection) serveListReassignments(current *call, request *kmsg.ListPartitionReassignmentsRequest) error {
	ctx, cancel := c.newAdminContext(request.TimeoutMillis)
	defer cancel()
	response := request.ResponseKind().(*kmsg.ListPartitionReassignmentsResponse)
	topics, refused := c.syncAuthorized(ctx, current)
	if response.ErrorCode, response.ErrorMessage = refused.code, refused.message; refused.code != 0 {
		return c.answerUnlessExiting(current, response, refused)
	}
	isRequested, view := map[partitionKey]bool{}, topics.view
	for _, topic := range request.Topics {
		for _, partitionIndex := range topic.Partitions {
			isRequested[newPartitionKey(topic.Topic, partitionIndex)] = true
		}
	}
	memory, err := c.reserveResponseElements(view.CountMoves())
	if err != nil {
		return err
	}
	defer memory.Release()
	visitPartitions(current, view, func(topicName string, group metadata.Group) {
		if !group.IsMoving() || request.Topics != nil && !isRequested[partitionKey{topicName, group.Partition}] {
			return
		}
		if count := len(response.Topics); count == 0 || response.Topics[count-1].Topic != topicName {
			response.Topics = append(response.Topics, kmsg.ListPartitionReassignmentsResponseTopic{Topic: topicName})
		}
		last := &response.Topics[len(response.Topics)-1]
		last.Partitions = append(last.Partitions, kmsg.ListPartitionReassignmentsResponseTopicPartition{
			Partition: group.Partition, Replicas: listMemberBrokers(view, slices.Collect(group.Members())...),
			AddingReplicas: listMemberBrokers(view, group.Move.Add), RemovingReplicas: listMemberBrokers(view, group.Move.Remove),
		})
	})
	return c.output.WriteResponse(current.header, response)
}

// serveAlterReassignments accepts only the assignment that a partition has.
func (c *connection) serveAlterReassignments(current *call, request *kmsg.AlterPartitionAssignmentsRequest) error {
	ctx, cancel := c.newAdminContext(request.TimeoutMillis)
	defer cancel()
	response := request.ResponseKind().(*kmsg.AlterPartitionAssignmentsResponse)
	topics, refused := c.syncAuthorized(ctx, current)
	if response.ErrorCode, response.ErrorMessage = refused.code, refused.message; refused.code != 0 {
		return c.answerUnlessExiting(current, response, refused)
	}
	for _, topic := range request.Topics {
		answered := kmsg.AlterPartitionAssignmentsResponseTopic{Topic: topic.Topic}
		for _, requested := range topic.Partitions {
			group, refused := topics.findPartition(current, topic.Topic, requested.Partition)
			switch {
			case refused.code != 0:
			case requested.Replicas == nil && !group.IsMoving():
				refused = refusal{code: kerr.NoReassignmentInProgress.Code}
			case group.IsMoving() || !slices.Equal(requested.Replicas, listMemberBrokers(topics.view, group.Voters...)):
				refused = reassignmentRefusal
			}
			answered.Partitions = append(answered.Partitions, kmsg.AlterPartitionAssignmentsResponseTopicPartition{
				Partition: requested.Partition, ErrorCode: refused.code, ErrorMessage: refused.message,
			})
		}
		response.Topics = append(response.Topics, answered)
	}
	return c.output.WriteResponse(current.header, response)
}

// serveElectLeaders waits for the leaders that the groups elect anyway. Without topics, it reports only the partitions that needed that.
func (c *connection) serveElectLeaders(current *call, request *kmsg.ElectLeadersRequest) error {
	ctx, cancel := c.newAdminContext(min(request.TimeoutMillis, int32(defaultAdminTimeout.Milliseconds())))
	defer cancel()
	topics, requestRefusal := c.syncAuthorized(ctx, current)
	cluster, requestedTopics := c.server.config.Cluster, request.Topics
	hasLeader := func(group metadata.Group) bool {
		latest, _ := cluster.GetView().GetGroup(group.ID)
		leaderID := cluster.GetLeader(group.ID).NodeID
		return cluster.HasPlausibleLeader(group.ID) && (request.ElectionType == uncleanElectionType || leaderID == latest.PreferredLeader)
	}
	if requestRefusal.code == 0 && requestedTopics == nil {
		visitPartitions(current, topics.view, func(topicName string, group metadata.Group) {
			if count := len(requestedTopics); !hasLeader(group) && (count == 0 || requestedTopics[count-1].Topic != topicName) {
				requestedTopics = append(requestedTopics, kmsg.ElectLeadersRequestTopic{Topic: topicName, Partitions: []int32{group.Partition}})
			} else if !hasLeader(group) {
				requestedTopics[count-1].Partitions = append(requestedTopics[count-1].Partitions, group.Partition)
			}
		})
	}
	failure := newRefusal(kerr.PreferredLeaderNotAvailable, "the preferred leader is down, behind or unhealthy; it takes over by itself afterwards")
	if request.ElectionType == uncleanElectionType {
		failure = newRefusal(kerr.EligibleLeadersNotAvailable, "an unclean election would lose acknowledged records; see `churnlog recover plan`")
	}
	response := request.ResponseKind().(*kmsg.ElectLeadersResponse)
	response.ErrorCode = requestRefusal.code
	for _, topic := range requestedTopics {
		answered := kmsg.ElectLeadersResponseTopic{Topic: topic.Topic}
		for _, partitionIndex := range topic.Partitions {
			refused, group := requestRefusal, metadata.Group{}
			if refused.code == 0 {
				group, refused = topics.findPartition(current, topic.Topic, partitionIndex)
			}
			if refused.code == 0 && request.Topics != nil && hasLeader(group) {
				refused.code = kerr.ElectionNotNeeded.Code
			}
			for refused.code == 0 && !hasLeader(group) {
				if !wakeup.Sleep(ctx, viewPollInterval) {
					refused = failure
				}
			}
			answered.Partitions = append(answered.Partitions, kmsg.ElectLeadersResponseTopicPartition{
				Partition: partitionIndex, ErrorCode: refused.code, ErrorMessage: refused.message,
			})
		}
		response.Topics = append(response.Topics, answered)
	}
	return c.answerUnlessExiting(current, response, requestRefusal)
}
