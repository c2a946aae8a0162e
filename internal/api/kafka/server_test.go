package kafka

import (
	"context"
	"encoding/binary"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
)

// newPartialFrame returns the first sentBytes of a request that declares sizeBytes.
func newPartialFrame(sizeBytes, sentBytes int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(sizeBytes)), make([]byte, sentBytes)...)
}

func TestDeclaredSizeIsNotAllocated(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	allocatedBytes := measureAllocatedBytes(func() {
		for range 20 {
			h.connect().sendBytes(newPartialFrame(maxRequestBytes, 0))
			// A sender of fewer bytes would time out in the queue, possibly before the check below.
			h.connect().sendBytes(newPartialFrame(maxRequestBytes, wire.MinFullBufferBytes))
		}
		h.waitUntil("the requests wait for memory", func() bool { return h.server.receiveMemory.Large.CountWaiters() >= 15 })
	})
	require.Less(t, allocatedBytes, maxRequestBytes/4)

	client := h.connect()
	requireCode(t, nil, client.produceBatch("events", newSizedBatch(1)).ErrorCode)
	requireCode(t, nil, client.produceBatch("events", newSizedBatch(900<<10)).ErrorCode)
	require.True(t, h.server.receiveMemory.HasWaiters(), "smaller requests must overtake the stalled ones")
}

func TestStalledSenderLosesMemoryThatOthersNeed(t *testing.T) {
	h := newHarness(t, Config{RequestMemoryBytes: 8 << 20})
	h.createTopic("events", 1)
	stalled := h.connect()
	stalled.sendBytes(newPartialFrame(1<<20, 100_000))
	h.waitUntil("the request holds memory", func() bool { return h.server.GetStats().RequestMemoryBytes >= 1<<20 })

	requireCode(t, nil, h.connect().produceBatch("events", newSizedBatch(900<<10)).ErrorCode)
	stalled.requireClosed()
	require.EqualValues(t, 1, h.server.GetStats().StalledConnectionCount)
}

func TestSendersThatStallInTheQueueForMemoryTimeOutThere(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	pool := h.server.receiveMemory.Medium
	competing, _ := pool.TryReserve(t.Context(), pool.GetCapacityBytes())
	defer competing.Release()
	stalled, sending, request := h.connect(), h.connect(), newProduceRequest("events", newSizedBatch(wire.MaxSmallBytes))
	sending.sendRequest(request)
	stalled.sendBytes(newPartialFrame(1<<20, wire.ReadBufferBytes))
	stalled.requireClosed()
	competing.Release()
	requireCode(t, nil, sending.receiveProduceResults(request)[0].ErrorCode)
}

func TestStalledSendersOfOneUserDoNotBlockAnother(t *testing.T) {
	const stalledCount = 200 // their turns with the memory would exceed testTimeout
	h := newSecuredHarness(t, Config{})
	h.createTopic("events", 1)
	for range stalledCount {
		h.logIn("monitor").sendBytes(newPartialFrame(wire.MaxMediumBytes-wire.SizePrefixBytes, wire.MinFullBufferBytes))
	}
	requireCode(t, nil, h.logIn("write").produceBatch("events", newSizedBatch(900<<10)).ErrorCode)
}

func TestSlowReaderMakesProgressWhileItsWriterIsBlocked(t *testing.T) {
	h := newHarness(t, Config{})
	topic := h.createTopic("events", 1)
	h.appendBatches(topic.Groups[0], newSizedBatch(15<<20), 1)
	client := h.connect()
	client.sendRequest(newFetchRequest(topic, 0))
	_, err := client.input.Discard(2 * wire.ProgressBytes)
	require.NoError(t, err)
	c := h.getConnection()
	h.waitUntil("the monitor has counted the acknowledged bytes", func() bool { return c.output.GetDeliveredBytes() >= wire.ProgressBytes })
	require.Less(t, c.abandonment.tcp.GetDeliveredBytes(), c.abandonment.tcp.GetWrittenBytes())
}

func TestStalledReaderLosesMemoryThatOthersNeed(t *testing.T) {
	h := newHarness(t, Config{ResponseMemoryBytes: 3 << 20})
	large, small := h.createTopic("large", 1), h.createTopic("small", 1)
	h.appendBatches(large.Groups[0], newSizedBatch(15<<20), 1) // more than the socket buffers hold
	h.appendBatches(small.Groups[0], newSizedBatch(1), 1)
	stalled := h.connect()
	stalled.sendRequest(newFetchRequest(large, 0))
	h.waitUntil("the response holds memory", func() bool { return h.server.GetStats().ResponseMemoryBytes > 15<<20 })

	client := h.connect()
	require.NotEmpty(t, client.fetchPartitions(newFetchRequest(small, 0))[0].RecordBatches)
	require.Zero(t, h.server.GetStats().StalledConnectionCount, "a small response must not wait for a large one")
	require.NotEmpty(t, client.fetchPartitions(newFetchRequest(large, 0))[0].RecordBatches)
	require.EqualValues(t, 1, h.server.GetStats().StalledConnectionCount)
}

func TestOverloadAppliesBackpressureAndLosesNothing(t *testing.T) {
	const memoryBytes, clientCount, requestCount = 4 << 20, 4, 50
	h := newHarness(t, Config{RequestMemoryBytes: memoryBytes})
	h.createTopic("events", 1)
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	request := newProduceRequest("events", newSizedBatch(100_000))
	var senders errgroup.Group
	var clients []*rawClient
	for range clientCount {
		client := h.connect()
		clients = append(clients, client)
		senders.Go(func() (err error) {
			for index := int32(0); index < requestCount && err == nil; index++ {
				_, err = client.socket.Write(encodeRequest(request, index))
			}
			return err
		})
	}
	h.waitUntil("every reader waits for memory", func() bool { return h.server.pendingMemory.Medium.CountWaiters() == clientCount })
	require.LessOrEqual(t, h.server.GetStats().RequestMemoryBytes, int64(memoryBytes))

	h.runOnLoop(h.replicas.releaseResults)
	offsets := map[int64]bool{}
	for _, client := range clients {
		for range requestCount {
			offsets[client.receiveProduceResults(request)[0].BaseOffset] = true
		}
	}
	require.NoError(t, senders.Wait())
	require.Len(t, offsets, clientCount*requestCount)
}

func TestStalledAndIdleConnectionsTimeOut(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Millisecond, IdleTimeout: 2 * monitorInterval})
	stalled, idle := h.connect(), h.connect()
	stalled.sendBytes(newPartialFrame(1<<20, 100_000))
	stalled.requireClosed()
	idle.requireClosed()
}

func TestConnectionsAboveLimitAreClosed(t *testing.T) {
	h := newHarness(t, Config{MaxConnectionCount: 1})
	first, longPoll := h.connect(), newFetchRequest(h.createTopic("events", 1), 0)
	first.sendRequest(longPoll)
	h.waitUntil("the long poll has started", func() bool { return h.replicas.watchCount == 1 })
	socket, err := net.Dial("tcp", h.address)
	if err == nil { // the reset can arrive before Dial returns
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		_, err = socket.Read(make([]byte, 1))
	}
	require.ErrorIs(t, err, syscall.ECONNRESET)
	first.sendRequest(kmsg.NewPtrApiVersionsRequest()) // ends the long poll
	requireCode(t, nil, first.receiveFetchResults(longPoll)[0].ErrorCode)
	require.EqualValues(t, 1, h.server.GetStats().RefusedConnectionCount)
}

func TestIdleConnectionIsEvictedAtTheLimit(t *testing.T) {
	h := newHarness(t, Config{MaxConnectionCount: 1})
	h.createTopic("events", 1)
	silent, idle := h.connect(), h.connect()
	requireCode(t, nil, idle.produceBatch("events", newSizedBatch(1)).ErrorCode)
	silent.requireClosed()
	h.waitUntil("the connection has been idle for a second", func() bool {
		for _, c := range h.listConnections() {
			if c.input.GetIdleTime() >= time.Second {
				return true
			}
		}
		return false
	})
	requireCode(t, nil, h.connect().produceBatch("events", newSizedBatch(1)).ErrorCode)
	idle.requireClosed()
	require.EqualValues(t, 2, h.server.GetStats().EvictedConnectionCount)
}

func TestShutdownAnswersStartedRequests(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	idle, producer, consumer := h.connect(), h.connect(), h.connect()
	produceRequest, fetchRequest := newProduceRequest("events", newSizedBatch(1)), newFetchRequest(h.createTopic("other", 1), 0)
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	producer.sendRequest(produceRequest)
	consumer.sendRequest(fetchRequest)
	h.waitUntil("both requests have started", func() bool { return len(h.replicas.heldResults) == 1 && h.replicas.watchCount == 1 })

	var shutdown errgroup.Group
	ctx := newTestContext(t)
	shutdown.Go(func() error { return h.server.Shutdown(ctx) })
	idle.requireClosed()
	requireCode(t, nil, consumer.receiveFetchResults(fetchRequest)[0].ErrorCode)
	consumer.requireClosed()
	h.runOnLoop(h.replicas.releaseResults)
	requireCode(t, nil, producer.receiveProduceResults(produceRequest)[0].ErrorCode)
	producer.requireClosed()
	require.NoError(t, shutdown.Wait())
}

func TestShutdownAbandonsRequestsWhenItsContextEnds(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	client := h.connect()
	client.sendRequest(newProduceRequest("events", newSizedBatch(1)))
	h.waitUntil("the request has started", func() bool { return len(h.replicas.heldResults) == 1 })

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, h.server.Shutdown(ctx), context.Canceled)
	client.requireClosed()
	h.runOnLoop(h.replicas.releaseResults)
}

func TestProposalsHoldMemoryAfterTheirConnectionCloses(t *testing.T) {
	h := newHarness(t, Config{StallTimeout: time.Millisecond})
	h.createTopic("events", 1)
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	client := h.connect()
	client.sendRequest(newProduceRequest("events", newSizedBatch(5000)))
	client.sendBytes(newPartialFrame(1<<20, 100_000))
	client.requireClosed()
	h.waitUntil("the partial request is released", func() bool { return h.server.receiveMemory.GetReservedBytes() == 0 })
	h.connect().callAPI(kmsg.NewPtrApiVersionsRequest())
	require.Greater(t, h.server.GetStats().RequestMemoryBytes, int64(5000))
	h.runOnLoop(h.replicas.releaseResults)
}

func TestReservationsThatDoNotWaitKeepToTheShareOfTheirUser(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	h.logIn("read").callAPI(&kmsg.ApiVersionsRequest{})
	c, pool := h.getConnection(), h.server.responseMemory.Medium
	share, err := pool.Reserve(c.closeContext, nil, pool.GetCapacityBytes()/4*3)
	require.NoError(t, err)
	defer share.Release()
	g := &groupCall{connection: c, usedBytes: 1}
	defer g.responseMemory.Release()
	f := &fetch{connection: c}
	defer f.records.release()
	assert.ErrorIs(t, g.reserveResponse(wire.MaxSmallBytes, true), errMustRestart)
	assert.False(t, f.tryReplaceBuffer(wire.MaxMediumBytes))

	share.Release()
	require.NoError(t, g.reserveResponse(wire.MaxSmallBytes, true))
	require.True(t, f.tryReplaceBuffer(wire.MaxMediumBytes))
}

func TestLongPollsOfOneUserDoNotEndThoseOfAnother(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	topic, pool := h.createTopic("events", 1), h.server.longPollMemory
	client, request := h.logIn("read"), newFetchRequest(topic, 0)
	client.callAPI(&kmsg.ApiVersionsRequest{})
	share, err := pool.Reserve(h.getConnection().closeContext, nil, pool.GetCapacityBytes()/4*3)
	require.NoError(t, err)
	defer share.Release()
	request.MinBytes, request.MaxWaitMillis = 1, int32(maxFetchWait.Milliseconds())
	require.Empty(t, client.fetchPartitions(request)[0].RecordBatches)

	h.logIn("admin").sendRequest(request)
	h.waitUntil("the other user's poll waits", func() bool { return pool.GetReservedBytes() > int64(share.GetSizeBytes()) })
}
