package wire

import (
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

const (
	writeBufferBytes = 16 << 10
	// flushThresholdBytes bounds the responses that stay buffered after their calls
	// have released their memory.
	flushThresholdBytes = writeBufferBytes / 2
)

// ResponseHeader precedes the body of a response.
type ResponseHeader struct {
	CorrelationID int32
	IsFlexible    bool
}

// AppendTo appends a placeholder for the size prefix, and the header.
func (h ResponseHeader) AppendTo(destination []byte) []byte {
	destination = kbin.AppendInt32(destination, 0)
	destination = kbin.AppendInt32(destination, h.CorrelationID)
	if h.IsFlexible {
		destination = kbin.AppendUvarint(destination, 0) // no tagged fields
	}
	return destination
}

// SetSizePrefix completes the frame of frameBytes that starts at frame[0].
func SetSizePrefix(frame []byte, frameBytes int) {
	binary.BigEndian.PutUint32(frame, uint32(frameBytes-SizePrefixBytes))
}

// Writer coalesces responses into few writes. It holds a buffer only
// between a response and the next flush.
type Writer struct {
	socket         net.Conn
	onFlush        func()
	stall          stopwatch
	deliveredBytes int64

	pooled   *Buffer // nil if buffered is empty
	buffered []byte  // starts in pooled, and moves to the heap if it outgrows that
}

// NewWriter returns a Writer that calls onFlush after each write of buffered responses.
func NewWriter(socket net.Conn, onFlush func()) *Writer {
	return &Writer{socket: socket, onFlush: onFlush}
}

// WriteResponse encodes response. It reaches the socket at the next flush or earlier.
func (w *Writer) WriteResponse(header ResponseHeader, response kmsg.Response) error {
	if w.pooled == nil {
		w.pooled = AllocateBuffer(writeBufferBytes)
		w.buffered = w.pooled.Bytes[:0]
	}
	start := len(w.buffered)
	w.buffered = response.AppendTo(header.AppendTo(w.buffered))
	SetSizePrefix(w.buffered[start:], len(w.buffered)-start)
	if len(w.buffered) >= flushThresholdBytes {
		return w.Flush()
	}
	return nil
}

// WriteEncodedResponse sends body without copying it.
func (w *Writer) WriteEncodedResponse(header ResponseHeader, body []byte) error {
	if err := w.Flush(); err != nil {
		return err
	}
	prefix := header.AppendTo(nil)
	SetSizePrefix(prefix, len(prefix)+len(body))
	return w.WriteParts(net.Buffers{prefix, body})
}

// IsWriting reports whether a write is in progress. It is safe for concurrent use.
func (w *Writer) IsWriting() bool { return w.stall.isRunning() }

// Flush writes the buffered responses.
func (w *Writer) Flush() error {
	if w.pooled == nil {
		return nil
	}
	err := w.WriteParts(net.Buffers{w.buffered})
	w.onFlush()
	w.pooled.Release()
	w.pooled, w.buffered = nil, nil
	return err
}

// WriteParts writes parts directly, bypassing the buffer, in vectored writes of
// ProgressBytes. It modifies the elements of parts.
func (w *Writer) WriteParts(parts net.Buffers) error {
	defer w.stall.stop()
	for len(parts) > 0 {
		partCount, sizeBytes := 0, 0
		for ; partCount < len(parts) && sizeBytes < ProgressBytes; partCount++ {
			sizeBytes += len(parts[partCount])
		}
		chunk, last := parts[:partCount], parts[partCount-1]
		splitIndex := len(last) - max(sizeBytes-ProgressBytes, 0)
		chunk[partCount-1] = last[:splitIndex]

		w.stall.restart()
		if _, err := tlsconn.WriteBuffers(w.socket, &chunk); err != nil {
			return fmt.Errorf("write response: %w", err)
		}
		if splitIndex < len(last) {
			partCount--
			parts[partCount] = last[splitIndex:]
		}
		parts = parts[partCount:]
	}
	return nil
}

// HasBufferedOutput reports whether Flush would write anything.
func (w *Writer) HasBufferedOutput() bool { return len(w.buffered) > 0 }

// IsStalled counts one tick, and reports whether a write has made no progress for timeout. It counts acknowledged
// bytes, because the kernel resumes a writer only when a third of a send buffer of megabytes is free.
func (w *Writer) IsStalled(timeout time.Duration) bool {
	tickCount := w.stall.tickCount.Load()
	if tickCount == 0 {
		return false
	}
	if deliveredBytes := eventloop.FindSocket(w.socket).GetDeliveredBytes(); deliveredBytes-w.deliveredBytes >= ProgressBytes {
		w.deliveredBytes = deliveredBytes
		w.stall.tickCount.CompareAndSwap(tickCount, 1) // a restart, unless the writer has stopped it
	}
	return w.stall.advance() >= timeout
}

// GetDeliveredBytes returns the acknowledged output when IsStalled last observed progress. Only the caller of that may call it.
func (w *Writer) GetDeliveredBytes() int64 { return w.deliveredBytes }
