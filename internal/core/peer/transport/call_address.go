package transport

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// maxAddressRequestBytes limits the request of a caller that need not be a member.
	maxAddressRequestBytes = 1 << 20
	// addressCallTimeout ends the connection of a caller that never closes it.
	addressCallTimeout = time.Minute
)

func (t *Transport) callAddress(address string, pending *call) {
	if err := checkFrameSize(pending.request, maxAddressRequestBytes); err != nil {
		pending.finish(nil, err)
		return
	}
	if t.isClosed {
		pending.fail(errClosed)
		return
	}
	c := t.dialConnection(address, purposeCall, 0)
	c.session = callClient{c, pending}
	pending.release = c.Close
}

// callClient is the dialer's session of a call by address.
type callClient struct {
	*connection
	call *call
}

func (c callClient) start() {
	c.Send(c.call.takeRequest())
	c.reportAddresses()
}

func (c callClient) handleFrame(payload []byte) error {
	c.call.handleResponseFrame(payload)
	return nil
}

func (c callClient) handleFailure(err error) { c.call.fail(err) }

// callServer is the acceptor's session of a call by address.
type callServer struct {
	*connection
	hasRequest bool
}

func (s *callServer) start() {
	s.SetFrameLimit(maxAddressRequestBytes)
	s.setDeadline(addressCallTimeout)
}

func (s *callServer) handleFrame(payload []byte) error {
	kind, body := splitFrame(payload)
	if kind != frameRequest || s.hasRequest {
		return newFrameKindError(kind)
	}
	s.hasRequest = true
	s.reportAddresses() // only the request shows that the dialer has accepted the handshake too
	var from identity.NodeID
	if s.transport.isMember(s.remote) {
		from = s.remote.NodeID
	}
	return s.transport.serveRequest(from, body, func(response []byte) {
		s.Send(response)
		s.NotifySent(s.Close)
	})
}

func (*callServer) handleFailure(error) {}

// reportAddresses passes the addresses of another member to the Directory. This
// is how nodes that all have new addresses find each other.
func (c *connection) reportAddresses() {
	if t := c.transport; t.isMember(c.remote) && c.remote.NodeID != t.nodeID {
		t.directory.ObserveAddresses(c.remote.NodeID, c.remote.Addresses)
	}
}
