package kafka

import (
	"cmp"
	"fmt"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/platform/connlimit"
)

const (
	maxRequestBytes = 100 << 20
	// maxWorkBytes is the size of the requests after which a reader lets other tasks run.
	maxWorkBytes = 256 << 10
)

// readRequests starts requests until an error ends the connection's input.
func (c *connection) readRequests() (err error) {
	err = c.login.completeHandshake(c.readContext, c.reader)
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
	frame, err := c.input.AwaitFrame(c.login.getMaxRequestBytes(), func() {
		c.shard.checks.resumeConnection(c)
		received.trace.Start()
	})
	if err == nil {
		err = c.throttleRequest(received, frame.SizeBytes)
	}
	if err != nil {
		return err
	}
	received.startPosition, received.precedingBytes = frame.StartPosition, c.pipeline.sizeBytes
	err = c.input.ReceiveFrame(c.readContext, c.reader, frame, func(message []byte) error { return c.prepareMessage(received, message) })
	if err = cmp.Or(err, c.checkPrincipal()); err != nil {
		received.memory.Release()
		return err
	}
	received.trace.EndStage(stage.Receive)
	c.workBytes += received.memory.GetSizeBytes()
	c.pipeline.push(received)
	c.recordRequest(received.key)
	if received.start != nil {
		received.start()
	} else {
		c.pipeline.markReady(received)
	}
	return nil
}

// prepareRequest decodes message, which is valid only until it returns. The reader may be offloaded.
func (c *connection) prepareRequest(received *call, message []byte) error {
	header := kbin.Reader{Src: message}
	key, version, correlationID := kmsg.Key(header.Int16()), header.Int16(), header.Int32()
	if !header.Ok() {
		return fmt.Errorf("header of %d bytes is incomplete: %w", len(message), wire.ErrMalformed)
	}
	received.key, received.header.CorrelationID = key, correlationID
	api := c.server.findAPI(key)
	switch {
	case key == kmsg.ApiVersions && !api.supportsVersion(version):
		c.refuseAPIVersions(api, received)
		return c.reserveCall(received, 0)
	case api == nil || !api.supportsVersion(version):
		return fmt.Errorf("API key %d (%s) version %d is not supported: %w", key, key.Name(), version, wire.ErrMalformed)
	case api.requiresLogin():
		if err := c.login.checkRequest(key); err != nil {
			return err
		}
	}
	if key != kmsg.ApiVersions && c.server.config.Cluster.GetView() == nil && !c.awaitJoin() {
		c.server.stopListeningUntilJoined()
		return errNotMember // a disconnect makes the client try another bootstrap address
	}

	request := key.Request()
	request.SetVersion(version)
	layout, err := wire.ScanLayout(request, header.Src)
	if err != nil {
		return fmt.Errorf("%s version %d: %w: %w", key.Name(), version, err, wire.ErrMalformed)
	}
	// A client parses an ApiVersions response before it knows the server's versions.
	received.header.IsFlexible = request.IsFlexible() && key != kmsg.ApiVersions
	if err := c.reserveCall(received, len(message)+layout.ElementCount*wire.ElementBytes); err != nil {
		return err
	}
	if err := request.ReadFrom(layout.Body); err != nil {
		return fmt.Errorf("%s version %d: %w: %w", key.Name(), version, err, wire.ErrMalformed)
	}
	api.requestCount.Add(1)
	if !c.login.isEstablished && api.requiresLogin() {
		c.login.isEstablished = true
		connlimit.MarkEstablished(c.socket, c.input.GetIdleTime)
		c.shard.deliveries.establishedCount.Add(1)
	}
	received.clientID = layout.ClientID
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
	sizeBytes := wire.ElementBytes + requestBytes
	pool := c.server.pendingMemory.SelectPool(received.precedingBytes + sizeBytes)
	received.memory, err = pool.Reserve(c.readContext, c.reader, sizeBytes)
	return err
}

// reserveResponseElements waits for the memory of a response that is not proportional to
// its request. It fails only if the connection closes.
func (c *connection) reserveResponseElements(elementCount int) (wire.Reservation, error) {
	sizeBytes := elementCount * wire.ElementBytes
	return c.server.responseMemory.SelectPool(sizeBytes).Reserve(c.closeContext, c.writer, sizeBytes)
}
