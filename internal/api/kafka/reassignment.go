package kafka

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// assignmentParser converts the broker IDs of one topic's manual assignments.
type assignmentParser struct {
	view *metadata.View
	// nodeIDs is nil until the first partition.
	nodeIDs     map[int32]identity.NodeID
	assignments []metadata.Assignment
	refused     refusal
}

func newAssignmentParser(view *metadata.View) *assignmentParser { return &assignmentParser{view: view} }

// addPartition takes nil brokerIDs to end an assignment.
func (p *assignmentParser) addPartition(partitionIndex int32, brokerIDs []int32) {
	if p.nodeIDs == nil {
		p.nodeIDs = make(map[int32]identity.NodeID, p.view.CountNodes())
		for node := range p.view.Nodes() {
			p.nodeIDs[int32(node.BrokerID)] = node.ID
		}
	}
	assignment := metadata.Assignment{Partition: partitionIndex}
	for _, brokerID := range brokerIDs {
		if p.nodeIDs[brokerID] == 0 {
			p.refused = newRefusal(kerr.InvalidReplicaAssignment, "partition %d: no broker has the ID %d", partitionIndex, brokerID)
		}
		assignment.Nodes = append(assignment.Nodes, p.nodeIDs[brokerID])
	}
	if brokerIDs != nil && len(brokerIDs) == 0 {
		p.refused = newRefusal(kerr.InvalidReplicaAssignment, "partition %d: the list of replicas is empty", partitionIndex)
	}
	p.assignments = append(p.assignments, assignment)
}

func (p *assignmentParser) completeAlteration(alteration *metadata.AlterTopic) refusal {
	// The controller of an earlier release would ignore the assignments.
	if err := p.view.ClusterVersion.CheckSupport(version.Assignments); err != nil && len(p.assignments) > 0 {
		return translateError(err, nil, kerr.InvalidReplicaAssignment)
	}
	slices.SortFunc(p.assignments, func(a, b metadata.Assignment) int { return cmp.Compare(a.Partition, b.Partition) })
	alteration.Assignments = p.assignments
	return p.refused
}

// convertToBrokerIDs omits retired nodes and the zero ID.
func convertToBrokerIDs(view *metadata.View, nodeIDs ...identity.NodeID) (brokerIDs []int32) {
	for _, nodeID := range nodeIDs {
		if node, exists := view.GetNode(nodeID); exists {
			brokerIDs = append(brokerIDs, int32(node.BrokerID))
		}
	}
	return brokerIDs
}

// sortByAssignment puts the assigned brokers of group first, in their order, which Kafka's tool compares.
func sortByAssignment(view *metadata.View, group metadata.Group, brokerIDs []int32) {
	assigned := convertToBrokerIDs(view, group.AssignedNodes...)
	slices.SortStableFunc(brokerIDs, func(a, b int32) int {
		return cmp.Compare(uint(slices.Index(assigned, a)), uint(slices.Index(assigned, b)))
	})
}

// describeReassignment reports the way of group to its assignment, or else its open move.
func describeReassignment(view *metadata.View, group metadata.Group) kmsg.ListPartitionReassignmentsResponseTopicPartition {
	var voters []int32
	for _, voter := range group.Voters {
		voters = append(voters, convertToBrokerIDs(view, voter.NodeID)...)
	}
	adding, removing := convertToBrokerIDs(view, group.Move.Add.NodeID), convertToBrokerIDs(view, group.Move.Remove.NodeID)
	if assigned := convertToBrokerIDs(view, group.AssignedNodes...); assigned != nil {
		adding = slices.DeleteFunc(slices.Clone(assigned), func(brokerID int32) bool { return slices.Contains(voters, brokerID) })
		removing = slices.DeleteFunc(slices.Clone(voters), func(brokerID int32) bool { return slices.Contains(assigned, brokerID) })
	}
	replicas := slices.Concat(voters, adding)
	sortByAssignment(view, group, replicas)
	return kmsg.ListPartitionReassignmentsResponseTopicPartition{
		Partition: group.Partition, Replicas: replicas, AddingReplicas: adding, RemovingReplicas: removing,
	}
}

// listReassignments includes the moves of placement, which look the same to clients.
func (a *adminCall) listReassignments(request *kmsg.ListPartitionReassignmentsRequest) kmsg.Response {
	topics, refused := a.syncAuthorized(request.TimeoutMillis)
	response := &kmsg.ListPartitionReassignmentsResponse{ErrorCode: refused.code, ErrorMessage: refused.message}
	if refused.code != 0 {
		return response
	}
	isRequested, view := map[partitionKey]bool{}, topics.view
	for _, topic := range request.Topics {
		for _, partitionIndex := range topic.Partitions {
			isRequested[newPartitionKey(topic.Topic, partitionIndex)] = true
		}
	}
	visitListed := func(visit func(topicName string, group metadata.Group)) {
		visitPartitions(a.call, view, func(topicName string, group metadata.Group) {
			if (group.IsMoving() || group.IsReassigning()) && (request.Topics == nil || isRequested[partitionKey{topicName, group.Partition}]) {
				visit(topicName, group)
			}
		})
	}
	listedCount := 0
	if visitListed(func(string, metadata.Group) { listedCount++ }); !a.reserveElements(listedCount) {
		return nil
	}
	visitListed(func(topicName string, group metadata.Group) {
		if count := len(response.Topics); count == 0 || response.Topics[count-1].Topic != topicName {
			response.Topics = append(response.Topics, kmsg.ListPartitionReassignmentsResponseTopic{Topic: topicName})
		}
		last := &response.Topics[len(response.Topics)-1]
		last.Partitions = append(last.Partitions, describeReassignment(view, group))
	})
	return response
}

func (a *adminCall) alterReassignments(request *kmsg.AlterPartitionAssignmentsRequest) kmsg.Response {
	allowsResize := request.Version == 0 || request.AllowReplicationFactorChange
	_, refused := a.syncAuthorized(request.TimeoutMillis)
	response := &kmsg.AlterPartitionAssignmentsResponse{ErrorCode: refused.code, ErrorMessage: refused.message, AllowReplicationFactorChange: allowsResize}
	if refused.code != 0 {
		return response
	}
	changeTopic, refusals := a.server.newTopicChanger(a.ctx, false), make([][]refusal, len(request.Topics))
	submitConcurrently(len(request.Topics), func(index int) {
		requested := &request.Topics[index]
		refusals[index] = make([]refusal, len(requested.Partitions))
		topicRefusal := changeTopic(requested.Topic, func(ctx context.Context, topics topicCatalog) refusal {
			return a.reassignTopic(ctx, topics, requested, allowsResize, refusals[index])
		})
		for partitionIndex, refused := range refusals[index] {
			refusals[index][partitionIndex] = cmp.Or(refused, topicRefusal)
		}
	})
	for index, topic := range request.Topics {
		answered := kmsg.AlterPartitionAssignmentsResponseTopic{Topic: topic.Topic}
		for partitionIndex, refused := range refusals[index] {
			answered.Partitions = append(answered.Partitions, kmsg.AlterPartitionAssignmentsResponseTopicPartition{
				Partition: topic.Partitions[partitionIndex].Partition, ErrorCode: a.checkExit(refused).code, ErrorMessage: refused.message,
			})
		}
		response.Topics = append(response.Topics, answered)
	}
	return response
}

// reassignTopic sets one element of refusals for each partition that it omits. It changes all others or none, and returns their outcome.
func (a *adminCall) reassignTopic(
	ctx context.Context, topics topicCatalog, requested *kmsg.AlterPartitionAssignmentsRequestTopic, allowsResize bool, refusals []refusal,
) refusal {
	parser := newAssignmentParser(topics.view)
	for index, partition := range requested.Partitions {
		var group metadata.Group
		switch group, refusals[index] = topics.findPartition(a.call, requested.Topic, partition.Partition); {
		case refusals[index].code != 0:
		case partition.Replicas != nil || group.IsReassigning():
			parser.addPartition(partition.Partition, partition.Replicas)
		case group.IsMoving():
			refusals[index] = newRefusal(kerr.InvalidReplicaAssignment, "placement has opened this move, and only placement aborts it")
		default:
			refusals[index] = refusal{code: kerr.NoReassignmentInProgress.Code}
		}
	}
	topic, _ := topics.findTopic(requested.Topic)
	alteration := &metadata.AlterTopic{ID: topic.ID}
	if refused := parser.completeAlteration(alteration); refused.code != 0 || len(alteration.Assignments) == 0 {
		return refused
	}
	if count := len(alteration.Assignments[0].Nodes); count != 0 && count != topic.Settings.ReplicaCount {
		if !allowsResize || len(alteration.Assignments) != len(topic.Groups) {
			return newRefusal(kerr.InvalidReplicationFactor,
				"the topic has %d replicas: a request that changes this to %d must allow that, and list all %d partitions", topic.Settings.ReplicaCount, count, len(topic.Groups))
		}
		alteration.ReplicaCount = &count
	}
	return a.server.alterTopic(ctx, topics.view, alteration, false)
}
