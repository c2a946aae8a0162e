package kafka

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// rawClient sends requests of any version, and can pipeline them.
type rawClient struct {
	t                        testing.TB
	socket                   tcpSocket
	input                    *bufio.Reader
	frame                    []byte
	sentCount, receivedCount int32
}

func (h *harness) connect() *rawClient {
	socket, err := net.Dial("tcp", h.address)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { socket.Close() })
	require.NoError(h.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &rawClient{t: h.t, socket: socket.(*net.TCPConn), input: bufio.NewReader(socket)}
}

func encodeRequest(request kmsg.Request, correlationID int32) []byte {
	return kmsg.NewRequestFormatter(kmsg.FormatterClientID("test")).AppendRequest(nil, request, correlationID)
}

func (c *rawClient) sendBytes(encoded []byte) {
	_, err := c.socket.Write(encoded)
	require.NoError(c.t, err)
}

func (c *rawClient) sendRequest(request kmsg.Request) {
	c.sendBytes(encodeRequest(request, c.sentCount))
	if produce, ok := request.(*kmsg.ProduceRequest); !ok || produce.Acks != 0 {
		c.sentCount++
	}
}

// receiveFrame returns the next frame without its size. It is valid until the next call.
func (c *rawClient) receiveFrame() []byte {
	prefix, err := c.input.Peek(wire.SizePrefixBytes)
	if err == nil {
		frameBytes := wire.SizePrefixBytes + int(binary.BigEndian.Uint32(prefix))
		c.frame = slices.Grow(c.frame[:0], frameBytes)[:frameBytes]
		_, err = io.ReadFull(c.input, c.frame)
	}
	if err != nil {
		c.t.Fatalf("receive response: %v", err)
	}
	return c.frame[wire.SizePrefixBytes:]
}

// receiveResponse also checks that kmsg encodes the response to the same bytes.
func (c *rawClient) receiveResponse(request kmsg.Request) kmsg.Response {
	c.t.Helper()
	frame := slices.Clone(c.receiveFrame())
	require.Equal(c.t, c.receivedCount, int32(binary.BigEndian.Uint32(frame)), "correlation ID")
	c.receivedCount++
	body, response := frame[4:], request.ResponseKind()
	if response.IsFlexible() && request.Key() != kmsg.ApiVersions.Int16() {
		body = body[1:]
	}
	require.NoError(c.t, response.ReadFrom(body))
	require.True(c.t, string(body) == string(response.AppendTo(nil)), "encoding of %T version %d", response, response.GetVersion())
	return response
}

func (c *rawClient) callAPI(request kmsg.Request) kmsg.Response {
	c.t.Helper()
	c.sendRequest(request)
	return c.receiveResponse(request)
}

func (c *rawClient) requireClosed() {
	c.t.Helper()
	_, err := c.input.ReadByte()
	require.Error(c.t, err)
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
}

func (c *rawClient) receiveProduceResults(request *kmsg.ProduceRequest) []kmsg.ProduceResponseTopicPartition {
	return c.receiveResponse(request).(*kmsg.ProduceResponse).Topics[0].Partitions
}

// produceBatch appends batch to partition 0.
func (c *rawClient) produceBatch(topic string, batch []byte) kmsg.ProduceResponseTopicPartition {
	return c.callAPI(newProduceRequest(topic, batch)).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
}

func (c *rawClient) receiveFetchResults(request *kmsg.FetchRequest) []kmsg.FetchResponseTopicPartition {
	return c.receiveResponse(request).(*kmsg.FetchResponse).Topics[0].Partitions
}

func (c *rawClient) fetchPartitions(request *kmsg.FetchRequest) []kmsg.FetchResponseTopicPartition {
	c.sendRequest(request)
	return c.receiveFetchResults(request)
}

// newProduceRequest sends batches[n] to partition n.
func newProduceRequest(topic string, batches ...[]byte) *kmsg.ProduceRequest {
	requested := kmsg.ProduceRequestTopic{Topic: topic}
	for index, batch := range batches {
		requested.Partitions = append(requested.Partitions, kmsg.ProduceRequestTopicPartition{Partition: int32(index), Records: batch})
	}
	return &kmsg.ProduceRequest{Version: 11, Acks: -1, TimeoutMillis: 10_000, Topics: []kmsg.ProduceRequestTopic{requested}}
}

// newFetchRequest reads partition n from offsets[n], and waits longer than testTimeout.
func newFetchRequest(topic metadata.Topic, offsets ...int64) *kmsg.FetchRequest {
	requested := kmsg.FetchRequestTopic{Topic: topic.Name, TopicID: topic.ID}
	for index, offset := range offsets {
		partition := kmsg.NewFetchRequestTopicPartition()
		partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = int32(index), offset, 50<<20
		requested.Partitions = append(requested.Partitions, partition)
	}
	request := kmsg.NewPtrFetchRequest()
	request.Version, request.MinBytes, request.MaxWaitMillis = 16, 1, 60_000
	request.Topics = []kmsg.FetchRequestTopic{requested}
	return request
}

func newSizedBatch(valueBytes int) []byte {
	return recordbatchtest.EncodeValues(strings.Repeat("x", valueBytes))
}

func decodeValues(t testing.TB, batches []byte) []string {
	t.Helper()
	records, err := recordbatchtest.Decode(batches)
	require.NoError(t, err)
	var values []string
	for _, record := range records {
		values = append(values, string(record.Value))
	}
	return values
}

// requireCode checks an error code. A nil expected error means success.
func requireCode(t testing.TB, expected error, actual int16, description ...any) {
	t.Helper()
	require.Equal(t, expected, kerr.ErrorForCode(actual), description...)
}
