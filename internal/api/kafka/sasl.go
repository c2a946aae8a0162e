package kafka

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/platform/auth"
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
	// principal is nil until the connection has authenticated, and never changes once it is established.
	principal *auth.Principal
	session   *access.Session // of principal

	// Only the reader uses the remaining fields.
	requestCount int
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

func (c *connection) isSessionExpired() bool {
	return !c.login.expiresAt.IsZero() && !c.server.config.Authenticator.GetTime().Before(c.login.expiresAt)
}

// completeHandshake performs the TLS handshake, and logs in the user of a client certificate. A SASL login may follow, and replaces that user.
func (c *connection) completeHandshake(secured *tlsconn.Conn) (err error) {
	var principal auth.Principal
	c.reader.Offload(func() {
		if err = secured.Handshake(); errors.Is(err, auth.ErrInvalidCertificate) {
			secured.AwaitAlertDelivery()
		} else if chain := secured.ConnectionState().PeerCertificates; err == nil && len(chain) > 0 {
			principal, err = c.server.config.Authenticator.CheckCertificate(c.readContext, chain)
		}
	})
	if errors.Is(err, auth.ErrInvalidCertificate) {
		return fmt.Errorf("%w: %w", errAuthenticationFailed, err)
	}
	if principal.Role != account.RoleNone {
		c.completeLogin(principal)
	}
	return err
}

func (c *connection) completeLogin(principal auth.Principal) {
	c.login.exchange, c.login.expiresAt = nil, principal.ExpiresAt
	if !c.isEstablished {
		c.setPrincipal(&principal)
		tlsconn.MarkAuthenticated(c.socket)
	}
}

// GetUserName implements wire.User.
func (l *login) GetUserName() string {
	if !l.isComplete() {
		return ""
	}
	return l.principal.Name
}

// prepareMessage prepares the request or the raw token in a frame.
func (c *connection) prepareMessage(received *call, message []byte) error {
	if c.login.isComplete() && (c.login.exchange == nil || !c.login.usesRawTokens) {
		return c.prepareRequest(received, message)
	}
	if c.login.requestCount++; c.login.requestCount > maxLoginRequestCount {
		return fmt.Errorf("%w: no login within %d requests", errAuthenticationFailed, maxLoginRequestCount)
	}
	if c.login.usesRawTokens {
		return c.prepareRawToken(received, message)
	}
	return c.prepareRequest(received, message)
}

func prepareSASLHandshake(c *connection, received *call, decoded kmsg.Request) {
	request := decoded.(*kmsg.SASLHandshakeRequest)
	response := &kmsg.SASLHandshakeResponse{Version: request.Version}
	if c.login.isComplete() && c.login.expiresAt.IsZero() || c.login.exchange != nil {
		response.ErrorCode = kerr.IllegalSaslState.Code
		c.answerCall(received, response)
		return
	}
	response.SupportedMechanisms = c.server.config.Authenticator.ListEnabledMechanisms()
	if c.login.exchange = c.server.config.Authenticator.StartExchange(request.Mechanism); c.login.exchange == nil {
		response.ErrorCode = kerr.UnsupportedSaslMechanism.Code
	} else {
		c.login.mechanism, c.login.usesRawTokens = request.Mechanism, request.Version == 0
	}
	c.answerCall(received, response)
}

func prepareSASLAuthenticate(c *connection, received *call, decoded kmsg.Request) {
	request := decoded.(*kmsg.SASLAuthenticateRequest)
	response := &kmsg.SASLAuthenticateResponse{Version: request.Version}
	if c.login.exchange == nil {
		response.ErrorCode, response.ErrorMessage = kerr.IllegalSaslState.Code, new("no SASL exchange is in progress")
		c.answerCall(received, response)
		return
	}
	response.SASLAuthBytes = c.answerToken(request.SASLAuthBytes)
	switch failure := c.login.failure; {
	case errcode.IsRetryable(failure):
		received.fail(failure) // clients retry after a reset, but not after any error code
		return
	case failure != nil:
		response.ErrorCode, response.ErrorMessage = kerr.SaslAuthenticationFailed.Code, new(failure.Error())
	case c.login.exchange == nil && !c.login.expiresAt.IsZero():
		response.SessionLifetimeMillis = min(max(c.login.expiresAt.Sub(c.server.config.Authenticator.GetTime()), time.Millisecond), maxAnnouncedLifetime).Milliseconds()
	}
	c.answerCall(received, response)
}

// prepareRawToken reports a failure only by closing the connection, because the reply has
// no error code.
func (c *connection) prepareRawToken(received *call, token []byte) error {
	reply := c.answerToken(token)
	received.key = kmsg.SASLAuthenticate
	received.respond = func() error {
		return errors.Join(c.output.Flush(), c.output.WriteParts(net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(reply))), reply}))
	}
	return c.login.failure
}

// answerToken advances the exchange, and records its outcome in c.login. It suspends the
// reader, so a request behind the last token sees the principal.
func (c *connection) answerToken(token []byte) []byte {
	var reply string
	var principal auth.Principal
	var err error
	c.reader.Offload(func() { reply, principal, err = c.login.exchange(c.readContext, string(token)) })
	if principal.Role != account.RoleNone && c.isEstablished && !principal.IsSameUser(*c.login.principal) {
		err = errUserChanged
	}
	switch {
	case errcode.IsRetryable(err):
		c.login.failure = err
	case err != nil:
		c.login.failure = fmt.Errorf("%w: %w", errAuthenticationFailed, err)
	case principal.Role != account.RoleNone:
		c.completeLogin(principal)
	}
	return []byte(reply)
}

// answerCall completes a call whose response is known on the reader.
func (c *connection) answerCall(received *call, response kmsg.Response) {
	received.respond = func() error { return c.output.WriteResponse(received.header, response) }
}

// fail closes the connection with err once the earlier calls are answered.
func (c *call) fail(err error) { c.respond = func() error { return err } }

// isRevoked reports whether the credentials of the connection have been deleted, or a permission that it has used.
func (c *connection) isRevoked() bool {
	authenticator, principal := c.server.config.Authenticator, c.login.principal
	return authenticator != nil && principal != nil && (authenticator.IsRevoked(*principal) || c.login.session.IsRevoked())
}
