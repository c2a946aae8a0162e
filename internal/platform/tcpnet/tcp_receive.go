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
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// readBufferBytes lets one system call read many small frames. The remainder of
	// a larger frame is read directly into its payload.
	readBufferBytes = 32 << 10
	// maxUnhandledBytes is how much input of one connection may wait for the loop
	// before the reader stops. The last frame that was read may exceed it.
	maxUnhandledBytes = 2 << 20
	// maxSparePayloads bounds the recycled payloads of one connection.
	maxSparePayloads = 32
)

// receiveQueue passes frames from the reading goroutine to the loop.
type receiveQueue struct {
	drained       wakeup.Signal
	deliver       func() // tcpConn.deliverFrames, allocated once
	frameLimit    atomic.Int64
	receivedBytes atomic.Int64
	// unhandledBytes includes headers, so it also bounds the number of empty frames.
	unhandledBytes atomic.Int64
	delivered      [][]byte // loop only; empty, and exchanged for payloads

	mutex         sync.Mutex
	payloads      [][]byte // not empty only while deliver is posted
	sparePayloads [][]byte
}

func (c *tcpConn) GetReceivedBytes() int64 { return c.inbound.receivedBytes.Load() }

func (c *tcpConn) SetFrameLimit(maxPayloadBytes int) {
	c.inbound.frameLimit.Store(int64(maxPayloadBytes))
}

func (c *tcpConn) RecyclePayload(payload []byte) {
	queue := &c.inbound
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.sparePayloads) == maxSparePayloads {
		queue.sparePayloads = slices.Delete(queue.sparePayloads, 0, 1)
	}
	queue.sparePayloads = append(queue.sparePayloads, payload)
}

// readFrames returns the error that ended the connection. It allocates no read
// buffer until the handler has seen the first frame and kept the connection open.
func (c *tcpConn) readFrames(socket net.Conn) error {
	counted, header := countingReader{socket, &c.inbound.receivedBytes}, new([headerBytes]byte)
	if err := c.forwardFrame(counted, header, 0); errors.Is(err, codec.ErrCorruption) {
		return cmp.Or(detectTLSMismatch(socket, header), err)
	} else if err != nil {
		return err
	}
	connlimit.MarkEstablished(socket, nil)
	buffered := bufio.NewReaderSize(counted, readBufferBytes)
	for {
		if err := c.forwardFrame(buffered, header, maxUnhandledBytes); err != nil {
			return err
		}
	}
}

// forwardFrame passes one frame to the loop, then waits until at most
// backlogBytes are unhandled.
func (c *tcpConn) forwardFrame(reader io.Reader, headerBuffer *[headerBytes]byte, backlogBytes int64) error {
	queue := &c.inbound
	payload, err := queue.readPayload(reader, headerBuffer)
	if err != nil {
		return err
	}
	queue.unhandledBytes.Add(int64(headerBytes + len(payload)))
	queue.mutex.Lock()
	queue.payloads = append(queue.payloads, payload)
	isFirstOfBatch := len(queue.payloads) == 1
	queue.mutex.Unlock()
	if isFirstOfBatch {
		c.tcp.loop.Post(queue.deliver)
	}
	for c.ctx.Err() == nil && queue.unhandledBytes.Load() > backlogBytes {
		queue.drained.Wait(c.ctx)
	}
	return c.ctx.Err()
}

func (q *receiveQueue) readPayload(reader io.Reader, headerBuffer *[headerBytes]byte) ([]byte, error) {
	if _, err := io.ReadFull(reader, headerBuffer[:]); err != nil {
		return nil, err
	}
	header, err := decodeHeader(headerBuffer, q.frameLimit.Load())
	if err != nil {
		return nil, err
	}
	payload := q.allocatePayload(header.payloadBytes)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, err
	}
	return payload, verifyChecksum("payload", payload, header.payloadChecksum)
}

// allocatePayload gives each frame its own memory, of at most twice its size, so
// that a handler that retains one payload does not pin others.
func (q *receiveQueue) allocatePayload(sizeBytes int) []byte {
	q.mutex.Lock()
	for index, spare := range slices.Backward(q.sparePayloads) {
		if sizeBytes <= cap(spare) && cap(spare) <= 2*sizeBytes {
			q.sparePayloads = slices.Delete(q.sparePayloads, index, index+1)
			q.mutex.Unlock()
			return spare[:sizeBytes]
		}
	}
	q.mutex.Unlock()
	return make([]byte, sizeBytes)
}

// deliverFrames handles all frames that have arrived in one task of the loop.
func (c *tcpConn) deliverFrames() {
	queue := &c.inbound
	queue.mutex.Lock()
	payloads := queue.payloads
	queue.payloads = queue.delivered
	queue.mutex.Unlock()

	handledBytes := 0
	for _, payload := range payloads {
		handledBytes += headerBytes + len(payload)
		if !c.isClosed {
			c.handler.HandleFrame(payload)
		}
	}
	clear(payloads)
	queue.delivered = payloads[:0]
	queue.unhandledBytes.Add(int64(-handledBytes))
	queue.drained.Notify()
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
