// Package wire frames the requests and responses of the Kafka protocol, and bounds their memory
// before they are decoded. It knows the layout of each request, but not its meaning.
//
// To add an API, write a function that scans its layout, and add it to the table in layouts.go.
package wire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

const (
	// SizePrefixBytes is the size of the length that begins each frame.
	SizePrefixBytes = 4
	// ReadBufferBytes is the only buffer that an idle connection keeps. A request
	// that fits is decoded from it without a copy.
	ReadBufferBytes = 8 << 10
	// MinFullBufferBytes is less than a receive buffer of the kernel holds when its window closes.
	MinFullBufferBytes = 32 << 10
)

// ErrMalformed marks input that violates the protocol.
var ErrMalformed = errors.New("malformed request")

// Reader splits the input of a connection into frames. One coroutine reads, and the methods that
// observe its waits are safe for concurrent use.
type Reader struct {
	socket           net.Conn
	input            *bufio.Reader
	memory           *Budget
	hasReceivedInput bool
	hasFirstByte     bool // of the current frame

	// idleTime runs until a frame fills the buffer or is complete, and readStall while its remainder arrives.
	idleTime, readStall stopwatch
	// queueStall runs while a frame waits for memory. The input must reach awaitedPosition meanwhile.
	queueStall      stopwatch
	awaitedPosition atomic.Int64
}

// Frame is a request that has begun to arrive.
type Frame struct {
	// StartPosition is where it begins in the TCP stream. It is below a result of
	// eventloop.Socket.GetReceivedBytes exactly if the frame had begun to arrive before that call.
	StartPosition int64
	// SizeBytes includes the size prefix.
	SizeBytes int
}

// NewReader returns a Reader of socket, which wraps an eventloop.Socket. Frames above ReadBufferBytes reserve from memory.
func NewReader(socket net.Conn, memory *Budget) *Reader {
	return &Reader{socket: socket, input: bufio.NewReaderSize(socket, ReadBufferBytes), memory: memory}
}

// AwaitFrame waits until the read buffer holds the next frame or is full, so that a declared size
// alone reserves nothing. It calls onStart at the first byte. ReceiveFrame must follow.
func (r *Reader) AwaitFrame(maxMessageBytes uint32, onStart func()) (frame Frame, err error) {
	r.hasFirstByte = false
	r.idleTime.restart()
	defer r.idleTime.stop()
	if _, err := r.input.Peek(1); err != nil {
		return frame, err
	}
	r.hasFirstByte = true
	onStart()
	// No read was made for more than the previous frame or this byte, so all buffered bytes are from the last one.
	frame.StartPosition = tlsconn.GetReadPosition(r.socket, r.input.Buffered())
	prefix, err := r.input.Peek(SizePrefixBytes)
	if err != nil {
		return frame, err
	}
	if !r.hasReceivedInput {
		r.hasReceivedInput = true
		if err := tlsconn.RefuseTLS(r.socket, prefix); err != nil {
			return frame, fmt.Errorf("%w: %w", err, ErrMalformed)
		}
	}
	messageBytes := binary.BigEndian.Uint32(prefix)
	if messageBytes > maxMessageBytes {
		return frame, fmt.Errorf("size of %d bytes exceeds the limit of %d: %w", messageBytes, maxMessageBytes, ErrMalformed)
	}
	frame.SizeBytes = SizePrefixBytes + int(messageBytes)
	_, err = r.input.Peek(min(frame.SizeBytes, ReadBufferBytes))
	return frame, err
}

// PeekHeader follows AwaitFrame. clientID is valid until ReceiveFrame, and empty if it exceeds the read buffer. key is -1 if the frame has no header.
func (r *Reader) PeekHeader(frameBytes int) (key kmsg.Key, clientID []byte) {
	buffered, _ := r.input.Peek(min(frameBytes, ReadBufferBytes)) // AwaitFrame has buffered the bytes
	header := kbin.Reader{Src: buffered[SizePrefixBytes:]}
	key = kmsg.Key(header.Int16())
	if header.Span(int16Bytes + int32Bytes); !header.Ok() { // version, correlation ID
		return -1, nil
	}
	return key, header.Span(max(int(header.Int16()), 0))
}

// ReceiveFrame passes the frame without its size prefix to handle, which must not retain it. The
// caller is offloaded for a large frame. The end of ctx ends a wait for memory.
func (r *Reader) ReceiveFrame(ctx context.Context, caller *eventloop.Coroutine, frame Frame, handle func(message []byte) error) error {
	if frame.SizeBytes > ReadBufferBytes {
		var err error
		caller.Process(frame.SizeBytes, func() { err = r.receiveLargeFrame(ctx, caller, frame, handle) })
		return err
	}
	buffered, _ := r.input.Peek(frame.SizeBytes) // AwaitFrame has buffered the bytes
	err := handle(buffered[SizePrefixBytes:])
	_, _ = r.input.Discard(frame.SizeBytes)
	return err
}

func (r *Reader) receiveLargeFrame(ctx context.Context, caller *eventloop.Coroutine, frame Frame, handle func(message []byte) error) error {
	// Stalled clients time out together in the queue, instead of one after another with its memory.
	r.awaitedPosition.Store(frame.StartPosition + int64(min(frame.SizeBytes, MinFullBufferBytes)))
	r.queueStall.restart()
	memory, err := r.memory.SelectPool(frame.SizeBytes).Reserve(ctx, caller, frame.SizeBytes)
	r.queueStall.stop()
	if err != nil {
		return err
	}
	defer memory.Release()
	pooled := AllocateBuffer(min(frame.SizeBytes, MaxMediumBytes))
	defer pooled.Release()
	content := pooled.Bytes
	if err := r.receiveBytes(content); err != nil {
		return err
	}
	// A large frame is allocated only after the client has sent its first part.
	if frame.SizeBytes > len(content) {
		content = make([]byte, frame.SizeBytes)
		if err := r.receiveBytes(content[copy(content, pooled.Bytes):]); err != nil {
			return err
		}
	}
	return handle(content[SizePrefixBytes:])
}

func (r *Reader) receiveBytes(destination []byte) error {
	defer r.readStall.stop()
	for chunk := range slices.Chunk(destination, ProgressBytes) {
		r.readStall.restart()
		if _, err := io.ReadFull(r.input, chunk); err != nil {
			return err
		}
	}
	return nil
}

// DiscardInput reads until the end of the input or an error.
func (r *Reader) DiscardInput() { _, _ = io.Copy(io.Discard, r.input) }

// IsAwaitingFrame reports whether the reader is within AwaitFrame.
func (r *Reader) IsAwaitingFrame() bool { return r.idleTime.isRunning() }

// IsAwaitingFirstByte reports whether AwaitFrame has yet to call onStart. It runs on the reader's loop.
func (r *Reader) IsAwaitingFirstByte() bool { return r.IsAwaitingFrame() && !r.hasFirstByte }

// IsAwaitingInput reports whether the reader would consume any further input.
func (r *Reader) IsAwaitingInput() bool { return r.idleTime.isRunning() || r.readStall.isRunning() }

// AdvanceIdleTime counts one tick, and returns a lower bound of the counted time within the current AwaitFrame.
func (r *Reader) AdvanceIdleTime() time.Duration { return r.idleTime.advance() }

// GetIdleTime returns the last result of AdvanceIdleTime, or 0 if a frame has arrived since.
func (r *Reader) GetIdleTime() time.Duration { return r.idleTime.getElapsedTime() }

// IsStalled counts one tick, and reports whether a large frame has made no progress for timeout.
func (r *Reader) IsStalled(timeout time.Duration) bool {
	return r.readStall.advance() >= timeout ||
		r.queueStall.advance() >= timeout && eventloop.FindSocket(r.socket).GetReceivedBytes() < r.awaitedPosition.Load()
}
