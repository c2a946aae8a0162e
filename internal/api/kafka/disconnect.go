package kafka

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
)

// lingerTimeout is how long a closing connection leaves for its last responses to arrive.
const lingerTimeout = 100 * time.Millisecond

// Reasons for which the server ends a connection.
var (
	errDismissed             = errors.New("node is about to exit")
	errNotMember             = errors.New("node has not joined a cluster")
	errRevoked               = errors.New("the credentials of the connection are revoked")
	errUnacknowledgedProduce = errors.New("produce with acks=0 failed")
)

// Listen returns a listener for Serve whose connections end with a TCP reset, even
// when the process is killed.
//
// franz-go takes an orderly close before a connection's first response for a TLS or
// SASL misconfiguration, and fails the records that it was sending. It retries after
// a reset. Accepted sockets inherit the option, so none is ever without it.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var optionErr error
		err := socket.Control(func(descriptor uintptr) {
			optionErr = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
		})
		return errors.Join(err, optionErr)
	}}
	return config.Listen(context.Background(), "tcp", address)
}

// tcpSocket is a *net.TCPConn or a *tlsconn.Conn.
type tcpSocket interface {
	net.Conn
	SetLinger(seconds int) error
	CloseWrite() error
}

// selectCloseMode replaces the reset with an orderly close if cause means that the
// client has finished, has nothing to retry, or is dismissed.
func (c *connection) selectCloseMode(cause error) (isOrderly bool) {
	isOrderly = c.hasClientFinished || errors.Is(cause, io.EOF) || errors.Is(cause, wire.ErrMalformed) || errors.Is(cause, errUnacknowledgedProduce) ||
		errors.Is(cause, errAuthenticationFailed) || errors.Is(cause, errDismissed) || c.handover.Producer.IsDismissed()
	if socket, isTCP := c.socket.(tcpSocket); isTCP && isOrderly && socket.SetLinger(-1) == nil {
		_ = socket.CloseWrite() // the socket is closed whatever the result
	}
	return isOrderly
}

// awaitClientClose discards input for at most lingerTimeout, because a reset drops the responses that the client has
// not yet received. An idle connection is reset at once, or its next request would be discarded and cost a backoff.
func (c *connection) awaitClientClose(isOrderly bool) {
	startTime := c.lastResponseTime
	if isOrderly {
		startTime = time.Now()
	}
	if deadline := startTime.Add(lingerTimeout); time.Until(deadline) > 0 && c.socket.SetReadDeadline(deadline) == nil {
		c.input.DiscardInput()
	}
}
