package tcpnet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/connlimit"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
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
	// GetSecretsContext returns a context that ends at the next change of the secrets.
	GetSecretsContext() context.Context
	// ProveSecrets returns evidence that this end of a connection holds its secrets, or nil if the peer reads none.
	ProveSecrets(state tls.ConnectionState, isDialer bool) []byte
	// IsPeerTrusted reports whether the handshake or the last proof of a peer shows an accepted secret.
	IsPeerTrusted(state tls.ConnectionState, isPeerDialer bool, proof []byte) bool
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

// hasUncheckedFrames reports whether both ends have agreed to rely on TLS for the integrity of payloads.
func hasUncheckedFrames(socket net.Conn) bool {
	secured, isTLS := socket.(*tlsconn.Conn)
	return isTLS && secured.ConnectionState().NegotiatedProtocol == auth.UncheckedFramesProtocol
}

// maintainTrust sends a proof after each change of the secrets, so that a rotation interrupts no
// request and causes no election. It closes the socket of an untrusted peer, and returns when the connection ends.
func (c *tcpConn) maintainTrust(socket *tlsconn.Conn) {
	security := c.tcp.security
	secretsContext, trustCheck := security.GetSecretsContext(), time.After(rand.N(c.tcp.maxTrustCheckInterval))
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-secretsContext.Done():
			secretsContext = security.GetSecretsContext()
			if proof := security.ProveSecrets(socket.ConnectionState(), c.isDialer); proof != nil {
				c.tcp.loop.Post(func() { c.sendProof(proof) })
			}
		case <-trustCheck:
			trustCheck = time.After(rand.N(c.tcp.maxTrustCheckInterval))
			if !security.IsPeerTrusted(socket.ConnectionState(), !c.isDialer, *c.peerProof.Load()) {
				socket.Close()
			}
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
