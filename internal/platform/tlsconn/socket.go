package tlsconn

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// bufferBytes holds the records of 256 KiB of plaintext.
	bufferBytes = 264 << 10
	// maxBufferCount bounds the buffers in use in the process. A connection that gets
	// none makes one system call per record.
	maxBufferCount = 128
)

type buffer [bufferBytes]byte

var (
	bufferPool      = sync.Pool{New: func() any { return new(buffer) }}
	usedBufferCount atomic.Int32
)

// acquireBuffer returns nil if maxBufferCount buffers are in use.
func acquireBuffer() *buffer {
	if usedBufferCount.Add(1) > maxBufferCount {
		usedBufferCount.Add(-1)
		return nil
	}
	return bufferPool.Get().(*buffer)
}

// heldBytes is a range of a shared buffer. The zero value holds none.
type heldBytes struct {
	buffer *buffer
	bytes  []byte
}

func (h *heldBytes) release() {
	if h.buffer != nil {
		bufferPool.Put(h.buffer)
		usedBufferCount.Add(-1)
	}
	*h = heldBytes{}
}

// tcpSocket is a *net.TCPConn or a *connlimit.Conn.
type tcpSocket interface {
	net.Conn
	syscall.Conn
	SetLinger(seconds int) error
	CloseWrite() error
}

// bufferedSocket is the net.Conn beneath crypto/tls.
type bufferedSocket struct {
	net.Conn
	tcp tcpSocket
	raw syscall.RawConn
	// admission is nil unless a Listener accepted the socket and it has not authenticated.
	admission atomic.Pointer[admission]
	// record belongs to Read, whose calls crypto/tls serializes.
	record recordCursor

	readMutex    sync.Mutex
	input        heldBytes
	readErr      error
	readCallback func(uintptr) bool // fillInput, allocated once

	// The reader writes too: crypto/tls answers alerts and key updates from Read.
	writeMutex    sync.Mutex
	output        heldBytes          // has a buffer only between holdWrites and flushWrites
	unsent        []byte             // not empty only during sendBytes
	writeCallback func(uintptr) bool // trySend, allocated once
}

// NetConn returns the underlying connection, as tls.Conn.NetConn does.
func (s *bufferedSocket) NetConn() net.Conn { return s.tcp }

func newBufferedSocket(tcp tcpSocket, admitted *admission) *bufferedSocket {
	raw, _ := tcp.SyscallConn() // fails only for a nil socket
	s := &bufferedSocket{Conn: tcp, tcp: tcp, raw: raw}
	s.readCallback, s.writeCallback = s.fillInput, s.trySend
	s.admission.Store(admitted)
	return s
}

func (s *bufferedSocket) Read(destination []byte) (int, error) {
	readBytes, err := s.readBytes(destination[:min(len(destination), s.record.getRemainingBytes())])
	s.record.skipBytes(destination[:readBytes])
	return readBytes, err
}

func (s *bufferedSocket) readBytes(destination []byte) (int, error) {
	if admitted := s.admission.Load(); admitted != nil {
		return admitted.readLimited(destination)
	}
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.input.buffer == nil {
		if err := s.raw.Read(s.readCallback); err != nil {
			return 0, err
		}
	}
	switch {
	case s.readErr != nil:
		return 0, s.readErr
	case s.input.buffer == nil:
		return s.Conn.Read(destination)
	}
	copiedBytes := copy(destination, s.input.bytes)
	if s.input.bytes = s.input.bytes[copiedBytes:]; len(s.input.bytes) == 0 {
		s.input.release()
	}
	return copiedBytes, nil
}

// fillInput is the callback of syscall.RawConn.Read. Unlike net.Conn.Read, it lets a
// connection wait for data without holding a buffer.
func (s *bufferedSocket) fillInput(descriptor uintptr) (isDone bool) {
	if s.input.buffer = acquireBuffer(); s.input.buffer == nil {
		return true
	}
	readBytes, err := readDescriptor(descriptor, s.input.buffer[:])
	if readBytes > 0 {
		s.input.bytes = s.input.buffer[:readBytes]
		return true
	}
	s.input.release()
	switch {
	case err == nil:
		s.readErr = io.EOF
	case errors.Is(err, syscall.EAGAIN):
		return false
	case !errors.Is(err, syscall.EINTR):
		s.readErr = &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError("read", err)}
	}
	return true
}

// holdWrites makes the following writes accumulate until flushWrites.
func (s *bufferedSocket) holdWrites() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if acquired := acquireBuffer(); acquired != nil {
		s.output = heldBytes{acquired, acquired[:0]}
	}
}

func (s *bufferedSocket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.output.buffer == nil {
		return s.sendBytes(record)
	}
	if len(s.output.bytes)+len(record) > bufferBytes {
		if err := s.writeOutput(); err != nil {
			return 0, err
		}
	}
	s.output.bytes = append(s.output.bytes, record...)
	return len(record), nil
}

func (s *bufferedSocket) flushWrites() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.output.release()
	return s.writeOutput()
}

func (s *bufferedSocket) writeOutput() error {
	if len(s.output.bytes) == 0 {
		return nil
	}
	_, err := s.sendBytes(s.output.bytes)
	s.output.bytes = s.output.bytes[:0]
	return err
}

// sendBytes requires writeMutex. It leaves waiting and error reporting to net.Conn.
func (s *bufferedSocket) sendBytes(data []byte) (int, error) {
	s.unsent = data
	_ = s.raw.Write(s.writeCallback) // after an error, unsent is not empty
	sentBytes := len(data) - len(s.unsent)
	if s.unsent = nil; sentBytes == len(data) {
		return sentBytes, nil
	}
	laterBytes, err := s.Conn.Write(data[sentBytes:])
	return sentBytes + laterBytes, err
}

// trySend is the callback of syscall.RawConn.Write.
func (s *bufferedSocket) trySend(descriptor uintptr) (isDone bool) {
	if sentBytes, err := writeDescriptor(descriptor, s.unsent); err == nil {
		s.unsent = s.unsent[sentBytes:]
	}
	return true
}

func (s *bufferedSocket) endAdmission() {
	if admitted := s.admission.Swap(nil); admitted != nil {
		admitted.release()
	}
}

func (s *bufferedSocket) Close() error {
	err := s.Conn.Close() // ends a Read that holds readMutex
	s.endAdmission()
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.input.release()
	return err
}
