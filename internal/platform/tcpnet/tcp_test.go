package tcpnet

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const testTimeout = 20 * time.Second

// movesSockets makes the sockets of each endpoint move between its loop and another.
var movesSockets bool

func TestMain(m *testing.M) { goleak.VerifyTestMain(bothLoopCounts{m}) }

type bothLoopCounts struct{ *testing.M }

func (m bothLoopCounts) Run() (exitCode int) {
	exitCode = m.M.Run()
	for _, name := range []string{"test.fuzz", "test.bench", "test.list"} {
		if flag.Lookup(name).Value.String() != "" {
			return exitCode
		}
	}
	movesSockets = true
	fmt.Println("with moving sockets:")
	return max(exitCode, m.M.Run())
}

// endpoint is a TCP network with its own loop.
type endpoint struct {
	*TCP
	t testing.TB
}

func newEndpoint(t testing.TB) endpoint {
	loop, err := eventloop.New()
	require.NoError(t, err)
	loops, err := eventloop.NewPool(loop, 1)
	require.NoError(t, err)
	ctx, stopMoving := context.WithCancel(context.Background())
	var moving sync.WaitGroup
	if movesSockets {
		loops.ActivateWorkers(1)
		moving.Go(func() {
			for step := 0; wakeup.Sleep(ctx, time.Millisecond); step++ {
				loops.ActivateWorkers(min(step%4, 1))
			}
		})
	}
	tcp := New(loops, nil, DefaultMaxConnectionCount)
	t.Cleanup(func() {
		tcp.Close()
		stopMoving()
		moving.Wait()
		loops.Close()
		loop.Close()
	})
	return endpoint{tcp, t}
}

func (e endpoint) runOnLoop(task func()) {
	finished := make(chan struct{})
	e.loop.Post(func() {
		task()
		close(finished)
	})
	receiveValue(e.t, finished)
}

func (e endpoint) startListener(accept func(network.Conn) network.Handler) network.Listener {
	var listener network.Listener
	var err error
	e.runOnLoop(func() { listener, err = e.Listen("127.0.0.1:0", accept) })
	require.NoError(e.t, err)
	return listener
}

func (e endpoint) dialRecorder(address string) *recorder {
	handler := newRecorder()
	e.runOnLoop(func() { handler.conn = e.Dial(address, handler) })
	return handler
}

// recorder is a Handler that accepts frames of any size after the first.
type recorder struct {
	conn   network.Conn
	frames chan []byte
	closed chan error
}

func newRecorder() *recorder {
	// A recorder may serve several connections, and a full channel would block the loop.
	return &recorder{frames: make(chan []byte, 1024), closed: make(chan error, 1024)}
}

func (r *recorder) acceptConn(conn network.Conn) network.Handler {
	r.conn = conn
	return r
}

func (r *recorder) HandleFrame(payload []byte) {
	r.conn.SetFrameLimit(network.MaxFrameBytes)
	r.frames <- payload
}

func (r *recorder) HandleClose(err error) { r.closed <- err }

func receiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no value within %s", testTimeout)
	}
	return value
}

func dialSocket(t *testing.T, listener network.Listener) net.Conn {
	socket, err := net.Dial("tcp", listener.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

func encodeFrame(payload []byte) []byte {
	var header [headerBytes]byte
	encodeHeader(&header, [][]byte{payload}, 0, false)
	return append(header[:], payload...)
}

func TestFramesArriveInOrderAndBeforeTheClose(t *testing.T) {
	server, client, accepted := newEndpoint(t), newEndpoint(t), newRecorder()
	dialed := client.dialRecorder(server.startListener(accepted.acceptConn).GetAddress())
	random := rand.NewChaCha8([32]byte{})
	var expected [][]byte
	for _, sizeBytes := range []int{network.InitialFrameLimit, 0, 1, readBufferBytes, 17 << 20, 100} {
		payload := make([]byte, sizeBytes)
		_, _ = random.Read(payload)
		expected = append(expected, payload)
	}
	queuedBytes := make(chan int, 1)
	client.runOnLoop(func() {
		for _, payload := range expected {
			dialed.conn.Send(payload[:len(payload)/2], nil, payload[len(payload)/2:])
		}
		dialed.conn.NotifySent(func() {
			queuedBytes <- dialed.conn.GetQueuedBytes()
			dialed.conn.Send([]byte("last"))
			dialed.conn.Close()
		})
	})

	for _, payload := range append(expected, []byte("last")) {
		require.True(t, bytes.Equal(payload, receiveValue(t, accepted.frames)), "payload of %d bytes", len(payload))
	}
	require.ErrorIs(t, receiveValue(t, accepted.closed), io.EOF)
	require.Zero(t, receiveValue(t, queuedBytes))
	require.Empty(t, dialed.closed, "a local Close has no callback")
}

func TestInvalidInputClosesTheConnection(t *testing.T) {
	flipBit := func(offset int) []byte {
		frame := encodeFrame([]byte("payload"))
		frame[offset] ^= 1
		return frame
	}
	testCases := map[string]struct {
		input    []byte
		expected error
	}{
		"another protocol": {[]byte("GET / HTTP/1.1\r\n\r\n"), codec.ErrCorruption},
		"zeros":            {make([]byte, 64), codec.ErrCorruption},
		"damaged length":   {flipBit(1), codec.ErrCorruption},
		"damaged payload":  {flipBit(headerBytes), codec.ErrCorruption},
		// Only the header is sent, so the refusal cannot depend on the payload.
		"oversized first frame": {encodeFrame(make([]byte, network.InitialFrameLimit+1))[:headerBytes], network.ErrFrameTooLarge},
		"oversized later frame": {
			append(encodeFrame(nil), encodeFrame(make([]byte, network.MaxFrameBytes+1))[:headerBytes]...), network.ErrFrameTooLarge,
		},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			accepted := newRecorder()
			socket := dialSocket(t, newEndpoint(t).startListener(accepted.acceptConn))
			_, err := socket.Write(testCase.input)
			require.NoError(t, err)
			require.ErrorIs(t, receiveValue(t, accepted.closed), testCase.expected)
			require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
			_, err = io.ReadAll(socket)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		})
	}
}

func TestCloseEndsAWriteThatThePeerDoesNotRead(t *testing.T) {
	server, accepted := newEndpoint(t), newRecorder()
	listener := server.startListener(accepted.acceptConn)
	_, err := dialSocket(t, listener).Write(encodeFrame(nil))
	require.NoError(t, err)
	receiveValue(t, accepted.frames)
	server.runOnLoop(func() { accepted.conn.Send(make([]byte, network.MaxFrameBytes)) })

	startTime, elapsed := time.Now(), make(chan time.Duration, 1)
	server.runOnLoop(func() {
		listener.Close()
		accepted.conn.Close()
	})
	go func() {
		server.goroutines.Wait()
		elapsed <- time.Since(startTime)
	}()
	require.GreaterOrEqual(t, receiveValue(t, elapsed), lingerTimeout)
}

func TestRecycledPayloadIsReusedForASimilarFrame(t *testing.T) {
	conn := newTCPConn(newEndpoint(t).TCP)
	spare := make([]byte, 1000)
	conn.RecyclePayload(spare)
	require.Nil(t, conn.reader.takeSparePayload(499))
	require.Nil(t, conn.reader.takeSparePayload(1001))
	require.Same(t, &spare[0], &conn.reader.takeSparePayload(900)[0])
	require.Nil(t, conn.reader.takeSparePayload(900))
}

func TestDialAfterTheListenerClosesIsRefused(t *testing.T) {
	server := newEndpoint(t)
	listener := server.startListener(newRecorder().acceptConn)
	server.runOnLoop(func() { listener.Close() })
	require.ErrorIs(t, receiveValue(t, server.dialRecorder(listener.GetAddress()).closed), syscall.ECONNREFUSED)
}

func TestResolveKeepsThePort(t *testing.T) {
	client := newEndpoint(t)
	resolve := func(address string) ([]string, error) {
		return sched.Await(t.Context(), client.loop, func(done func([]string, error)) { client.Resolve(address, done) })
	}
	addresses, err := resolve("[::1]:9093")
	require.NoError(t, err)
	require.Equal(t, []string{"[::1]:9093"}, addresses)
	_, err = resolve("no-port")
	require.ErrorContains(t, err, `resolve "no-port"`)
}

func TestBusyLoopReceivesSeveralLargeFramesPerPass(t *testing.T) {
	const frameCount, payloadBytes = 200, 128 << 10
	server, accepted := newEndpoint(t), newRecorder()
	socket := dialSocket(t, server.startListener(accepted.acceptConn))
	input := encodeFrame(nil)
	for index := range frameCount {
		input = append(input, encodeFrame(bytes.Repeat([]byte{byte(index)}, payloadBytes))...)
	}
	counts, finished := []int{0}, make(chan struct{})
	var occupyLoop func()
	occupyLoop = func() {
		if counts = append(counts, len(accepted.frames)); len(accepted.frames) > frameCount {
			close(finished)
			return
		}
		time.Sleep(time.Millisecond)
		server.loop.Post(occupyLoop)
	}
	server.loop.Post(occupyLoop)
	_, err := socket.Write(input)
	require.NoError(t, err)
	receiveValue(t, finished)

	maxIncrease := 0
	for index := range counts[1:] {
		maxIncrease = max(maxIncrease, counts[index+1]-counts[index])
	}
	require.Greater(t, maxIncrease, 2)
	require.Empty(t, <-accepted.frames)
	for index := range frameCount {
		require.Equal(t, payloadBytes, bytes.Count(<-accepted.frames, []byte{byte(index)}), "frame %d", index)
	}
}
