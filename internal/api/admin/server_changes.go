package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

const (
	viewVersionPath = "/v1/view-version"
	// firstViewVersionHeader is controller.Request.FirstViewVersion.
	firstViewVersionHeader = "Churnlog-First-View-Version"
)

var errAbandoned = fmt.Errorf("the client has closed the connection, or has pipelined too much input behind a change: %w", errcode.ErrUnavailable)

// viewVersion is the response of GET /v1/view-version.
type viewVersion struct {
	Version uint64 `json:"view_version"`
}

func (s *clusterService) getViewVersion(request *http.Request) (viewVersion, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return viewVersion{}, err
	}
	return viewVersion{view.Version}, nil
}

func isChange(request *http.Request) bool {
	return request.Method != http.MethodGet && request.Method != http.MethodHead
}

// admitChanges passes a change to handler only after it has arrived completely, has passed
// checkClient and has an audit record.
func (s *server) admitChanges(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if isChange(request) {
			err := receiveBody(writer, request)
			if err == nil {
				err = cmp.Or(s.checkClient(request), checkQuery(request))
			}
			if err != nil {
				writer.Header().Set("Connection", "close")
				s.refuseClient(writer, request, err)
				return
			}
			s.getRequestLogger(request).Info("received an admin request", "path", request.URL.RequestURI())
		}
		handler(writer, request)
	}
}

// checkQuery refuses a parameter that the route of a change would ignore. The client may rely on it
// to exclude a later topic or user of the same name.
func checkQuery(request *http.Request) error {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("%w: parse the query: %w", errcode.ErrInvalidArgument, err)
	}
	for name, values := range query {
		isKnown := name == topicIDParameter && strings.Contains(request.Pattern, " /v1/topics/") ||
			name == "version" && strings.Contains(request.Pattern, " /v1/users/")
		if !isKnown || len(values) != 1 || values[0] == "" {
			return fmt.Errorf("%w: parameter %.40q is unknown, repeated or empty", errcode.ErrInvalidArgument, name)
		}
	}
	return nil
}

// receiveBody replaces the body of request with a copy in memory.
func receiveBody(writer http.ResponseWriter, request *http.Request) error {
	client := getConnection(request)
	defer client.markIdle()()
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(requestTimeout)) // fails only on a closed connection
	body, err := io.ReadAll(request.Body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return fmt.Errorf("%w: the limit is %d bytes", errRequestTooLarge, maxRequestBytes)
	}
	if err != nil {
		return fmt.Errorf("%w: read request body: %w", errcode.ErrUnavailable, err)
	}
	client.consumedBytes.Add(int64(len(body)))
	request.Body = io.NopCloser(bytes.NewReader(body))
	return nil
}

// checkClient fails unless the client of request still waits, and still has its credentials.
// Every change passes it again after its last wait, such as for a view or a ticket.
func (s *backend) checkClient(request *http.Request) error {
	switch client := getCaller(request); {
	case client.isRevoked() && !s.Authenticator.IsRevoked(client.Principal):
		return fmt.Errorf("%w: an ACL changed during the request", auth.ErrPermissionDenied)
	case client.isRevoked():
		return auth.ErrInvalidCredentials
	case request.Context().Err() != nil || getConnection(request).mayBeClosed():
		return errAbandoned
	default:
		return nil
	}
}

// commitChange runs start on the loop, which passes isAbandoned to whatever reserves a ticket.
// attributes name the target. They are logged first, because the client may not await the outcome.
func commitChange[Result any](s *backend, request *http.Request, start func(isAbandoned func() bool, done func(Result, error)), attributes ...any) (Result, error) {
	logger := s.getRequestLogger(request).With(attributes...)
	if len(attributes) > 0 {
		logger.Info("submitting an admin request")
	}
	result, err := sched.Await(request.Context(), s.Loop, func(done func(Result, error)) {
		if err := s.checkClient(request); err != nil {
			var noResult Result
			done(noResult, err)
			return
		}
		start(func() bool { return s.checkClient(request) != nil }, done)
	})
	if err == nil {
		logger.Info("committed an admin request")
	}
	return result, err
}

// submitChange commits change, logs it with the given attributes, and returns a view
// that includes it.
func (s *backend) submitChange(request *http.Request, change controller.Request, attributes ...any) (view *metadata.View, err error) {
	if text := request.Header.Get(firstViewVersionHeader); text != "" {
		if change.FirstViewVersion, err = strconv.ParseUint(text, 10, 64); err != nil {
			return nil, fmt.Errorf("%w: header %s is %.40q: expected a decimal integer", errcode.ErrInvalidArgument, firstViewVersionHeader, text)
		}
	}
	return commitChange(s, request, func(isAbandoned func() bool, done func(*metadata.View, error)) {
		change.IsAbandoned = isAbandoned
		s.Core.Agent.Submit(change, done)
	}, attributes...)
}

// submitBarrier submits a request that only revokes earlier tickets, and so has no audit record.
func (s *backend) submitBarrier(ctx context.Context, barrier controller.Request) (*metadata.View, error) {
	return sched.Await(ctx, s.Loop, func(done func(*metadata.View, error)) { s.Core.Agent.Submit(barrier, done) })
}
