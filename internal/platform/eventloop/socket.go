package eventloop

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Socket is a TCP connection for one reader and one writer. They are goroutines, or after
// Bind coroutines. Close and the deadlines are safe for concurrent use.
type Socket struct {
	// Conn hides the methods of *net.TCPConn that would bypass Read and Write. It is closed once raw owns the descriptor.
	net.Conn
	raw rawSocket

	// The arguments and results of tryRead and tryWrite, which are allocated once.
	destination       []byte
	readBytes         int
	unwritten         net.Buffers
	readErr, writeErr error
	tryRead, tryWrite func(descriptor uintptr) (isDone bool)

	totalReadBytes, totalWrittenBytes atomic.Int64
	// readMutex makes a read of the descriptor and its addition to totalReadBytes one step. It guards retained.
	readMutex sync.Mutex
	retained  retainedInput
	watermark lowWatermark

	// mutex guards stopWatching and the assignment of coroutines.
	mutex        sync.Mutex
	stopWatching func()
	// watchingLoop follows the loop of the reader, which alone uses it after Bind.
	watchingLoop       *Loop
	keepsRuntimePoller bool
}

// NewSocket takes ownership of tcp.
func NewSocket(tcp *net.TCPConn) *Socket {
	s := &Socket{Conn: tcp, stopWatching: func() {}}
	s.tryRead, s.tryWrite = s.readDestination, s.writeUnwritten
	s.raw.RawConn, _ = tcp.SyscallConn() // fails only for a nil socket
	s.raw.input.initialize(s.raw.RawConn.Read)
	s.raw.output.initialize(s.raw.RawConn.Write)
	return s
}

// FindSocket returns the Socket that conn is or wraps, as a *tls.Conn does, or else nil.
func FindSocket(conn net.Conn) *Socket {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return FindSocket(wrapper.NetConn())
	}
	socket, _ := conn.(*Socket)
	return socket
}

// KeepRuntimePoller precedes Bind. It lets offloaded reads and writes wait without the loop, which suits
// the few sockets that carry long transfers.
func (s *Socket) KeepRuntimePoller() { s.keepsRuntimePoller = true }

// Bind makes a read of conn suspend reader instead of blocking, and a write suspend writer.
// It is called once, while conn is not in use.
func Bind(conn net.Conn, reader, writer *Coroutine) error {
	s := FindSocket(conn)
	if s == nil {
		return fmt.Errorf("bind a connection of type %T: expected a Socket", conn)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.raw.input.coroutine, s.raw.output.coroutine = reader, writer
	s.raw.input.beforeSuspend = s.followReader
	if owned := &s.raw.owned; !s.keepsRuntimePoller {
		if owned.adopt(s.Conn, s.raw.RawConn); owned.isAdopted() {
			s.raw.input.owned, s.raw.output.owned = owned, owned
		}
	}
	return s.watchDescriptor(reader.executor.getLoop())
}

// watchDescriptor replaces the loop that waits for the socket. It requires s.mutex.
func (s *Socket) watchDescriptor(loop *Loop) (err error) {
	s.watchingLoop = loop
	closedErr := s.raw.Control(func(descriptor uintptr) {
		var stop func()
		if stop, err = loop.Watch(int(descriptor), s.raw.handleEvents); err == nil {
			s.stopWatching()
			s.stopWatching = stop
		}
	})
	return cmp.Or(closedErr, err)
}

// followReader moves the socket to the loop to which the reader's Strand has moved.
func (s *Socket) followReader() {
	if loop := s.raw.input.coroutine.executor.getLoop(); loop != s.watchingLoop {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		_ = s.watchDescriptor(loop) // after a failure the previous loop still reports the events
	}
}

// SyscallConn implements syscall.Conn. The result waits as Read and Write do.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return &s.raw, nil }

// Read implements net.Conn.
func (s *Socket) Read(destination []byte) (int, error) {
	s.destination = destination
	err := s.raw.Read(s.tryRead)
	if s.destination = nil; err != nil {
		return 0, err
	}
	return s.readBytes, s.readErr
}

func (s *Socket) readDestination(descriptor uintptr) (isDone bool) {
	s.readBytes, s.readErr = s.TryRead(descriptor, s.destination)
	return s.readBytes > 0 || s.readErr != nil || len(s.destination) == 0
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	parts := net.Buffers{data}
	err := s.WriteBuffers(parts)
	return len(data) - len(parts[0]), err
}

// WriteBuffers writes the concatenation of parts, and removes the written bytes from each element.
func (s *Socket) WriteBuffers(parts net.Buffers) error {
	s.unwritten = parts
	err := s.raw.Write(s.tryWrite)
	s.unwritten = nil
	return cmp.Or(err, s.writeErr)
}

func (s *Socket) writeUnwritten(descriptor uintptr) (isDone bool) {
	s.unwritten, s.writeErr = s.TryWrite(descriptor, s.unwritten)
	return len(s.unwritten) == 0 || s.writeErr != nil
}

// TryRead is a Read for the callbacks of SyscallConn. It returns 0 and nil instead of waiting.
func (s *Socket) TryRead(descriptor uintptr, destination []byte) (int, error) {
	s.readMutex.Lock()
	readBytes, err := s.retained.read(descriptor, destination)
	s.totalReadBytes.Add(int64(readBytes))
	s.readMutex.Unlock()
	if readBytes == 0 && err == nil && len(destination) > 0 {
		return 0, io.EOF
	}
	if 0 < readBytes && readBytes < len(destination) {
		s.raw.recordShortRead()
	}
	if errors.Is(err, syscall.EAGAIN) {
		s.watermark.prepareWait(descriptor, s.GetReadBytes())
	}
	return readBytes, s.convertError("read", err)
}

// TryWrite is a WriteBuffers for the callbacks of SyscallConn. It returns the remaining parts instead of waiting.
func (s *Socket) TryWrite(descriptor uintptr, parts net.Buffers) (net.Buffers, error) {
	for len(parts) > 0 {
		writtenBytes, err := writeDescriptor(descriptor, parts)
		if err != nil {
			s.discardRetainedInput(descriptor, false)
			return parts, s.convertError("write", err)
		}
		s.totalWrittenBytes.Add(int64(writtenBytes))
		for len(parts) > 0 && len(parts[0]) <= writtenBytes {
			writtenBytes -= len(parts[0])
			parts[0], parts = nil, parts[1:]
		}
		if writtenBytes > 0 {
			parts[0] = parts[0][writtenBytes:]
		}
	}
	s.discardRetainedInput(descriptor, true)
	return nil, nil
}

// YieldReader lets the loop's other tasks run if the caller, the socket's reader, is a coroutine.
func (s *Socket) YieldReader() { s.raw.input.yieldCoroutine() }

// GetReadBytes returns the total size of all reads. It is safe for concurrent use.
func (s *Socket) GetReadBytes() int64 { return s.totalReadBytes.Load() }

// GetWrittenBytes returns the total size of all writes. It is safe for concurrent use.
func (s *Socket) GetWrittenBytes() int64 { return s.totalWrittenBytes.Load() }

// GetReceivedBytes returns GetReadBytes plus the input that the kernel holds. It is safe for concurrent use.
func (s *Socket) GetReceivedBytes() int64 {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	return s.GetReadBytes() + max(s.getQueuedInputBytes()-int64(s.retained.sizeBytes), 0)
}

func (s *Socket) getQueuedInputBytes() int64 {
	queuedBytes := 0
	// Both calls fail only for a closed socket, which has no queued input.
	_ = s.raw.Control(func(descriptor uintptr) { queuedBytes, _ = unix.IoctlGetInt(int(descriptor), queuedInputRequest) })
	return int64(queuedBytes)
}

// GetDeliveredBytes returns the part of GetWrittenBytes that the peer has acknowledged. It is safe for concurrent use.
func (s *Socket) GetDeliveredBytes() int64 {
	deliveredBytes := s.GetWrittenBytes()
	_ = s.raw.Control(func(descriptor uintptr) { deliveredBytes -= int64(getQueuedOutputBytes(descriptor)) }) // fails only for a closed socket
	return deliveredBytes
}

// IsSendWindowOpen reports whether the peer has last announced room for a segment. It is safe for concurrent use.
func (s *Socket) IsSendWindowOpen() (isOpen bool) {
	_ = s.raw.Control(func(descriptor uintptr) { isOpen = isSendWindowOpen(descriptor) }) // fails only for a closed socket
	return isOpen
}

func (s *Socket) convertError(operation string, err error) error {
	if err == nil || errors.Is(err, syscall.EAGAIN) {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(operation, err)}
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopWatching()
	// Unread input would turn the close into a reset. Control fails only for a closed socket.
	_ = s.raw.Control(func(descriptor uintptr) { s.discardRetainedInput(descriptor, false) })
	defer s.raw.input.wakeCoroutine()
	defer s.raw.output.wakeCoroutine()
	if s.raw.owned.isAdopted() {
		return s.raw.owned.close()
	}
	return s.Conn.Close()
}

// SetLinger is net.TCPConn.SetLinger.
func (s *Socket) SetLinger(seconds int) error {
	linger := unix.Linger{}
	if seconds >= 0 {
		linger = unix.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	return s.callWithDescriptor("setsockopt", func(descriptor int) error {
		return unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &linger)
	})
}

// CloseWrite is net.TCPConn.CloseWrite.
func (s *Socket) CloseWrite() error {
	return s.callWithDescriptor("shutdown", func(descriptor int) error { return unix.Shutdown(descriptor, unix.SHUT_WR) })
}

func (s *Socket) callWithDescriptor(operation string, call func(descriptor int) error) (err error) {
	closedErr := s.raw.Control(func(descriptor uintptr) { err = s.convertError(operation, call(int(descriptor))) })
	return cmp.Or(closedErr, err)
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return cmp.Or(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	return s.setDeadline(&s.raw.input, s.Conn.SetReadDeadline, deadline)
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	return s.setDeadline(&s.raw.output, s.Conn.SetWriteDeadline, deadline)
}

func (s *Socket) setDeadline(d *direction, setInRuntime func(time.Time) error, deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer d.setDeadline(deadline)
	if s.raw.owned.isAdopted() {
		return s.raw.owned.control(func(uintptr) {})
	}
	return setInRuntime(deadline)
}
