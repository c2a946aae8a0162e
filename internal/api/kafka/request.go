package kafka

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

const (
	sizePrefixBytes = 4
	maxRequestBytes = 100 << 20
	// readBufferBytes is the only buffer that an idle connection keeps. A request
	// that fits is decoded from it without a copy.
	readBufferBytes = 8 << 10
	// maxElementCount bounds the topics, partitions and other elements of one request.
	maxElementCount = 1 << 16
	// elementBytes is an upper estimate of the memory that one element needs: its
	// decoded form, its state during the request, and its part of the response.
	elementBytes = 512
	// maxWorkBytes is the size of the requests after which a reader lets other tasks run.
	maxWorkBytes = 256 << 10
)

// readRequests starts requests until an error ends the connection's input.
func (c *connection) readRequests() (err error) {
	if secured, isTLS := c.socket.(*tlsconn.Conn); isTLS {
		c.reader.Offload(func() { err = secured.Handshake() })
	}
	for err == nil && c.readContext.Err() == nil {
		switch {
		case c.pipeline.callCount == maxPipelinedRequestCount:
			c.reader.Suspend()
		case c.workBytes >= maxWorkBytes:
			c.workBytes = 0
			c.reader.Yield()
		default:
			if err = c.readRequest(); err == nil {
				err = c.login.failure
			}
		}
	}
	return cmp.Or(err, c.readContext.Err())
}

func (c *connection) readRequest() error {
	received := &call{}
	start, frameBytes, err := c.peekFrame(received)
	if err != nil {
		return err
	}
	received.precedingBytes = c.pipeline.sizeBytes
	if len(start) == frameBytes {
		err = c.prepareMessage(received, start[sizePrefixBytes:])
		_, _ = c.input.Discard(frameBytes) // the bytes are buffered
	} else {
		c.reader.Process(frameBytes, func() { err = c.receiveRequest(received, frameBytes) })
	}
	if err = cmp.Or(err, c.checkPrincipal()); err != nil {
		received.memory.release()
		return err
	}
	received.trace.EndStage(stage.Receive)
	c.workBytes += received.memory.sizeBytes
	c.pipeline.push(received)
	c.recordRequest(received.key)
	if received.start != nil {
		received.start()
	} else {
		c.pipeline.markReady(received)
	}
	return nil
}

// receiveRequest prepares a request whose frame exceeds the read buffer.
func (c *connection) receiveRequest(received *call, frameBytes int) error {
	// Stalled clients time out together in the queue, instead of one after another with its memory.
	c.awaitedPosition.Store(received.startPosition + int64(min(frameBytes, minFullBufferBytes)))
	c.queueStall.restart()
	memory, err := c.server.receiveMemory.selectPool(frameBytes).reserve(c.readContext, c.reader, frameBytes)
	c.queueStall.stop()
	if err != nil {
		return err
	}
	defer memory.release()
	pooled := allocateBuffer(min(frameBytes, maxMediumBytes))
	defer pooled.release()
	frame := pooled.bytes
	if err := c.receiveBytes(frame); err != nil {
		return err
	}
	// A large frame is allocated only after the client has sent its first part.
	if frameBytes > len(frame) {
		frame = make([]byte, frameBytes)
		if err := c.receiveBytes(frame[copy(frame, pooled.bytes):]); err != nil {
			return err
		}
	}
	return c.prepareRequest(received, frame[sizePrefixBytes:])
}

// peekFrame waits until the read buffer holds the next frame or is full, so that a
// declared size alone reserves nothing. Both results include the size prefix. It sets
// received.startPosition.
func (c *connection) peekFrame(received *call) (start []byte, frameBytes int, err error) {
	c.idleTime.restart()
	defer c.idleTime.stop()
	if _, err := c.input.Peek(1); err != nil {
		return nil, 0, err
	}
	received.trace.Start()
	// No read was made for more than the previous frame or this byte, so all buffered bytes are from the last one.
	received.startPosition = tlsconn.GetReadPosition(c.socket, c.input.Buffered())
	prefix, err := c.input.Peek(sizePrefixBytes)
	if err != nil {
		return nil, 0, err
	}
	if !c.hasReceivedInput {
		c.hasReceivedInput = true
		if err := tlsconn.RefuseTLS(c.socket, prefix); err != nil {
			return nil, 0, fmt.Errorf("%w: %w", err, errMalformedRequest)
		}
	}
	sizeBytes := binary.BigEndian.Uint32(prefix)
	if limitBytes := c.getMaxRequestBytes(); sizeBytes > limitBytes {
		return nil, 0, fmt.Errorf("size of %d bytes exceeds the limit of %d: %w", sizeBytes, limitBytes, errMalformedRequest)
	}
	frameBytes = sizePrefixBytes + int(sizeBytes)
	start, err = c.input.Peek(min(frameBytes, readBufferBytes))
	return start, frameBytes, err
}

func (c *connection) getMaxRequestBytes() uint32 {
	if c.login.isComplete() {
		return maxRequestBytes
	}
	return maxLoginRequestBytes
}

func (c *connection) receiveBytes(destination []byte) error {
	defer c.readStall.stop()
	for chunk := range slices.Chunk(destination, progressBytes) {
		c.readStall.restart()
		if _, err := io.ReadFull(c.input, chunk); err != nil {
			return err
		}
	}
	return nil
}

// prepareRequest decodes message, which is valid only until it returns. The reader may be offloaded.
func (c *connection) prepareRequest(received *call, message []byte) error {
	scanner := layoutScanner{reader: kbin.Reader{Src: message}}
	key, version, correlationID := kmsg.Key(scanner.reader.Int16()), scanner.reader.Int16(), scanner.reader.Int32()
	if !scanner.reader.Ok() {
		return fmt.Errorf("header of %d bytes is incomplete: %w", len(message), errMalformedRequest)
	}
	received.key, received.header.correlationID = key, correlationID
	api := c.server.findAPI(key)
	switch {
	case key == kmsg.ApiVersions && !api.supportsVersion(version):
		c.refuseAPIVersions(api, received)
		return c.reserveCall(received, 0)
	case api == nil || !api.supportsVersion(version):
		return fmt.Errorf("API key %d (%s) version %d is not supported: %w", key, key.Name(), version, errMalformedRequest)
	case api.requiresLogin() && !c.login.isComplete():
		return fmt.Errorf("%w: the client sent %s without a SASL login", errAuthenticationFailed, key.Name())
	case key != kmsg.ApiVersions && c.server.config.Cluster.GetView() == nil:
		c.server.stopListeningUntilJoined()
		return errNotMember // a disconnect makes the client try another bootstrap address
	}

	request := key.Request()
	request.SetVersion(version)
	body, err := scanner.scanRequest(request, api.scanLayout)
	if err != nil {
		return fmt.Errorf("%s version %d: %w: %w", key.Name(), version, err, errMalformedRequest)
	}
	// A client parses an ApiVersions response before it knows the server's versions.
	received.header.isFlexible = request.IsFlexible() && key != kmsg.ApiVersions
	if err := c.reserveCall(received, len(message)+scanner.elementCount*elementBytes); err != nil {
		return err
	}
	if err := request.ReadFrom(body); err != nil {
		return fmt.Errorf("%s version %d: %w: %w", key.Name(), version, err, errMalformedRequest)
	}
	api.requestCount.Add(1)
	if !c.isEstablished && api.requiresLogin() {
		c.isEstablished = true
		connlimit.MarkEstablished(c.socket, c.idleTime.getElapsedTime)
	}
	received.clientID = scanner.clientID
	c.prepareAuthorized(api, received, request)
	received.clientID = nil
	return nil
}

// reserveCall waits for the memory of a call whose request needs requestBytes. The size
// class follows from all that the connection holds, so that one connection cannot
// exhaust the small class with many small requests.
func (c *connection) reserveCall(received *call, requestBytes int) (err error) {
	if !c.login.isComplete() {
		return nil // see maxLoginRequestBytes
	}
	sizeBytes := elementBytes + requestBytes
	pool := c.server.pendingMemory.selectPool(received.precedingBytes + sizeBytes)
	received.memory, err = pool.reserve(c.readContext, c.reader, sizeBytes)
	return err
}
