package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// getMetadata asks for all topics if names is empty.
func (c *rawClient) getMetadata(version int16, names ...string) *kmsg.MetadataResponse {
	request := &kmsg.MetadataRequest{Version: version, AllowAutoTopicCreation: true}
	for _, name := range names {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &name})
	}
	return c.callAPI(request).(*kmsg.MetadataResponse)
}

func listBrokerIDs(response *kmsg.MetadataResponse) []int32 {
	var ids []int32
	for _, broker := range response.Brokers {
		ids = append(ids, broker.NodeID)
	}
	return ids
}

func (s *clusterState) setNodeState(nodeID identity.NodeID, state metadata.NodeState) {
	s.mustCommit(metadata.Operation{SetNodeState: &metadata.SetNodeState{NodeID: nodeID, State: state}})
}

func TestMetadataDescribesTopicsInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 2)
	client := h.connect()
	for _, version := range listVersions(kmsg.Metadata) {
		named := client.getMetadata(version, "events", "absent", "events", metadata.ControllerTopicName)
		require.Equal(t, []int32{1, 2, 3, 4, 5}, listBrokerIDs(named))
		require.Len(t, named.Topics, 3)
		require.Len(t, named.Topics[0].Partitions, 2)
		require.EqualValues(t, localNodeID, named.Topics[0].Partitions[1].Leader)
		require.Equal(t, []int32{1, 2, 3}, named.Topics[0].Partitions[1].ISR)
		requireCode(t, kerr.UnknownTopicOrPartition, named.Topics[1].ErrorCode)
		requireCode(t, kerr.UnknownTopicOrPartition, named.Topics[2].ErrorCode)
		requireCode(t, kerr.InvalidTopicException, client.getMetadata(version, "a b").Topics[0].ErrorCode)
		require.Equal(t, named.Topics[:1], client.getMetadata(version).Topics)
	}
}

func TestMetadataSelectsTopicsByIDOrNotAtAll(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	request := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{TopicID: topic.ID}, {TopicID: [16]byte{9}}}}
	topics := client.callAPI(request).(*kmsg.MetadataResponse).Topics
	require.Equal(t, "events", *topics[0].Topic)
	requireCode(t, kerr.UnknownTopicID, topics[1].ErrorCode)

	request.Topics = request.Topics[:0]
	require.Empty(t, client.callAPI(request).(*kmsg.MetadataResponse).Topics)
}

func TestMetadataListsDepartingNodesOnlyWhileTheyLead(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	other, client := h.createTopic("other", 1), h.connect()
	h.cluster.updateState(func(state *clusterState) {
		state.setNodeState(2, metadata.NodeRemoving)
		state.setNodeState(3, metadata.NodeDraining) // still has replicas
		state.setNodeState(4, metadata.NodeDraining) // drained
		state.isDead[5] = true
		state.leaders[other.Groups[0]] = replica.Leader{NodeID: 2, Term: 3}
		state.leaders[identity.ControllerGroupID] = replica.Leader{NodeID: 3, Term: 3}
	})
	response := client.getMetadata(12, "events")
	require.Equal(t, []int32{1, 2}, listBrokerIDs(response))
	require.EqualValues(t, 1, response.ControllerID)

	h.cluster.updateState(func(state *clusterState) { state.leaders[other.Groups[0]] = replica.Leader{NodeID: 3, Term: 4} })
	response = client.getMetadata(12, "events")
	require.Equal(t, []int32{1, 3}, listBrokerIDs(response))
	require.EqualValues(t, 1, response.ControllerID, "node 3 would answer NOT_CONTROLLER")
}

func TestMetadataOmitsANodeThatAnnouncedItsDeparture(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.departingNodeID = 2 })
	require.Equal(t, []int32{1, 3, 4, 5}, listBrokerIDs(h.connect().getMetadata(12)))
}

func TestMetadataWaitsForTheSuccessorOfAFailedLeader(t *testing.T) {
	h := newHarness(t, Config{})
	groupID, client := h.createTopic("events", 1).Groups[0], h.connect()
	failedLeader := replica.Leader{NodeID: 2, Term: 5}
	h.cluster.updateState(func(state *clusterState) { state.isDead[2], state.leaders[groupID] = true, failedLeader })
	elections := &h.server.elections
	elections.mutex.Lock() // the request deletes the outdated entry, which shows that it has seen the failure
	elections.elections = map[identity.GroupID]election{groupID: {failedLeader, time.Now().Add(testTimeout)}, groupID + 1: {}}
	elections.mutex.Unlock()

	request := &kmsg.MetadataRequest{Version: 12}
	client.sendRequest(request)
	h.waitUntil("the request waits", func() bool {
		elections.mutex.Lock()
		defer elections.mutex.Unlock()
		return len(elections.elections) == 1
	})
	h.cluster.updateState(func(state *clusterState) { state.leaders[groupID] = replica.Leader{NodeID: 3, Term: 6} })
	require.EqualValues(t, 3, client.receiveResponse(request).(*kmsg.MetadataResponse).Topics[0].Partitions[0].Leader)
}

func TestMetadataWaitsUntilTheNodeHasNoticedACrash(t *testing.T) {
	h := newHarness(t, Config{})
	groupIDs, client := h.createTopic("events", 2).Groups, h.connect()
	h.cluster.updateState(func(state *clusterState) { state.leaders[groupIDs[0]] = replica.Leader{NodeID: 2, Term: 5} })
	require.EqualValues(t, 2, client.getMetadata(12, "events").Topics[0].Partitions[0].Leader, "the response that the cache holds")

	checkedNodeIDs := make(chan []identity.NodeID, 1)
	h.cluster.mutex.Lock() // updateState would invalidate the cache
	h.cluster.detectFailures = func(nodeIDs []identity.NodeID, done func()) {
		checkedNodeIDs <- nodeIDs
		h.cluster.updateState(func(state *clusterState) {
			state.isDead[2], state.leaders[groupIDs[0]] = true, replica.Leader{NodeID: 3, Term: 6}
		})
		done()
	}
	h.cluster.mutex.Unlock()
	require.EqualValues(t, 3, client.getMetadata(12, "events").Topics[0].Partitions[0].Leader)
	require.Equal(t, []identity.NodeID{2}, <-checkedNodeIDs)
}

func TestMetadataReportsLastLeaderAndLiveController(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 2)
	h.cluster.updateState(func(state *clusterState) {
		state.isDead[2], state.isRefreshSilent = true, true
		state.leaders[identity.ControllerGroupID] = replica.Leader{NodeID: 2, Term: 5}
		state.leaders[topic.Groups[0]] = replica.Leader{NodeID: 2, Term: 5}
		state.leaders[topic.Groups[1]] = replica.Leader{NodeID: 99, Term: 6} // not in the view
	})
	response := h.connect().getMetadata(12, "events")
	require.Contains(t, listBrokerIDs(response), int32(2))
	require.EqualValues(t, localNodeID, response.ControllerID)
	partitions := response.Topics[0].Partitions
	requireCode(t, nil, partitions[0].ErrorCode)
	require.Equal(t, []int32{2, 5}, []int32{partitions[0].Leader, partitions[0].LeaderEpoch})
	requireCode(t, kerr.LeaderNotAvailable, partitions[1].ErrorCode)
	require.Equal(t, []int32{-1, 6}, []int32{partitions[1].Leader, partitions[1].LeaderEpoch})
	require.Equal(t, []int32{2}, partitions[1].OfflineReplicas)
}

func TestMetadataListsOneBrokerPerAddress(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 2)
	h.cluster.updateState(func(state *clusterState) {
		state.addresses[5-1], state.addresses[3-1] = state.addresses[2-1], h.address
		state.isDead[2], state.isDead[3] = true, true
		state.leaders[topic.Groups[0]] = replica.Leader{NodeID: 2, Term: 5}
		state.leaders[topic.Groups[1]] = replica.Leader{NodeID: 3, Term: 5}
	})
	response := h.connect().getMetadata(12, "events")
	require.Equal(t, []int32{1, 4, 5}, listBrokerIDs(response))
	requireCode(t, kerr.LeaderNotAvailable, response.Topics[0].Partitions[0].ErrorCode)
}

func TestCreatingGroupIsNotServed(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.areReportsHeld = true })
	topic, client := h.createTopic("events", 1), h.connect()
	requireCode(t, kerr.LeaderNotAvailable, client.getMetadata(12, "events").Topics[0].Partitions[0].ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, client.produceBatch("events", recordbatchtest.EncodeValues("value")).ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, client.fetchPartitions(newFetchRequest(topic, 0))[0].ErrorCode)
}

func TestStaleViewIsSynchronizedBeforeRefusal(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.isViewStale = true })
	client := h.connect()
	h.createTopic("first", 1)
	requireCode(t, nil, client.getMetadata(12, "first").Topics[0].ErrorCode)
	h.createTopic("second", 1)
	require.Len(t, client.getMetadata(12).Topics, 2)
	third := h.createTopic("third", 1)
	requireCode(t, nil, client.produceBatch("third", newSizedBatch(1)).ErrorCode)
	h.setMaxBatchBytes(third, 4<<20)
	requireCode(t, nil, client.produceBatch("third", newSizedBatch(2<<20)).ErrorCode)
}

func TestRefusalsAreRetriableWithoutController(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("known", 1)
	h.cluster.updateState(func(state *clusterState) { state.isViewStale, state.controllerErr = true, errcode.ErrUnavailable })
	topic, client := h.createTopic("new", 1), h.connect()

	topics := client.getMetadata(12, "known", "new").Topics
	requireCode(t, nil, topics[0].ErrorCode)
	requireCode(t, kerr.LeaderNotAvailable, topics[1].ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, client.produceBatch("new", newSizedBatch(1)).ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, client.fetchPartitions(newFetchRequest(topic, 0))[0].ErrorCode)
	requireCode(t, nil, client.produceBatch("known", newSizedBatch(1)).ErrorCode)
}

func TestOnlyOneRequestWaitsForSilentController(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.isControllerSilent = true })
	client := h.connect()
	for range 10 {
		requireCode(t, kerr.LeaderNotAvailable, client.getMetadata(12, "absent").Topics[0].ErrorCode)
	}
	h.runOnLoop(func() {}) // no response waits for the probe, which is a task of the core loop
	h.cluster.updateState(func(state *clusterState) {
		require.Equal(t, 2, state.syncCount, "one timeout and one probe")
		state.isControllerSilent = false
		state.heldSyncs[1](state.localView, nil)
	})
	requireCode(t, kerr.UnknownTopicOrPartition, client.getMetadata(12, "absent").Topics[0].ErrorCode)
}

func TestMetadataOmitsATopicThatIsDeletedDuringTheRequest(t *testing.T) {
	h := newHarness(t, Config{})
	getTopics := func(names ...string) []kmsg.MetadataResponseTopic {
		topic := h.createTopic("events", 1)
		h.cluster.updateState(func(state *clusterState) {
			state.leaders[topic.Groups[0]] = replica.Leader{NodeID: 2, Term: 5}
			state.detectFailures = func(_ []identity.NodeID, done func()) {
				h.cluster.updateState(func(state *clusterState) {
					state.deleteTopic(topic.ID)
					state.leaders[topic.Groups[0]] = replica.Leader{}
				})
				done()
			}
		})
		return h.connect().getMetadata(12, names...).Topics
	}
	requireCode(t, kerr.UnknownTopicOrPartition, getTopics("events")[0].ErrorCode)
	require.Empty(t, getTopics())
}

func TestMetadataDeniesNoTopicThatIsRecreatedDuringTheRequest(t *testing.T) {
	for _, test := range []struct {
		names             []string
		isCreationDelayed bool
	}{{[]string{"events"}, false}, {[]string{"events"}, true}, {nil, false}} {
		h := newHarness(t, Config{})
		topic := h.createTopic("events", 1)
		h.cluster.updateState(func(state *clusterState) {
			state.leaders[topic.Groups[0]] = replica.Leader{NodeID: 2, Term: 5}
			state.detectFailures = func(_ []identity.NodeID, done func()) {
				h.cluster.updateState(func(state *clusterState) { state.deleteTopic(topic.ID) })
				h.cluster.updateState(func(state *clusterState) { state.isViewStale = test.isCreationDelayed })
				h.createTopic("events", 1)
				done()
			}
		})
		topics := h.connect().getMetadata(12, test.names...).Topics
		require.Len(t, topics, 1)
		requireCode(t, kerr.LeaderNotAvailable, topics[0].ErrorCode)
	}
}

func TestKafkaGoGetsTheNewLeadersOneResponseBeforeItLosesTheirBroker(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	clients := map[int16]*rawClient{6: h.connect(), kafkaGoMetadataVersion: h.connect()} // 6 is the version of kafkajs
	for version, client := range clients {
		client.callAPI(&kmsg.ApiVersionsRequest{})
		require.Len(t, client.getMetadata(version).Brokers, testNodeCount)
	}
	h.cluster.updateState(func(s *clusterState) { s.setNodeState(testNodeCount, metadata.NodeDraining) })
	require.Len(t, clients[6].getMetadata(6).Brokers, testNodeCount-1)
	for _, expectedCount := range []int{testNodeCount, testNodeCount - 1} {
		require.Len(t, h.connect().getMetadata(kafkaGoMetadataVersion).Brokers, testNodeCount-1, "the response of another connection is cached")
		require.Len(t, clients[kafkaGoMetadataVersion].getMetadata(kafkaGoMetadataVersion).Brokers, expectedCount)
	}
}

func TestLibrdkafkaKeepsTheBrokersOfItsTopicsFromItsFirstRequest(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	h.cluster.updateState(func(s *clusterState) {
		s.setNodeState(3, metadata.NodeDraining)
		s.setNodeState(testNodeCount, metadata.NodeDraining)
	})
	require.Len(t, h.connectAs("librdkafka").getMetadata(12, "events").Brokers, testNodeCount-1, "only node 3 has a replica")
	require.Len(t, h.connectAs("librdkafka").getMetadata(12).Brokers, testNodeCount-2)
	require.Len(t, h.connectAs("apache-kafka-java").getMetadata(12, "events").Brokers, testNodeCount-2)
}
