package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProducersThatCanLoseRecordsAreCountedOncePerConnection(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 2)
	expectedCount := uint64(0)
	for _, test := range []struct {
		version, acks  int16
		partitionCount int
		isCounted      bool
	}{{8, 0, 1, true}, {8, -1, 2, false}, {7, -1, 2, true}, {7, -1, 1, false}} {
		client, request := h.connect(), newProduceRequest("events", [][]byte{newSizedBatch(1), newSizedBatch(1)}[:test.partitionCount]...)
		request.Version, request.Acks = test.version, test.acks
		for range 2 {
			if test.acks == 0 {
				client.sendRequest(request)
			} else {
				client.callAPI(request)
			}
		}
		requireCode(t, nil, client.produceBatch("events", newSizedBatch(1)).ErrorCode)
		if test.isCounted {
			expectedCount++
		}
		require.Equal(t, expectedCount, h.server.GetStats().LossRiskConnectionCount, "%+v", test)
	}
}
