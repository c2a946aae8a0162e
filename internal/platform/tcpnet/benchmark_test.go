package tcpnet

import (
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// frameFunc is a Handler that ignores the close.
type frameFunc func(payload []byte)

func (f frameFunc) HandleFrame(payload []byte) { f(payload) }
func (frameFunc) HandleClose(error)            {}

// BenchmarkFrames sends frames from loop to loop over loopback. Each is answered by
// an empty frame, so a window of 1 measures the round trip.
func BenchmarkFrames(b *testing.B) {
	for _, shape := range []struct{ frameBytes, window int }{{1 << 10, 1}, {1 << 10, 256}, {64 << 10, 64}, {1 << 20, 8}} {
		for _, mode := range []struct{ name, secretFile string }{{"plaintext", ""}, {"tls", authtest.GenerateSecretFile(b)}} {
			b.Run(fmt.Sprintf("%s/bytes=%d/window=%d", mode.name, shape.frameBytes, shape.window), func(b *testing.B) {
				exchangeFrames(b, mode.secretFile, make([]byte, shape.frameBytes), shape.window)
			})
		}
	}
}

func exchangeFrames(b *testing.B, secretFile string, payload []byte, window int) {
	listener := newSecuredEndpoint(b, secretFile).startListener(func(conn network.Conn) network.Handler {
		return frameFunc(func([]byte) {
			conn.SetFrameLimit(network.MaxFrameBytes)
			conn.Send()
		})
	})
	client, finished := newSecuredEndpoint(b, secretFile), make(chan struct{})
	var conn network.Conn
	sentCount, answeredCount := 0, -1 // the first answer is to the opening frame
	handler := frameFunc(func([]byte) {
		answeredCount++
		for ; sentCount < min(b.N, answeredCount+window); sentCount++ {
			conn.Send(payload)
		}
		if answeredCount == b.N {
			close(finished)
		}
	})
	b.SetBytes(int64(len(payload)))
	b.ReportAllocs()
	b.ResetTimer()
	client.runOnLoop(func() {
		conn = client.Dial(listener.GetAddress(), handler)
		conn.Send()
	})
	<-finished
}

// BenchmarkSocketRoundTrip is the lower bound for BenchmarkFrames with a window of 1.
func BenchmarkSocketRoundTrip(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(b, err)
	defer server.Close()
	go func() { _, _ = io.Copy(struct{ io.Writer }{server}, struct{ io.Reader }{server}) }()

	payload := make([]byte, 1<<10)
	for b.Loop() {
		_, err := client.Write(payload)
		if err == nil {
			_, err = io.ReadFull(client, payload)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
