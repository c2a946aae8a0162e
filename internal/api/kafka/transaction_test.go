package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestFailedRegistrationSendsTheProducerAwayFromAnIsolatedNode(t *testing.T) {
	h := newHarness(t, Config{})
	h.activateVersion(version.V4)
	h.createTopic("events", 1)
	client := h.connect()
	produceWithFailure := func(err error) int16 {
		h.runOnLoop(func() { h.transactions.err = err })
		batch := recordbatchtest.Batch{Records: recordbatchtest.NewRecords("a"), IsTransactional: true, Producer: &recordbatchtest.Producer{ID: 7}}
		request := newProduceRequest("events", batch.Encode())
		request.Version, request.TransactionID = minImplicitProduceVersion, new("orders")
		client.sendRequest(request)
		return client.receiveProduceResults(request)[0].ErrorCode
	}
	requireCode(t, kerr.NotLeaderForPartition, produceWithFailure(errcode.ErrUnavailable))
	h.cluster.updateState(func(state *clusterState) { state.hasLostContact = true })
	requireCode(t, kerr.NotEnoughReplicas, produceWithFailure(registry.ErrConcurrent))
	requireCode(t, kerr.NotLeaderForPartition, produceWithFailure(errcode.ErrUnavailable))
	client.requireClosed()
}

func TestDepartingNodeRedirectsTransactionalCommits(t *testing.T) {
	_, client := connectToDrainingCoordinator(t, "librdkafka")
	response := client.callAPI(&kmsg.TxnOffsetCommitRequest{Group: "billing", Topics: []kmsg.TxnOffsetCommitRequestTopic{
		{Topic: "absent", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{}}},
	}})
	requireCode(t, kerr.NotCoordinator, response.(*kmsg.TxnOffsetCommitResponse).Topics[0].Partitions[0].ErrorCode)
}

func TestOnlyLibrdkafkaIsDisconnectedAfterSilenceBeforeItsCommit(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{})
	addOffsets := func(softwareName string) *rawClient {
		client := h.connect()
		client.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: softwareName})
		requireCode(t, nil, client.callAPI(&kmsg.AddOffsetsToTxnRequest{Group: "billing"}).(*kmsg.AddOffsetsToTxnResponse).ErrorCode)
		return client
	}
	java, committed := addOffsets(javaSoftware), addOffsets("librdkafka")
	committed.callAPI(&kmsg.EndTxnRequest{})
	startedAt := time.Now()
	addOffsets("librdkafka").requireClosed()
	require.GreaterOrEqual(t, time.Since(startedAt), maxCommitSilence)
	java.callAPI(&kmsg.EndTxnRequest{})
	committed.callAPI(&kmsg.EndTxnRequest{})
}
