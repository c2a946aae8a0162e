package proxy

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

const (
	testTimeout = 30 * time.Second
	testDelay   = 50 * time.Millisecond
)

var testRoute = Route{Source: 1, Destination: 2}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is one proxied connection. Its first byte is the dialer's endpoint.
type fixture struct {
	network        *Network
	listener       net.Listener
	proxyAddress   string
	dialer, target *net.TCPConn
}

func newFixture(t *testing.T) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	f := &fixture{network: NewNetwork(), listener: listener}
	t.Cleanup(f.network.Close)
	f.proxyAddress, err = f.network.AddProxy(testRoute.Destination, listener.Addr().String(), func(input io.Reader) (int, error) {
		var source [1]byte
		_, err := io.ReadFull(input, source[:])
		return int(source[0]), err
	})
	require.NoError(t, err)
	f.dialer = f.dialProxy(t)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	f.target = prepareConnection(t, accepted)
	requireText(t, f.target, "\x01")
	return f
}

func (f *fixture) dialProxy(t *testing.T) *net.TCPConn {
	conn, err := net.Dial("tcp", f.proxyAddress)
	require.NoError(t, err)
	sendText(t, conn, "\x01")
	return prepareConnection(t, conn)
}

func prepareConnection(t *testing.T, conn net.Conn) *net.TCPConn {
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn.(*net.TCPConn)
}

func sendText(t *testing.T, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func requireText(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(conn, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func requireReadError(t *testing.T, conn net.Conn, expected error) {
	t.Helper()
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, expected)
}

func TestBlockedRouteHoldsBytesAndShutdownInOneDirection(t *testing.T) {
	f := newFixture(t)
	f.network.SetCondition([]Route{testRoute}, Condition{IsBlocked: true})
	sendText(t, f.dialer, "request")
	require.NoError(t, f.dialer.CloseWrite())
	sendText(t, f.target, "response")
	requireText(t, f.dialer, "response")
	require.NoError(t, f.target.SetReadDeadline(time.Now().Add(testDelay)))
	requireReadError(t, f.target, os.ErrDeadlineExceeded)

	f.network.SetCondition([]Route{testRoute}, Condition{})
	require.NoError(t, f.target.SetReadDeadline(time.Now().Add(testTimeout)))
	requireText(t, f.target, "request")
	requireReadError(t, f.target, io.EOF)
}

func TestDelayedRouteDeliversLate(t *testing.T) {
	f := newFixture(t)
	f.network.SetCondition([]Route{testRoute.Reverse()}, Condition{Delay: testDelay})
	sendTime := time.Now()
	sendText(t, f.target, "response")
	requireText(t, f.dialer, "response")
	require.GreaterOrEqual(t, time.Since(sendTime), testDelay)
}

func TestResetByTargetReachesDialer(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.target.SetLinger(0))
	require.NoError(t, f.target.Close())
	requireReadError(t, f.dialer, syscall.ECONNRESET)
}

func TestTargetWithoutListenerResetsDialer(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.listener.Close())
	requireReadError(t, f.dialProxy(t), syscall.ECONNRESET)
}

func TestResetConnectionsAffectsOnlyGivenRoutes(t *testing.T) {
	f := newFixture(t)
	f.network.ResetConnections([]Route{{Source: 3, Destination: testRoute.Destination}})
	sendText(t, f.dialer, "request")
	requireText(t, f.target, "request")

	f.network.ResetConnections([]Route{testRoute})
	requireReadError(t, f.dialer, syscall.ECONNRESET)
	requireReadError(t, f.target, syscall.ECONNRESET)
}

func TestCloseEndsBlockedConnections(t *testing.T) {
	f := newFixture(t)
	f.network.SetCondition([]Route{testRoute}, Condition{IsBlocked: true})
	sendText(t, f.dialer, "request")
	f.network.Close()
	requireReadError(t, f.dialer, syscall.ECONNRESET)
}
