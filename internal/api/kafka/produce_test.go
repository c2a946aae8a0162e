package kafka

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestProduceAppendsInEveryVersionWithRecordBatches(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	var expected []string
	for _, version := range listVersions(kmsg.Produce) {
		value := strconv.Itoa(int(version))
		request := newProduceRequest("events", recordbatchtest.EncodeValues("other"), recordbatchtest.EncodeValues(value))
		request.Version, request.Acks = version, 1
		client.sendRequest(request)
		result := client.receiveProduceResults(request)[1]
		if version < minRecordBatchVersion {
			requireCode(t, kerr.UnsupportedVersion, result.ErrorCode)
			continue
		}
		requireCode(t, nil, result.ErrorCode)
		require.EqualValues(t, len(expected), result.BaseOffset)
		expected = append(expected, value)
	}
	require.Equal(t, expected, decodeValues(t, client.fetchPartitions(newFetchRequest(topic, 0, 0))[1].RecordBatches))
}

func TestProduceRefusesInvalidInput(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	client, valid := h.connect(), recordbatchtest.EncodeValues("value")
	modifyRequest := func(modify func(*kmsg.ProduceRequest)) *kmsg.ProduceRequest {
		request := newProduceRequest("events", valid)
		modify(request)
		return request
	}
	modifyBatch := func(modify func(*kmsg.RecordBatch)) *kmsg.ProduceRequest {
		return newProduceRequest("events", recordbatchtest.Modify(valid, modify))
	}
	corrupt := slices.Clone(valid)
	corrupt[len(corrupt)-2]++
	duplicate := newProduceRequest("events", valid, valid)
	duplicate.Topics[0].Partitions[1].Partition = 0

	for _, test := range []struct {
		name     string
		request  *kmsg.ProduceRequest
		expected error
	}{
		{"checksum", newProduceRequest("events", corrupt), kerr.CorruptMessage},
		{"null records", newProduceRequest("events", nil), kerr.CorruptMessage},
		{"two batches", newProduceRequest("events", slices.Concat(valid, valid)), kerr.InvalidRecord},
		{"size", newProduceRequest("events", newSizedBatch(1<<20)), kerr.MessageTooLarge},
		{"magic", modifyBatch(func(b *kmsg.RecordBatch) { b.Magic = 1 }), kerr.UnsupportedForMessageFormat},
		{"codec", modifyBatch(func(b *kmsg.RecordBatch) { b.Attributes = 7 }), kerr.UnsupportedCompressionType},
		{"record count", modifyBatch(func(b *kmsg.RecordBatch) { b.NumRecords = 2 }), kerr.InvalidRecord},
		{"unknown topic", newProduceRequest("absent", valid), kerr.UnknownTopicOrPartition},
		{"internal topic", newProduceRequest("__controller", valid), kerr.UnknownTopicOrPartition},
		{"partition -1", modifyRequest(func(r *kmsg.ProduceRequest) { r.Topics[0].Partitions[0].Partition = -1 }), kerr.UnknownTopicOrPartition},
		{"partition 1", modifyRequest(func(r *kmsg.ProduceRequest) { r.Topics[0].Partitions[0].Partition = 1 }), kerr.UnknownTopicOrPartition},
		{"duplicate partition", duplicate, kerr.InvalidRequest},
		{"acks", modifyRequest(func(r *kmsg.ProduceRequest) { r.Acks = 2 }), kerr.InvalidRequiredAcks},
		{"transaction", modifyRequest(func(r *kmsg.ProduceRequest) { r.TransactionID = new("id") }), kerr.TransactionalIDAuthorizationFailed},
	} {
		client.sendRequest(test.request)
		for _, result := range client.receiveProduceResults(test.request) {
			requireCode(t, test.expected, result.ErrorCode, test.name)
		}
	}
	require.Zero(t, client.produceBatch("events", valid).BaseOffset)
}

func TestProduceReportsSequenceAndEpochErrors(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	client := h.connect()
	producerID := client.callAPI(kmsg.NewPtrInitProducerIDRequest()).(*kmsg.InitProducerIDResponse).ProducerID
	produceSequence := func(epoch int16, sequence int32) kmsg.ProduceResponseTopicPartition {
		producer := &recordbatchtest.Producer{ID: producerID, Epoch: epoch, Sequence: sequence}
		return client.produceBatch("events", recordbatchtest.Batch{Records: recordbatchtest.NewRecords("value"), Producer: producer}.Encode())
	}
	require.EqualValues(t, 0, produceSequence(1, 0).BaseOffset)
	require.EqualValues(t, 1, produceSequence(1, 1).BaseOffset)
	require.EqualValues(t, 0, produceSequence(1, 0).BaseOffset, "offset of a duplicate")
	requireCode(t, kerr.OutOfOrderSequenceNumber, produceSequence(1, 5).ErrorCode)
	requireCode(t, kerr.InvalidProducerEpoch, produceSequence(0, 2).ErrorCode)
}

func TestProduceDistinguishesRefusalFromUnknownOutcome(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client, batch := h.createTopic("events", 5), h.connect(), recordbatchtest.EncodeValues("value")
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.transferLeadership(replica.Leader{NodeID: 2, Term: 7}) })
	h.updateGroup(topic.Groups[1], func(group *fakeGroup) { group.err, group.leader = errcode.ErrUnavailable, replica.Leader{} })
	h.cluster.updateState(func(state *clusterState) { state.leaders[topic.Groups[1]] = replica.Leader{NodeID: 3, Term: 9} })
	h.updateGroup(topic.Groups[2], func(group *fakeGroup) { group.err = errcode.ErrUnknownOutcome })
	h.updateGroup(topic.Groups[3], func(group *fakeGroup) { group.applyPolicy(partition.Policy{IsDeleting: true}, time.Now()) })

	response := client.callAPI(newProduceRequest("events", batch, batch, batch, batch, batch)).(*kmsg.ProduceResponse)
	results := response.Topics[0].Partitions
	for index, expected := range []error{kerr.NotLeaderForPartition, kerr.NotLeaderForPartition, kerr.RequestTimedOut, kerr.NotLeaderForPartition, nil} {
		requireCode(t, expected, results[index].ErrorCode, "partition %d", index)
	}
	require.Equal(t, kmsg.ProduceResponseTopicPartitionCurrentLeader{LeaderID: 2, LeaderEpoch: 7}, results[0].CurrentLeader)
	require.Equal(t, kmsg.ProduceResponseTopicPartitionCurrentLeader{LeaderID: 3, LeaderEpoch: 9}, results[1].CurrentLeader)
	require.EqualValues(t, 2, response.Brokers[0].NodeID)
	require.Equal(t, h.cluster.GetAddresses(2).Kafka, response.Brokers[0].Host+":"+strconv.Itoa(int(response.Brokers[0].Port)))
}

func TestPipelinedRequestsAreProposedAtOnceAndAnsweredInOrder(t *testing.T) {
	const requestCount = maxPipelinedRequestCount + 20
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	var expected []string
	for index := range requestCount {
		expected = append(expected, strconv.Itoa(index))
		client.sendRequest(newProduceRequest("events", recordbatchtest.EncodeValues(expected[index])))
	}
	fetchRequest := newFetchRequest(topic, 0)
	client.sendRequest(fetchRequest)

	h.waitUntil("the pipeline is full", func() bool { return len(h.replicas.heldResults) == maxPipelinedRequestCount })
	h.runOnLoop(h.replicas.releaseResults)
	for index := range requestCount {
		require.EqualValues(t, index, client.receiveProduceResults(newProduceRequest("events"))[0].BaseOffset)
	}
	require.Equal(t, expected, decodeValues(t, client.receiveFetchResults(fetchRequest)[0].RecordBatches))
}

func TestBatchBehindRefusedBatchIsRefused(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("slow", 1)
	h.createTopic("events", 1)
	client, batch := h.connect(), recordbatchtest.EncodeValues("value")
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	client.sendRequest(newProduceRequest("slow", batch)) // keeps the refusal unanswered
	h.waitUntil("the first request is proposed", func() bool { return len(h.replicas.heldResults) == 1 })

	request := newProduceRequest("events", batch)
	topic, _ := h.cluster.GetView().GetTopic("events")
	h.runOnLoop(func() { h.replicas.getGroup(topic.Groups[0]).err = replica.ErrDiskFull })
	client.sendRequest(request)
	h.waitUntil("the second request is refused", func() bool { return len(h.replicas.heldResults) == 2 })
	h.runOnLoop(func() { h.replicas.getGroup(topic.Groups[0]).err = nil })
	client.sendRequest(request)
	h.waitUntil("the third request is proposed", func() bool { return len(h.replicas.heldResults) == 3 })
	h.runOnLoop(h.replicas.releaseResults)

	requireCode(t, nil, client.receiveProduceResults(request)[0].ErrorCode)
	requireCode(t, kerr.NotEnoughReplicas, client.receiveProduceResults(request)[0].ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, client.receiveProduceResults(request)[0].ErrorCode)
	require.Zero(t, client.produceBatch("events", batch).BaseOffset, "offset of the retry")
}

func TestBatchBehindOneThatTheViewRefusedIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		isCreatedFirst bool
		controllerErr  error
		expected       error
	}{
		"the group is being created": {true, nil, kerr.NotLeaderForPartition},
		"the view may be stale":      {false, errcode.ErrUnavailable, kerr.NotLeaderForPartition},
		"the topic does not exist":   {false, nil, kerr.UnknownTopicOrPartition},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.createTopic("slow", 1)
			h.cluster.updateState(func(state *clusterState) { state.areReportsHeld, state.controllerErr = true, test.controllerErr })
			if test.isCreatedFirst {
				h.createTopic("events", 1)
			}
			client, batch := h.connect(), recordbatchtest.EncodeValues("value")
			slowRequest, request := newProduceRequest("slow", batch), newProduceRequest("events", batch)
			h.runOnLoop(func() { h.replicas.areResultsHeld = true })
			client.sendRequest(slowRequest) // keeps the refusal unanswered
			client.sendRequest(request)
			client.sendRequest(slowRequest)
			h.waitUntil("the second request is refused", func() bool { return len(h.replicas.heldResults) == 2 })

			if !test.isCreatedFirst {
				h.createTopic("events", 1)
			}
			h.cluster.updateState(func(state *clusterState) {
				state.areReportsHeld = false
				state.commitReports()
			})
			client.sendRequest(request)
			h.waitUntil("the fourth request is proposed", func() bool { return len(h.replicas.heldResults) == 3 })
			h.runOnLoop(h.replicas.releaseResults)
			for index, expected := range []error{nil, test.expected, nil, kerr.NotLeaderForPartition} {
				requireCode(t, expected, client.receiveProduceResults(request)[0].ErrorCode, "response %d", index)
			}
			require.Zero(t, client.produceBatch("events", batch).BaseOffset, "offset of the retry")
		})
	}
}

func TestProduceWithoutAcksDisconnectsOnlyOnError(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	request := newProduceRequest("events", recordbatchtest.EncodeValues("value"))
	request.Acks = 0
	client.sendRequest(request)
	require.EqualValues(t, 1, client.fetchPartitions(newFetchRequest(topic, 0))[0].HighWatermark)

	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = errcode.ErrNotLeader })
	client.sendRequest(request)
	client.requireClosed()
}

func TestInitProducerIDIssuesDistinctIDs(t *testing.T) {
	client := newHarness(t, Config{}).connect()
	var issued []int64
	for _, version := range listVersions(kmsg.InitProducerID) {
		request := &kmsg.InitProducerIDRequest{Version: version}
		response := client.callAPI(request).(*kmsg.InitProducerIDResponse)
		requireCode(t, nil, response.ErrorCode)
		require.Positive(t, response.ProducerID)
		require.NotContains(t, issued, response.ProducerID)
		issued = append(issued, response.ProducerID)
	}
}
