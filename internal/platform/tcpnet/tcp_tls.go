package tcpnet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// tlsRequiredReply answers a peer that uses plaintext. It has the size of a frame header.
	tlsRequiredReply = "TLS required"
	// defaultMaxTrustCheckInterval bounds how long a connection outlasts the secret that
	// authenticated it. The interval is random, so that a node does not lose all its
	// links at once.
	defaultMaxTrustCheckInterval = 10 * time.Second
)

// Security authenticates peers with mutual TLS. Its answers change when the secret
// rotates. Its methods are called on any goroutine.
type Security interface {
	// GetPeerTLSConfig returns the configuration for either end of a new connection.
	GetPeerTLSConfig() *tls.Config
	// IsPeerTrusted reports whether the peer of an established connection would still be accepted.
	IsPeerTrusted(tls.ConnectionState) bool
	// ReportPeerRefusal receives the failed handshakes that point to a misconfiguration.
	ReportPeerRefusal(error)
}

func (t *TCP) listenSocket(address string) (net.Listener, error) {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	listener := connlimit.NewListener(tcp, t.maxConnectionCount)
	if t.security == nil {
		return listener, nil
	}
	getConfig := func(*tls.ClientHelloInfo) (*tls.Config, error) { return t.security.GetPeerTLSConfig(), nil }
	return tlsconn.NewListener(listener, &tls.Config{GetConfigForClient: getConfig}, tlsRequiredReply), nil
}

func (t *TCP) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if t.security == nil {
		return eventloop.NewSocket(socket.(*net.TCPConn)), nil
	}
	secured := tlsconn.NewClient(socket.(*net.TCPConn), t.security.GetPeerTLSConfig())
	return secured, t.authenticatePeer(ctx, secured)
}

// authenticatePeer performs the handshake, and closes socket if that fails.
func (t *TCP) authenticatePeer(ctx context.Context, socket *tlsconn.Conn) error {
	err := socket.HandshakeContext(ctx)
	if err == nil {
		tlsconn.MarkAuthenticated(socket)
		return nil
	}
	socket.Close()
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if isUntrusted {
		err = fmt.Errorf("the other end has a different --secret-file: %w", err)
	} else if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
		err = tlsconn.ErrPeerUsesPlaintext
	}
	err = fmt.Errorf("TLS handshake with %s: %w", socket.RemoteAddr(), err)
	if isUntrusted || errors.Is(err, tlsconn.ErrPeerUsesPlaintext) {
		t.security.ReportPeerRefusal(err)
	}
	return err
}

// closeWhenUntrusted returns when the connection ends.
func (c *tcpConn) closeWhenUntrusted(socket *tlsconn.Conn) {
	for wakeup.Sleep(c.ctx, rand.N(c.tcp.maxTrustCheckInterval)) {
		if !c.tcp.security.IsPeerTrusted(socket.ConnectionState()) {
			socket.Close()
		}
	}
}

// detectTLSMismatch returns an error if the invalid first header of a connection comes
// from a peer that uses TLS.
func detectTLSMismatch(socket net.Conn, header *[headerBytes]byte) error {
	if string(header[:]) == tlsRequiredReply {
		return tlsconn.ErrPeerUsesTLS
	}
	return tlsconn.RefuseTLS(socket, header[:])
}
