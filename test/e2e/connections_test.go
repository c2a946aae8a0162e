package e2e

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// socketSet is a set of Kafka connections that all send the same requests, in versions without tagged fields.
type socketSet []net.Conn

func dialSockets(b *testing.B, address string, count int) socketSet {
	sockets := make(socketSet, count)
	for index := range sockets {
		socket, err := net.Dial("tcp", address)
		require.NoError(b, err)
		b.Cleanup(func() { socket.Close() })
		require.NoError(b, socket.SetDeadline(time.Now().Add(testTimeout)))
		sockets[index] = socket
	}
	return sockets
}

func (s socketSet) sendRequest(b *testing.B, request kmsg.Request) {
	frame := kmsg.NewRequestFormatter().AppendRequest(nil, request, 0)
	for _, socket := range s {
		_, err := socket.Write(frame)
		require.NoError(b, err)
	}
}

func (s socketSet) receiveResponses(b *testing.B, response kmsg.Response, check func()) {
	for _, socket := range s {
		var header struct{ SizeBytes, CorrelationID int32 }
		require.NoError(b, binary.Read(socket, binary.BigEndian, &header))
		body := make([]byte, int(header.SizeBytes)-binary.Size(header.CorrelationID))
		_, err := io.ReadFull(socket, body)
		require.NoError(b, err)
		require.NoError(b, response.ReadFrom(body))
		check()
	}
}

// appendRecords appends one record per connection to partition 0, and returns its end offset.
func (s socketSet) appendRecords(b *testing.B) (endOffset int64) {
	batches := []kmsg.ProduceRequestTopicPartition{{Records: recordbatchtest.EncodeValues(string(make([]byte, 1<<10)))}}
	s.sendRequest(b, &kmsg.ProduceRequest{
		Version: 7, Acks: -1, TimeoutMillis: 30_000, Topics: []kmsg.ProduceRequestTopic{{Topic: topicName, Partitions: batches}},
	})
	response := &kmsg.ProduceResponse{Version: 7}
	s.receiveResponses(b, response, func() {
		result := response.Topics[0].Partitions[0]
		require.Zero(b, result.ErrorCode)
		endOffset = max(endOffset, result.BaseOffset+1)
	})
	return endOffset
}

// pollRecord starts a long poll on each connection, and has producer end them all with one record.
func (s socketSet) pollRecord(b *testing.B, producer socketSet, offset int64) {
	partitions := []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, PartitionMaxBytes: 1 << 20}}
	s.sendRequest(b, &kmsg.FetchRequest{
		Version: 4, MinBytes: 1, MaxBytes: 1 << 20, MaxWaitMillis: 30_000, Topics: []kmsg.FetchRequestTopic{{Topic: topicName, Partitions: partitions}},
	})
	producer.appendRecords(b)
	response := &kmsg.FetchResponse{Version: 4}
	s.receiveResponses(b, response, func() { require.NotEmpty(b, response.Topics[0].Partitions[0].RecordBatches) })
}

// BenchmarkConnections measures one node on which every connection appends a record of
// 1 KiB, and then waits for one. It needs a descriptor limit above the connection count.
func BenchmarkConnections(b *testing.B) {
	for _, connectionCount := range []int{1_000, 10_000} {
		b.Run(fmt.Sprint("count=", connectionCount), func(b *testing.B) {
			node := startSingleNode(b)
			producer, startTime := dialSockets(b, node.KafkaAddress, 1), time.Now()
			sockets := dialSockets(b, node.KafkaAddress, connectionCount)
			dialTime := time.Since(startTime)
			for b.Loop() {
				sockets.pollRecord(b, producer, sockets.appendRecords(b))
			}
			process, err := procfs.NewProc(node.GetProcessID())
			require.NoError(b, err)
			status, err := process.NewStatus()
			require.NoError(b, err)
			b.ReportMetric(float64(status.VmHWM>>20), "peak-resident-MiB")
			b.ReportMetric(float64(dialTime.Milliseconds()), "dial-ms")
		})
	}
}

func startSingleNode(b *testing.B) *devcluster.Node {
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: b.TempDir(), NodeCount: 1})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Close()) })
	require.NoError(b, cluster.Start(b.Context()))
	client := admin.NewClient(admin.ClientConfig{Addresses: cluster.ListAdminAddresses()})
	defer client.Close()
	_, err = client.CreateTopic(b.Context(), admin.CreateTopicRequest{Name: topicName, PartitionCount: 1})
	require.NoError(b, err)
	return cluster.Nodes[0]
}
