package kafka

import (
	"testing"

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
