package tlsconn

import (
	"bytes"
	"errors"
	"io"
	"net"
	"time"
)

const (
	// handshakePrefix is the content type and major version of a client's first record.
	handshakePrefix = "\x16\x03"
	// replyTimeout is how long a refused client has to read the reply.
	replyTimeout = 100 * time.Millisecond
)

// Errors of a connection that has TLS at only one end.
var (
	ErrPeerUsesPlaintext = errors.New("the other end uses plaintext, and this node has --secret-file and so requires TLS")
	ErrPeerUsesTLS       = errors.New("the other end uses TLS, and this node has no --secret-file")
)

// RefuseTLS is for a plaintext listener whose client has begun with invalid input. If that
// is a TLS handshake, it returns ErrPeerUsesTLS after a reply in plaintext, from which
// the client can tell the mismatch from a crash. Otherwise it returns nil.
func RefuseTLS(conn net.Conn, input []byte) error {
	tcp, isPlaintext := conn.(tcpSocket)
	if !isPlaintext || !bytes.HasPrefix(input, []byte(handshakePrefix)) {
		return nil
	}
	sendLastReply(tcp, "this listener does not use TLS\n")
	return ErrPeerUsesTLS
}

// sendLastReply discards input after the reply, because closing a socket with unread
// input resets the connection, and the client may then lose the reply.
func sendLastReply(tcp tcpSocket, reply string) {
	_, err := io.WriteString(tcp, reply) // the first write to a socket does not block
	if errors.Join(err, tcp.SetLinger(-1), tcp.CloseWrite(), tcp.SetReadDeadline(time.Now().Add(replyTimeout))) == nil {
		_, _ = io.CopyN(io.Discard, tcp, int64(defaultLimits.maxInputBytes)) // the caller closes tcp whatever the result
	}
}

// AwaitAlertDelivery gives the client time to read the alert of a failed handshake. It blocks.
func (c *Conn) AwaitAlertDelivery() { sendLastReply(c.socket.tcp, "") }
