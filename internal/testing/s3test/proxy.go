package s3test

import (
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// Fault is what a Proxy does to one request.
type Fault uint8

// The faults. The first four keep the request from the server.
const (
	FaultThrottle      Fault = iota + 1 // 503 SlowDown
	FaultInternalError                  // 500 InternalError
	FaultReset                          // closes the connection
	FaultSilence                        // never answers
	FaultLostResponse                   // closes the connection after the server has answered
	FaultCutResponse                    // closes it in the middle of the body, if there is one
)

// Conditions apply to every request that arrives at a Proxy.
type Conditions struct {
	Delay time.Duration
	// With FaultProbability, a request gets one of Faults. 1 makes an outage.
	FaultProbability float64
	Faults           []Fault
}

// Proxy forwards requests to a Server. It is safe for concurrent use.
type Proxy struct {
	// Server has the endpoint of the proxy.
	Server
	forwarder *httputil.ReverseProxy

	mutex        sync.Mutex
	random       *rand.Rand
	conditions   Conditions
	requestCount map[string]int // by HTTP method
}

// StartProxy returns a Proxy without conditions, which stops with the test.
func StartProxy(t testing.TB, server Server, seed uint64) *Proxy {
	target, err := url.Parse(server.Endpoint)
	require.NoError(t, err)
	p := &Proxy{Server: server, random: rand.New(rand.NewPCG(seed, 0)), requestCount: map[string]int{}}
	p.forwarder = &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Host = request.In.Host // the signature covers it
		},
		ErrorLog: log.New(io.Discard, "", 0),
	}
	listener := httptest.NewServer(http.HandlerFunc(p.serveRequest))
	t.Cleanup(func() {
		listener.CloseClientConnections()
		listener.Close()
	})
	p.Endpoint = listener.URL
	return p
}

// SetConditions replaces the conditions.
func (p *Proxy) SetConditions(conditions Conditions) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conditions = conditions
}

// CountRequests returns how many requests with the HTTP method have arrived.
func (p *Proxy) CountRequests(method string) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestCount[method]
}

func (p *Proxy) drawFault(method string) (delay time.Duration, fault Fault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount[method]++
	if p.random.Float64() < p.conditions.FaultProbability {
		fault = p.conditions.Faults[p.random.IntN(len(p.conditions.Faults))]
	}
	return p.conditions.Delay, fault
}

func (p *Proxy) serveRequest(writer http.ResponseWriter, request *http.Request) {
	delay, fault := p.drawFault(request.Method)
	wakeup.Sleep(request.Context(), delay)
	switch fault {
	case FaultThrottle:
		writeError(writer, http.StatusServiceUnavailable, "SlowDown")
	case FaultInternalError:
		writeError(writer, http.StatusInternalServerError, "InternalError")
	case FaultSilence:
		_, _ = io.Copy(io.Discard, request.Body) // net/http notices a closed connection only after the body
		<-request.Context().Done()
	case FaultLostResponse:
		p.forwarder.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	case FaultCutResponse:
		p.serveHalfResponse(writer, request)
		panic(http.ErrAbortHandler)
	case FaultReset:
		panic(http.ErrAbortHandler)
	default:
		p.forwarder.ServeHTTP(writer, request)
	}
}

func (p *Proxy) serveHalfResponse(writer http.ResponseWriter, request *http.Request) {
	response := httptest.NewRecorder()
	if p.forwarder.ServeHTTP(response, request); response.Body.Len() > 0 {
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Next(response.Body.Len() / 2))
		_ = http.NewResponseController(writer).Flush()
	}
}

func writeError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, "<Error><Code>"+code+"</Code><Message>injected by the proxy</Message></Error>")
}
