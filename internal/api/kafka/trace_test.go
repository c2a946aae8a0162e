package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/platform/tracing"
)

// awaitStages returns the mean stages of the recorded requests once there are requestCount.
func (h *harness) awaitStages(traces *tracing.Collector, kind stage.Kind, requestCount uint64) stage.Seconds {
	h.waitUntil("the requests are recorded", func() bool { return traces.GetBreakdown(kind).GetHistogram().CountAll() == requestCount })
	return traces.GetBreakdown(kind).ComputeMean(0, 1)
}

func TestEveryProduceRequestIsTraced(t *testing.T) {
	traces := &tracing.Collector{}
	h := newHarness(t, Config{Traces: traces})
	h.createTopic("events", 1)
	client, request := h.connect(), newProduceRequest("events", recordbatchtest.EncodeValues("value"))
	unacknowledged := *request
	unacknowledged.Acks = 0
	client.sendRequest(request)
	client.sendRequest(&unacknowledged)
	client.receiveProduceResults(request)

	mean := h.awaitStages(traces, stage.Produce, 2)
	for _, expected := range []stage.Stage{stage.Receive, stage.Pipeline, stage.Respond} {
		require.Positive(t, mean[expected], expected)
	}
}

func TestLongPollIsTracedAsWait(t *testing.T) {
	traces := &tracing.Collector{}
	h := newHarness(t, Config{Traces: traces})
	topic := h.createTopic("events", 1)
	h.appendBatches(topic.Groups[0], recordbatchtest.EncodeValues("value"), 1)
	request := newFetchRequest(topic, 0)
	request.MinBytes, request.MaxWaitMillis = 1000, 50
	h.connect().fetchPartitions(request)

	mean := h.awaitStages(traces, stage.Fetch, 1)
	require.GreaterOrEqual(t, mean[stage.Wait]+mean.GetLatency(), 0.05)
	for _, expected := range []stage.Stage{stage.Receive, stage.Confirm, stage.Wait, stage.Read, stage.Respond} {
		require.Positive(t, mean[expected], expected)
	}
}
