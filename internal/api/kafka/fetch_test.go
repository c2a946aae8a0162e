package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestFetchAnswersEveryPartitionInEveryVersion(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 5), h.connect()
	large := newSizedBatch(600 << 10)
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("a", "b"), 2)
	h.appendBatches(topic.Groups[1], large, 1)
	h.updateGroup(topic.Groups[4], func(group *fakeGroup) { group.transferLeadership(replica.Leader{NodeID: 2, Term: 7}) })

	for _, version := range listVersions(kmsg.Fetch) {
		request := newFetchRequest(topic, 2, 0, 0, 1, 0, 0)
		request.Version = version
		request.Topics = append(request.Topics, newFetchRequest(metadata.Topic{Name: "absent", ID: identity.Token{9}}, 0).Topics...)
		response := client.callAPI(request).(*kmsg.FetchResponse)
		results := response.Topics[0].Partitions
		for index, expected := range []error{nil, nil, nil, kerr.OffsetOutOfRange, kerr.NotLeaderForPartition, kerr.UnknownTopicOrPartition} {
			requireCode(t, expected, results[index].ErrorCode, "version %d, partition %d", version, index)
		}
		require.Equal(t, []string{"a", "b"}, decodeValues(t, results[0].RecordBatches))
		require.EqualValues(t, 4, results[0].HighWatermark)
		require.EqualValues(t, 4, results[0].LastStableOffset)
		require.Len(t, decodeValues(t, results[1].RecordBatches), 1)
		require.Equal(t, []byte{}, results[2].RecordBatches)

		expected := kerr.UnknownTopicOrPartition
		if version >= wire.MinFetchTopicIDVersion {
			expected = kerr.UnknownTopicID
		}
		requireCode(t, expected, response.Topics[1].Partitions[0].ErrorCode)
	}
}

func TestFetchObeysLimitsButAlwaysReturnsOneBatch(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client, batch := h.createTopic("events", 2), h.connect(), newSizedBatch(10_000)
	h.appendBatches(topic.Groups[0], batch, 50)
	h.appendBatches(topic.Groups[1], batch, 50)
	for _, test := range []struct {
		maxBytes, partitionMaxBytes int32
		expectedBatchCounts         []int
	}{
		{1 << 30, 1 << 30, []int{50, 50}},
		{1 << 30, 35_000, []int{3, 3}},
		{1 << 30, 205_000, []int{20, 20}},
		{55_000, 35_000, []int{3, 2}},
		{1 << 30, 100, []int{1, 0}},
		{100, 1 << 30, []int{1, 0}},
		{-1, -1, []int{1, 0}},
	} {
		request := newFetchRequest(topic, 0, 0)
		request.MaxBytes = test.maxBytes
		for index := range request.Topics[0].Partitions {
			request.Topics[0].Partitions[index].PartitionMaxBytes = test.partitionMaxBytes
		}
		for index, result := range client.fetchPartitions(request) {
			require.Equal(t, test.expectedBatchCounts[index]*len(batch), len(result.RecordBatches), "%+v", test)
		}
	}
}

func TestLargestBatchIsProducedAndFetched(t *testing.T) {
	h := newHarness(t, Config{RequestMemoryBytes: 8 << 20, ResponseMemoryBytes: 3 << 20})
	topic, client := h.createTopic("events", 1), h.connect()
	h.setMaxBatchBytes(topic, metadata.MaxBatchBytesLimit)
	overheadBytes := len(newSizedBatch(8<<20)) - 8<<20
	batch := newSizedBatch(metadata.MaxBatchBytesLimit - overheadBytes)
	requireCode(t, nil, client.produceBatch("events", batch).ErrorCode)
	fetched := client.fetchPartitions(newFetchRequest(topic, 0))[0].RecordBatches
	require.Equal(t, metadata.MaxBatchBytesLimit, len(fetched))
	require.Len(t, decodeValues(t, fetched), 1)
}

func TestResponseLimitDoesNotStarveLaterPartitions(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	for _, groupID := range topic.Groups {
		h.appendBatches(groupID, newSizedBatch(900<<10), 5)
	}
	for range 64 { // each attempt after the first succeeds with probability 1/2
		results := client.fetchPartitions(newFetchRequest(topic, 0, 0))
		require.LessOrEqual(t, len(results[0].RecordBatches)+len(results[1].RecordBatches), maxFetchBytes)
		if len(results[1].RecordBatches) > 0 {
			return
		}
	}
	t.Fatal("partition 1 returned no records")
}

func TestLongPollEndsWhenMinimumBytesArrive(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client, batch := h.createTopic("events", 2), h.connect(), recordbatchtest.EncodeValues("value")
	request := newFetchRequest(topic, 0, 0)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.appendBatches(topic.Groups[1], batch, 1)
	require.Len(t, client.receiveFetchResults(request)[1].RecordBatches, len(batch))

	request.MinBytes = int32(3 * len(batch))
	client.sendRequest(request)
	h.waitForLongPolls(2)
	h.waitUntil("the long poll holds no records", func() bool { return h.server.GetStats().ResponseMemoryBytes == 0 })
	h.appendBatches(topic.Groups[1], batch, 1)
	h.appendBatches(topic.Groups[0], batch, 1)
	results := client.receiveFetchResults(request)
	require.Len(t, results[0].RecordBatches, len(batch))
	require.Len(t, results[1].RecordBatches, 2*len(batch))
}

func TestLongPollReturnsFewerBytesAtItsDeadline(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 1)
	request := newFetchRequest(topic, 0)
	request.MinBytes, request.MaxWaitMillis = 1000, 50
	startTime := time.Now()
	require.Equal(t, []string{"value"}, decodeValues(t, h.connect().fetchPartitions(request)[0].RecordBatches))
	require.GreaterOrEqual(t, time.Since(startTime), 50*time.Millisecond)
}

func TestLongPollIsConfirmedBeforeItsResponse(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	request := newFetchRequest(topic, 0)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = errcode.ErrNotLeader }) // only a confirmation reveals it
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 1)
	requireCode(t, kerr.NotLeaderForPartition, client.receiveFetchResults(request)[0].ErrorCode)
}

func TestLongPollEndsWithHintWhenLeadershipMoves(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	request := newFetchRequest(topic, 0)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.transferLeadership(replica.Leader{NodeID: 3, Term: 4}) })

	response := client.receiveResponse(request).(*kmsg.FetchResponse)
	result := response.Topics[0].Partitions[0]
	requireCode(t, kerr.NotLeaderForPartition, result.ErrorCode)
	require.Equal(t, kmsg.FetchResponseTopicPartitionCurrentLeader{LeaderID: 3, LeaderEpoch: 4}, result.CurrentLeader)
	require.Len(t, response.Brokers, 1)
	require.EqualValues(t, 3, response.Brokers[0].NodeID)
}

func TestLongPollEndsWhenClientDisconnects(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	totalCount := 0
	for _, requestCount := range []int{1, maxPipelinedRequestCount} {
		client := h.connect()
		for range requestCount {
			client.sendRequest(newFetchRequest(topic, 0))
		}
		totalCount += requestCount
		h.waitUntil("the requests have started", func() bool { return h.server.GetStats().RequestCounts["Fetch"] == uint64(totalCount) })
		require.NoError(t, client.socket.Close())
		h.waitUntil("the connection has ended", func() bool { return h.server.GetStats().ConnectionCount == 0 })
	}
}

func TestLongPollsBeyondTheirBudgetReturnAtOnce(t *testing.T) {
	const pollBytes = 4 * wire.ElementBytes // an upper bound for one partition
	h := newHarness(t, Config{RequestMemoryBytes: 4 * pollBytes})
	topic := h.createTopic("events", 1)
	request, waiting := newFetchRequest(topic, 0), h.connect()
	waiting.sendRequest(request)
	h.waitForLongPolls(1)

	other := h.connect()
	require.Empty(t, other.fetchPartitions(request)[0].RecordBatches)
	requireCode(t, nil, other.produceBatch("events", recordbatchtest.EncodeValues("value")).ErrorCode)
	require.NotEmpty(t, waiting.receiveFetchResults(request)[0].RecordBatches)
}

func TestPartitionWithoutQuorumDelaysOthersBriefly(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 2)
	h.appendBatches(topic.Groups[1], recordbatchtest.EncodeValues("value"), 1)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = errcode.ErrUnavailable })

	startTime := time.Now()
	results := h.connect().fetchPartitions(newFetchRequest(topic, 99, 0))
	require.Less(t, time.Since(startTime), slowConfirmTimeout)
	requireCode(t, kerr.NotLeaderForPartition, results[0].ErrorCode, "an unconfirmed leader must not reset the offset")
	require.Equal(t, []string{"value"}, decodeValues(t, results[1].RecordBatches))
}

func TestFetchSucceedsWithSlowQuorum(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 1)
	h.runOnLoop(func() { h.replicas.confirmDelay = confirmTimeout + time.Millisecond })
	require.Equal(t, []string{"value"}, decodeValues(t, h.connect().fetchPartitions(newFetchRequest(topic, 0))[0].RecordBatches))
}

func TestSealedPartitionIsNotRead(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	request := newFetchRequest(topic, 0)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.applyPolicy(partition.Policy{IsDeleting: true}, time.Now()) })
	requireCode(t, kerr.NotLeaderForPartition, client.receiveFetchResults(request)[0].ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, client.fetchPartitions(newFetchRequest(topic, 5))[0].ErrorCode)
}

func TestFailedReadIsRetriableAndAffectsOnlyItsPartition(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 2)
	for _, groupID := range topic.Groups {
		h.appendBatches(groupID, recordbatchtest.EncodeValues("value"), 1)
	}
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.machine.Close() })
	results := h.connect().fetchPartitions(newFetchRequest(topic, 0, 0))
	requireCode(t, kerr.NotLeaderForPartition, results[0].ErrorCode)
	require.Equal(t, []string{"value"}, decodeValues(t, results[1].RecordBatches))
}

func TestFetchServesOlderEpochAndRefusesNewerOne(t *testing.T) {
	h := newHarness(t, Config{})
	request := newFetchRequest(h.createTopic("events", 2), 0, 0)
	request.Topics[0].Partitions[0].CurrentLeaderEpoch = initialTerm - 1
	request.Topics[0].Partitions[1].CurrentLeaderEpoch = initialTerm + 1
	results := h.connect().fetchPartitions(request)
	requireCode(t, nil, results[0].ErrorCode)
	requireCode(t, kerr.UnknownLeaderEpoch, results[1].ErrorCode)
}

func TestIncrementalFetchIsRefused(t *testing.T) {
	response := newHarness(t, Config{}).connect().callAPI(&kmsg.FetchRequest{Version: 11, SessionID: 5, SessionEpoch: 1})
	requireCode(t, kerr.FetchSessionIDNotFound, response.(*kmsg.FetchResponse).ErrorCode)
}

func TestBatchAboveTheResponseLimitIsReturnedAlone(t *testing.T) {
	h := newHarness(t, Config{})
	topic, largeBatch := h.createTopic("events", 2), newSizedBatch(maxFetchBytes)
	h.appendBatches(topic.Groups[0], largeBatch, 1)
	for _, groupID := range topic.Groups {
		h.appendBatches(groupID, newSizedBatch(100), 2)
	}
	results := h.connect().fetchPartitions(newFetchRequest(topic, 0, 0))
	require.Equal(t, []int{len(largeBatch), 0}, []int{len(results[0].RecordBatches), len(results[1].RecordBatches)})
}
