package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/service/access"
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

var errRevoked = fmt.Errorf("the credentials or a permission were revoked during the request: %w", errcode.ErrUnknownOutcome)

var errCredentialsRequired = errcode.New("credentials_required", "the route requires a user name and password (HTTP Basic), a bearer token or a client certificate")

// ruleSyncTimeout limits the wait for newer rules before a denial.
const ruleSyncTimeout = 2 * time.Second

// requirement has the permissions that a route needs for the resource in its path. Without any, it needs no login.
type requirement [3]access.Permission

// caller is the authenticated client of a request.
type caller struct {
	auth.Principal
	session       *access.Session
	authenticator *auth.Authenticator
}

// callerKey is the key of a request's *caller in its context.
type callerKey struct{}

// getCaller returns nil on a node without a secret. The methods of caller then permit everything.
func getCaller(request *http.Request) *caller {
	client, _ := request.Context().Value(callerKey{}).(*caller)
	return client
}

// authorize asks the controller for newer rules before it denies. Without an answer the error is retryable.
func (c *caller) authorize(request *http.Request, permission access.Permission, resourceName string) error {
	if c == nil || permission == (access.Permission{}) || c.session.Authorize(permission, resourceName) == nil {
		return nil
	}
	var syncErr error
	if permission != access.AdministerCluster {
		ctx, cancel := context.WithTimeout(request.Context(), ruleSyncTimeout)
		defer cancel()
		syncErr = c.authenticator.SyncACLs(ctx)
	}
	switch err := c.session.Authorize(permission, resourceName); {
	case err == nil:
		return nil
	case syncErr != nil:
		return fmt.Errorf("%w: %s %w, and the controller did not confirm that no newer ACL permits it", errcode.ErrUnavailable, request.Pattern, err)
	default:
		return fmt.Errorf("%w: %s %w", auth.ErrPermissionDenied, request.Pattern, err)
	}
}

func (c *caller) mayList(permission access.Permission, resourceName string) bool {
	return c == nil || c.session.MayList(permission, resourceName)
}

func (c *caller) isRevoked() bool {
	return c != nil && (c.authenticator.IsRevoked(c.Principal) || c.session.IsRevoked())
}

// requirePermissions returns a handler that passes only the requests of clients that meet required to handler.
func (s *server) requirePermissions(required requirement, handler http.HandlerFunc) http.HandlerFunc {
	if s.Authenticator == nil {
		return handler
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		// The listener soon closes a connection that has not authenticated, so its client must not reuse it.
		writer.Header().Set("Connection", "close")
		if required == (requirement{}) {
			handler(writer, request)
			return
		}
		principal, err := s.authenticateRequest(request)
		client := &caller{principal, access.NewSession(principal.Name, principal.Role, access.CheckPermission, s.Authenticator.GetACLs), s.Authenticator}
		if err == nil {
			writer.Header().Del("Connection")
			tlsconn.MarkAuthenticated(getConnection(request).socket)
		}
		for index := 0; index < len(required) && err == nil; index++ {
			var resourceName string
			if required[index].ResourceType != acl.Cluster {
				resourceName = request.PathValue("name")
			}
			err = client.authorize(request, required[index], resourceName)
		}
		if errors.Is(err, auth.ErrUnconfirmedCredentials) && request.Pattern == metricsRoute && s.Core.Agent.GetView() == nil {
			writeUnreadyMetric(writer)
			return
		}
		if err != nil {
			s.refuseClient(writer, request, err)
			return
		}
		ctx, cancel := context.WithCancelCause(context.WithValue(request.Context(), callerKey{}, client))
		defer cancel(nil)
		go client.cancelOnRevocation(ctx, cancel)
		handler(writer, request.WithContext(ctx))
	}
}

// writeUnreadyMetric answers a scrape on a node that has no metadata, and so knows no user. It reveals no more than /readyz.
func writeUnreadyMetric(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "text/plain; version=0.0.4")
	_, _ = fmt.Fprint(writer, "# TYPE churnlog_node_ready gauge\nchurnlog_node_ready 0\n") // fails only if the client has disconnected
}

// cancelOnRevocation ends a long request, such as a verification or a profile, with its credentials or permissions.
func (c *caller) cancelOnRevocation(ctx context.Context, cancel context.CancelCauseFunc) {
	for wakeup.Sleep(ctx, revocationPollInterval) {
		if c.isRevoked() {
			cancel(errRevoked)
		}
	}
}

func (s *server) authenticateRequest(request *http.Request) (auth.Principal, error) {
	if userName, password, hasPassword := request.BasicAuth(); hasPassword {
		return s.Authenticator.CheckPassword(request.Context(), userName, password)
	}
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return s.Authenticator.CheckToken(request.Context(), token)
	}
	if secured, isTLS := getConnection(request).socket.(*tlsconn.Conn); isTLS {
		if chain := secured.ConnectionState().PeerCertificates; len(chain) > 0 {
			return s.Authenticator.CheckCertificate(request.Context(), chain)
		}
	}
	return auth.Principal{}, errCredentialsRequired
}

func (s *server) refuseClient(writer http.ResponseWriter, request *http.Request, err error) {
	s.Logger.Warn("refused an admin request", "route", request.Pattern, "client_address", request.RemoteAddr, "error", err)
	if errors.Is(err, errCredentialsRequired) || errors.Is(err, auth.ErrInvalidCredentials) {
		writer.Header().Set("WWW-Authenticate", `Basic realm="churnlog"`)
	} else if errors.Is(err, auth.ErrInvalidToken) {
		writer.Header().Set("WWW-Authenticate", `Bearer realm="churnlog", error="invalid_token"`)
	}
	writeError(writer, err)
}

// getRequestLogger returns a logger that names the route and the client of request.
// Its records are never suppressed.
func (s *backend) getRequestLogger(request *http.Request) *slog.Logger {
	logger := s.Logger.With(logging.Audit, "route", request.Pattern, "client_address", request.RemoteAddr)
	if client := getCaller(request); client != nil {
		return logger.With("client_user", client.Name)
	}
	return logger
}
