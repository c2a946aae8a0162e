package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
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

// Credentials connect a client to a secured cluster. They follow changes to their
// files, so a client outlasts a rotation. They are safe for concurrent use.
type Credentials struct{ getLogin func() *login }

var tokenPattern = regexp.MustCompile(`^[\w-]+\.[\w-]+\.[\w-]*$`)

// login has a password, a certificate or a token.
type login struct {
	userName, password string
	certificate        *tls.Certificate
	token              string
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
	return loadCredentials(caFile, func() login { return login{userName: userName, password: password} })
}

// LoadCertificateCredentials is LoadUserCredentials for a client certificate.
func LoadCertificateCredentials(certificateFile, keyFile, caFile string) (*Credentials, error) {
	file, err := loadFileValue(parseKeyPair, certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("--client-cert-file %q and --client-key-file %q: %w", certificateFile, keyFile, err)
	}
	return loadCredentials(caFile, func() login { return login{certificate: file.getLatest()} })
}

// LoadTokenCredentials is LoadUserCredentials for a file with a bearer token, which another program may renew.
func LoadTokenCredentials(tokenFile, caFile string) (*Credentials, error) {
	file, err := loadFileValue(func(contents [][]byte) (*login, error) {
		token := strings.TrimSpace(string(contents[0]))
		if !tokenPattern.MatchString(token) {
			return nil, errors.New("expected only a JSON Web Token, which has three base64url parts with dots between them")
		}
		return &login{token: token}, nil
	}, tokenFile)
	if err != nil {
		return nil, fmt.Errorf("--token-file %q: %w", tokenFile, err)
	}
	return loadCredentials(caFile, func() login { return *file.getLatest() })
}

func loadCredentials(caFile string, getLogin func() login) (*Credentials, error) {
	if caFile == "" {
		return &Credentials{func() *login { return new(getLogin()) }}, nil
	}
	file, err := loadFileValue(func(contents [][]byte) (*x509.CertPool, error) {
		pool := x509.NewCertPool()
		if !pool.AppendCertsFromPEM(contents[0]) {
			return nil, errors.New("the file holds no PEM certificate; `churnlog secret export-ca` prints one")
		}
		return pool, nil
	}, caFile)
	if err != nil {
		return nil, fmt.Errorf("--ca-file %q: %w", caFile, err)
	}
	return &Credentials{func() *login {
		current := getLogin()
		current.rootCAs = file.getLatest()
		return &current
	}}, nil
}

// SetAuthorization adds the password or the token to a request that uses a connection from DialTLS.
func (c *Credentials) SetAuthorization(request *http.Request) {
	if current := c.getLogin(); current.token != "" {
		request.Header.Set("Authorization", "Bearer "+current.token)
	} else if current.certificate == nil {
		request.SetBasicAuth(current.userName, current.password)
	}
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
	current, config, isCertificateRequested := c.getLogin(), newTLSConfig(tls.VersionTLS12), false
	if config.RootCAs, config.ServerName = current.rootCAs, current.serverName; config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // the dial has parsed address
	}
	if current.certificate != nil { // Certificates would silently omit one of another authority
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			isCertificateRequested = true
			return current.certificate, nil
		}
	}
	conn := tlsconn.NewClient(socket.(*net.TCPConn), config)
	if err = conn.HandshakeContext(ctx); err == nil && current.certificate != nil && !isCertificateRequested {
		err = fmt.Errorf("%w: the node runs without --client-ca-file", ErrInvalidCertificate)
	}
	if err != nil {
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
	switch current := c.getLogin(); {
	case current.certificate != nil:
		return []kgo.Opt{kgo.Dialer(c.DialTLS)}
	case current.token != "":
		return []kgo.Opt{kgo.Dialer(c.DialTLS), kgo.SASL(oauth.Oauth(func(context.Context) (oauth.Auth, error) {
			return oauth.Auth{Token: c.getLogin().token}, nil
		}))}
	}
	return []kgo.Opt{kgo.Dialer(c.DialTLS), kgo.SASL(plain.Plain(func(context.Context) (plain.Auth, error) {
		userName, password := c.GetLogin()
		return plain.Auth{User: userName, Pass: password}, nil
	}))}
}
