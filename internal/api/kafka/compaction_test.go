package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func (c *rawClient) changeEvents(changes ...settingChange) kmsg.IncrementalAlterConfigsResponseResource {
	return c.alterIncrementally(newIncrementalRequest(eventsResource, changes...))
}

func TestCompactionSettingsAreDescribedAsSetAndNeedTheirClusterVersion(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	topic, client := h.createTopic("events", 1), h.connect()
	changes := []settingChange{
		{"cleanup.policy", new("delete,compact"), operationSet},
		{"delete.retention.ms", new("0"), operationSet},
		{"max.compaction.lag.ms", new("7000"), operationSet},
		{"min.cleanable.dirty.ratio", new("0.01"), operationSet},
		{"min.compaction.lag.ms", new("5000"), operationSet},
		{"segment.bytes", new("52428800"), operationSet},
	}
	for _, change := range changes {
		refused := client.changeEvents(change)
		requireCode(t, kerr.InvalidConfig, refused.ErrorCode, change.name)
		require.Contains(t, *refused.ErrorMessage, "upgrade finalize")
		created := client.createTopics(7, 0, newCreation("other", 1, 3, change.name, *change.value))[0]
		requireCode(t, kerr.InvalidConfig, created.ErrorCode, change.name)
		requireCode(t, nil, client.changeEvents(settingChange{change.name, nil, operationDelete}).ErrorCode, change.name)
	}
	h.activateVersion(version.V4)
	for _, change := range changes {
		requireCode(t, nil, client.changeEvents(change).ErrorCode, change.name)
		described := client.describeConfig(4, eventsResource, change.name).Configs[0]
		require.Equal(t, *change.value, *described.Value)
		require.Equal(t, kmsg.ConfigSourceDynamicTopicConfig, described.Source)
	}
	for _, invalid := range []settingChange{
		{"cleanup.policy", new(""), operationSet},
		{"max.compaction.lag.ms", new("4999"), operationSet},
		{"min.cleanable.dirty.ratio", new("NaN"), operationSet},
		{"segment.bytes", new("1023"), operationSet},
	} {
		requireCode(t, kerr.InvalidConfig, client.changeEvents(invalid).ErrorCode, invalid.name)
	}
	reset := &kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "events"}}}
	requireCode(t, nil, client.callAPI(reset).(*kmsg.AlterConfigsResponse).Resources[0].ErrorCode)
	require.Equal(t, topic.Settings, h.getEventsSettings())
}

func TestCleanupPolicyIsAListAndDecidesAboutKeysAndTrims(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V4)
	h.createTopic("events", 1)
	client := h.connect()
	produceKey := func(key []byte) int16 {
		request := newProduceRequest("events", recordbatchtest.Batch{Records: []recordbatchtest.Record{{Key: []byte("key")}, {Key: key}}}.Encode())
		client.sendRequest(request)
		return client.receiveProduceResults(request)[0].ErrorCode
	}
	trim := &kmsg.DeleteRecordsRequest{TimeoutMillis: 10_000, Topics: []kmsg.DeleteRecordsRequestTopic{
		{Topic: "events", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: 1}}},
	}}
	for _, step := range []struct {
		change              settingChange
		expected            string
		nullKeyErr, trimErr error
	}{
		{settingChange{"cleanup.policy", new("compact"), operationAppend}, "delete,compact", kerr.InvalidRecord, nil},
		{settingChange{"cleanup.policy", new(" Delete"), operationSubtract}, "compact", kerr.InvalidRecord, kerr.PolicyViolation},
		{settingChange{"cleanup.policy", new("compact, delete"), operationAppend}, "compact,delete", kerr.InvalidRecord, nil},
		{settingChange{"cleanup.policy", nil, operationDelete}, "delete", nil, nil},
	} {
		requireCode(t, nil, client.changeEvents(step.change).ErrorCode)
		require.Equal(t, "cleanup.policy="+step.expected, formatEntries(client.describeConfig(4, eventsResource, "cleanup.policy").Configs))
		requireCode(t, nil, produceKey([]byte{}), step.expected)
		requireCode(t, step.nullKeyErr, produceKey(nil), step.expected)
		requireCode(t, step.trimErr, client.callAPI(trim).(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0].ErrorCode, step.expected)
	}
}

func TestRefusalNamesTheRecordsWithoutAKey(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V4)
	client := h.connect()
	client.callAPI(&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{newCreation("events", 1, 1, "cleanup.policy", "compact")}})
	request := newProduceRequest("events", recordbatchtest.Batch{Records: []recordbatchtest.Record{{Key: []byte("a")}, {}, {Key: []byte{}}, {}}}.Encode())
	request.Version = 8
	result := client.callAPI(request).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
	requireCode(t, kerr.InvalidRecord, result.ErrorCode)
	require.Equal(t, []kmsg.ProduceResponseTopicPartitionErrorRecord{{RelativeOffset: 1}, {RelativeOffset: 3}}, result.ErrorRecords)
}
