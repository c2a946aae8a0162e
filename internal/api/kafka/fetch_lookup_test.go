package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Without the lookups, each poll would last for maxFetchWait, which exceeds testTimeout.
func TestOffsetLookupEndsThePollForAnotherTopic(t *testing.T) {
	for _, softwareName := range []string{franzGoSoftware, javaSoftware} {
		h := newHarness(t, Config{})
		h.createTopic("events", 1)
		request, poller := newFetchRequest(h.createTopic("other", 1), 0), h.connectAs(softwareName)
		lookup := &kmsg.OffsetForLeaderEpochRequest{Version: 4, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
			{Topic: "events", Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: noValue}}},
		}}
		if softwareName == franzGoSoftware {
			validator := h.connectAs(softwareName)
			poller.sendRequest(request)
			validator.callAPI(lookup)
		} else {
			poller.sendRequest(lookup)
			poller.sendRequest(request)
			poller.receiveResponse(lookup)
		}
		require.Empty(t, poller.receiveFetchResults(request)[0].RecordBatches, softwareName)
	}
}
