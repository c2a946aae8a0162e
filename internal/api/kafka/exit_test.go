package kafka

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

func (s *clusterState) retireLocalNode() {
	s.isRetired, s.departingNodeID, s.controllerErr = true, localNodeID, errcode.ErrUnavailable
}

func TestDepartingNodeRedirectsTopicChanges(t *testing.T) {
	for name, startDeparture := range map[string]func(*clusterState){
		"stopping": func(state *clusterState) { state.departingNodeID = localNodeID },
		"draining": func(state *clusterState) {
			state.mustCommit(metadata.Operation{SetNodeState: &metadata.SetNodeState{NodeID: localNodeID, State: metadata.NodeDraining}})
		},
		"retired": (*clusterState).retireLocalNode,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.createTopic("events", 1)
			h.cluster.updateState(startDeparture)
			client, initialView := h.connect(), h.cluster.GetView()

			requireCode(t, kerr.NotController, client.createTopics(7, 30, newCreation("new", 1, 1))[0].ErrorCode)
			requireCode(t, kerr.NotController, client.deleteTopic(6, 30, "events"))
			addition := &kmsg.CreatePartitionsRequest{TimeoutMillis: 30, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "events", Count: 2}}}
			requireCode(t, kerr.NotController, client.callAPI(addition).(*kmsg.CreatePartitionsResponse).Topics[0].ErrorCode)
			require.Same(t, initialView, h.cluster.GetView())
			require.EqualValues(t, 2, client.getMetadata(12).ControllerID)
		})
	}
}

func TestDepartingNodeChangesTopicsIfNoOtherIsLive(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) {
		state.departingNodeID = localNodeID
		for node := range state.localView.Nodes() {
			state.isDead[node.ID] = node.ID != localNodeID
		}
	})
	requireCode(t, nil, h.connect().createTopics(7, 0, newCreation("new", 1, 1))[0].ErrorCode)
}

// A repeated request would get TOPIC_ALREADY_EXISTS.
func TestCommittedCreationSucceedsWhenTheNodeExits(t *testing.T) {
	for name, exit := range map[string]func(*harness){
		"retirement": func(h *harness) { h.cluster.updateState((*clusterState).retireLocalNode) },
		"shutdown":   func(h *harness) { h.server.stopAccepting() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.cluster.updateState(func(state *clusterState) { state.areReportsHeld = true })
			client := h.connect()
			request := &kmsg.CreateTopicsRequest{Version: 7, TimeoutMillis: 60_000, Topics: []kmsg.CreateTopicsRequestTopic{newCreation("new", 1, 1)}}
			client.sendRequest(request)
			h.waitUntil("the topic is committed", func() bool {
				_, exists := h.cluster.GetView().GetTopic("new")
				return exists
			})
			exit(h)
			requireCode(t, nil, client.receiveResponse(request).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode)
		})
	}
}

func TestRetiredNodeDisconnectsRequestsThatNeedCurrentMetadata(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	h.cluster.updateState((*clusterState).retireLocalNode)
	const topicType = kmsg.ConfigResourceTypeTopic
	for _, request := range []kmsg.Request{
		&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: topicType, ResourceName: "events"}}},
		&kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: topicType, ResourceName: "events"}}},
		&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{ResourceType: topicType, ResourceName: "events"}}},
		&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeBroker, ResourceName: "1"}}},
		&kmsg.MetadataRequest{Version: 12},
		&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new("created-later")}}},
	} {
		client := h.connect()
		client.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "apache-kafka-java"})
		requireCode(t, nil, client.getMetadata(12, "events").Topics[0].ErrorCode)
		client.sendRequest(request)
		client.requireClosed()
	}
}

func TestRetiredNodeDisconnectsAfterARefusal(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	producer, consumer, franzGo := h.connect(), h.connect(), h.connect()
	franzGo.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "kgo"})
	requireCode(t, nil, producer.produceBatch("events", newSizedBatch(1)).ErrorCode)
	requireCode(t, nil, consumer.fetchPartitions(newFetchRequest(topic, 0))[0].ErrorCode)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = errcode.ErrNotLeader })
	h.cluster.updateState((*clusterState).retireLocalNode)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	h.server.MigrateClients(ctx)

	requireCode(t, kerr.NotLeaderForPartition, producer.produceBatch("events", newSizedBatch(1)).ErrorCode)
	producer.requireClosed()
	requireCode(t, kerr.NotLeaderForPartition, consumer.fetchPartitions(newFetchRequest(topic, 0))[0].ErrorCode)
	consumer.requireClosed()
	for range 2 {
		requireCode(t, kerr.NotLeaderForPartition, franzGo.produceBatch("events", newSizedBatch(1)).ErrorCode)
	}
}

func TestLibrdkafkaChangesTopicsUntilTheNodeIsRetiredAndIsThenDisconnected(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.departingNodeID = localNodeID })
	active, idle := h.connectAs("confluent-kafka-python"), h.connectAs("librdkafka")
	requireCode(t, nil, active.createTopics(7, 0, newCreation("first", 1, 1))[0].ErrorCode)
	requireCode(t, nil, idle.createTopics(7, 0, newCreation("second", 1, 1))[0].ErrorCode)

	h.cluster.updateState((*clusterState).retireLocalNode)
	requireCode(t, kerr.NotController, active.createTopics(7, 0, newCreation("third", 1, 1))[0].ErrorCode)
	active.requireClosed()
	h.startMigration()
	idle.requireClosed()
}

func TestRetiredNodeReportsTheCurrentPartitionCount(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	h.createTopic("unchanged", 1)
	h.cluster.updateState(func(state *clusterState) {
		state.retireLocalNode()
		state.isViewStale = true
		require.NoError(t, state.alterTopic(metadata.AlterTopic{ID: topic.ID, PartitionCount: new(2)}))
	})
	client := h.connectAs(javaSoftware)
	require.Len(t, client.getMetadata(12, "unchanged").Topics[0].Partitions, 1)
	client.sendRequest(&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new("unchanged")}, {Topic: new("events")}}})
	client.requireClosed()

	require.Len(t, h.connect().getMetadata(8, "events").Topics[0].Partitions, 2)
	h.cluster.updateState(func(state *clusterState) {
		require.NoError(t, state.alterTopic(metadata.AlterTopic{ID: topic.ID, PartitionCount: new(3)}))
	})
	partitions := h.connect().getMetadata(8, "events").Topics[0].Partitions
	require.Len(t, partitions, 3, "the response must not come from the cache")
	require.EqualValues(t, 2, partitions[2].Partition)
	require.Zero(t, partitions[2].ErrorCode)
}

func TestRetiredNodeNamesAMemberInPlaceOfALeaderThatJoinedLater(t *testing.T) {
	h := newHarness(t, Config{})
	groupID := h.createTopic("events", 1).Groups[0]
	h.cluster.updateState(func(state *clusterState) {
		state.mustCommit(metadata.Operation{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: groupID, NodeID: 2}})
		state.retireLocalNode()
		state.leaders[groupID] = replica.Leader{NodeID: testNodeCount + 1, Term: 5}
	})
	require.EqualValues(t, 2, h.connect().getMetadata(8, "events").Topics[0].Partitions[0].Leader)
	require.EqualValues(t, noValue, h.connectAs(javaSoftware).getMetadata(8, "events").Topics[0].Partitions[0].Leader)
}
