package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

// dialTimeout limits the connection and its TLS handshake.
const dialTimeout = 10 * time.Second

// Errors of a client whose TLS settings do not match those of the node.
var (
	ErrTLSRequired     = errcode.New("tls_required", "the node requires TLS and credentials")
	ErrTLSDisabled     = errcode.New("tls_disabled", "the node does not use TLS")
	ErrUntrustedServer = errcode.New("untrusted_server", "the certificate of the node is not trusted")
)

// Credentials connect a client to a secured cluster. They follow changes to their secret
// or CA file, so a client outlasts a rotation. They are safe for concurrent use.
type Credentials struct{ getLogin func() *login }

type login struct {
	userName, password string
	rootCAs            *x509.CertPool // nil selects those of the system
	serverName         string         // empty selects the host that is dialed
}

// LoadSecretCredentials returns the credentials of a holder of the secret, who has RoleAdmin.
func LoadSecretCredentials(secretFile string) (*Credentials, error) {
	file, err := loadFileValue(func(contents [][]byte) (*login, error) {
		all, err := parseAuthorities(contents[0])
		if err != nil {
			return nil, err
		}
		return &login{userName: secretUserName, password: all[0].password, rootCAs: all.newPool(), serverName: clusterServerName}, nil
	}, secretFile)
	if err != nil {
		return nil, fmt.Errorf("--secret-file %q: %w", secretFile, err)
	}
	return &Credentials{file.getLatest}, nil
}

// LoadUserCredentials returns the credentials of a user. An empty caFile selects the
// certificate authorities of the system.
func LoadUserCredentials(userName, password, caFile string) (*Credentials, error) {
	if caFile == "" {
		return &Credentials{func() *login { return &login{userName: userName, password: password} }}, nil
	}
	file, err := loadFileValue(func(contents [][]byte) (*login, error) {
		pool := x509.NewCertPool()
		if !pool.AppendCertsFromPEM(contents[0]) {
			return nil, errors.New("the file holds no PEM certificate; `churnlog secret export-ca` prints one")
		}
		return &login{userName: userName, password: password, rootCAs: pool}, nil
	}, caFile)
	if err != nil {
		return nil, fmt.Errorf("--ca-file %q: %w", caFile, err)
	}
	return &Credentials{file.getLatest}, nil
}

// GetLogin returns what to send over a connection from DialTLS, and over no other.
func (c *Credentials) GetLogin() (userName, password string) {
	current := c.getLogin()
	return current.userName, current.password
}

// DialTLS returns a connection to a Kafka or admin listener whose certificate it has verified.
func (c *Credentials) DialTLS(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	current, config := c.getLogin(), newTLSConfig(tls.VersionTLS12)
	if config.RootCAs, config.ServerName = current.rootCAs, current.serverName; config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // the dial has parsed address
	}
	conn := tlsconn.NewClient(socket.(*net.TCPConn), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: socket.RemoteAddr(), Err: classifyHandshakeError(err)}
	}
	return conn, nil
}

func classifyHandshakeError(err error) error {
	if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
		return ErrTLSDisabled
	}
	if verification, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return fmt.Errorf("%w: %w", ErrUntrustedServer, verification.Err)
	}
	return err
}

// ListKafkaOptions returns the options of a franz-go client, or none if c is nil.
func (c *Credentials) ListKafkaOptions() []kgo.Opt {
	if c == nil {
		return nil
	}
	return []kgo.Opt{kgo.Dialer(c.DialTLS), kgo.SASL(plain.Plain(func(context.Context) (plain.Auth, error) {
		userName, password := c.GetLogin()
		return plain.Auth{User: userName, Pass: password}, nil
	}))}
}
