package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

type reassignment = kmsg.AlterPartitionAssignmentsRequestTopicPartition

func (c *rawClient) reassignPartitions(allowsResize bool, partitions ...reassignment) (codes []error) {
	request := &kmsg.AlterPartitionAssignmentsRequest{
		Version: 1, AllowReplicationFactorChange: allowsResize, Topics: []kmsg.AlterPartitionAssignmentsRequestTopic{{Topic: "events", Partitions: partitions}},
	}
	for _, result := range c.callAPI(request).(*kmsg.AlterPartitionAssignmentsResponse).Topics[0].Partitions {
		codes = append(codes, kerr.ErrorForCode(result.ErrorCode))
	}
	return codes
}

func (c *rawClient) listReassignments() (partitions []kmsg.ListPartitionReassignmentsResponseTopicPartition) {
	for _, topic := range c.callAPI(&kmsg.ListPartitionReassignmentsRequest{}).(*kmsg.ListPartitionReassignmentsResponse).Topics {
		partitions = append(partitions, topic.Partitions...)
	}
	return partitions
}

// newReassignmentHarness returns a topic of two partitions on the first three of four brokers. The first is alone in its zone.
func newReassignmentHarness(t *testing.T) (h *harness, topic metadata.Topic, brokerIDs []int32) {
	h = newHarness(t, Config{})
	h.activateVersion(version.V4)
	topic = h.createTopic("events", 2)
	return h, topic, convertToBrokerIDs(h.cluster.GetView(), 1, 2, 3, 4)
}

func TestMoveOfPlacementIsListedAndNotCanceled(t *testing.T) {
	h, topic, brokerIDs := newReassignmentHarness(t)
	h.cluster.updateState(func(s *clusterState) {
		s.mustCommit(metadata.Operation{OpenMove: &metadata.OpenMove{GroupID: topic.Groups[1], Add: 4, Remove: 1, Reason: metadata.ReasonRebalance}})
	})
	client, view := h.connect(), h.cluster.GetView()
	require.Equal(t, []kmsg.ListPartitionReassignmentsResponseTopicPartition{
		{Partition: 1, Replicas: brokerIDs, AddingReplicas: brokerIDs[3:], RemovingReplicas: brokerIDs[:1]},
	}, client.listReassignments())
	require.Equal(t, []error{kerr.NoReassignmentInProgress, kerr.InvalidReplicaAssignment, kerr.UnknownTopicOrPartition},
		client.reassignPartitions(true, reassignment{}, reassignment{Partition: 1}, reassignment{Partition: 2}))
	require.Same(t, view, h.cluster.GetView())
}

func TestReassignmentIsListedUntilItsCancellation(t *testing.T) {
	h, _, ids := newReassignmentHarness(t)
	client, reversed := h.connect(), []int32{ids[2], ids[1], ids[0]}
	require.Equal(t, []error{nil, nil}, client.reassignPartitions(false, reassignment{Partition: 1, Replicas: []int32{ids[3], ids[2], ids[0]}}, reassignment{Replicas: reversed}))
	require.Equal(t, reversed, client.getMetadata(13, "events").Topics[0].Partitions[0].Replicas)
	require.Equal(t, []kmsg.ListPartitionReassignmentsResponseTopicPartition{
		{Partition: 1, Replicas: []int32{ids[3], ids[2], ids[0], ids[1]}, AddingReplicas: ids[3:], RemovingReplicas: ids[1:2]},
	}, client.listReassignments())
	require.Equal(t, []error{nil}, client.reassignPartitions(false, reassignment{Partition: 1}))
	require.Empty(t, client.listReassignments())
}

func TestInvalidReassignmentChangesNoPartitionOfItsTopic(t *testing.T) {
	h, _, ids := newReassignmentHarness(t)
	client, view, valid := h.connect(), h.cluster.GetView(), reassignment{Replicas: []int32{ids[3], ids[2], ids[0]}}
	for _, invalid := range []reassignment{
		valid, {Partition: 1, Replicas: []int32{}}, {Partition: 1, Replicas: ids}, {Partition: 1, Replicas: []int32{ids[0], ids[1], 99}},
	} {
		require.Equal(t, []error{kerr.InvalidReplicaAssignment, kerr.InvalidReplicaAssignment}, client.reassignPartitions(true, valid, invalid))
	}
	grown := []reassignment{{Replicas: ids}, {Partition: 1, Replicas: ids}}
	require.Equal(t, []error{kerr.InvalidReplicationFactor}, client.reassignPartitions(true, grown[0]))
	require.Equal(t, []error{kerr.InvalidReplicationFactor, kerr.InvalidReplicationFactor}, client.reassignPartitions(false, grown...))
	require.Same(t, view, h.cluster.GetView())

	require.Equal(t, []error{nil, nil}, client.reassignPartitions(true, grown...))
	topic, _ := h.cluster.GetView().GetTopic("events")
	require.Equal(t, 4, topic.Settings.ReplicaCount)
}

func TestManualAssignmentMustCoverEachNewPartitionOnce(t *testing.T) {
	h, _, ids := newReassignmentHarness(t)
	client, creation := h.connect(), newCreation("assigned", -1, -1)
	createTopic := func() int16 {
		return client.callAPI(&kmsg.CreateTopicsRequest{Version: 7, Topics: []kmsg.CreateTopicsRequestTopic{creation}}).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode
	}
	creation.ReplicaAssignment = []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Partition: 2, Replicas: ids[:2]}, {Replicas: []int32{ids[1], ids[0]}}}
	requireCode(t, kerr.InvalidReplicaAssignment, createTopic())
	creation.ReplicaAssignment[0].Partition, creation.NumPartitions = 1, 2
	requireCode(t, kerr.InvalidRequest, createTopic())
	creation.NumPartitions = -1
	requireCode(t, nil, createTopic())

	growth := kmsg.CreatePartitionsRequestTopic{Topic: "assigned", Count: 4, Assignment: []kmsg.CreatePartitionsRequestTopicAssignment{{Replicas: ids[:2]}}}
	requireCode(t, kerr.InvalidReplicaAssignment, client.createPartitions(kmsg.CreatePartitionsRequest{}, growth))
	growth.Count = 3
	requireCode(t, nil, client.createPartitions(kmsg.CreatePartitionsRequest{}, growth))
	for index, partition := range client.getMetadata(13, "assigned").Topics[0].Partitions {
		require.Equal(t, [][]int32{{ids[1], ids[0]}, ids[:2], ids[:2]}[index], partition.Replicas)
	}
}

func TestThrottleOfABrokerCanOnlyBeDeleted(t *testing.T) {
	client := newHarness(t, Config{}).connect()
	for operation, expected := range map[kmsg.IncrementalAlterConfigOp]error{kmsg.IncrementalAlterConfigOpDelete: nil, kmsg.IncrementalAlterConfigOpSet: kerr.InvalidRequest} {
		response := client.callAPI(&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeBroker, ResourceName: "1",
			Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: brokerThrottles[0], Op: operation, Value: new("1")}},
		}}})
		requireCode(t, expected, response.(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode)
	}
}

func TestNodeItselfRefusesAnAssignmentBeforeVersion4(t *testing.T) {
	h, creation := newHarness(t, Config{}), newCreation("assigned", -1, -1)
	creation.ReplicaAssignment = []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Replicas: convertToBrokerIDs(h.cluster.GetView(), 1)}}
	_, refused := parseCreation(h.cluster.GetView(), &creation)
	requireCode(t, kerr.InvalidReplicaAssignment, refused.code)
}
