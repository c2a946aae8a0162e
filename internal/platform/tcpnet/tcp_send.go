package tcpnet

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// frameWriter is the state that the writing coroutine shares with the loop.
type frameWriter struct {
	queuedBytes    atomic.Int64 // in queued or being written, headers included
	omitsChecksums bool         // constant once the coroutine runs

	mutex     sync.Mutex           // guards the remaining fields
	coroutine *eventloop.Coroutine // nil until the socket is open
	queued    sendBatch
}

// sendBatch is the input of one vectored write.
type sendBatch struct {
	frames    []queuedFrame
	parts     [][]byte // of all frames, in order
	callbacks []func()
	sizeBytes int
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
	w, sizeBytes := &c.writer, headerBytes
	for _, part := range parts {
		sizeBytes += len(part)
	}
	w.queuedBytes.Add(int64(sizeBytes))
	w.mutex.Lock()
	w.queued.frames = append(w.queued.frames, queuedFrame{partCount: len(parts), flags: flags})
	w.queued.parts, w.queued.sizeBytes = append(w.queued.parts, parts...), w.queued.sizeBytes+sizeBytes
	w.unlockAndWake()
}

func (c *tcpConn) NotifySent(sent func()) {
	if !c.isClosed {
		c.writer.mutex.Lock()
		c.writer.queued.callbacks = append(c.writer.queued.callbacks, sent)
		c.writer.unlockAndWake()
	}
}

func (c *tcpConn) GetQueuedBytes() int { return int(c.writer.queuedBytes.Load()) }

func (w *frameWriter) unlockAndWake() {
	coroutine := w.coroutine
	if w.mutex.Unlock(); coroutine != nil {
		coroutine.Wake()
	}
}

// takeBatch exchanges the queued frames for the empty batch. coroutine is woken for the next ones.
func (w *frameWriter) takeBatch(coroutine *eventloop.Coroutine, batch *sendBatch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	*batch, w.queued, w.coroutine = w.queued, *batch, coroutine
}

// writeFrames returns after a write error, or when the connection has ended and nothing is
// queued. It reuses its slices, so a write allocates nothing.
func (c *tcpConn) writeFrames(coroutine *eventloop.Coroutine, socket net.Conn) {
	w := &c.writer
	var batch sendBatch
	var vector, unwritten net.Buffers
	var err error
	writeBatch := func() { // may run off the loop
		vector = batch.appendFrames(vector[:0], w.omitsChecksums)
		unwritten = vector
		_, err = tlsconn.WriteBuffers(socket, &unwritten)
	}
	for {
		hasEnded := c.ctx.Err() != nil // first, so that the batch has all frames that preceded Close
		if w.takeBatch(coroutine, &batch); batch.isEmpty() {
			if hasEnded {
				return
			}
			coroutine.Suspend()
			continue
		}
		if coroutine.Process(batch.sizeBytes, writeBatch); err != nil {
			return
		}
		w.queuedBytes.Add(-int64(batch.sizeBytes))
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
	*b = sendBatch{frames: b.frames[:0], parts: b.parts[:0], callbacks: b.callbacks[:0]}
}
