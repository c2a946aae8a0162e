package tcpnet

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/platform/tlsconn"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// sendQueue passes frames from the loop to the writing goroutine.
type sendQueue struct {
	filled      wakeup.Signal
	queuedBytes atomic.Int64 // in batch or being written, headers included

	mutex sync.Mutex
	batch sendBatch
}

// sendBatch is the input of one vectored write.
type sendBatch struct {
	frames    []queuedFrame
	parts     [][]byte // of all frames, in order
	callbacks []func()
}

type queuedFrame struct {
	partCount int
	header    [headerBytes]byte // filled by the writer
}

func (c *tcpConn) Send(parts ...[]byte) {
	if c.isClosed {
		return
	}
	frameBytes := headerBytes
	for _, part := range parts {
		frameBytes += len(part)
	}
	queue := &c.outbound
	queue.queuedBytes.Add(int64(frameBytes))
	queue.mutex.Lock()
	queue.batch.frames = append(queue.batch.frames, queuedFrame{partCount: len(parts)})
	queue.batch.parts = append(queue.batch.parts, parts...)
	queue.mutex.Unlock()
	queue.filled.Notify()
}

func (c *tcpConn) NotifySent(sent func()) {
	if c.isClosed {
		return
	}
	queue := &c.outbound
	queue.mutex.Lock()
	queue.batch.callbacks = append(queue.batch.callbacks, func() {
		if !c.isClosed {
			sent()
		}
	})
	queue.mutex.Unlock()
	queue.filled.Notify()
}

func (c *tcpConn) GetQueuedBytes() int { return int(c.outbound.queuedBytes.Load()) }

// frameWriter is the state of the writing goroutine. It reuses its slices, so a
// write allocates nothing.
type frameWriter struct {
	conn      *tcpConn
	socket    net.Conn
	batch     sendBatch // empty between writes
	vector    net.Buffers
	unwritten net.Buffers // the suffix of vector that a write consumes
}

// writeQueuedFrames writes everything that is queued with one vectored write.
func (w *frameWriter) writeQueuedFrames() error {
	queue := &w.conn.outbound
	queue.mutex.Lock()
	w.batch, queue.batch = queue.batch, w.batch
	queue.mutex.Unlock()

	w.vector = w.batch.appendFrames(w.vector[:0])
	w.unwritten = w.vector
	writtenBytes, err := tlsconn.WriteBuffers(w.socket, &w.unwritten)
	if err != nil {
		return err
	}
	queue.queuedBytes.Add(-writtenBytes)
	for _, callback := range w.batch.callbacks {
		w.conn.tcp.loop.Post(callback)
	}
	w.batch.reset()
	return nil
}

// appendFrames appends the header and the parts of each frame to vector.
func (b *sendBatch) appendFrames(vector net.Buffers) net.Buffers {
	parts := b.parts
	for index := range b.frames {
		frame := &b.frames[index]
		encodeHeader(&frame.header, parts[:frame.partCount])
		vector = append(append(vector, frame.header[:]), parts[:frame.partCount]...)
		parts = parts[frame.partCount:]
	}
	return vector
}

func (b *sendBatch) reset() {
	clear(b.parts)
	clear(b.callbacks)
	b.frames, b.parts, b.callbacks = b.frames[:0], b.parts[:0], b.callbacks[:0]
}
