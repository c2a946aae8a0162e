// Package admin is the HTTP and JSON interface for operators: its server, its
// documents and its client.
//
// The server makes one bounded attempt per request and keeps no state. The Client
// adds retries, failover between nodes, and waits. docs/admin-api.md lists the routes.
package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

const (
	// requestReadTimeout limits the time to receive a request, with its body.
	requestReadTimeout = 10 * time.Second
	serverIdleTimeout  = 2 * time.Minute
	maxHeaderBytes     = 16 << 10
)

// Config holds the dependencies of the server.
type Config struct {
	// Name is the name of this node.
	Name string
	Loop sched.Queue
	// Core must have started.
	Core      *core.Core
	Telemetry *telemetry.Service
	Metrics   http.Handler
	// GetTimings omits the slow requests up to afterNumber.
	GetTimings func(ctx context.Context, afterNumber uint64) (Timings, error)
	Logger     *slog.Logger
	// Hosts are the DNS names and IP addresses of this node.
	Hosts []string
	// Authenticator checks the credentials of clients. If it is nil, they may do everything.
	Authenticator *auth.Authenticator
}

// backend is what all handlers share: the node, and the ways to read and change the cluster.
type backend struct{ Config }

// server checks and routes requests.
type server struct {
	*backend
	mux    *http.ServeMux
	voters *cluster.VoterCheck

	responseMemory responseMemory
}

// NewServer returns a server of all routes, for a listener from Listen.
func NewServer(config Config) *http.Server {
	s := &server{backend: &backend{config}, mux: http.NewServeMux()}
	s.voters = cluster.NewVoterCheck(s.Name, s.Loop, s.Core.Host, s.Core.Transport, s.Core.Agent.GetView)
	s.responseMemory.reservedAt = map[*connection]time.Time{}
	for required, handlers := range s.listRoutes() {
		for pattern, handler := range handlers {
			s.mux.Handle(pattern, s.referToMember(pattern, s.requirePermissions(required, s.admitChanges(limitBuilders(pattern, handler)))))
		}
	}
	return &http.Server{
		Handler:     s,
		ReadTimeout: requestReadTimeout,
		IdleTimeout: serverIdleTimeout,
		ConnContext: attachConnection,
		ErrorLog:    slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),

		MaxHeaderBytes: maxHeaderBytes,
	}
}

func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	client := getConnection(request)
	client.startRequest()
	defer client.finishRequest()
	request.Body = http.MaxBytesReader(writer, request.Body, maxRequestBytes)
	writer = &responseWriter{ResponseWriter: writer, request: request, memory: &s.responseMemory, onSend: func() {}}
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if err := s.checkRequest(request); err != nil {
		writeError(writer, err)
		return
	}
	if !s.hasRoute(request, request.Method) {
		s.requirePermissions(requirement{access.MonitorCluster}, s.refuseRoute)(writer, request)
		return
	}
	s.mux.ServeHTTP(writer, request)
}

func (s *server) hasRoute(request *http.Request, method string) bool {
	_, pattern := s.mux.Handler(&http.Request{Method: method, Host: request.Host, URL: request.URL})
	return pattern != ""
}

// refuseRoute replaces the plain-text responses of http.ServeMux with error bodies.
func (s *server) refuseRoute(writer http.ResponseWriter, request *http.Request) {
	var allowedMethods []string
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPatch, http.MethodDelete} {
		if s.hasRoute(request, method) {
			allowedMethods = append(allowedMethods, method)
		}
	}
	if len(allowedMethods) == 0 {
		writeError(writer, fmt.Errorf("%w: %q", errRouteNotFound, request.URL.Path))
		return
	}
	allowed := strings.Join(allowedMethods, ", ")
	writer.Header().Set("Allow", allowed)
	writeError(writer, fmt.Errorf("%w: %q accepts %s, not %s", errMethodNotAllowed, request.URL.Path, allowed, request.Method))
}

type probeResult struct {
	Status string `json:"status"`
}

func getLiveness(*http.Request) (probeResult, error) { return probeResult{Status: "ok"}, nil }

func (s *server) getReadiness(*http.Request) (probeResult, error) {
	if !s.Core.Agent.IsReady() || !s.Core.Agent.HasFinalNodeID() {
		return probeResult{}, fmt.Errorf("node %q is not a serving member of a cluster: %w", s.Name, errcode.ErrUnavailable)
	}
	return probeResult{Status: "ok"}, nil
}

// syncView returns a view with every change that was committed before the call.
func (s *backend) syncView(ctx context.Context) (*metadata.View, error) {
	return sched.Await(ctx, s.Loop, s.Core.Agent.SyncView)
}
