package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

// Without a response, kafka-python 2.0 fails the send, and kafkajs repeats a batch that is appended.
func TestRequestThatCrossesADismissalIsAnswered(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	client, request := h.connect(), newProduceRequest("events", newSizedBatch(1))
	request.Version = 7
	client.callAPI(request)
	producer := h.getConnection()
	h.runOnLoop(func() {
		client.sendRequest(request)
		producer.closeProducerConnection()
	})
	_, err := client.input.ReadByte()
	knownbug.ExpectFailure(t, "planned-exit-harms-default-clients", "EOF", func(t require.TestingT) { require.NoError(t, err) })
}

// The server cannot tell the unused connection of a producer from that of an admin client.
func TestUnusedConnectionOfALibrdkafkaProducerStillSeesADepartedBroker(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	used, unused := h.connectAs("librdkafka"), h.connectAs("librdkafka")
	used.produceBatch("events", newSizedBatch(1))
	h.runOnLoop(h.server.observeOmissions)
	h.cluster.updateState(func(state *clusterState) { state.departingNodeID = testNodeCount })
	h.runOnLoop(h.server.observeOmissions)
	brokers := unused.getMetadata(12).Brokers
	knownbug.ExpectFailure(t, "omitted-broker-repeats-batches", "should have", func(t require.TestingT) { require.Len(t, brokers, testNodeCount) })
}

// To the server, a batch that was in transit during a refusal is one that was sent after it.
func TestBatchInTransitWithoutASequenceDoesNotOvertakeARetry(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 1), h.connect()
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = errcode.ErrNotLeader })
	requireCode(t, kerr.NotLeaderForPartition, client.produceBatch("events", recordbatchtest.EncodeValues("first")).ErrorCode)
	h.updateGroup(topic.Groups[0], func(group *fakeGroup) { group.err = nil })
	for _, value := range []string{"second", "first"} {
		client.produceBatch("events", recordbatchtest.EncodeValues(value))
	}
	values := decodeValues(t, client.fetchPartitions(newFetchRequest(topic, 0))[0].RecordBatches)
	knownbug.ExpectFailure(t, "unsequenced-batch-overtakes-retry", `actual +: "second"`, func(t require.TestingT) { require.Equal(t, "first", values[0]) })
}

func TestDefaultProducerLeavesASilentLeaderBeforeItsRequestTimeout(t *testing.T) {
	t.Parallel()
	const maxDelay = 3 * time.Second // franz-go gives up a request after 20 s
	h := newHarness(t, Config{})
	groupID, client := h.createTopic("events", 1).Groups[0], h.newClient()
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	defer h.runOnLoop(h.replicas.releaseResults)
	results := make(chan error, 1)
	client.Produce(newTestContext(t), &kgo.Record{Topic: "events"}, func(_ *kgo.Record, err error) { results <- err })
	h.waitUntil("the request is unanswered", func() bool { return len(h.replicas.heldResults) == 1 })
	h.runOnLoop(func() { h.replicas.areResultsHeld = false })
	h.cluster.updateState(func(state *clusterState) { state.leaders[groupID] = replica.Leader{NodeID: 2, Term: initialTerm + 1} })
	client.ForceMetadataRefresh()
	knownbug.ExpectIntermittentFailure(t, "clients-stall-after-power-loss", "still waits", func(t require.TestingT) {
		select {
		case err := <-results:
			require.NoError(t, err)
		case <-time.After(maxDelay):
			require.Fail(t, "the producer still waits for the former leader")
		}
	})
}

// kafkajs tries another broker after a reset that precedes the SaslHandshake response. Every later failure is fatal.
func TestLoginOfANewUserOnAnIsolatedNodeDoesNotFailInsideTheExchange(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	h.users.SetSyncError(errcode.ErrUnavailable)
	h.cluster.updateState((*clusterState).isolateLocalNode)
	h.logIn("read") // a fix must keep the logins of known users
	client := h.connectTLS()
	requireCode(t, nil, client.selectMechanism(1, "PLAIN"))
	client.sendRequest(newPlainRequest("new", authtest.Password))
	_, err := client.input.ReadByte()
	knownbug.ExpectFailure(t, "unconfirmed-login-is-fatal-in-kafkajs", "connection reset", func(t require.TestingT) { require.NoError(t, err) })
}
