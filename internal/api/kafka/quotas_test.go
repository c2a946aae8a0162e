package kafka

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

type (
	quotaPart      = kmsg.AlterClientQuotasRequestEntryEntity
	quotaComponent = kmsg.DescribeClientQuotasRequestComponent
)

func newQuotaEntry(key string, value float64, parts ...quotaPart) kmsg.AlterClientQuotasRequestEntry {
	return kmsg.AlterClientQuotasRequestEntry{Entity: parts, Ops: []kmsg.AlterClientQuotasRequestEntryOp{{Key: key, Value: value}}}
}

func (c *rawClient) alterQuotas(entries ...kmsg.AlterClientQuotasRequestEntry) []kmsg.AlterClientQuotasResponseEntry {
	return c.callAPI(&kmsg.AlterClientQuotasRequest{Version: 1, Entries: entries}).(*kmsg.AlterClientQuotasResponse).Entries
}

func (h *harness) setQuota(direction quota.Direction, bytesPerSecond int64) {
	rule := quota.Rule{Entity: quota.Entity{User: quota.Selector{Match: quota.MatchDefault}}, Direction: direction, BytesPerSecond: bytesPerSecond}
	h.cluster.updateState(func(s *clusterState) {
		s.mustCommit(metadata.Operation{ChangeQuotas: &metadata.ChangeQuotas{Changes: []quota.Rule{rule}}})
	})
}

func newQuotaHarness(t *testing.T) *harness {
	h := newHarness(t, Config{})
	h.activateVersion(version.V4)
	return h
}

func TestInvalidQuotaEntriesAreRefusedOneByOne(t *testing.T) {
	h, client := newQuotaHarness(t), quotaPart{Type: "client-id", Name: new("importer")}
	entries := []kmsg.AlterClientQuotasRequestEntry{
		newQuotaEntry("producer_byte_rate", math.MaxInt64, client),
		newQuotaEntry("request_percentage", 10, client),
		newQuotaEntry("consumer_byte_rate", 1),
		newQuotaEntry("consumer_byte_rate", 1, client, client),
		newQuotaEntry("consumer_byte_rate", 1, quotaPart{Type: "ip"}),
		newQuotaEntry("consumer_byte_rate", 1, quotaPart{Type: "user", Name: new("absent")}),
		newQuotaEntry("consumer_byte_rate", 1, quotaPart{Type: "client-id", Name: new("")}),
	}
	for _, rate := range []float64{0, -1, 1.5, math.NaN(), math.Inf(1)} {
		entries = append(entries, newQuotaEntry("consumer_byte_rate", rate, client))
	}
	h.connect().callAPI(&kmsg.AlterClientQuotasRequest{Entries: entries, ValidateOnly: true})
	require.Nil(t, h.cluster.GetView().GetQuotas())
	results := h.connect().alterQuotas(entries...)
	requireCode(t, nil, results[0].ErrorCode)
	for index, result := range results[1:] {
		requireCode(t, kerr.InvalidRequest, result.ErrorCode, index+1)
	}
	require.Len(t, h.cluster.GetView().GetQuotas().ListRules(), 1)

	entries[0].Ops[0].Remove = true
	requireCode(t, nil, h.connect().alterQuotas(entries[0])[0].ErrorCode)
	require.Nil(t, h.cluster.GetView().GetQuotas())
	require.Contains(t, *newHarness(t, Config{}).connect().alterQuotas(entries[0])[0].ErrorMessage, "upgrade finalize")
}

func TestQuotaFiltersMatchAsInKafka(t *testing.T) {
	client := newQuotaHarness(t).connect()
	user, named, byDefault := quotaPart{Type: "user"}, quotaPart{Type: "client-id", Name: new("importer")}, quotaPart{Type: "client-id"}
	for index, parts := range [][]quotaPart{{byDefault}, {named}, {user}, {named, user}} {
		client.alterQuotas(newQuotaEntry("producer_byte_rate", float64(index+1), parts...), newQuotaEntry("consumer_byte_rate", 9, parts...))
	}
	exact, anyUser := quotaComponent{EntityType: "client-id", Match: named.Name}, quotaComponent{EntityType: "user", MatchType: kmsg.QuotasMatchTypeAny}
	for _, test := range []struct {
		components []quotaComponent
		isStrict   bool
		expected   []float64
	}{
		{nil, false, []float64{1, 2, 3, 4}},
		{nil, true, nil},
		{[]quotaComponent{exact}, false, []float64{2, 4}},
		{[]quotaComponent{exact}, true, []float64{2}},
		{[]quotaComponent{anyUser}, true, []float64{3}},
		{[]quotaComponent{anyUser, exact}, true, []float64{4}},
		{[]quotaComponent{{EntityType: "client-id", MatchType: kmsg.QuotasMatchTypeDefault}}, false, []float64{1}},
	} {
		response := client.callAPI(&kmsg.DescribeClientQuotasRequest{Components: test.components, Strict: test.isStrict}).(*kmsg.DescribeClientQuotasResponse)
		var actual []float64
		for _, entry := range response.Entries {
			require.Len(t, entry.Values, 2)
			actual = append(actual, entry.Values[0].Value)
		}
		require.Equal(t, test.expected, actual, "%+v", test)
	}
	response := client.callAPI(&kmsg.DescribeClientQuotasRequest{Components: []quotaComponent{exact, exact}}).(*kmsg.DescribeClientQuotasResponse)
	requireCode(t, kerr.InvalidRequest, response.ErrorCode)
}

func TestProducerAboveItsQuotaIsToldAndHeldUntilTheQuotaChanges(t *testing.T) {
	h := newQuotaHarness(t)
	h.createTopic("events", 1)
	h.setQuota(quota.Produce, 1000)
	client, request := h.connect(), newProduceRequest("events", newSizedBatch(100_000))
	response := client.callAPI(request).(*kmsg.ProduceResponse)
	requireCode(t, nil, response.Topics[0].Partitions[0].ErrorCode)
	require.InDelta(t, 90_000, response.ThrottleMillis, 10_000)
	for throttle, duration := range h.server.config.Traces.TakeTraffic().Throttles {
		require.Equal(t, stage.CauseQuota, throttle.Cause)
		require.Greater(t, duration, 99*time.Second)
	}

	// The full receive buffer must not make the change behind it look abandoned.
	creation := &kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{newCreation("created", 1, 1)}}
	client.sendRequest(request)
	client.sendRequest(creation)
	time.Sleep(maxUnobservedTime + 2*monitorInterval)
	require.EqualValues(t, 1, h.server.GetStats().RequestCounts["Produce"])
	require.Zero(t, h.server.GetStats().RequestMemoryBytes)
	h.setQuota(quota.Produce, 0)
	require.EqualValues(t, 1, client.receiveProduceResults(request)[0].BaseOffset)
	requireCode(t, nil, client.receiveResponse(creation).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode)
}

func TestNewConnectionToAnOverloadedNodeStartsWithSmallResponses(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	h.appendBatches(topic.Groups[0], newSizedBatch(10_000), 50)
	countRecords := func(client *rawClient) int {
		return len(decodeValues(t, client.fetchPartitions(newFetchRequest(topic, 0))[0].RecordBatches))
	}
	require.Equal(t, 50, countRecords(h.connect()))

	// The samples are in the future, so no request of this test ends their interval.
	flow, now := h.server.shares.NewFlow("", quota.Produce), time.Now().Add(time.Hour)
	flow.RecordRequest("bulk", 1, time.Millisecond, now)
	flow.RecordRequest("bulk", 1<<30, time.Minute, now.Add(time.Second))
	client := h.connect()
	for _, expectedCount := range []int{6, 13, 26, 50} {
		require.Equal(t, expectedCount, countRecords(client))
	}
}

func TestConsumerAboveItsQuotaGetsNoRecordsOnAnyConnection(t *testing.T) {
	h := newQuotaHarness(t)
	topic := h.createTopic("events", 1)
	h.appendBatches(topic.Groups[0], newSizedBatch(100_000), 3)
	h.setQuota(quota.Fetch, 1000)
	fetchRecords := func() (recordCount int, throttleMillis int32) {
		request := newFetchRequest(topic, 0)
		request.MaxWaitMillis = 10
		response := h.connect().callAPI(request).(*kmsg.FetchResponse)
		result := response.Topics[0].Partitions[0]
		require.EqualValues(t, 3, result.HighWatermark)
		return len(decodeValues(t, result.RecordBatches)), response.ThrottleMillis
	}
	for _, expectedCount := range []int{1, 0} {
		recordCount, throttleMillis := fetchRecords()
		require.Equal(t, expectedCount, recordCount)
		require.InDelta(t, 90_000, throttleMillis, 10_000)
	}
	h.setQuota(quota.Fetch, 0)
	recordCount, throttleMillis := fetchRecords()
	require.Equal(t, 3, recordCount)
	require.Zero(t, throttleMillis)
}
