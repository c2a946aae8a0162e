package tcpnet

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDialBeyondTheLimitFails(t *testing.T) {
	server, client, accepted := newEndpoint(t), newEndpoint(t), newRecorder()
	client.maxConnectionCount = 1
	address := server.startListener(accepted.acceptConn).GetAddress()
	first := client.dialRecorder(address)
	client.runOnLoop(func() { first.conn.Send([]byte("hello")) })
	receiveValue(t, accepted.frames)
	require.ErrorContains(t, receiveValue(t, client.dialRecorder(address).closed), "limit of 1 dialed connections")
}

func TestSilentConnectionIsEvictedBeforeAnOlderPeer(t *testing.T) {
	server, accepted := newEndpoint(t), newRecorder()
	server.maxConnectionCount = 2
	listener := server.startListener(accepted.acceptConn)
	sendFrame := func(socket io.Writer) {
		_, err := socket.Write(encodeFrame([]byte("frame")))
		require.NoError(t, err)
		receiveValue(t, accepted.frames)
	}
	peer := dialSocket(t, listener)
	sendFrame(peer)
	sendFrame(peer)
	dialSocket(t, listener)
	sendFrame(dialSocket(t, listener))
	require.Error(t, receiveValue(t, accepted.closed))
	sendFrame(peer)
}
