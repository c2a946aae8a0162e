package kafka

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
)

const (
	// These limits take the place of the memory budgets until a connection has
	// authenticated, so that it cannot delay those that have. A login takes 5 requests at most.
	maxLoginRequestBytes = 4 << 10
	maxLoginRequestCount = 8
	// maxBearerRequestBytes has room for a token with many claims. A larger frame would need memory from a budget, and leave the loop.
	maxBearerRequestBytes = wire.ReadBufferBytes - wire.SizePrefixBytes

	// maxAnnouncedLifetime keeps a distant expiry from overflowing the timers of clients.
	maxAnnouncedLifetime = 7 * 24 * time.Hour

	// tlsRequiredReply answers a client that uses plaintext. It is the TLS alert
	// protocol_version, which clients recognize in place of a response.
	tlsRequiredReply = "\x15\x03\x03\x00\x02\x02\x46"
)

var (
	errAuthenticationFailed = errors.New("authentication failed")
	errUserChanged          = errors.New("a connection cannot change its user")
	// errSessionExpired causes a reset, after which a client that cannot re-authenticate logs in again.
	errSessionExpired = errors.New("the token or certificate of the connection has expired")
)

// anonymousPrincipal is that of every connection to a server without an Authenticator.
var anonymousPrincipal = auth.Principal{Role: account.RoleAdmin}

// login is the authentication state of a connection.
type login struct {
	authenticator *auth.Authenticator // nil without a secret
	policy        access.Policy
	socket        net.Conn

	// principal is nil until the connection has authenticated, and never changes once it is established.
	principal *auth.Principal
	session   *access.Session // of principal

	// Only the reader uses the remaining fields.
	isEstablished bool // the client has sent a request beyond ApiVersions and its login
	requestCount  int
	// expiresAt, unless it is zero, is the time from which only a re-authentication (KIP-368) is accepted.
	expiresAt time.Time
	// exchange is set from the SaslHandshake request to the last token.
	exchange  auth.Exchange
	mechanism string // of exchange
	// usesRawTokens is true after version 0 of SaslHandshake, whose tokens are frames
	// without a header.
	usesRawTokens bool
	// failure ends the input after the current request, which is still answered.
	failure error
}

func newLogin(config *Config, socket net.Conn) login {
	l := login{authenticator: config.Authenticator, policy: config.AccessPolicy, socket: socket}
	if l.authenticator == nil {
		l.setPrincipal(anonymousPrincipal)
	}
	return l
}

func (l *login) isComplete() bool { return l.principal != nil }

func (l *login) getMaxRequestBytes() uint32 {
	switch {
	case l.exchange == nil && l.isComplete():
		return maxRequestBytes
	case l.exchange != nil && l.mechanism == auth.MechanismOAuthBearer:
		return maxBearerRequestBytes
	default:
		return maxLoginRequestBytes
	}
}

// GetUserName implements wire.User.
func (l *login) GetUserName() string {
	if !l.isComplete() {
		return ""
	}
	return l.principal.Name
}

// isRevoked reports whether the credentials of the connection have been deleted, or a permission that it has used.
func (l *login) isRevoked() bool {
	return l.authenticator != nil && l.principal != nil && (l.authenticator.IsRevoked(*l.principal) || l.session.IsRevoked())
}

// checkRequest precedes each request that needs a login.
func (l *login) checkRequest(key kmsg.Key) error {
	switch {
	case !l.isComplete():
		return fmt.Errorf("%w: the client sent %s without a SASL login", errAuthenticationFailed, key.Name())
	case !l.expiresAt.IsZero() && !l.authenticator.GetTime().Before(l.expiresAt):
		return errSessionExpired
	default:
		return nil
	}
}

// countFrame precedes each frame, and reports whether that is a token without a header.
func (l *login) countFrame() (isRawToken bool, err error) {
	if l.isComplete() && (l.exchange == nil || !l.usesRawTokens) {
		return false, nil
	}
	if l.requestCount++; l.requestCount > maxLoginRequestCount {
		return false, fmt.Errorf("%w: no login within %d requests", errAuthenticationFailed, maxLoginRequestCount)
	}
	return l.usesRawTokens, nil
}

func (l *login) setPrincipal(principal auth.Principal) {
	getRules := func() *acl.Table { return nil }
	if l.authenticator != nil {
		getRules = l.authenticator.GetACLs
	}
	l.session, l.principal = access.NewSession(principal.Name, principal.Role, l.policy, getRules), &principal
}

func (l *login) acceptPrincipal(principal auth.Principal) {
	l.exchange, l.expiresAt = nil, principal.ExpiresAt
	if !l.isEstablished {
		l.setPrincipal(principal)
		tlsconn.MarkAuthenticated(l.socket)
	}
}

// completeHandshake performs the TLS handshake, if the socket has one, and logs in the user of a client
// certificate. A SASL login may follow, and replaces that user.
func (l *login) completeHandshake(ctx context.Context, reader *eventloop.Coroutine) (err error) {
	secured, isTLS := l.socket.(*tlsconn.Conn)
	if !isTLS {
		return nil
	}
	var principal auth.Principal
	reader.Offload(func() {
		if err = secured.Handshake(); errors.Is(err, auth.ErrInvalidCertificate) {
			secured.AwaitAlertDelivery()
		} else if chain := secured.ConnectionState().PeerCertificates; err == nil && len(chain) > 0 {
			principal, err = l.authenticator.CheckCertificate(ctx, chain)
		}
	})
	if errors.Is(err, auth.ErrInvalidCertificate) {
		return fmt.Errorf("%w: %w", errAuthenticationFailed, err)
	}
	if principal.Role != account.RoleNone {
		l.acceptPrincipal(principal)
	}
	return err
}

func (l *login) startExchange(request *kmsg.SASLHandshakeRequest) kmsg.Response {
	response := &kmsg.SASLHandshakeResponse{Version: request.Version}
	if l.isComplete() && l.expiresAt.IsZero() || l.exchange != nil {
		response.ErrorCode = kerr.IllegalSaslState.Code
		return response
	}
	response.SupportedMechanisms = l.authenticator.ListEnabledMechanisms()
	if l.exchange = l.authenticator.StartExchange(request.Mechanism); l.exchange == nil {
		response.ErrorCode = kerr.UnsupportedSaslMechanism.Code
	} else {
		l.mechanism, l.usesRawTokens = request.Mechanism, request.Version == 0
	}
	return response
}

// continueExchange returns an error that must reset the connection: clients retry after that, but not after any error code.
func (l *login) continueExchange(ctx context.Context, reader *eventloop.Coroutine, request *kmsg.SASLAuthenticateRequest) (kmsg.Response, error) {
	response := &kmsg.SASLAuthenticateResponse{Version: request.Version}
	if l.exchange == nil {
		response.ErrorCode, response.ErrorMessage = kerr.IllegalSaslState.Code, new("no SASL exchange is in progress")
		return response, nil
	}
	switch response.SASLAuthBytes = l.answerToken(ctx, reader, request.SASLAuthBytes); {
	case errcode.IsRetryable(l.failure):
		return nil, l.failure
	case l.failure != nil:
		response.ErrorCode, response.ErrorMessage = kerr.SaslAuthenticationFailed.Code, new(l.failure.Error())
	case l.exchange == nil && !l.expiresAt.IsZero():
		response.SessionLifetimeMillis = min(max(l.expiresAt.Sub(l.authenticator.GetTime()), time.Millisecond), maxAnnouncedLifetime).Milliseconds()
	}
	return response, nil
}

// answerToken advances the exchange, and records its outcome. It suspends the reader, so a request behind the last token sees the principal.
func (l *login) answerToken(ctx context.Context, reader *eventloop.Coroutine, token []byte) []byte {
	var reply string
	var principal auth.Principal
	var err error
	reader.Offload(func() { reply, principal, err = l.exchange(ctx, string(token)) })
	if principal.Role != account.RoleNone && l.isEstablished && !principal.IsSameUser(*l.principal) {
		err = errUserChanged
	}
	switch {
	case errcode.IsRetryable(err):
		l.failure = err
	case err != nil:
		l.failure = fmt.Errorf("%w: %w", errAuthenticationFailed, err)
	case principal.Role != account.RoleNone:
		l.acceptPrincipal(principal)
	}
	return []byte(reply)
}
