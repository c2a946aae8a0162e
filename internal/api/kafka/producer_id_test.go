package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestOnlyAProducerThatPredatesItsTopicStartsAtAnySequence(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V2)
	topic, client := h.createTopic("events", 1), h.connect()
	initProducer := func() int64 {
		response := client.callAPI(kmsg.NewPtrInitProducerIDRequest()).(*kmsg.InitProducerIDResponse)
		requireCode(t, nil, response.ErrorCode)
		return response.ProducerID
	}
	produceSequence := func(producerID int64, sequence int32) int16 {
		producer := &recordbatchtest.Producer{ID: producerID, Sequence: sequence}
		return client.produceBatch("events", recordbatchtest.Batch{Records: recordbatchtest.NewRecords("value"), Producer: producer}.Encode()).ErrorCode
	}
	earlyID := initProducer()
	requireCode(t, nil, produceSequence(earlyID, 0))

	// The node learns of the new topic only because it issues an ID.
	h.cluster.updateState(func(state *clusterState) {
		state.isViewStale = true
		state.deleteTopic(topic.ID)
	})
	h.createTopic("events", 1)
	requireCode(t, kerr.OutOfOrderSequenceNumber, produceSequence(initProducer(), 1))
	requireCode(t, nil, produceSequence(earlyID, 5))

	h.cluster.updateState(func(state *clusterState) { state.controllerErr = errcode.ErrUnavailable })
	lateID := initProducer()
	requireCode(t, kerr.OutOfOrderSequenceNumber, produceSequence(lateID, 1))
	requireCode(t, nil, produceSequence(lateID, 0))
}

func (h *harness) activateVersion(number version.Number) {
	h.cluster.updateState(func(state *clusterState) {
		state.mustCommit(metadata.Operation{ActivateVersion: &metadata.ActivateVersion{Version: number, LastNodeID: testNodeCount}})
	})
}

func newSequencedBatch(sequence int32, values ...string) []byte {
	return recordbatchtest.Batch{Records: recordbatchtest.NewRecords(values...), Producer: &recordbatchtest.Producer{ID: 7, Sequence: sequence}}.Encode()
}

func TestOtherBatchUnderAUsedSequenceIsRefused(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V3)
	h.createTopic("events", 1)
	client := h.connect()
	requireCode(t, nil, client.produceBatch("events", newSequencedBatch(0, "a")).ErrorCode)
	requireCode(t, kerr.NotEnoughReplicas, client.produceBatch("events", newSequencedBatch(0, "b")).ErrorCode)
	requireCode(t, nil, client.produceBatch("events", newSequencedBatch(0, "a")).ErrorCode)
}
