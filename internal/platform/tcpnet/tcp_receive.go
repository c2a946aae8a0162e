package tcpnet

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

const (
	// readBufferBytes lets one system call read many small frames of plaintext. The
	// remainder of a larger frame is read directly into its payload.
	readBufferBytes = 32 << 10
	// maxSparePayloads bounds the recycled payloads of one connection.
	maxSparePayloads = 32
	// While the kernel holds minBacklogBytes, a reader that is offloaded for a large frame reads further
	// frames. It would otherwise receive one frame per pass of a busy loop. A reader that is not on the
	// loop waits once that has maxReadAheadBytes of its frames to deliver.
	minBacklogBytes   = 32 << 10
	maxReadAheadBytes = 4 << 20
)

// frameReader is the state of the reading coroutine.
type frameReader struct {
	source           io.Reader
	ignoresChecksums bool // of payloads; constant once the coroutine runs
	frameLimit       atomic.Int64
	receivedBytes    atomic.Int64 // grows off the loop during a large frame
	socket           atomic.Pointer[eventloop.Socket]
	spareMutex       sync.Mutex
	sparePayloads    [][]byte
	// undeliveredBytes counts the frames in the loop's queue. While isWaiting, the last of them wakes the coroutine.
	undeliveredBytes atomic.Int64
	isWaiting        atomic.Bool

	// The current frame.
	encodedHeader [headerBytes]byte
	header        frameHeader
	payload       []byte
	err           error
}

func (c *tcpConn) GetReceivedBytes() int64 {
	receivedBytes := c.reader.receivedBytes.Load()
	if socket := c.reader.socket.Load(); socket != nil {
		receivedBytes += socket.GetWithheldBytes()
	}
	return receivedBytes
}

// ExpectHeartbeats implements network.HeartbeatConn.
func (c *tcpConn) ExpectHeartbeats() {
	if socket := c.reader.socket.Load(); socket != nil {
		socket.RetainShortInput()
	}
}

func (c *tcpConn) SetFrameLimit(maxPayloadBytes int) {
	c.reader.frameLimit.Store(int64(maxPayloadBytes))
}

func (c *tcpConn) RecyclePayload(payload []byte) {
	r := &c.reader
	r.spareMutex.Lock()
	defer r.spareMutex.Unlock()
	if len(r.sparePayloads) == maxSparePayloads {
		r.sparePayloads = slices.Delete(r.sparePayloads, 0, 1)
	}
	r.sparePayloads = append(r.sparePayloads, payload)
}

// readFrames returns the error that ended the connection. It allocates no read
// buffer until the handler has seen the first frame and kept the connection open.
func (c *tcpConn) readFrames(coroutine *eventloop.Coroutine, socket net.Conn) error {
	r := &c.reader
	r.source = countingReader{socket, &r.receivedBytes}
	readPayload := r.readPayload
	for frameCount := 0; c.ctx.Err() == nil; frameCount++ {
		if frameCount == 1 {
			connlimit.MarkEstablished(socket, nil)
			r.socket.Store(eventloop.FindSocket(socket))
			readPayload = func() { c.readBacklog(coroutine, socket) }
			if _, isTLS := socket.(*tlsconn.Conn); !isTLS {
				r.source = bufio.NewReaderSize(r.source, readBufferBytes)
			}
		}
		if r.readHeader(); r.err == nil {
			coroutine.Process(r.header.payloadBytes, readPayload)
		}
		switch {
		case frameCount == 0 && errors.Is(r.err, codec.ErrCorruption):
			return cmp.Or(detectTLSMismatch(socket, &r.encodedHeader), r.err)
		case r.err != nil:
			return r.err
		}
		if c.submitFrame(coroutine); frameCount == 0 || r.undeliveredBytes.Load() >= maxReadAheadBytes {
			r.awaitDelivery(coroutine)
		}
	}
	return c.ctx.Err()
}

// readBacklog is readPayload that may continue with further frames. It submits all but the last.
func (c *tcpConn) readBacklog(coroutine *eventloop.Coroutine, conn net.Conn) {
	r, socket := &c.reader, c.reader.socket.Load()
	if !coroutine.IsOffloaded() {
		r.readPayload()
		return
	}
	for ; r.err == nil; r.readHeader() {
		socket.ReadUntil(tlsconn.GetReadPosition(conn, readBufferBytes)+int64(r.header.payloadBytes), r.readPayload)
		heldBytes := r.undeliveredBytes.Load() + int64(len(r.payload))
		if r.err != nil || heldBytes >= maxReadAheadBytes || c.ctx.Err() != nil || socket.GetReceivedBytes()-socket.GetReadBytes() < minBacklogBytes {
			return
		}
		c.submitFrame(coroutine)
	}
}

// submitFrame delivers the current frame on the loop, after the earlier ones.
func (c *tcpConn) submitFrame(coroutine *eventloop.Coroutine) {
	r := &c.reader
	header, payload := r.header, r.payload
	if r.payload = nil; coroutine.IsOnMain() {
		c.deliverFrame(header, payload)
		return
	}
	sizeBytes := int64(headerBytes + len(payload))
	r.undeliveredBytes.Add(sizeBytes)
	coroutine.RunOnMain(func() {
		if c.deliverFrame(header, payload); r.undeliveredBytes.Add(-sizeBytes) == 0 && r.isWaiting.Load() {
			coroutine.Wake()
		}
	})
}

func (r *frameReader) awaitDelivery(coroutine *eventloop.Coroutine) {
	for r.isWaiting.Store(true); r.undeliveredBytes.Load() > 0; {
		coroutine.Suspend()
	}
	r.isWaiting.Store(false)
}

func (c *tcpConn) deliverFrame(header frameHeader, payload []byte) {
	switch {
	case header.isProof:
		c.peerProof.Store(new(payload))
	case !c.isClosed:
		c.handler.HandleFrame(payload)
	}
}

func (r *frameReader) readHeader() {
	if _, r.err = io.ReadFull(r.source, r.encodedHeader[:]); r.err == nil {
		r.header, r.err = decodeHeader(&r.encodedHeader, r.frameLimit.Load())
	}
}

// readPayload may run off the loop. It gives each frame its own memory, so that a
// handler that retains one payload does not pin others.
func (r *frameReader) readPayload() {
	if r.payload = r.takeSparePayload(r.header.payloadBytes); r.payload == nil {
		r.payload = make([]byte, r.header.payloadBytes)
	}
	if _, r.err = io.ReadFull(r.source, r.payload); r.err == nil && !r.ignoresChecksums {
		r.err = verifyChecksum("payload", r.payload, r.header.payloadChecksum)
	}
}

// takeSparePayload returns recycled memory of at most twice sizeBytes, or nil.
func (r *frameReader) takeSparePayload(sizeBytes int) []byte {
	r.spareMutex.Lock()
	defer r.spareMutex.Unlock()
	for index, spare := range slices.Backward(r.sparePayloads) {
		if sizeBytes <= cap(spare) && cap(spare) <= 2*sizeBytes {
			r.sparePayloads = slices.Delete(r.sparePayloads, index, index+1)
			return spare[:sizeBytes]
		}
	}
	return nil
}

type countingReader struct {
	reader    io.Reader
	byteCount *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.reader.Read(buffer)
	r.byteCount.Add(int64(readBytes))
	return readBytes, err
}
