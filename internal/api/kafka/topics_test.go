package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

// newCreation takes settings as alternating names and values.
func newCreation(name string, partitionCount int32, replicaCount int16, settings ...string) kmsg.CreateTopicsRequestTopic {
	topic := kmsg.CreateTopicsRequestTopic{Topic: name, NumPartitions: partitionCount, ReplicationFactor: replicaCount}
	for ; len(settings) > 0; settings = settings[2:] {
		topic.Configs = append(topic.Configs, kmsg.CreateTopicsRequestTopicConfig{Name: settings[0], Value: &settings[1]})
	}
	return topic
}

func (c *rawClient) createTopics(version int16, timeoutMillis int32, topics ...kmsg.CreateTopicsRequestTopic) []kmsg.CreateTopicsResponseTopic {
	request := &kmsg.CreateTopicsRequest{Version: version, TimeoutMillis: timeoutMillis, Topics: topics}
	return c.callAPI(request).(*kmsg.CreateTopicsResponse).Topics
}

func (c *rawClient) deleteTopic(version int16, timeoutMillis int32, name string) (errorCode int16) {
	request := &kmsg.DeleteTopicsRequest{
		Version: version, TimeoutMillis: timeoutMillis, TopicNames: []string{name}, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: &name}},
	}
	return c.callAPI(request).(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode
}

func TestCreateTopicsAppliesSettingsInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	client := h.connect()
	expected := metadata.TopicSettings{ReplicaCount: 3, RetentionTime: time.Minute, MaxBatchBytes: 2_000_000, MinQuorumSize: 2, SegmentMillis: 604800000}
	for _, version := range listVersions(kmsg.CreateTopics) {
		name := fmt.Sprint("topic-", version)
		creation := newCreation(name, -1, -1,
			"retention.ms", " 60000 ", "retention.bytes", "-1", "max.message.bytes", "2000000", "cleanup.policy", "Delete",
			"min.insync.replicas", "2", "segment.bytes", "1073741824", "segment.ms", "604800000")
		requireCode(t, nil, client.createTopics(version, 0, creation)[0].ErrorCode)
		topic, _ := h.cluster.GetView().GetTopic(name)
		require.Equal(t, expected, topic.Settings)
		requireCode(t, nil, client.produceBatch(name, newSizedBatch(1)).ErrorCode)
	}
}

func TestRetentionLimitsKeepTheirKafkaMeaning(t *testing.T) {
	for value, expected := range map[string]time.Duration{"-1": 0, "0": time.Millisecond, "9223372036854775807": 0} {
		var alteration metadata.AlterTopic
		require.NoError(t, storeRetentionTime(&alteration, value))
		require.Equal(t, expected, *alteration.RetentionTime, value)
	}
}

func TestCreateTopicsExplainsRefusals(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	h.createTopic("events", 1)
	client, initialView := h.connect(), h.cluster.GetView()
	assigned := newCreation("new", -1, -1)
	assigned.ReplicaAssignment = []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Replicas: []int32{1}}}
	for _, test := range []struct {
		topic           kmsg.CreateTopicsRequestTopic
		expected        error
		expectedMessage string
	}{
		{newCreation("events", 1, 1), kerr.TopicAlreadyExists, "events"},
		{newCreation("a/b", 1, 1), kerr.InvalidTopicException, "a/b"},
		{newCreation("new", 0, 1), kerr.InvalidPartitions, "partition"},
		{newCreation("new", 1<<30, 1), kerr.InvalidPartitions, "partition"},
		{newCreation("new", 1, 0), kerr.InvalidReplicationFactor, "replication factor is 0"},
		{newCreation("new", 1, 99), kerr.InvalidReplicationFactor, "99"},
		{assigned, kerr.InvalidReplicaAssignment, "needs cluster version 4"},
		{newCreation("new", 1, 1, "cleanup.policy", "delete,compact"), kerr.InvalidConfig, "a compacted topic needs cluster version"},
		{newCreation("new", 1, 1, "segment.jitter.ms", "-1"), kerr.InvalidConfig, "segment.jitter.ms"},
		{newCreation("new", 1, 1, "segment.ms", "1", "retention.ms", "4000"), kerr.InvalidConfig, "segment.ms of 1"},
		{newCreation("new", 1, -1, "min.insync.replicas", "3"), kerr.InvalidConfig, "from 1 to 2"},
		{newCreation("new", 1, 1, "compression.type", "brotli"), kerr.InvalidConfig, "producer"},
		{newCreation("new", 1, 1, "retention.ms", "1h"), kerr.InvalidConfig, "1h"},
		{newCreation("new", 1, 1, "max.message.bytes", "0"), kerr.InvalidConfig, "from 1 to 16777228"},
		{newCreation("new", 1, 1, "max.message.bytes", "999999999"), kerr.InvalidConfig, "999999999"},
	} {
		result := client.createTopics(7, 0, test.topic)[0]
		requireCode(t, test.expected, result.ErrorCode, test.expectedMessage)
		require.Contains(t, *result.ErrorMessage, test.expectedMessage)
	}
	for _, result := range client.createTopics(7, 0, newCreation("new", 1, 1), newCreation("new", 2, 1)) {
		requireCode(t, kerr.InvalidRequest, result.ErrorCode)
	}
	require.Same(t, initialView, h.cluster.GetView())
}

func TestDeleteTopicsReleasesNameInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.isViewStale = true })
	client := h.connect()
	for _, version := range listVersions(kmsg.DeleteTopics) {
		h.createTopic("events", 1)
		requireCode(t, nil, client.deleteTopic(version, 0, "events"))
		requireCode(t, kerr.UnknownTopicOrPartition, client.deleteTopic(version, 0, "events"))
		requireCode(t, kerr.UnknownTopicOrPartition, client.deleteTopic(version, 0, metadata.ControllerTopicName))
	}
	request := &kmsg.DeleteTopicsRequest{Version: 6, Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: h.createTopic("events", 1).ID}}}
	requireCode(t, nil, client.callAPI(request).(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
	requireCode(t, kerr.UnknownTopicID, client.callAPI(request).(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
}

func TestChangesThatANodeRefusesByItselfRevokeEarlierTickets(t *testing.T) {
	h := newHarness(t, Config{})
	client, growth := h.connect(), kmsg.CreatePartitionsRequestTopic{Topic: "grown", Count: 1}
	h.createTopic("grown", 1)
	requireCode(t, kerr.UnknownTopicOrPartition, client.deleteTopic(6, 0, "absent"))
	requireCode(t, kerr.UnknownTopicOrPartition, client.alterIncrementally(newIncrementalRequest(eventsResource)).ErrorCode)
	for _, validateOnly := range []bool{false, true} {
		requireCode(t, kerr.InvalidPartitions, client.createPartitions(kmsg.CreatePartitionsRequest{ValidateOnly: validateOnly}, growth))
	}
	h.cluster.updateState(func(state *clusterState) { require.Equal(t, []string{"absent", "events", "grown"}, state.barrierNames) })
}

func TestSubmittedTopicChangesNeedNoBarrier(t *testing.T) {
	h := newHarness(t, Config{})
	client := h.connect()
	h.createTopic("events", 1)
	require.Zero(t, client.createPartitions(kmsg.CreatePartitionsRequest{}, kmsg.CreatePartitionsRequestTopic{Topic: "events", Count: 2}))
	require.Zero(t, client.deleteTopic(6, 0, "events"))
	h.cluster.updateState(func(state *clusterState) { assert.Empty(t, state.barrierNames) })
}

func TestRepeatedDeletionRevokesTheTicketsOfItsName(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	h.cluster.updateState(func(state *clusterState) {
		state.mustCommit(metadata.Operation{DeleteTopic: &metadata.DeleteTopic{ID: topic.ID}})
	})
	require.Zero(t, h.connect().deleteTopic(6, 0, "events"))
	h.cluster.updateState(func(state *clusterState) { assert.Equal(t, []string{"events"}, state.barrierNames) })
}

func TestTopicRequestsRetryUnknownOutcomes(t *testing.T) {
	h := newHarness(t, Config{})
	client := h.connect()
	h.cluster.updateState(func(state *clusterState) { state.lostResponseCount = 2 })
	requireCode(t, nil, client.createTopics(7, 0, newCreation("events", 1, 1))[0].ErrorCode)
	h.cluster.updateState(func(state *clusterState) { state.lostResponseCount = 2 })
	requireCode(t, nil, client.deleteTopic(6, 0, "events"))
}

func TestTopicRequestsWaitForPartitionsUntilTheirTimeout(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("old", 1)
	h.cluster.updateState(func(state *clusterState) { state.areReportsHeld = true })
	client := h.connect()
	requireCode(t, kerr.RequestTimedOut, client.createTopics(7, 30, newCreation("first", 1, 1))[0].ErrorCode)
	requireCode(t, kerr.RequestTimedOut, client.deleteTopic(6, 30, "old"))

	request := &kmsg.CreateTopicsRequest{Version: 7, TimeoutMillis: 60_000, Topics: []kmsg.CreateTopicsRequestTopic{newCreation("second", 1, 1)}}
	client.sendRequest(request)
	h.waitUntil("the topic is committed", func() bool {
		_, exists := h.cluster.GetView().GetTopic("second")
		return exists
	})
	h.cluster.updateState(func(state *clusterState) {
		state.areReportsHeld = false
		state.commitReports()
		state.controllerErr = errcode.ErrUnavailable
	})
	requireCode(t, nil, client.receiveResponse(request).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode)

	requireCode(t, kerr.RequestTimedOut, client.createTopics(7, 30, newCreation("third", 1, 1))[0].ErrorCode)
	requireCode(t, kerr.RequestTimedOut, client.deleteTopic(6, 30, "second"))
}

func TestTransientControllerErrorsHaveRetriableCodes(t *testing.T) {
	h := newHarness(t, Config{})
	client := h.connect()
	for _, err := range []error{placement.ErrInsufficientNodes, metadata.ErrTopicDeleting, metadata.ErrStale, metadata.ErrVersionGap, errcode.ErrUnknownOutcome} {
		h.cluster.updateState(func(state *clusterState) { state.controllerErr = err })
		requireCode(t, kerr.RequestTimedOut, client.createTopics(7, 30, newCreation("events", 1, 3))[0].ErrorCode, err)
	}
}
