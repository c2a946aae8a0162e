package kafka

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestSuccessorOfAFailedSequenceIsRefused(t *testing.T) {
	first := newSequencedBatch(0, "a")
	corrupt := slices.Clone(first)
	corrupt[len(corrupt)-2]++
	for expected, test := range map[*kerr.Error]struct {
		batch    []byte
		groupErr error
	}{
		kerr.RequestTimedOut:       {first, errcode.ErrUnknownOutcome},
		kerr.NotLeaderForPartition: {first, errcode.ErrNotLeader},
		kerr.MessageTooLarge:       {newSequencedBatch(0, strings.Repeat("x", 1<<20)), nil},
		kerr.CorruptMessage:        {corrupt, nil},
	} {
		t.Run(expected.Message, func(t *testing.T) {
			h := newHarness(t, Config{})
			groupID, client := h.createTopic("events", 1).Groups[0], h.connect()
			h.updateGroup(groupID, func(group *fakeGroup) { group.err = test.groupErr })
			requireCode(t, expected, client.produceBatch("events", test.batch).ErrorCode)
			h.updateGroup(groupID, func(group *fakeGroup) { group.err = nil })
			for sequence := range int32(2) {
				requireCode(t, kerr.NotLeaderForPartition, client.produceBatch("events", newSequencedBatch(1+sequence, "a")).ErrorCode)
			}
			for sequence := range int32(3) {
				require.EqualValues(t, sequence, client.produceBatch("events", newSequencedBatch(sequence, "a")).BaseOffset)
			}
		})
	}
}

func TestProducerReturnsAfterItsRetrySucceededOnAnotherConnection(t *testing.T) {
	h := newHarness(t, Config{})
	groupID, client := h.createTopic("events", 1).Groups[0], h.connect()
	h.updateGroup(groupID, func(group *fakeGroup) { group.err = errcode.ErrNotLeader })
	requireCode(t, kerr.NotLeaderForPartition, client.produceBatch("events", newSequencedBatch(0, "a")).ErrorCode)
	h.updateGroup(groupID, func(group *fakeGroup) { group.err = nil })
	requireCode(t, nil, h.connect().produceBatch("events", newSequencedBatch(0, "a")).ErrorCode)
	requireCode(t, kerr.NotLeaderForPartition, client.produceBatch("events", newSequencedBatch(1, "b")).ErrorCode)
	requireCode(t, nil, client.produceBatch("events", newSequencedBatch(1, "b")).ErrorCode)
}

func TestSlowProducerIsNotRefusedWhenTheLeadershipReturns(t *testing.T) {
	for isRetried, expected := range map[bool]error{true: nil, false: kerr.NotLeaderForPartition} {
		h := newHarness(t, Config{})
		h.activateVersion(version.V3)
		groupID, client := h.createTopic("events", 1).Groups[0], h.connect()
		requireCode(t, nil, client.produceBatch("events", newSequencedBatch(0, "a")).ErrorCode)
		h.updateGroup(groupID, func(group *fakeGroup) { group.err = errcode.ErrNotLeader })
		requireCode(t, kerr.NotLeaderForPartition, client.produceBatch("events", newSequencedBatch(1, "b")).ErrorCode)
		transitEndTime := time.Now().Add(maxTransitTime)
		h.updateGroup(groupID, func(group *fakeGroup) { group.err = nil })
		if isRetried {
			requireCode(t, nil, h.connect().produceBatch("events", newSequencedBatch(1, "b")).ErrorCode)
		}
		h.waitUntil("no batch can be in transit", func() bool { return time.Now().After(transitEndTime) })
		requireCode(t, expected, client.produceBatch("events", newSequencedBatch(2, "c")).ErrorCode)
	}
}

// The pipeline is full, so the reader reaches the last request only after the refusal is written.
func TestBatchThatArrivedBeforeTheResponseToARefusalIsRefused(t *testing.T) {
	value := strings.Repeat("x", 1000)
	for name, test := range map[string]struct {
		batch                       []byte
		groupErr                    error
		expectedFirst, expectedLast error
	}{
		"retriable":   {newSizedBatch(1), errcode.ErrNotLeader, kerr.NotLeaderForPartition, kerr.NotLeaderForPartition},
		"divisible":   {recordbatchtest.EncodeValues(value, value), nil, kerr.MessageTooLarge, kerr.NotLeaderForPartition},
		"not retried": {recordbatchtest.EncodeValues(value), nil, kerr.MessageTooLarge, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.createTopic("slow", 1)
			topic, client := h.createTopic("events", 1), h.connect()
			h.setMaxBatchBytes(topic, len(value))
			h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err, h.replicas.areResultsHeld = test.groupErr, true })
			slowRequest, sentBytes := newProduceRequest("slow", newSizedBatch(1)), 0
			for index := range maxPipelinedRequestCount + 2 {
				request := slowRequest
				switch index {
				case 1:
					request = newProduceRequest("events", test.batch)
				case maxPipelinedRequestCount + 1:
					request = newProduceRequest("events", newSizedBatch(1))
				}
				client.sendRequest(request)
				sentBytes += len(encodeRequest(request, 0))
			}
			h.waitUntil("a request is proposed", func() bool { return len(h.replicas.heldResults) > 0 })
			c := h.getConnection()
			h.waitUntil("the pipeline is full", func() bool {
				return c.pipeline.callCount == maxPipelinedRequestCount && c.getReceivedBytes() == int64(sentBytes)
			})
			h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = nil })
			h.runOnLoop(h.replicas.releaseResults)
			expected := map[int]error{1: test.expectedFirst, maxPipelinedRequestCount + 1: test.expectedLast}
			for index := range maxPipelinedRequestCount + 2 {
				requireCode(t, expected[index], client.receiveProduceResults(slowRequest)[0].ErrorCode, "response %d", index)
			}
			requireCode(t, nil, client.produceBatch("events", newSizedBatch(1)).ErrorCode)
		})
	}
}

func TestBatchWithoutAcknowledgementIsNotForwardedPastAnUnansweredOne(t *testing.T) {
	h := newHarness(t, Config{})
	groupID, client := h.createTopic("events", 1).Groups[0], h.connect()
	h.moveLeader(groupID)
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	request := newProduceRequest("events", newSizedBatch(1))
	client.sendRequest(request)
	request.Acks = 0
	client.sendRequest(request)
	h.waitUntil("both requests are proposed", func() bool { return len(h.replicas.heldResults) == 2 })
	h.runOnLoop(h.replicas.releaseResults)
	require.Zero(t, h.connect().listOffset(6, 0, latestTimestamp).Offset)
}

func TestBatchOfAClosedConnectionIsAppendedOnlyWithoutAcknowledgement(t *testing.T) {
	for acks, expectedCount := range map[int16]int64{-1: 0, 1: 0, 0: 1} {
		h := newHarness(t, Config{})
		h.moveLeader(h.createTopic("events", 1).Groups[0])
		client, request := h.connectAs(""), newProduceRequest("events", newSizedBatch(1))
		request.Version, request.Acks = 7, acks
		h.runOnLoop(func() { // pauses the server
			client.sendRequest(request)
			client.socket.Close()
		})
		h.waitUntil("the connection has ended", func() bool { return h.server.GetStats().ConnectionCount == 0 })
		require.Equal(t, expectedCount, h.connect().listOffset(6, 0, latestTimestamp).Offset, "acks=%d", acks)
	}
}

func TestIdempotentBatchThatCrossesADismissalIsNotAppended(t *testing.T) {
	require.EqualValues(t, 1, newHarness(t, Config{}).produceAcrossDismissal())
}

// kafkajs omits the retry if the new leader has answered another part of the same send.
func TestIdempotentBatchThatCrossesADismissalIsAppendedWithDigests(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	require.EqualValues(t, 2, h.produceAcrossDismissal())
}

// produceAcrossDismissal sends one idempotent batch before a dismissal, and one after it.
func (h *harness) produceAcrossDismissal() (endOffset int64) {
	h.createTopic("events", 1)
	client, request := h.connect(), newProduceRequest("events", newSequencedBatch(0, "a"))
	request.Version = 7
	client.callAPI(request)
	h.runOnLoop(h.getConnection().closeProducerConnection)
	client.requireClosed()
	request.Topics[0].Partitions[0].Records = newSequencedBatch(1, "b")
	// The server may have closed its input too, so these can fail.
	_, _ = client.socket.Write(encodeRequest(request, 0))
	_ = client.socket.CloseWrite()
	h.waitUntil("the connection has ended", func() bool { return h.server.GetStats().ConnectionCount == 0 })
	return h.connect().listOffset(6, 0, latestTimestamp).Offset
}

func TestConnectionWithTooManyFailedPartitionsIsClosed(t *testing.T) {
	client := newHarness(t, Config{}).connect()
	client.callAPI(newProduceRequest("absent", make([][]byte, 2*maxUnknownPartitionCount)...))
	client.requireClosed()
}

func TestLibrdkafkaGetsASequenceErrorOnlyForARepeatedGap(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	client := h.connectAs("confluent-kafka-python")
	for index, step := range []struct {
		sequence int32
		expected error
	}{
		{0, nil},
		{2, kerr.NotEnoughReplicas},
		{1, nil},
		{2, nil},
		{5, kerr.NotEnoughReplicas},
		{6, kerr.NotLeaderForPartition},
		{5, kerr.OutOfOrderSequenceNumber},
	} {
		requireCode(t, step.expected, client.produceBatch("events", newSequencedBatch(step.sequence, "a")).ErrorCode, "step %d", index)
	}
}

// Each retry arrives while the refusal of its predecessor waits behind other responses.
func TestConnectionWhoseRetriesOnlyFollowRefusalsIsClosed(t *testing.T) {
	h := newHarness(t, Config{})
	groupID, client := h.createTopic("events", 1).Groups[0], h.connect()
	request := newProduceRequest("events", newSizedBatch(1))
	sendBatch := func(heldCount int) {
		client.sendRequest(request)
		h.waitUntil("the batch is proposed", func() bool { return len(h.replicas.heldResults) == heldCount })
	}
	receiveRefusal := func() {
		h.runOnLoop(func() {
			h.replicas.heldResults[0]()
			h.replicas.heldResults = h.replicas.heldResults[1:]
		})
		requireCode(t, kerr.NotLeaderForPartition, client.receiveProduceResults(request)[0].ErrorCode)
	}
	h.updateGroup(groupID, func(group *fakeGroup) { group.err, h.replicas.areResultsHeld = errcode.ErrUnavailable, true })
	sendBatch(1)
	h.updateGroup(groupID, func(group *fakeGroup) { group.err = nil })
	for _, pause := range []time.Duration{0, maxRefusalTime} {
		time.Sleep(pause)
		sendBatch(2)
		receiveRefusal()
	}
	receiveRefusal()
	client.requireClosed()
	h.runOnLoop(h.replicas.releaseResults)
	require.Zero(t, h.connect().produceBatch("events", newSizedBatch(1)).BaseOffset)
}
