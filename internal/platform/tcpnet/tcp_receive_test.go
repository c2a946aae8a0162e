package tcpnet

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// The reader of a large frame sleeps until the kernel has much of it.
func TestSlowLargeFrameCountsAsInputAndDelaysNoLaterFrame(t *testing.T) {
	const pieceBytes = 30_000
	server, received := newEndpoint(t), newRecorder()
	accepted := make(chan network.Conn, 1)
	socket := dialSocket(t, server.startListener(func(conn network.Conn) network.Handler {
		accepted <- conn
		return received.acceptConn(conn)
	}))
	conn, random, sentBytes := receiveValue(t, accepted), rand.NewChaCha8([32]byte{}), int64(0)
	for _, sizeBytes := range []int{1, 1 << 20, 1, 64 << 10, 700_000, 10} {
		expected := make([]byte, sizeBytes)
		_, _ = random.Read(expected)
		for piece := range slices.Chunk(encodeFrame(expected), pieceBytes) {
			_, err := socket.Write(piece)
			require.NoError(t, err)
			sentBytes += int64(len(piece))
			waitUntil(t, func() bool { return conn.GetReceivedBytes() == sentBytes })
		}
		require.Equal(t, expected, receiveValue(t, received.frames))
	}
}
