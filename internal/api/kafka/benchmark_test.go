package kafka

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// discardingReplicas acknowledges proposals without applying them, so that a benchmark
// measures only the server.
type discardingReplicas struct{ Replicas }

func (discardingReplicas) Propose(_ []*replica.Proposal, _ time.Duration, done func()) { done() }

// BenchmarkProduce measures one request on one loopback connection.
func BenchmarkProduce(b *testing.B) {
	config := Config{Replicas: discardingReplicas{}}
	for _, test := range []struct{ valueBytes, partitionCount, pipelineDepth int }{
		{1 << 10, 1, 1}, {1 << 10, 1, 32}, {1 << 10, 16, 4}, {512 << 10, 1, 4},
	} {
		runSecurityModes(b, fmt.Sprintf("bytes=%d/partitions=%d/depth=%d", test.valueBytes, test.partitionCount, test.pipelineDepth), config, func(b *testing.B, h *harness, connect func() *rawClient) {
			h.createTopic("events", test.partitionCount)
			client := connect()
			require.NoError(b, client.socket.SetDeadline(time.Time{}))
			batches := slices.Repeat([][]byte{newSizedBatch(test.valueBytes)}, test.partitionCount)
			frames := bytes.Repeat(encodeRequest(newProduceRequest("events", batches...), 0), test.pipelineDepth)
			b.SetBytes(int64(test.valueBytes * test.partitionCount))
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if index%test.pipelineDepth == 0 {
					client.sendBytes(frames)
				}
				client.receiveFrame()
			}
			require.Zero(b, h.server.GetStats().ProduceErrorCount)
		})
	}
}

// BenchmarkFetch measures one request for batches of 1 KiB on one loopback connection.
func BenchmarkFetch(b *testing.B) {
	for _, test := range []struct{ batchCount, partitionCount int }{{1, 1}, {1, 100}, {1000, 1}} {
		runSecurityModes(b, fmt.Sprintf("batches=%d/partitions=%d", test.batchCount, test.partitionCount), Config{}, func(b *testing.B, h *harness, connect func() *rawClient) {
			topic, client := h.createTopic("events", test.partitionCount), connect()
			require.NoError(b, client.socket.SetDeadline(time.Time{}))
			for _, groupID := range topic.Groups {
				h.appendBatches(groupID, newSizedBatch(1<<10), test.batchCount)
			}
			frame := encodeRequest(newFetchRequest(topic, make([]int64, test.partitionCount)...), 0)
			expectedBytes := test.batchCount * test.partitionCount << 10
			b.SetBytes(int64(expectedBytes))
			b.ReportAllocs()
			for b.Loop() {
				client.sendBytes(frame)
				if actualBytes := len(client.receiveFrame()); actualBytes < expectedBytes {
					b.Fatalf("response size: expected at least %d bytes, actual %d", expectedBytes, actualBytes)
				}
			}
		})
	}
}

// BenchmarkMetadata measures one request for 10,000 partitions on one loopback connection.
func BenchmarkMetadata(b *testing.B) {
	for _, isCached := range []bool{false, true} {
		runSecurityModes(b, fmt.Sprint("cached=", isCached), Config{}, func(b *testing.B, h *harness, connect func() *rawClient) {
			topic, client := h.createTopic("events", 10_000), connect()
			require.NoError(b, client.socket.SetDeadline(time.Time{}))
			frame := encodeRequest(&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: &topic.Name}}}, 0)
			for b.Loop() {
				if !isCached {
					h.cluster.updateState(func(*clusterState) {})
				}
				client.sendBytes(frame)
				client.receiveFrame()
			}
		})
	}
}
