package tlsconn

import (
	"cmp"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// maxRecordsPerTask keeps a buffer of tiny records from occupying the loop.
const maxRecordsPerTask = 128

// tcpSocket is an *eventloop.Socket or a *connlimit.Conn.
type tcpSocket interface {
	net.Conn
	syscall.Conn
	SetLinger(seconds int) error
	CloseWrite() error
}

// bufferedSocket is the net.Conn beneath crypto/tls.
//
// Reader and writer may be coroutines of one loop, so neither may wait while it holds a mutex
// that the other needs. crypto/tls calls Write with such a mutex, because the reader answers
// alerts and key updates. Write therefore never waits.
type bufferedSocket struct {
	net.Conn
	tcp    tcpSocket
	socket *eventloop.Socket // within tcp
	raw    syscall.RawConn
	// admission is nil unless a Listener accepted the socket and it has not authenticated.
	admission atomic.Pointer[admission]

	// These belong to Read, whose calls crypto/tls serializes.
	record       recordCursor
	recordCount  int
	readErr      error
	readCallback func(uintptr) bool // fillInput, allocated once

	inputMutex sync.Mutex
	input      heldBytes

	outputMutex   sync.Mutex
	output        heldBytes // not yet sent; on the heap if it has no buffer
	isHolding     bool      // between holdWrites and flushWrites
	writeErr      error
	writeCallback func(uintptr) bool // sendOutput, allocated once
}

// NetConn returns the underlying connection, as tls.Conn.NetConn does.
func (s *bufferedSocket) NetConn() net.Conn { return s.tcp }

func newBufferedSocket(tcp tcpSocket, admitted *admission) *bufferedSocket {
	raw, _ := tcp.SyscallConn() // never fails
	s := &bufferedSocket{Conn: tcp, tcp: tcp, socket: eventloop.FindSocket(tcp), raw: raw}
	s.readCallback, s.writeCallback = s.fillInput, s.sendOutput
	s.admission.Store(admitted)
	return s
}

func (s *bufferedSocket) Read(destination []byte) (int, error) {
	if s.record.position == 0 {
		if s.recordCount++; s.recordCount%maxRecordsPerTask == 0 {
			s.socket.YieldReader()
		}
	}
	readBytes, err := s.readBytes(destination[:min(len(destination), s.record.getRemainingBytes())])
	s.record.skipBytes(destination[:readBytes])
	return readBytes, err
}

func (s *bufferedSocket) readBytes(destination []byte) (int, error) {
	if admitted := s.admission.Load(); admitted != nil {
		return admitted.readLimited(destination)
	}
	if copiedBytes := s.takeInput(destination); copiedBytes > 0 {
		return copiedBytes, nil
	}
	if err := s.raw.Read(s.readCallback); err != nil || s.readErr != nil {
		return 0, cmp.Or(err, s.readErr)
	}
	if copiedBytes := s.takeInput(destination); copiedBytes > 0 {
		return copiedBytes, nil
	}
	return s.Conn.Read(destination) // no buffer was free
}

func (s *bufferedSocket) takeInput(destination []byte) (copiedBytes int) {
	s.inputMutex.Lock()
	defer s.inputMutex.Unlock()
	copiedBytes = copy(destination, s.input.bytes)
	if s.input.bytes = s.input.bytes[copiedBytes:]; len(s.input.bytes) == 0 {
		s.input.release()
	}
	return copiedBytes
}

// fillInput is the callback of syscall.RawConn.Read. Unlike net.Conn.Read, it lets a
// connection wait for data without holding a buffer.
func (s *bufferedSocket) fillInput(descriptor uintptr) (isDone bool) {
	s.inputMutex.Lock()
	defer s.inputMutex.Unlock()
	if s.input.buffer = buffers.acquireBuffer(); s.input.buffer == nil {
		return true
	}
	readBytes, err := s.socket.TryRead(descriptor, s.input.buffer[:])
	if s.input.bytes, s.readErr = s.input.buffer[:readBytes], err; readBytes == 0 {
		s.input.release()
	}
	return readBytes > 0 || err != nil
}

// holdWrites makes the following writes accumulate until flushWrites.
func (s *bufferedSocket) holdWrites() {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.isHolding = true
}

// isOutputFull reports whether another record should follow a flushWrites.
func (s *bufferedSocket) isOutputFull() bool {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	return len(s.output.bytes) > 0 && (s.output.buffer == nil || len(s.output.bytes)+maxRecordBytes > bufferBytes)
}

// Write sends at once what it can, unless writes are held. The remainder leaves with the next write.
func (s *bufferedSocket) Write(record []byte) (int, error) {
	isHolding, err := s.appendOutput(record)
	if err == nil && !isHolding {
		err = s.raw.Control(func(descriptor uintptr) { s.sendOutput(descriptor) })
	}
	if err != nil {
		return 0, err
	}
	return len(record), nil
}

func (s *bufferedSocket) appendOutput(record []byte) (isHolding bool, err error) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	switch unsentBytes := len(s.output.bytes); {
	case s.writeErr != nil:
		return false, s.writeErr
	case unsentBytes > 2*bufferBytes:
		return false, fmt.Errorf("the other end requests TLS messages and has not read the last %d bytes", unsentBytes)
	case unsentBytes == 0 && s.isHolding:
		if acquired := buffers.acquireBuffer(); acquired != nil {
			s.output = heldBytes{acquired, acquired[:0]}
		}
	}
	s.output.bytes = append(s.output.bytes, record...)
	return s.isHolding, nil
}

// flushWrites waits until the output is sent.
func (s *bufferedSocket) flushWrites() error {
	err := s.raw.Write(s.writeCallback)
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if err != nil {
		s.failOutput(err)
	}
	return s.writeErr
}

// sendOutput is the callback of syscall.RawConn.Write.
func (s *bufferedSocket) sendOutput(descriptor uintptr) (isDone bool) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.isHolding = false; len(s.output.bytes) == 0 {
		return true
	}
	switch unsent, err := s.socket.TryWrite(descriptor, net.Buffers{s.output.bytes}); {
	case err != nil:
		s.failOutput(err)
	case len(unsent) == 0:
		s.output.release()
	default:
		s.output.bytes = unsent[0]
	}
	return len(s.output.bytes) == 0
}

// failOutput requires outputMutex.
func (s *bufferedSocket) failOutput(err error) {
	s.writeErr = cmp.Or(s.writeErr, err)
	s.output.release()
}

func (s *bufferedSocket) endAdmission() {
	if admitted := s.admission.Swap(nil); admitted != nil {
		admitted.release()
	}
}

func (s *bufferedSocket) Close() error {
	err := s.Conn.Close() // no callback runs after it
	s.endAdmission()
	s.inputMutex.Lock()
	defer s.inputMutex.Unlock()
	s.input.release()
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.failOutput(net.ErrClosed)
	return err
}
