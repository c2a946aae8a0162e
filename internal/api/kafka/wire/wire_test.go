package wire

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

func connectSockets(t *testing.T) (client net.Conn, server *eventloop.Socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { client.Close(); accepted.Close() })
	return client, eventloop.NewSocket(accepted)
}

func TestReaderDeliversFramesOfEverySizeClassUpToItsLimit(t *testing.T) {
	const maxMessageBytes = MaxMediumBytes + 1
	var input []byte
	var expected, actual []Frame
	for _, sizeBytes := range []int{0, ReadBufferBytes - SizePrefixBytes, ReadBufferBytes, MaxSmallBytes, maxMessageBytes, 1} {
		expected = append(expected, Frame{StartPosition: int64(len(input)), SizeBytes: SizePrefixBytes + sizeBytes})
		input = append(binary.BigEndian.AppendUint32(input, uint32(sizeBytes)), bytes.Repeat([]byte{byte(len(expected))}, sizeBytes)...)
	}
	client, server := connectSockets(t)
	var sending errgroup.Group
	sending.Go(func() error {
		_, err := client.Write(binary.BigEndian.AppendUint32(input, maxMessageBytes+1))
		return err
	})
	loop, err := eventloop.New()
	require.NoError(t, err)
	memory := NewBudget(3 << 20)
	loop.Go(func(c *eventloop.Coroutine) {
		reader := NewReader(server, memory)
		for err = eventloop.Bind(server, c, c); err == nil; {
			var frame Frame
			if frame, err = reader.AwaitFrame(maxMessageBytes, func() {}); err == nil {
				err = reader.ReceiveFrame(t.Context(), c, frame, func(message []byte) error {
					intactBytes := bytes.Count(message, []byte{byte(len(actual) + 1)})
					actual = append(actual, Frame{StartPosition: frame.StartPosition, SizeBytes: SizePrefixBytes + intactBytes})
					return nil
				})
			}
		}
	})
	loop.Close()
	require.NoError(t, sending.Wait())
	require.ErrorIs(t, err, ErrMalformed)
	require.Equal(t, expected, actual)
	require.Zero(t, memory.GetReservedBytes())
}

func TestWriterCoalescesResponsesAndKeepsTheirOrder(t *testing.T) {
	client, server := connectSockets(t)
	flushCount := 0
	writer, response := NewWriter(server, func() { flushCount++ }), &kmsg.HeartbeatResponse{ErrorCode: 7}
	require.NoError(t, writer.WriteResponse(ResponseHeader{CorrelationID: 1}, response))
	require.NoError(t, writer.WriteResponse(ResponseHeader{CorrelationID: 2, IsFlexible: true}, response))
	require.Zero(t, server.GetWrittenBytes())
	require.NoError(t, writer.WriteEncodedResponse(ResponseHeader{CorrelationID: 3}, []byte{9}))
	require.Equal(t, 1, flushCount)
	require.NoError(t, server.Close())
	actual, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, []byte{0, 0, 0, 6, 0, 0, 0, 1, 0, 7, 0, 0, 0, 7, 0, 0, 0, 2, 0, 0, 7, 0, 0, 0, 5, 0, 0, 0, 3, 9}, actual)
}

type namedUser string

func (u namedUser) GetUserName() string { return string(u) }

func TestOneUserLeavesAQuarterOfAPool(t *testing.T) {
	pool := NewPool(100)
	first, second := WithUser(t.Context(), namedUser("first")), WithUser(t.Context(), namedUser("second"))
	share, isGranted := pool.TryReserve(first, 75)
	require.True(t, isGranted)
	_, isGranted = pool.TryReserve(first, 1)
	require.False(t, isGranted)
	remainder, isGranted := pool.TryReserve(second, 25)
	require.True(t, isGranted)
	share.Release()
	remainder.Release()
	require.Zero(t, pool.GetReservedBytes())
	require.Empty(t, pool.shares)
}
