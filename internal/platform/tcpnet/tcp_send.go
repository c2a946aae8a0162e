package tcpnet

import (
	"net"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// frameWriter is the state that the writing coroutine shares with the loop's other tasks.
type frameWriter struct {
	coroutine      *eventloop.Coroutine // nil until the socket is open
	queued         sendBatch
	queuedBytes    int  // in queued or being written, headers included
	omitsChecksums bool // constant once the coroutine runs
}

// sendBatch is the input of one vectored write.
type sendBatch struct {
	frames    []queuedFrame
	parts     [][]byte // of all frames, in order
	callbacks []func()
}

type queuedFrame struct {
	partCount int
	flags     uint32
	header    [headerBytes]byte // filled by appendFrames
}

func (c *tcpConn) Send(parts ...[]byte) { c.queueFrame(0, parts...) }

func (c *tcpConn) sendProof(proof []byte) { c.queueFrame(proofFlag, proof) }

func (c *tcpConn) queueFrame(flags uint32, parts ...[]byte) {
	if c.isClosed {
		return
	}
	w := &c.writer
	w.queuedBytes += headerBytes
	for _, part := range parts {
		w.queuedBytes += len(part)
	}
	w.queued.frames = append(w.queued.frames, queuedFrame{partCount: len(parts), flags: flags})
	w.queued.parts = append(w.queued.parts, parts...)
	w.wakeCoroutine()
}

func (c *tcpConn) NotifySent(sent func()) {
	if !c.isClosed {
		c.writer.queued.callbacks = append(c.writer.queued.callbacks, sent)
		c.writer.wakeCoroutine()
	}
}

func (c *tcpConn) GetQueuedBytes() int { return c.writer.queuedBytes }

func (w *frameWriter) wakeCoroutine() {
	if w.coroutine != nil {
		w.coroutine.Wake()
	}
}

// writeFrames returns after a write error, or when the connection has ended and nothing is
// queued. It reuses its slices, so a write allocates nothing.
func (c *tcpConn) writeFrames(coroutine *eventloop.Coroutine, socket net.Conn) {
	w := &c.writer
	w.coroutine = coroutine
	var batch sendBatch
	var vector, unwritten net.Buffers
	var err error
	writeBatch := func() { // may run off the loop
		vector = batch.appendFrames(vector[:0], w.omitsChecksums)
		unwritten = vector
		_, err = tlsconn.WriteBuffers(socket, &unwritten)
	}
	for !w.queued.isEmpty() || c.ctx.Err() == nil {
		if w.queued.isEmpty() {
			coroutine.Suspend()
			continue
		}
		batchBytes := w.queuedBytes
		batch, w.queued = w.queued, batch
		if coroutine.Process(batchBytes, writeBatch); err != nil {
			return
		}
		w.queuedBytes -= batchBytes
		for _, sent := range batch.callbacks {
			c.tcp.loop.Post(func() {
				if !c.isClosed {
					sent()
				}
			})
		}
		batch.reset()
	}
}

func (b *sendBatch) isEmpty() bool { return len(b.frames)+len(b.callbacks) == 0 }

// appendFrames appends the header and the parts of each frame to vector.
func (b *sendBatch) appendFrames(vector net.Buffers, omitsChecksums bool) net.Buffers {
	parts := b.parts
	for index := range b.frames {
		frame := &b.frames[index]
		encodeHeader(&frame.header, parts[:frame.partCount], frame.flags, omitsChecksums)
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
