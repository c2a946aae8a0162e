package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

func TestFranzGoIsForwardedAndMadeToRefreshAfterALeaderChange(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connect()
	client.callAPI(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "kgo"})
	for _, groupID := range topic.Groups {
		h.appendBatches(groupID, recordbatchtest.EncodeValues("value"), 1)
		h.moveLeader(groupID)
	}
	fetchWithEpoch := func(offset int64, epoch int32) []kmsg.FetchResponseTopicPartition {
		request := newFetchRequest(topic, offset, offset)
		for index := range request.Topics[0].Partitions {
			request.Topics[0].Partitions[index].CurrentLeaderEpoch = epoch
		}
		return client.fetchPartitions(request)
	}

	for _, forwarded := range fetchWithEpoch(0, initialTerm) {
		require.Equal(t, []string{"value"}, decodeValues(t, forwarded.RecordBatches))
	}
	fetchWithEpoch(1, initialTerm) // a long poll, which ends when the refresh is due
	partitions := fetchWithEpoch(0, initialTerm)
	requireCode(t, kerr.NotLeaderForPartition, partitions[0].ErrorCode)
	require.EqualValues(t, noValue, partitions[0].CurrentLeader.LeaderID)
	require.Equal(t, []string{"value"}, decodeValues(t, partitions[1].RecordBatches))

	for _, epoch := range []int32{noValue, initialTerm + 1} {
		refused := fetchWithEpoch(0, epoch)[1]
		requireCode(t, kerr.NotLeaderForPartition, refused.ErrorCode)
		require.EqualValues(t, 2, refused.CurrentLeader.LeaderID, "client epoch %d", epoch)
	}
}

func TestFranzGoIsRedirectedToALeaderThatWasJustElected(t *testing.T) {
	h := newHarness(t, Config{})
	topic, client := h.createTopic("events", 2), h.connectAs(franzGoSoftware)
	h.appendBatches(topic.Groups[1], recordbatchtest.EncodeValues("value"), 1)
	h.moveLeader(topic.Groups[0])
	h.server.leaderChanges.successions.RecordChange(topic.Groups[0], time.Now().Add(testTimeout)) // stays recent for the whole test
	request := newFetchRequest(topic, 0, 0)
	request.Topics[0].Partitions[0].CurrentLeaderEpoch = initialTerm
	partitions := client.fetchPartitions(request)
	requireCode(t, nil, partitions[0].ErrorCode)
	require.EqualValues(t, 2, partitions[0].PreferredReadReplica)
	require.Empty(t, partitions[0].RecordBatches)
	require.EqualValues(t, noValue, partitions[1].PreferredReadReplica)
	require.Equal(t, []string{"value"}, decodeValues(t, partitions[1].RecordBatches))
}

// Without the election, the poll would last for maxFetchWait, which exceeds testTimeout.
func TestElectionEndsThePollsOfFranzGoForAnotherTopic(t *testing.T) {
	h := newHarness(t, Config{})
	topic, request, client := h.createTopic("events", 1), newFetchRequest(h.createTopic("other", 1), 0), h.connectAs(franzGoSoftware)
	client.sendRequest(request)
	h.waitForLongPolls(1)
	h.runOnLoop(func() { h.server.HandleLeaderChange(topic.Groups[0], localNodeID) })
	require.Empty(t, client.receiveFetchResults(request)[0].RecordBatches)
}
