package kafka

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	operationSet      = kmsg.IncrementalAlterConfigOpSet
	operationDelete   = kmsg.IncrementalAlterConfigOpDelete
	operationAppend   = kmsg.IncrementalAlterConfigOpAppend
	operationSubtract = kmsg.IncrementalAlterConfigOpSubtract
)

var eventsResource = configResource{kmsg.ConfigResourceTypeTopic, "events"}

func (h *harness) getEventsSettings() metadata.TopicSettings {
	topic, _ := h.cluster.GetView().GetTopic("events")
	return topic.Settings
}

func (c *rawClient) describeConfig(version int16, resource configResource, names ...string) kmsg.DescribeConfigsResponseResource {
	request := &kmsg.DescribeConfigsRequest{Version: version, Resources: []kmsg.DescribeConfigsRequestResource{
		{ResourceType: resource.kind, ResourceName: resource.name, ConfigNames: names},
	}}
	return c.callAPI(request).(*kmsg.DescribeConfigsResponse).Resources[0]
}

func newIncrementalRequest(resource configResource, changes ...settingChange) *kmsg.IncrementalAlterConfigsRequest {
	requested := kmsg.IncrementalAlterConfigsRequestResource{ResourceType: resource.kind, ResourceName: resource.name}
	for _, change := range changes {
		requested.Configs = append(requested.Configs,
			kmsg.IncrementalAlterConfigsRequestResourceConfig{Name: change.name, Op: change.operation, Value: change.value})
	}
	return &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{requested}}
}

func (c *rawClient) alterIncrementally(request *kmsg.IncrementalAlterConfigsRequest) kmsg.IncrementalAlterConfigsResponseResource {
	return c.callAPI(request).(*kmsg.IncrementalAlterConfigsResponse).Resources[0]
}

func formatEntries(entries []configEntry) string {
	var assignments []string
	for _, entry := range entries {
		assignments = append(assignments, entry.Name+"="+*entry.Value)
	}
	return strings.Join(assignments, " ")
}

func TestDescribeConfigsReturnsCurrentTopicSettingsInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	h.cluster.updateState(func(state *clusterState) { state.isViewStale = true })
	for _, version := range listVersions(kmsg.DescribeConfigs) {
		h.setMaxBatchBytes(topic, 1000+int(version))
		entries := client.describeConfig(version, eventsResource).Configs
		require.Len(t, entries, len(topicSettings))
		changed := slices.DeleteFunc(entries, func(entry configEntry) bool { return entry.IsDefault || entry.Source == kmsg.ConfigSourceDefaultConfig })
		require.Equal(t, fmt.Sprint("max.message.bytes=", 1000+version, " retention.ms=-1"), formatEntries(changed))

		selected := client.describeConfig(version, eventsResource, "retention.ms", "absent", "min.insync.replicas").Configs
		require.Equal(t, "min.insync.replicas=2 retention.ms=-1", formatEntries(selected))
	}
	requireCode(t, kerr.UnknownTopicOrPartition, client.describeConfig(4, configResource{kmsg.ConfigResourceTypeTopic, "absent"}).ErrorCode)

	h.cluster.updateState(func(state *clusterState) { state.controllerErr = errcode.ErrInternal })
	unconfirmed := client.describeConfig(4, eventsResource)
	require.NotZero(t, unconfirmed.ErrorCode)
	require.Empty(t, unconfirmed.Configs)
}

func TestDescribeConfigsReturnsOwnBrokerSettingsWithoutController(t *testing.T) {
	h := newHarness(t, Config{})
	h.cluster.updateState(func(state *clusterState) { state.isControllerSilent = true })
	client := h.connect()
	described := client.describeConfig(4, configResource{kmsg.ConfigResourceTypeBroker, "1"}, "broker.id", "log.dirs", "message.max.bytes")
	require.Equal(t, "broker.id=1 log.dirs=/data message.max.bytes=1048588", formatEntries(described.Configs))
	requireCode(t, nil, client.describeConfig(4, configResource{kmsg.ConfigResourceTypeBroker, ""}).ErrorCode)
	requireCode(t, kerr.InvalidRequest, client.describeConfig(4, configResource{kmsg.ConfigResourceTypeBroker, "2"}).ErrorCode)
	requireCode(t, kerr.InvalidRequest, client.describeConfig(4, configResource{kmsg.ConfigResourceTypeBrokerLogger, "1"}).ErrorCode)
	h.cluster.updateState(func(state *clusterState) { require.Zero(t, state.syncCount) })
}

func TestIncrementalAlterConfigsChangesOnlyNamedSettingsInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	h.setMaxBatchBytes(topic, 1000)
	for _, version := range listVersions(kmsg.IncrementalAlterConfigs) {
		expected := metadata.TopicSettings{ReplicaCount: 3, MaxBatchBytes: 1000}
		request := newIncrementalRequest(eventsResource,
			settingChange{"retention.ms", new("60000"), operationSet}, settingChange{"cleanup.policy", new("compact"), operationSubtract})
		request.Version, request.ValidateOnly = version, true
		requireCode(t, nil, client.alterIncrementally(request).ErrorCode)
		require.Equal(t, expected, h.getEventsSettings())

		request.ValidateOnly = false
		requireCode(t, nil, client.alterIncrementally(request).ErrorCode)
		require.Equal(t, metadata.TopicSettings{ReplicaCount: 3, MaxBatchBytes: 1000, RetentionTime: time.Minute}, h.getEventsSettings())

		request = newIncrementalRequest(eventsResource,
			settingChange{"retention.ms", nil, operationDelete}, settingChange{"cleanup.policy", new("delete"), operationAppend})
		requireCode(t, nil, client.alterIncrementally(request).ErrorCode)
		require.Equal(t, expected, h.getEventsSettings())
	}
}

// MirrorMaker 2 resets every setting that the source topic does not override.
func TestResetOfAnotherServersSettingDoesNotBlockOtherChanges(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	request := newIncrementalRequest(eventsResource,
		settingChange{"segment.jitter.ms", nil, operationDelete}, settingChange{"confluent.tier.enable", nil, operationDelete},
		settingChange{"segment.ms", nil, operationDelete}, settingChange{"retention.ms", new("60000"), operationSet})
	requireCode(t, nil, h.connect().alterIncrementally(request).ErrorCode)
	require.Equal(t, time.Minute, h.getEventsSettings().RetentionTime)
}

func TestAlterConfigsReplacesAllSettingsInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	topic, client := h.createTopic("events", 1), h.connect()
	for _, version := range listVersions(kmsg.AlterConfigs) {
		replaceSettings := func(entries ...configEntry) {
			resource := kmsg.AlterConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "events"}
			for _, entry := range entries {
				resource.Configs = append(resource.Configs, kmsg.AlterConfigsRequestResourceConfig{Name: entry.Name, Value: entry.Value})
			}
			request := &kmsg.AlterConfigsRequest{Version: version, Resources: []kmsg.AlterConfigsRequestResource{resource}}
			requireCode(t, nil, client.callAPI(request).(*kmsg.AlterConfigsResponse).Resources[0].ErrorCode)
		}
		h.setMaxBatchBytes(topic, 1000)
		replaceSettings(configEntry{Name: "retention.bytes", Value: new("5000")}, configEntry{Name: "retention.ms", Value: new("1000")})
		expected := topic.Settings
		expected.RetentionBytes, expected.RetentionTime = 5000, time.Second
		require.Equal(t, expected, h.getEventsSettings())

		// Older clients change one setting by sending back all that they have described.
		replaceSettings(client.describeConfig(0, eventsResource).Configs...)
		expected.MinQuorumSize, expected.SegmentMillis = 2, 250
		require.Equal(t, expected, h.getEventsSettings())
		replaceSettings()
		require.Equal(t, topic.Settings, h.getEventsSettings())
	}
}

func TestSettingIsRefusedBeforeItsClusterVersion(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	client := h.connect()
	for name, value := range map[string]string{"min.insync.replicas": "2", "segment.ms": "60000", "remote.storage.enable": "true", "local.retention.ms": "5"} {
		altered := client.alterIncrementally(newIncrementalRequest(eventsResource, settingChange{name, &value, operationSet}))
		requireCode(t, kerr.InvalidConfig, altered.ErrorCode, name)
		require.Contains(t, *altered.ErrorMessage, "upgrade finalize")

		creation := newCreation("other", 1, 3)
		creation.Configs = []kmsg.CreateTopicsRequestTopicConfig{{Name: name, Value: &value}}
		requireCode(t, kerr.InvalidConfig, client.createTopics(7, 0, creation)[0].ErrorCode, name)
	}
}

func TestRefusedSettingIsNamedAndNothingChanges(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	h.createTopic("events", 1)
	client, initialView := h.connect(), h.cluster.GetView()
	valid := settingChange{"retention.bytes", new("1000"), operationSet}
	for expectedMessage, change := range map[string]settingChange{
		`the topic setting "remote.copy.lag.ms"`:  {"remote.copy.lag.ms", new("1"), operationSet},
		`the topic setting "retention.hours"`:     {"retention.hours", new("1"), operationSet},
		`the topic setting "retension.ms"`:        {"retension.ms", nil, operationDelete},
		`"retention.bytes" more than once`:        {"Retention.Bytes", new("1"), operationSet},
		`retention.ms: the value is null`:         {"retention.ms", nil, operationSet},
		`retention.ms: operation 2 (APPEND)`:      {"retention.ms", new("1"), operationAppend},
		`retention.ms: operation 9`:               {"retention.ms", new("1"), 9},
		`retention.ms is "-2"`:                    {"retention.ms", new("-2"), operationSet},
		`a compacted topic needs cluster version`: {"cleanup.policy", new("compact"), operationAppend},
		`"delete" cannot be subtracted`:           {"cleanup.policy", new("delete"), operationSubtract},
		`min.insync.replicas is "3"`:              {"min.insync.replicas", new("3"), operationSet},
		`segment.bytes is "1000"`:                 {"segment.bytes", new("1000"), operationSet},
		`message.timestamp.type is "CommitTime"`:  {"message.timestamp.type", new("CommitTime"), operationSet},
	} {
		result := client.alterIncrementally(newIncrementalRequest(eventsResource, valid, change))
		requireCode(t, kerr.InvalidConfig, result.ErrorCode, expectedMessage)
		require.Contains(t, *result.ErrorMessage, expectedMessage)
	}
	for resource, expected := range map[configResource]error{
		{kmsg.ConfigResourceTypeBroker, "1"}:                         kerr.InvalidRequest,
		{kmsg.ConfigResourceTypeTopic, "absent"}:                     kerr.UnknownTopicOrPartition,
		{kmsg.ConfigResourceTypeTopic, metadata.ControllerTopicName}: kerr.UnknownTopicOrPartition,
	} {
		requireCode(t, expected, client.alterIncrementally(newIncrementalRequest(resource, valid)).ErrorCode, resource)
	}
	repeated := newIncrementalRequest(eventsResource, valid)
	repeated.Resources = slices.Repeat(repeated.Resources, 2)
	requireCode(t, kerr.InvalidRequest, client.alterIncrementally(repeated).ErrorCode)
	require.Same(t, initialView, h.cluster.GetView())
}

// MirrorMaker 2 does not copy a default, and Kafka's own is 7 days.
func TestUnlimitedRetentionTimeIsDescribedAsASettingOfTheTopic(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	client := h.connect()
	require.False(t, client.describeConfig(0, eventsResource, "retention.ms").Configs[0].IsDefault)
	require.Equal(t, kmsg.ConfigSourceDynamicTopicConfig, client.describeConfig(4, eventsResource, "retention.ms").Configs[0].Source)
}

func TestMinInSyncReplicasLimitsTheReplicaCountUntilItIsDeleted(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	client, creation := h.connect(), newCreation("events", 1, 3)
	creation.Configs = []kmsg.CreateTopicsRequestTopicConfig{{Name: "min.insync.replicas", Value: new("2")}}
	topicID := client.createTopics(7, 0, creation)[0].TopicID
	lowerReplicaCount := func() (err error) {
		h.cluster.updateState(func(state *clusterState) {
			err = state.alterTopic(metadata.AlterTopic{ID: topicID, ReplicaCount: new(1)})
		})
		return err
	}
	require.ErrorIs(t, lowerReplicaCount(), metadata.ErrInvalidReplicaCount)
	require.Equal(t, kmsg.ConfigSourceDynamicTopicConfig, client.describeConfig(4, eventsResource, "min.insync.replicas").Configs[0].Source)

	deletion := newIncrementalRequest(eventsResource, settingChange{"min.insync.replicas", nil, operationDelete})
	requireCode(t, nil, client.alterIncrementally(deletion).ErrorCode)
	require.NoError(t, lowerReplicaCount())
}

func TestSegmentTimeOutlastsALongerRetentionTime(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	h.createTopic("events", 1)
	client := h.connect()
	for _, change := range []settingChange{{"segment.ms", new("1000"), operationSet}, {"retention.ms", new("8000"), operationSet}} {
		requireCode(t, nil, client.alterIncrementally(newIncrementalRequest(eventsResource, change)).ErrorCode)
	}
	described := formatEntries(client.describeConfig(4, eventsResource, "segment.ms").Configs)
	require.Equal(t, "segment.ms=1000", described)
	unbounded := settingChange{"retention.ms", new("2000000"), operationSet}
	requireCode(t, kerr.InvalidConfig, client.alterIncrementally(newIncrementalRequest(eventsResource, unbounded)).ErrorCode)
}

func TestAppendCommandGetsTheBatchLimitWithoutAController(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	change := settingChange{"max.message.bytes", new("16000"), operationSet}
	requireCode(t, nil, h.connect().alterIncrementally(newIncrementalRequest(eventsResource, change)).ErrorCode)
	h.cluster.updateState((*clusterState).loseController)
	described := h.connectAs(clientprofile.AppendSoftware).describeConfig(4, eventsResource, change.name)
	require.Equal(t, "max.message.bytes=16000", formatEntries(described.Configs))
}

func TestMinInSyncReplicasIsRefusedUntilTheReplicasHaveGrown(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	client := h.connect()
	topicID := client.createTopics(7, 0, newCreation("events", 1, 1))[0].TopicID
	alterReplicaCount := func(count int) {
		h.cluster.updateState(func(state *clusterState) {
			require.NoError(t, state.alterTopic(metadata.AlterTopic{ID: topicID, ReplicaCount: &count}))
		})
	}
	topic, _ := h.cluster.GetView().GetTopicByID(topicID)
	change := newIncrementalRequest(eventsResource, settingChange{"min.insync.replicas", new("2"), operationSet})
	openMove := func(move metadata.OpenMove) {
		move.GroupID, move.Reason = topic.Groups[0], metadata.ReasonResize
		h.cluster.updateState(func(state *clusterState) { state.mustCommit(metadata.Operation{OpenMove: &move}) })
	}
	closeMove := func(outcome raft.MoveOutcome) {
		h.cluster.updateState(func(state *clusterState) {
			group, _ := state.committedView.GetGroup(topic.Groups[0])
			report := metadata.ReportGroup{GroupID: group.ID, MoveVersion: group.Move.Version, MoveOutcome: outcome}
			state.mustCommit(metadata.Operation{ReportGroup: &report})
		})
	}
	alterReplicaCount(3)
	requireCode(t, kerr.InvalidConfig, client.alterIncrementally(change).ErrorCode)
	openMove(metadata.OpenMove{Add: 2})
	requireCode(t, kerr.InvalidConfig, client.alterIncrementally(change).ErrorCode)
	closeMove(raft.MoveCompleted)

	alterReplicaCount(1)
	openMove(metadata.OpenMove{Remove: 2})
	alterReplicaCount(3)
	requireCode(t, kerr.InvalidConfig, client.alterIncrementally(change).ErrorCode)
	closeMove(raft.MoveCompleted)
	openMove(metadata.OpenMove{Add: 2})
	closeMove(raft.MoveCompleted)
	requireCode(t, nil, client.alterIncrementally(change).ErrorCode)
}

func TestMinInSyncReplicasRefusesAcksAllAfterARecoveryWithFewerReplicas(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	topic, client := h.createTopic("events", 1), h.connect()
	change := newIncrementalRequest(eventsResource, settingChange{"min.insync.replicas", new("2"), operationSet})
	requireCode(t, nil, client.alterIncrementally(change).ErrorCode)
	produceWithAcks := func(acks int16) int16 {
		request := newProduceRequest("events", newSizedBatch(1))
		request.Acks = acks
		client.sendRequest(request)
		return client.receiveProduceResults(request)[0].ErrorCode
	}
	requireCode(t, nil, produceWithAcks(-1))
	h.cluster.updateState(func(state *clusterState) {
		state.mustCommit(metadata.Operation{Recover: &metadata.Recover{
			LostNodeIDs: []identity.NodeID{2, 3}, Groups: []metadata.GroupRestart{{GroupID: topic.Groups[0], NodeIDs: []identity.NodeID{1}}},
		}})
	})
	requireCode(t, kerr.NotEnoughReplicas, produceWithAcks(-1))
	requireCode(t, nil, produceWithAcks(1))

	change = newIncrementalRequest(eventsResource, settingChange{"min.insync.replicas", new("1"), operationSet})
	requireCode(t, nil, client.alterIncrementally(change).ErrorCode)
	requireCode(t, nil, produceWithAcks(-1))
}

func TestDefaultMinInSyncReplicasIsTheQuorumInEffect(t *testing.T) {
	h := newHarness(t, Config{})
	client := h.connect()
	topicID := client.createTopics(7, 0, newCreation("events", 1, 1))[0].TopicID
	h.cluster.updateState(func(state *clusterState) {
		require.NoError(t, state.alterTopic(metadata.AlterTopic{ID: topicID, ReplicaCount: new(3)}))
	})
	require.Equal(t, "min.insync.replicas=1", formatEntries(client.describeConfig(4, eventsResource, "min.insync.replicas").Configs))
}

func TestSegmentTimeOfZeroIsTheLowestLimit(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	h.createTopic("events", 1)
	client := h.connect()
	zero, retention := settingChange{"segment.ms", new("0"), operationSet}, settingChange{"retention.ms", new("8000"), operationSet}
	requireCode(t, kerr.InvalidConfig, client.alterIncrementally(newIncrementalRequest(eventsResource, zero, retention)).ErrorCode)
	requireCode(t, nil, client.alterIncrementally(newIncrementalRequest(eventsResource, zero)).ErrorCode)
	require.Equal(t, "segment.ms=1", formatEntries(client.describeConfig(4, eventsResource, "segment.ms").Configs))
}
