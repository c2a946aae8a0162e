package kafka

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// moveLeader makes node 2 the leader of a group.
func (h *harness) moveLeader(groupID identity.GroupID) {
	h.updateGroup(groupID, func(group *fakeGroup) {
		group.isLedRemotely = true
		group.transferLeadership(replica.Leader{NodeID: 2, Term: initialTerm + 1})
	})
}

func TestProduceIsForwardedBelowVersion9AndWithoutAcknowledgements(t *testing.T) {
	h := newHarness(t, Config{})
	h.moveLeader(h.createTopic("events", 1).Groups[0])
	request := newProduceRequest("events", recordbatchtest.EncodeValues("value"))
	for version, expected := range map[int16]error{3: nil, 8: nil, 9: kerr.NotLeaderForPartition, 11: kerr.NotLeaderForPartition} {
		client := h.connect()
		request.Version = version
		client.sendRequest(request)
		requireCode(t, expected, client.receiveProduceResults(request)[0].ErrorCode, "version %d", version)
	}
	client := h.connect()
	request.Version, request.Acks = 11, 0
	client.sendRequest(request)
	require.EqualValues(t, 3, client.listOffset(6, 0, latestTimestamp).Offset)
}

func TestLeaderChangeDuringALongPollInEveryVersion(t *testing.T) {
	for _, version := range listVersions(kmsg.Fetch) {
		h := newHarness(t, Config{})
		topic, client := h.createTopic("events", 2), h.connect()
		request := newFetchRequest(topic, 0, 0)
		request.Version = version
		client.sendRequest(request)
		h.waitForLongPolls(1)
		h.moveLeader(topic.Groups[1])
		if version == 11 {
			h.waitForLongPolls(2)
			h.appendBatches(topic.Groups[1], recordbatchtest.EncodeValues("value"), 1)
		}
		switch moved := client.receiveFetchResults(request)[1]; {
		case version < 11 || version >= 16:
			requireCode(t, kerr.NotLeaderForPartition, moved.ErrorCode)
		case version == 11:
			require.EqualValues(t, 1, moved.HighWatermark)
			require.EqualValues(t, noValue, moved.PreferredReadReplica)
			require.Empty(t, moved.RecordBatches, "the client may have asked the leader too")
			require.Equal(t, []string{"value"}, decodeValues(t, client.fetchPartitions(request)[1].RecordBatches))
		default:
			requireCode(t, nil, moved.ErrorCode)
			require.EqualValues(t, 2, moved.PreferredReadReplica)
		}
	}
}

func TestForwardedFetchReadsABacklogOfAnyBatchSize(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	h.moveLeader(topic.Groups[0])
	const batchCount = 6
	for _, groupID := range topic.Groups {
		for _, valueBytes := range []int{10, 2 * forward.MaxReadBytes, forward.MaxReadBytes / 2} {
			h.appendBatches(groupID, newSizedBatch(valueBytes), batchCount/3)
		}
	}
	for offsets := []int64{0, 0}; min(offsets[0], offsets[1]) < batchCount; {
		request, previousCount := newFetchRequest(topic, offsets...), offsets[0]+offsets[1]
		request.Version = 11
		for index, result := range client.fetchPartitions(request) {
			records, err := recordbatchtest.Decode(result.RecordBatches)
			require.NoError(t, err)
			for _, record := range records {
				require.Equal(t, offsets[index], record.Offset)
				offsets[index]++
			}
		}
		require.Greater(t, offsets[0]+offsets[1], previousCount)
	}
}

func TestLeaderChangeOnAnotherNodeEndsTheLongPollsOfSarama(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	client.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "sarama"})
	request := newFetchRequest(topic, 0)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.runOnLoop(func() { h.server.HandleLeaderChange(topic.Groups[1], 2) })
	requireCode(t, nil, client.receiveFetchResults(request)[0].ErrorCode)
}

func TestRequestOfAnotherAPIEndsALongPoll(t *testing.T) {
	h := newHarness(t, Config{})
	client, request := h.connect(), newFetchRequest(h.createTopic("events", 1), 0)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	client.sendRequest(&kmsg.MetadataRequest{})
	requireCode(t, nil, client.receiveFetchResults(request)[0].ErrorCode)
}

func TestArrivalOfAPartitionEndsOnlyTheLongPollsThatLackIt(t *testing.T) {
	h := newHarness(t, Config{})
	topic, other := h.createTopic("events", 2), h.createTopic("other", 1)
	requests := []*kmsg.FetchRequest{newFetchRequest(topic, 0), newFetchRequest(topic, 0, 0), newFetchRequest(other, 0)}
	var clients []*rawClient
	for _, request := range requests {
		client := h.connect()
		client.sendRequest(request)
		clients = append(clients, client)
	}
	h.waitForLongPolls(len(requests))
	h.runOnLoop(func() { h.server.HandleLeaderChange(topic.Groups[1], localNodeID) })
	require.Empty(t, clients[0].receiveFetchResults(requests[0])[0].RecordBatches)
	for index, groupID := range []identity.GroupID{topic.Groups[0], other.Groups[0]} {
		h.appendBatches(groupID, recordbatchtest.EncodeValues("value"), 1)
		require.NotEmpty(t, clients[1+index].receiveFetchResults(requests[1+index])[0].RecordBatches)
	}
}

func TestOffsetRequestsAreForwarded(t *testing.T) {
	h := newHarness(t, Config{})
	groupID, client := h.createTopic("events", 1).Groups[0], h.connect()
	h.appendBatches(groupID, recordbatchtest.Batch{Records: []recordbatchtest.Record{{TimestampMillis: 100}, {TimestampMillis: 200}}}.Encode(), 1)
	h.moveLeader(groupID)
	for timestamp, expected := range map[int64]int64{earliestTimestamp: 0, latestTimestamp: 2, 150: 1, 201: -1} {
		actual := client.listOffset(6, 0, timestamp)
		requireCode(t, nil, actual.ErrorCode)
		require.Equal(t, expected, actual.Offset)
	}
}

// startMigration calls MigrateClients with a deadline that leaves no time to wait for clients.
func (h *harness) startMigration() {
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		h.server.MigrateClients(expiringContext{ctx})
	}()
	h.t.Cleanup(func() {
		cancel()
		<-finished
	})
	// An earlier dial would add a connection to the server.
	h.waitUntil("the server accepts no connection", func() bool { return h.servedListenerCount.Load() == 0 })
	h.waitUntil("the listener is closed", func() bool {
		socket, err := net.Dial("tcp", h.address)
		return err != nil || socket.Close() != nil
	})
}

// expiringContext reports a deadline of now, but does not end.
type expiringContext struct{ context.Context }

func (expiringContext) Deadline() (time.Time, bool) { return time.Now(), true }

func TestMigrationInterruptsAForwardedLongPollWithAnOrderlyClose(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	h.moveLeader(topic.Groups[0])
	request := newFetchRequest(topic, 0)
	request.Version = 11
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.startMigration()
	_, err := client.input.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestDismissalAnswersAProducerBeforeItCloses(t *testing.T) {
	for acks, expectedErr := range map[int16]error{1: io.EOF, 0: syscall.ECONNRESET} {
		h := newHarness(t, Config{})
		h.createTopic("events", 1)
		h.runOnLoop(func() { h.replicas.areResultsHeld = true })
		client, request := h.connect(), newProduceRequest("events", recordbatchtest.EncodeValues("value"))
		request.Version, request.Acks = 7, acks
		client.sendRequest(request)
		h.waitUntil("the batch is proposed", func() bool { return len(h.replicas.heldResults) == 1 })

		h.loop.PostAfter(2*maxRequestWait, h.replicas.releaseResults)
		producer, ctx := h.getConnection(), newTestContext(t)
		producer.shard.Go(func(waiter *eventloop.Coroutine) { producer.closeIdleProducerConnection(ctx, waiter) })
		if acks != 0 {
			requireCode(t, nil, client.receiveProduceResults(request)[0].ErrorCode)
		}
		_, err := client.input.ReadByte()
		require.ErrorIs(t, err, expectedErr)
	}
}

func TestMigrationWaitsUntilAnActiveProducerDisconnects(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	client, request := h.connect(), newProduceRequest("events", recordbatchtest.EncodeValues("value"))
	request.Version = 8
	client.callAPI(&kmsg.ApiVersionsRequest{})
	client.callAPI(request)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		h.server.MigrateClients(newTestContext(t))
	}()
	for range 100 {
		other := h.connect()
		other.callAPI(request)
		other.socket.Close()
	}
	require.NoError(t, h.server.listenContext.Err())
	client.socket.Close()
	<-finished
}

func TestRequestThatCrossesADismissalIsAppendedOnlyIfItsRetryMayBeOmitted(t *testing.T) {
	for softwareName, expectedCount := range map[string]int64{"": 3, "librdkafka": 1} {
		h := newHarness(t, Config{})
		h.createTopic("events", 1)
		client, request := h.connect(), newProduceRequest("events", recordbatchtest.EncodeValues("value"))
		client.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: softwareName})
		request.Version = 7
		client.callAPI(request)
		h.runOnLoop(h.getConnection().closeProducerConnection)
		client.requireClosed()
		// The server may have closed its input too, so these can fail.
		_, _ = client.socket.Write(slices.Repeat(encodeRequest(request, 0), 2))
		_ = client.socket.CloseWrite()
		h.waitUntil("the connection has ended", func() bool { return h.server.GetStats().ConnectionCount == 0 })
		require.Equal(t, expectedCount, h.connect().listOffset(6, 0, latestTimestamp).Offset)
	}
}

func TestLibrdkafkaIsForwardedAndToldTheLeaderOnlyWithIdempotence(t *testing.T) {
	h := newHarness(t, Config{})
	groupID := h.createTopic("events", 1).Groups[0]
	h.moveLeader(groupID)
	result := h.connectAs("confluent-kafka-python").produceBatch("events", newSequencedBatch(0, "a"))
	requireCode(t, nil, result.ErrorCode)
	require.EqualValues(t, 2, result.CurrentLeader.LeaderID)
	require.False(t, h.server.HasHintlessClients(groupID))

	result = h.connectAs("librdkafka").produceBatch("events", newSizedBatch(1))
	requireCode(t, nil, result.ErrorCode)
	require.EqualValues(t, noValue, result.CurrentLeader.LeaderID)
	require.True(t, h.server.HasHintlessClients(groupID))
}

func TestFetchOfAJavaClientIsRefusedInsteadOfRedirected(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	h.moveLeader(topic.Groups[0])
	request := newFetchRequest(topic, 0)
	request.Version = 13
	requireCode(t, kerr.NotLeaderForPartition, h.connectAs(javaSoftware).fetchPartitions(request)[0].ErrorCode)
	require.EqualValues(t, 2, h.connectAs("sarama").fetchPartitions(request)[0].PreferredReadReplica)
}

func TestOnlyALibrdkafkaProducerStillSeesADepartedBroker(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	producer, admin, java := h.connectAs("librdkafka"), h.connectAs("librdkafka"), h.connectAs(javaSoftware)
	producer.produceBatch("events", newSizedBatch(1))
	java.produceBatch("events", newSizedBatch(1))
	h.runOnLoop(h.server.observeOmissions)
	h.cluster.updateState(func(state *clusterState) { state.departingNodeID = testNodeCount })
	h.runOnLoop(h.server.observeOmissions)
	for client, expectedCount := range map[*rawClient]int{producer: testNodeCount, admin: testNodeCount - 1, java: testNodeCount - 1} {
		require.Len(t, client.getMetadata(12, "events").Brokers, expectedCount)
		require.Len(t, client.getMetadata(12).Brokers, expectedCount, "all topics")
		noTopics := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{}}
		require.Len(t, client.callAPI(noTopics).(*kmsg.MetadataResponse).Brokers, expectedCount, "no topics")
	}
}

func TestDepartingNodeGivesFranzGoAnotherAddressForItsBrokerID(t *testing.T) {
	h := newHarness(t, Config{})
	groupID := h.createTopic("events", 1).Groups[0]
	h.moveLeader(groupID)
	h.cluster.updateState(func(state *clusterState) {
		state.departingNodeID = localNodeID
		for group := range state.committedView.Groups() {
			state.leaders[group.ID] = replica.Leader{NodeID: 2, Term: initialTerm + 1}
		}
	})
	findOwnPort := func(softwareName string, batch []byte) (port int32) {
		for _, broker := range h.connectAs(softwareName).callAPI(newProduceRequest("events", batch)).(*kmsg.ProduceResponse).Brokers {
			if broker.NodeID == int32(localNodeID) {
				port = broker.Port
			}
		}
		return port
	}
	require.Eventually(t, func() bool { return findOwnPort(franzGoSoftware, newSequencedBatch(0, "a")) != 0 }, testTimeout, 10*time.Millisecond)
	require.NotContains(t, h.address, fmt.Sprint(":", findOwnPort(franzGoSoftware, newSequencedBatch(0, "a"))))
	require.Zero(t, findOwnPort(franzGoSoftware, newSizedBatch(1)), "an interrupted batch could be duplicated")
	require.Zero(t, findOwnPort(javaSoftware, newSequencedBatch(0, "a")))
}

func TestDismissalThrottlesKafkaPython(t *testing.T) {
	for softwareName, isThrottled := range map[string]bool{"kafka-python": true, "": false} {
		h := newHarness(t, Config{})
		h.createTopic("events", 1)
		client, request := h.connectAs(softwareName), newProduceRequest("events", newSizedBatch(1))
		request.Version = 7
		require.Zero(t, client.callAPI(request).(*kmsg.ProduceResponse).ThrottleMillis)
		h.runOnLoop(func() { h.replicas.areResultsHeld = true })
		client.sendRequest(request)
		h.waitUntil("the batch is proposed", func() bool { return len(h.replicas.heldResults) == 1 })
		h.startMigration()
		producer := h.getConnection()
		h.waitUntil("the dismissal has started", func() bool { return producer.handover.GetThrottleTime() > 0 == isThrottled })
		h.runOnLoop(h.replicas.releaseResults)
		require.Equal(t, isThrottled, client.receiveResponse(request).(*kmsg.ProduceResponse).ThrottleMillis > 0)
	}
}

func TestSlowFranzGoProducerIsForwardedUntilItPipelines(t *testing.T) {
	h := newHarness(t, Config{})
	groupID := h.createTopic("events", 1).Groups[0]
	h.moveLeader(groupID)
	h.cluster.updateState(func(state *clusterState) { state.leaders[groupID] = replica.Leader{NodeID: 2, Term: initialTerm + 1} })
	requireCode(t, kerr.NotLeaderForPartition, h.connectAs(javaSoftware).produceBatch("events", newSequencedBatch(0, "a")).ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, h.connectAs(franzGoSoftware).produceBatch("events", newSizedBatch(1)).ErrorCode)

	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	client := h.connectAs(franzGoSoftware)
	first, second := newProduceRequest("events", newSequencedBatch(0, "a")), newProduceRequest("events", newSequencedBatch(1, "b"))
	client.sendRequest(first)
	client.sendRequest(second)
	h.waitUntil("both requests are proposed", func() bool { return len(h.replicas.heldResults) == 2 })
	h.runOnLoop(h.replicas.releaseResults)
	requireCode(t, nil, client.receiveProduceResults(first)[0].ErrorCode)
	refused := client.receiveProduceResults(second)[0]
	requireCode(t, kerr.NotLeaderForPartition, refused.ErrorCode)
	require.EqualValues(t, 2, refused.CurrentLeader.LeaderID)
}

func TestStallingNodeSendsASlowProducerToTheLeader(t *testing.T) {
	h := newHarness(t, Config{})
	groupID := h.createTopic("events", 1).Groups[0]
	h.moveLeader(groupID)
	h.cluster.updateState(func(state *clusterState) { state.leaders[groupID] = replica.Leader{NodeID: 2, Term: initialTerm + 1} })
	h.replicas.isStalling.Store(true)
	refused := h.connectAs(franzGoSoftware).produceBatch("events", newSequencedBatch(0, "a"))
	requireCode(t, kerr.NotLeaderForPartition, refused.ErrorCode)
	require.EqualValues(t, 2, refused.CurrentLeader.LeaderID)
}

func TestOnlyOldProtocolVersionsCountAsHintlessClients(t *testing.T) {
	for _, test := range []struct {
		produceVersion, fetchVersion int16
		expected                     bool
	}{{10, 16, false}, {9, 16, true}, {10, 15, true}} {
		h := newHarness(t, Config{})
		topic, client := h.createTopic("events", 2), h.connect()
		produce, fetch := newProduceRequest("events", recordbatchtest.EncodeValues("value")), newFetchRequest(topic, 0)
		produce.Version, fetch.Version = test.produceVersion, test.fetchVersion
		client.sendRequest(produce)
		requireCode(t, nil, client.receiveProduceResults(produce)[0].ErrorCode)
		requireCode(t, nil, client.fetchPartitions(fetch)[0].ErrorCode)
		require.Equal(t, test.expected, h.server.HasHintlessClients(topic.Groups[0]), "%+v", test)
		require.False(t, h.server.HasHintlessClients(topic.Groups[1]))
	}
}
