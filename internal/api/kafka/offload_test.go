package kafka

import (
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// countStartedGoroutines returns how many goroutines the process starts during action.
func countStartedGoroutines(action func()) int {
	samples := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(samples)
	initialCount := samples[0].Value.Uint64()
	action()
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() - initialCount)
}

func newCompressedBatch(valueBytes int) []byte {
	records := recordbatchtest.NewRecords(strings.Repeat("x", valueBytes))
	return recordbatchtest.Batch{Records: records, Compression: recordbatch.CompressionGzip}.Encode()
}

func TestOnlyLongWorkLeavesTheLoop(t *testing.T) {
	const roundCount = 40
	for name, test := range map[string]struct {
		batch                []byte
		expectedOffloadCount int // per Produce and Fetch request together
	}{
		"small":                     {newSizedBatch(1 << 10), 0},
		"above the read buffer":     {newSizedBatch(wire.ReadBufferBytes), 0},
		"compressed":                {newCompressedBatch(10 << 10), 0},
		"large after decompression": {newCompressedBatch(maxLoopDecompressionBytes / 2), 1},
		"large":                     {newSizedBatch(30 << 10), 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			topic, producer, consumer := h.createTopic("events", 4), h.connect(), h.connect()
			produceRequest := newProduceRequest("events", slices.Repeat([][]byte{test.batch}, len(topic.Groups))...)
			startedCount := countStartedGoroutines(func() {
				for offset := range int64(roundCount) {
					fetchRequest := newFetchRequest(topic, offset, offset, offset, offset)
					fetchRequest.MinBytes = int32(len(topic.Groups) * len(test.batch)) // another loop can read between two appends
					consumer.sendRequest(fetchRequest)
					producer.callAPI(produceRequest)
					for _, result := range consumer.receiveFetchResults(fetchRequest) {
						require.Len(t, result.RecordBatches, len(test.batch))
					}
				}
			})
			require.Equal(t, test.expectedOffloadCount, startedCount/roundCount)
		})
	}
}
