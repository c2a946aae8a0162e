package admin

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/core/coretest"
)

// startLargeResponseServer returns the address of a server whose /metrics has sizeBytes.
func startLargeResponseServer(t *testing.T, maxConnectionCount, sizeBytes int) string {
	node, body := coretest.NewCluster(t, coretest.Config{Seed: 1, NodeCount: 1}).Nodes[0], make([]byte, sizeBytes)
	server := NewServer(Config{
		Loop: node.Loop, Core: node.Core, Logger: slog.New(slog.DiscardHandler),
		Metrics: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(body) }),
	})
	listener, err := Listen("127.0.0.1:0", nil, maxConnectionCount)
	require.NoError(t, err)
	var serving errgroup.Group
	serving.Go(func() error { return server.Serve(listener) })
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.ErrorIs(t, serving.Wait(), http.ErrServerClosed)
	})
	return listener.Addr().String()
}

// fetchStatusCode reads only the start of the response. It returns "" if the connection fails.
func fetchStatusCode(t *testing.T, address, path, header string) (string, net.Conn) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return "", nil
	}
	t.Cleanup(func() { socket.Close() })
	fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n%s\r\n", path, header)
	start := make([]byte, len("HTTP/1.1 200"))
	if _, err := io.ReadFull(socket, start); err != nil {
		return "", nil
	}
	return strings.TrimPrefix(string(start), "HTTP/1.1 "), socket
}

func TestClientThatNeverReadsDoesNotLockOutProbes(t *testing.T) {
	t.Parallel()
	address := startLargeResponseServer(t, 1, maxUnsentBytes)
	status, _ := fetchStatusCode(t, address, "/metrics", "")
	require.Equal(t, "200", status)
	require.Eventually(t, func() bool {
		status, _ := fetchStatusCode(t, address, "/healthz", "")
		return status == "200"
	}, time.Minute, 100*time.Millisecond)
}

func TestClientThatNeverReadsLosesItsResponseMemory(t *testing.T) {
	t.Parallel()
	address := startLargeResponseServer(t, 10, maxUnsentBytes)
	_, stalled := fetchStatusCode(t, address, "/metrics", "")
	_, reading := fetchStatusCode(t, address, "/metrics", "")
	receivedBytes, err := io.Copy(io.Discard, reading)
	require.NoError(t, err)
	require.Greater(t, receivedBytes, int64(maxUnsentBytes))
	receivedBytes, _ = io.Copy(io.Discard, stalled)
	require.Less(t, receivedBytes, int64(maxUnsentBytes))
}

func TestLargeHeaderIsRefused(t *testing.T) {
	t.Parallel()
	status, _ := fetchStatusCode(t, startLargeResponseServer(t, 1, 0), "/healthz", strings.Repeat("A: b\r\n", 5000))
	require.Equal(t, "431", status)
}

func TestResponseTimeoutDoublesOnlyAfterEveryAddressWasSilent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(ClientConfig{Addresses: []string{"a", "b", "c"}})
		client.httpClient.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, io.EOF }}
		var timeouts []time.Duration
		for range 7 {
			startTime := time.Now()
			require.Error(t, client.useNode(t.Context(), 0, func(ctx context.Context, _ string) error {
				<-ctx.Done()
				return ErrUnreachable
			}))
			timeouts = append(timeouts, time.Since(startTime)/firstResponseTimeout)
		}
		require.Equal(t, []time.Duration{1, 1, 1, 2, 2, 2, 4}, timeouts)
	})
}
