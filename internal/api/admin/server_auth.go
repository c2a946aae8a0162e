package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/logging"
	"github.com/churnlog/churnlog/internal/platform/tlsconn"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// tlsRequiredReply answers a client that uses plaintext with auth.ErrTLSRequired.
const tlsRequiredReply = "HTTP/1.0 400 Bad Request\r\nContent-Type: application/json\r\n\r\n" +
	`{"code":"tls_required","message":"the node requires TLS (https) and credentials","retryable":false}` + "\n"

const metricsRoute = "GET /metrics"

const revocationPollInterval = 200 * time.Millisecond

var errRevoked = fmt.Errorf("the credentials were revoked during the request: %w", errcode.ErrUnknownOutcome)

var errCredentialsRequired = errcode.New("credentials_required", "the route requires a user name and password (HTTP Basic)")

// principalKey is the key of a request's auth.Principal in its context.
type principalKey struct{}

// requireRole returns a handler that passes only the requests of clients with minRole to handler.
func (s *server) requireRole(minRole account.Role, handler http.HandlerFunc) http.HandlerFunc {
	if s.Authenticator == nil {
		return handler
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		// The listener soon closes a connection that has not authenticated, so its client must not reuse it.
		writer.Header().Set("Connection", "close")
		if minRole == account.RoleNone {
			handler(writer, request)
			return
		}
		principal, err := s.authenticateRequest(request)
		if err == nil {
			writer.Header().Del("Connection")
			tlsconn.MarkAuthenticated(getConnection(request).socket)
			err = principal.CheckRole(minRole, request.Pattern)
		}
		if errors.Is(err, auth.ErrUnconfirmedCredentials) && request.Pattern == metricsRoute && s.Core.Agent.GetView() == nil {
			writeUnreadyMetric(writer)
			return
		}
		if err != nil {
			s.refuseClient(writer, request, err)
			return
		}
		ctx, cancel := context.WithCancelCause(context.WithValue(request.Context(), principalKey{}, principal))
		defer cancel(nil)
		go s.cancelOnRevocation(ctx, principal, cancel)
		handler(writer, request.WithContext(ctx))
	}
}

// writeUnreadyMetric answers a scrape on a node that has no metadata, and so knows no user. It reveals no more than /readyz.
func writeUnreadyMetric(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "text/plain; version=0.0.4")
	_, _ = fmt.Fprint(writer, "# TYPE churnlog_node_ready gauge\nchurnlog_node_ready 0\n") // fails only if the client has disconnected
}

// cancelOnRevocation ends a long request, such as a verification or a profile, with its credentials.
func (s *server) cancelOnRevocation(ctx context.Context, principal auth.Principal, cancel context.CancelCauseFunc) {
	for wakeup.Sleep(ctx, revocationPollInterval) {
		if s.Authenticator.IsRevoked(principal) {
			cancel(errRevoked)
		}
	}
}

func (s *server) isRevoked(request *http.Request) bool {
	principal, isAuthenticated := request.Context().Value(principalKey{}).(auth.Principal)
	return isAuthenticated && s.Authenticator.IsRevoked(principal)
}

func (s *server) authenticateRequest(request *http.Request) (auth.Principal, error) {
	userName, password, hasCredentials := request.BasicAuth()
	if !hasCredentials {
		return auth.Principal{}, errCredentialsRequired
	}
	return s.Authenticator.CheckPassword(request.Context(), userName, password)
}

func (s *server) refuseClient(writer http.ResponseWriter, request *http.Request, err error) {
	s.Logger.Warn("refused an admin request", "route", request.Pattern, "client_address", request.RemoteAddr, "error", err)
	if errors.Is(err, errCredentialsRequired) || errors.Is(err, auth.ErrInvalidCredentials) {
		writer.Header().Set("WWW-Authenticate", `Basic realm="churnlog"`)
	}
	writeError(writer, err)
}

// getRequestLogger returns a logger that names the route and the client of request.
// Its records are never suppressed.
func (s *server) getRequestLogger(request *http.Request) *slog.Logger {
	logger := s.Logger.With(logging.Audit, "route", request.Pattern, "client_address", request.RemoteAddr)
	if principal, isAuthenticated := request.Context().Value(principalKey{}).(auth.Principal); isAuthenticated {
		return logger.With("client_user", principal.Name)
	}
	return logger
}
