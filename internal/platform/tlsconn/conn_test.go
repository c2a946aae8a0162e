package tlsconn

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type fixture struct {
	t            *testing.T
	listener     *Listener
	clientConfig *tls.Config
}

// newFixture returns a listener whose timeouts are longer than any test. Its cleanup
// checks that no buffer or admission is left.
func newFixture(t *testing.T) fixture {
	source := httptest.NewTLSServer(nil) // for its certificate
	source.Close()
	clientConfig := source.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName, clientConfig.DynamicRecordSizingDisabled = "127.0.0.1", true
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := NewListener(connlimit.NewListener(tcp, 100), source.TLS, "use TLS")
	listener.limits.timeout, listener.limits.contendedTimeout, listener.limits.silenceTimeout = time.Hour, time.Hour, time.Hour
	listener.limits.protectedCount = 0 // it exceeds the maxCount of these tests
	t.Cleanup(func() {
		listener.Close()
		require.Zero(t, buffers.usedCount.Load())
		require.Zero(t, listener.admissions.Len())
	})
	return fixture{t, listener, clientConfig}
}

func (f fixture) trackConn(conn net.Conn, err error) net.Conn {
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	if err := conn.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		require.ErrorIs(f.t, err, net.ErrClosed) // a listener with a short timeout was faster
	}
	return conn
}

func (f fixture) connectSocket() (client *net.TCPConn, server *Conn) {
	return f.trackConn(net.Dial("tcp", f.listener.Addr().String())).(*net.TCPConn), f.trackConn(f.listener.Accept()).(*Conn)
}

func (f fixture) connectTLS() (client, server *Conn) {
	socket, server := f.connectSocket()
	client = f.trackConn(NewClient(socket, f.clientConfig), nil).(*Conn)
	var handshakes errgroup.Group
	handshakes.Go(client.Handshake)
	handshakes.Go(server.Handshake)
	require.NoError(f.t, handshakes.Wait())
	return client, server
}

func requireTransfer(t *testing.T, sender, receiver net.Conn, parts ...[]byte) {
	t.Helper()
	expected := slices.Concat(parts...)
	actual := make([]byte, len(expected))
	var receiving errgroup.Group
	receiving.Go(func() error {
		_, err := io.ReadFull(receiver, actual)
		return err
	})
	writtenBytes, err := WriteBuffers(sender, (*net.Buffers)(&parts))
	require.NoError(t, err)
	require.NoError(t, receiving.Wait())
	require.EqualValues(t, len(expected), writtenBytes)
	require.True(t, bytes.Equal(expected, actual))
}

func requireClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	_, err := conn.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestPartsArriveIntactWithAndWithoutBuffers(t *testing.T) {
	client, server := newFixture(t).connectTLS()
	MarkAuthenticated(server)
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	sizes := []int{0, 1, 12, maxRecordBytes - 12, maxRecordBytes, maxRecordBytes + 1, 3 * maxRecordBytes, bufferBytes + 1}
	for _, reservedCount := range []int32{0, maxBufferCount} {
		buffers.usedCount.Add(reservedCount)
		for range 50 {
			parts := make([][]byte, random.IntN(8))
			for index := range parts {
				parts[index] = make([]byte, sizes[random.IntN(len(sizes))])
				_, _ = source.Read(parts[index])
			}
			requireTransfer(t, client, server, parts...)
		}
		require.Zero(t, buffers.usedCount.Add(-reservedCount), "buffers of idle connections")
	}
}

type countingConn struct {
	syscall.RawConn
	writeCount int
}

func (c *countingConn) Write(callback func(uintptr) bool) error {
	c.writeCount++
	return c.RawConn.Write(callback)
}

func TestBatchOf256KiBIsOneWrite(t *testing.T) {
	client, server := newFixture(t).connectTLS()
	MarkAuthenticated(server)
	counter := &countingConn{RawConn: client.socket.raw}
	client.socket.raw = counter
	requireTransfer(t, client, server, slices.Repeat([][]byte{make([]byte, 1<<10)}, 256)...)
	require.Equal(t, 1, counter.writeCount)
}

func TestCloseReleasesUnreadInput(t *testing.T) {
	client, server := newFixture(t).connectTLS()
	MarkAuthenticated(server)
	_, err := client.Write(make([]byte, 3*maxRecordBytes))
	require.NoError(t, err)
	_, err = server.socket.Read(make([]byte, 1))
	require.NoError(t, err)
	require.EqualValues(t, 1, buffers.usedCount.Load())
	require.NoError(t, server.Close())
	require.Zero(t, buffers.usedCount.Load())
}

func TestInputIsLimitedUntilAuthentication(t *testing.T) {
	f := newFixture(t)
	f.listener.limits.maxInputBytes = 4 << 10
	client, server := f.connectTLS()
	_, err := client.Write(make([]byte, 4<<10))
	require.NoError(t, err)
	_, err = server.Read(make([]byte, 1))
	require.ErrorContains(t, err, "sent 4096 bytes without authenticating")
}

func TestSilentConnectionIsClosedAfterTimeout(t *testing.T) {
	f := newFixture(t)
	f.listener.limits.timeout = time.Millisecond
	client, _ := f.connectSocket()
	requireClosed(t, client)
}

func TestFullListenerEvictsOnlyOldestUnauthenticatedConnection(t *testing.T) {
	f := newFixture(t)
	f.listener.limits.maxCount, f.listener.limits.contendedTimeout = 2, time.Millisecond
	authenticatedClient, authenticatedServer := f.connectTLS()
	MarkAuthenticated(authenticatedServer)
	oldest, _ := f.connectSocket()
	newerClient, newerServer := f.connectTLS()
	f.connectTLS()
	requireClosed(t, oldest)
	requireTransfer(t, authenticatedClient, authenticatedServer, []byte("open"))
	requireTransfer(t, newerClient, newerServer, []byte("open"))
}

func TestOldestLoginsFinishWhileNewerOnesAreEvicted(t *testing.T) {
	f := newFixture(t)
	f.listener.limits.maxCount, f.listener.limits.protectedCount, f.listener.limits.contendedTimeout = 2, 1, time.Millisecond
	oldestClient, oldestServer := f.connectTLS()
	newer, _ := f.connectTLS()
	for range 3 {
		newest, _ := f.connectTLS()
		requireClosed(t, newer)
		newer = newest
	}
	requireTransfer(t, oldestClient, oldestServer, []byte("open"))
	require.EqualValues(t, 3, f.listener.Listener.(*connlimit.Listener).GetStats().EvictedCount)
}

func TestFullListenerSoonEvictsConnectionsWithoutClientHello(t *testing.T) {
	f := newFixture(t)
	f.listener.limits.maxCount, f.listener.limits.contendedTimeout = 3, testTimeout/2
	oldestClient, oldestServer := f.connectTLS()
	var handshakes errgroup.Group
	var stalledClients []net.Conn
	for _, input := range []string{"", "\x16\x03"} {
		client, server := f.connectSocket()
		_, err := io.WriteString(client, input)
		require.NoError(t, err)
		handshakes.Go(server.Handshake)
		stalledClients = append(stalledClients, client)
	}
	f.connectTLS()
	f.connectTLS()
	requireTransfer(t, oldestClient, oldestServer, []byte("open"))
	for _, client := range stalledClients {
		requireClosed(t, client)
	}
	require.ErrorIs(t, handshakes.Wait(), net.ErrClosed)
}

func TestConnectionThatIsSilentAfterItsHandshakeExpiresUnlessOthersLogIn(t *testing.T) {
	f := newFixture(t)
	f.listener.limits.silenceTimeout = time.Second
	_, server := f.connectTLS()
	admitted := server.socket.admission.Load()
	go server.Read(make([]byte, 1)) //nolint:errcheck // it ends when the cleanup closes server
	require.Eventually(t, func() bool { return admitted.currentRead.Load() != nil }, testTimeout, time.Millisecond)
	startTime := admitted.currentRead.Load().startTime
	require.False(t, f.listener.isExpired(admitted, startTime.Add(time.Second/2)))
	require.True(t, f.listener.isExpired(admitted, startTime.Add(time.Second)))
	f.listener.lastLoginTime = startTime.Add(time.Second)
	require.False(t, f.listener.isExpired(admitted, startTime.Add(time.Second)))
}

func TestReaderYieldsBetweenTinyRecords(t *testing.T) {
	const recordCount = 10 * maxRecordsPerTask
	client, server := newFixture(t).connectTLS()
	MarkAuthenticated(server)
	for range recordCount {
		require.NoError(t, client.writeRecord([]byte{0}))
	}
	require.NoError(t, client.socket.flushWrites())
	loop, err := eventloop.New()
	require.NoError(t, err)
	maxRunLength, runLength := 0, 0
	loop.Go(func(reader *eventloop.Coroutine) {
		err = eventloop.Bind(server, reader, reader)
		for index := 0; index < recordCount && err == nil; index++ {
			_, err = server.Read(make([]byte, 1))
			loop.Post(func() { runLength = 0 })
			runLength++
			maxRunLength = max(maxRunLength, runLength)
		}
	})
	loop.Close()
	require.NoError(t, err)
	require.LessOrEqual(t, maxRunLength, maxRecordsPerTask)
}

func TestPlaintextClientGetsReply(t *testing.T) {
	client, server := newFixture(t).connectSocket()
	_, err := io.WriteString(client, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	require.ErrorIs(t, server.Handshake(), ErrPeerUsesPlaintext)
	reply, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "use TLS", string(reply))
}

// The reader sends an alert under the mutex with which crypto/tls writes.
func TestInvalidRecordDoesNotBlockTheLoopBehindASuspendedWriter(t *testing.T) {
	client, server := newFixture(t).connectTLS()
	MarkAuthenticated(server)
	loop, err := eventloop.New()
	require.NoError(t, err)
	var setupErr, readErr, writeErr error
	loop.Go(func(writer *eventloop.Coroutine) {
		reader := loop.Go(func(*eventloop.Coroutine) {
			_, readErr = server.Read(make([]byte, 1))
			server.Close()
		})
		_, err := client.socket.tcp.Write([]byte("\x17\x03\x03\x00\x01x"))
		setupErr = errors.Join(err, eventloop.Bind(server, reader, writer))
		_, writeErr = server.Write(make([]byte, 64<<20))
	})
	loop.Close()
	require.NoError(t, setupErr)
	require.ErrorContains(t, readErr, "bad record MAC")
	require.ErrorIs(t, writeErr, net.ErrClosed)
}
