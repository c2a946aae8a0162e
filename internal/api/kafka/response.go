package kafka

import (
	"encoding/binary"
	"fmt"
	"net"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

const (
	writeBufferBytes = 16 << 10
	// flushThresholdBytes bounds the responses that stay buffered after their calls
	// have released their memory.
	flushThresholdBytes = writeBufferBytes / 2
)

type responseHeader struct {
	correlationID int32
	isFlexible    bool
}

// appendTo appends a placeholder for the size prefix, and the header.
func (h responseHeader) appendTo(destination []byte) []byte {
	destination = kbin.AppendInt32(destination, 0)
	destination = kbin.AppendInt32(destination, h.correlationID)
	if h.isFlexible {
		destination = kbin.AppendUvarint(destination, 0) // no tagged fields
	}
	return destination
}

// setSizePrefix completes the frame of frameBytes that starts at frame[0].
func setSizePrefix(frame []byte, frameBytes int) {
	binary.BigEndian.PutUint32(frame, uint32(frameBytes-sizePrefixBytes))
}

// reserveResponseElements waits for the memory of a response that is not proportional to
// its request. It fails only if the connection closes.
func (c *connection) reserveResponseElements(elementCount int) (reservation, error) {
	sizeBytes := elementCount * elementBytes
	return c.server.responseMemory.selectPool(sizeBytes).reserve(c.closeContext, c.writer, sizeBytes)
}

// responseWriter coalesces responses into few writes. It holds a buffer only
// between a response and the next flush.
type responseWriter struct {
	socket net.Conn
	stall  stopwatch
	traces responseTraces

	pooled   *buffer // nil if buffered is empty
	buffered []byte  // starts in pooled, and moves to the heap if it outgrows that
}

// writeResponse encodes response. It reaches the socket at the next flush or earlier.
func (w *responseWriter) writeResponse(header responseHeader, response kmsg.Response) error {
	if w.pooled == nil {
		w.pooled = allocateBuffer(writeBufferBytes)
		w.buffered = w.pooled.bytes[:0]
	}
	start := len(w.buffered)
	w.buffered = response.AppendTo(header.appendTo(w.buffered))
	setSizePrefix(w.buffered[start:], len(w.buffered)-start)
	if len(w.buffered) >= flushThresholdBytes {
		return w.flush()
	}
	return nil
}

// writeEncodedResponse sends body without copying it.
func (w *responseWriter) writeEncodedResponse(header responseHeader, body []byte) error {
	if err := w.flush(); err != nil {
		return err
	}
	prefix := header.appendTo(nil)
	setSizePrefix(prefix, len(prefix)+len(body))
	return w.writeParts(net.Buffers{prefix, body})
}

func (w *responseWriter) flush() error {
	if w.pooled == nil {
		return nil
	}
	err := w.writeParts(net.Buffers{w.buffered})
	w.traces.recordUnsent()
	w.pooled.release()
	w.pooled, w.buffered = nil, nil
	return err
}

// writeParts writes parts directly, bypassing the buffer, in vectored writes of
// progressBytes. It modifies the elements of parts.
func (w *responseWriter) writeParts(parts net.Buffers) error {
	defer w.stall.stop()
	for len(parts) > 0 {
		partCount, sizeBytes := 0, 0
		for ; partCount < len(parts) && sizeBytes < progressBytes; partCount++ {
			sizeBytes += len(parts[partCount])
		}
		chunk, last := parts[:partCount], parts[partCount-1]
		splitIndex := len(last) - max(sizeBytes-progressBytes, 0)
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
