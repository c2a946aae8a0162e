package eventloop

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectSockets(t *testing.T) (local, remote *Socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	wrapSocket := func(tcp *net.TCPConn, err error) *Socket {
		require.NoError(t, err)
		socket := NewSocket(tcp)
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	return wrapSocket(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))), wrapSocket(listener.AcceptTCP())
}

// runBound runs body as the reader and writer of socket.
func runBound(loop *Loop, socket *Socket, body func(*Coroutine) error) <-chan error {
	result := make(chan error, 1)
	loop.Go(func(c *Coroutine) {
		err := Bind(socket, c, c)
		if err == nil {
			err = body(c)
		}
		result <- err
	})
	return result
}

// The data exceeds the kernel's buffers, so a blocking call would stop both ends.
func TestBothEndsOfASocketShareOneLoop(t *testing.T) {
	loop := startLoop(t)
	local, remote := connectSockets(t)
	expected, actual := make([]byte, 32<<20), make([]byte, 32<<20)
	source := rand.NewChaCha8([32]byte{})
	_, _ = source.Read(expected)
	written := runBound(loop, local, func(*Coroutine) error {
		return local.WriteBuffers(append(slices.Collect(slices.Chunk(expected, 1000)), nil))
	})
	read := runBound(loop, remote, func(c *Coroutine) (err error) {
		for unread := actual; len(unread) > 0 && err == nil; {
			sizeBytes := min(len(unread), rand.New(source).IntN(2*minOffloadBytes))
			c.Process(sizeBytes, func() { _, err = io.ReadFull(remote, unread[:sizeBytes]) })
			unread = unread[sizeBytes:]
		}
		return err
	})
	require.NoError(t, receiveValue(t, written))
	require.NoError(t, receiveValue(t, read))
	require.True(t, bytes.Equal(expected, actual))
}

func TestSuspendedOperationEndsWithItsCause(t *testing.T) {
	operations := map[string]func(*Socket, []byte) (int, error){"read": (*Socket).Read, "write": (*Socket).Write}
	causes := map[error]func(local, remote *Socket){
		net.ErrClosed:          func(local, _ *Socket) { local.Close() },
		os.ErrDeadlineExceeded: func(local, _ *Socket) { _ = local.SetDeadline(time.Now().Add(time.Millisecond)) },
		syscall.ECONNRESET:     func(_, remote *Socket) { _ = remote.SetLinger(0); remote.Close() },
	}
	buffer := make([]byte, 64<<20)
	for name, operation := range operations {
		for expected, endOperation := range causes {
			loop := startLoop(t)
			local, remote := connectSockets(t)
			require.ErrorIs(t, receiveValue(t, runBound(loop, local, func(*Coroutine) error {
				loop.Post(func() { endOperation(local, remote) })
				_, err := operation(local, buffer)
				return err
			})), expected, name)
		}
	}
}

func TestReadAfterAShortReadWaitsForAnEvent(t *testing.T) {
	loop, buffer, attemptCount := startLoop(t), make([]byte, 10), 0
	local, remote := connectSockets(t)
	sendByte := func() { _, _ = remote.Write([]byte{1}) }
	require.NoError(t, receiveValue(t, runBound(loop, local, func(*Coroutine) error {
		loop.Post(sendByte)
		if _, err := local.Read(buffer); err != nil {
			return err
		}
		loop.Post(sendByte)
		return local.raw.Read(func(descriptor uintptr) bool {
			attemptCount++
			readBytes, _ := local.TryRead(descriptor, buffer)
			return readBytes > 0
		})
	})))
	require.Equal(t, 1, attemptCount)
}

func TestEndOfInputThatSharesAnEventWithDataIsRead(t *testing.T) {
	loop := startLoop(t)
	local, remote := connectSockets(t)
	var actual []byte
	require.NoError(t, receiveValue(t, runBound(loop, local, func(*Coroutine) (err error) {
		loop.Post(func() {
			_, _ = remote.Write([]byte("last"))
			remote.Close()
		})
		actual, err = io.ReadAll(local)
		return err
	})))
	require.Equal(t, "last", string(actual))
}

func TestReaderWithEndlessInputLetsOtherTasksRun(t *testing.T) {
	loop, readCount, readCounts := startLoop(t), 0, make(chan int, 1)
	local, remote := connectSockets(t)
	_, err := remote.Write(make([]byte, 100))
	require.NoError(t, err)
	require.NoError(t, receiveValue(t, runBound(loop, local, func(*Coroutine) (err error) {
		loop.Post(func() { readCounts <- readCount })
		for ; readCount < 100 && err == nil; readCount++ {
			_, err = local.Read(make([]byte, 1))
		}
		return err
	})))
	require.Less(t, receiveValue(t, readCounts), maxReadsPerTask)
}

// A timer of the runtime would wake its monitor thread, so the test starts none.
func TestBusyLoopDoesNotStarveAGoroutineOnOneCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	loop, result := startLoop(t), make(chan bool)
	local, remote := connectSockets(t)
	var hasRead atomic.Bool
	go func() {
		_, err := local.Read(make([]byte, 1))
		hasRead.Store(err == nil)
	}()
	loop.Go(func(c *Coroutine) {
		c.SuspendUntil(time.Now().Add(50 * time.Millisecond)) // the monitor thread goes to sleep
		_, err := remote.Write([]byte{1})
		for deadline := time.Now().Add(testTimeout / 4); err == nil && !hasRead.Load() && time.Now().Before(deadline); {
			c.Yield()
		}
		result <- hasRead.Load()
	})
	require.True(t, <-result)
}

func TestOffloadedOperationEndsWithItsCauseWithEitherPoller(t *testing.T) {
	causes := map[error]func(local, remote *Socket){
		net.ErrClosed:          func(local, _ *Socket) { local.Close() },
		os.ErrDeadlineExceeded: func(local, _ *Socket) { _ = local.SetDeadline(time.Now().Add(time.Millisecond)) },
		io.EOF:                 func(_, remote *Socket) { _ = remote.CloseWrite() },
	}
	for _, keepsRuntimePoller := range []bool{false, true} {
		for expected, endOperation := range causes {
			loop := startLoop(t)
			local, remote := connectSockets(t)
			if keepsRuntimePoller {
				local.KeepRuntimePoller()
			}
			require.ErrorIs(t, receiveValue(t, runBound(loop, local, func(c *Coroutine) (err error) {
				loop.Post(func() { endOperation(local, remote) })
				c.Offload(func() { _, err = local.Read(make([]byte, 1)) })
				return err
			})), expected)
			require.Equal(t, !keepsRuntimePoller, local.raw.owned.isAdopted())
			_ = local.Close()
			require.ErrorIs(t, local.Close(), net.ErrClosed)
			require.ErrorIs(t, local.SetLinger(0), net.ErrClosed)
			require.ErrorIs(t, local.SetDeadline(time.Time{}), net.ErrClosed)
		}
	}
}
