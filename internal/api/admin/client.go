package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

const (
	maxResponseBytes = 256 << 20
	// firstResponseTimeout is how long a silent node delays the change to another.
	// The timeout doubles, up to maxResponseTimeout, if a node that answers a probe exceeds it, or all do.
	firstResponseTimeout  = 2 * time.Second
	maxResponseTimeout    = requestTimeout + firstResponseTimeout
	idleConnectionTimeout = 10 * time.Second
)

var (
	// ErrUnreachable marks an attempt that got no response from an admin server.
	ErrUnreachable = errcode.NewRetryable("unreachable", "no admin response")

	errNoAddress = errors.New("admin client has no address")
)

// ClientConfig holds the settings of a Client.
type ClientConfig struct {
	// Addresses are the HOST:PORT admin addresses of one or more nodes.
	Addresses []string
	// OnProgress, if set, is called before each retry and each further poll of a wait. Calls do not overlap.
	OnProgress func(Progress)
	// Credentials is nil for a cluster that uses plaintext.
	Credentials *auth.Credentials
}

// Client operates one cluster through any of its nodes. It is safe for concurrent use.
//
// Unless a method says otherwise, it retries retryable errors until its context ends,
// and changes the node after each. Besides the configured addresses it uses those in
// the last cluster status, so it outlives the nodes that it started with.
type Client struct {
	config     ClientConfig
	scheme     string
	httpClient *http.Client

	mutex sync.Mutex
	// addresses is a queue: the first is used until it fails, and then becomes the last.
	addresses       []string
	clusterID       string // empty until the first status
	responseTimeout time.Duration
	// silentAddresses has those that have exceeded the current responseTimeout.
	silentAddresses []string
}

// NewClient returns a Client, which the caller must close.
func NewClient(config ClientConfig) *Client {
	if report := config.OnProgress; report != nil {
		var mutex sync.Mutex
		config.OnProgress = func(progress Progress) {
			mutex.Lock()
			defer mutex.Unlock()
			report(progress)
		}
	}
	scheme, transport := "http://", &http.Transport{IdleConnTimeout: idleConnectionTimeout}
	if config.Credentials != nil {
		scheme, transport.DialTLSContext = "https://", config.Credentials.DialTLS
	}
	return &Client{
		config: config,
		scheme: scheme,
		httpClient: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		addresses:       slices.Clone(config.Addresses),
		responseTimeout: firstResponseTimeout,
	}
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Request is one call of a route.
type Request struct {
	Method string
	// Path is escaped, and may have a query.
	Path string
	// Body is sent as JSON unless it is nil.
	Body any

	// firstViewVersion is set by newReversibleRequest. Its value is 0 until an outcome is unknown.
	firstViewVersion *uint64
	// minTimeout replaces a shorter response timeout, for a route that waits by design.
	minTimeout time.Duration
}

// Call sends an idempotent request and decodes its result into response.
func (c *Client) Call(ctx context.Context, request Request, response any) error {
	return c.retry(ctx, func() error { return c.callOnce(ctx, request, response) })
}

// callOnce makes one attempt, through the node at the head of the queue.
func (c *Client) callOnce(ctx context.Context, request Request, response any) error {
	return c.useNode(ctx, request.minTimeout, func(ctx context.Context, address string) error {
		return c.attemptRequest(ctx, address, request, response)
	})
}

// useNode runs attempt under the response timeout, and changes the node if it fails
// with a retryable error.
func (c *Client) useNode(ctx context.Context, minTimeout time.Duration, attempt func(ctx context.Context, address string) error) error {
	c.mutex.Lock()
	if len(c.addresses) > 0 && slices.Contains(c.silentAddresses, c.addresses[0]) {
		c.responseTimeout, c.silentAddresses = min(2*c.responseTimeout, maxResponseTimeout), nil
	}
	addresses, timeout := c.addresses, max(c.responseTimeout, minTimeout)
	c.mutex.Unlock()
	if len(addresses) == 0 {
		return errNoAddress
	}
	address := addresses[0]
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var isRunning atomic.Bool
	probe := time.AfterFunc(timeout/2, func() {
		isRunning.Store(c.CallNode(attemptCtx, address, Request{Method: http.MethodGet, Path: "/healthz"}, &probeResult{}) == nil)
	})
	defer probe.Stop()
	err := attempt(attemptCtx, address)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err == nil:
		c.responseTimeout, c.silentAddresses = firstResponseTimeout, nil
	case attemptCtx.Err() == nil || ctx.Err() != nil:
	case isRunning.Load():
		c.responseTimeout = min(2*timeout, maxResponseTimeout)
	default:
		c.silentAddresses = append(c.silentAddresses, address)
	}
	if errcode.IsRetryable(err) && c.addresses[0] == address {
		c.addresses = slices.Concat(c.addresses[1:], c.addresses[:1])
	}
	return err
}

// CallNode makes one attempt at one address, limited only by ctx.
func (c *Client) CallNode(ctx context.Context, address string, request Request, response any) error {
	httpRequest, err := c.encodeRequest(ctx, address, request)
	if err != nil {
		return fmt.Errorf("encode %s %s for %q: %w", request.Method, request.Path, address, err)
	}
	httpResponse, err := c.httpClient.Do(httpRequest)
	if err != nil {
		if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
			err = urlError.Err
		}
		return c.wrapConnectionError(address, err)
	}
	defer httpResponse.Body.Close()
	c.learnReferral(httpResponse)
	body, err := io.ReadAll(io.LimitReader(httpResponse.Body, maxResponseBytes))
	if err != nil {
		return fmt.Errorf("%w from %s: %w", ErrUnreachable, address, err)
	}
	var refusal errcode.Error
	switch isSuccess := httpResponse.StatusCode == http.StatusOK; {
	case isSuccess && json.Unmarshal(body, response) == nil:
		return nil
	case !isSuccess && json.Unmarshal(body, &refusal) == nil && refusal.Code != "":
		if refusal.Is(auth.ErrTLSRequired) {
			return c.wrapConnectionError(address, &refusal)
		}
		return &refusal
	default:
		return fmt.Errorf("%w from %s: HTTP status %d with the unexpected body %.80q", ErrUnreachable, address, httpResponse.StatusCode, body)
	}
}

// wrapConnectionError makes err retryable, unless it shows that the client's TLS settings
// are wrong. Once those have worked, the address must have passed to another cluster.
func (c *Client) wrapConnectionError(address string, err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isTLSMismatch := errors.AsType[*errcode.Error](err); isTLSMismatch && c.clusterID == "" {
		return fmt.Errorf("connect to %s: %w", address, err)
	}
	return fmt.Errorf("%w from %s: %w", ErrUnreachable, address, err)
}

func (c *Client) encodeRequest(ctx context.Context, address string, request Request) (*http.Request, error) {
	var body bytes.Buffer
	if request.Body != nil {
		if err := json.NewEncoder(&body).Encode(request.Body); err != nil {
			return nil, err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, c.scheme+address+request.Path, &body)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if request.firstViewVersion != nil {
		httpRequest.Header.Set(firstViewVersionHeader, strconv.FormatUint(*request.firstViewVersion, 10))
	}
	if c.config.Credentials != nil {
		c.config.Credentials.SetAuthorization(httpRequest)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clusterID != "" {
		httpRequest.Header.Set(clusterIDHeader, c.clusterID)
	}
	return httpRequest, nil
}

// learnCluster binds the client to cluster, and replaces the addresses that it learned
// earlier with those of the live nodes. Addresses that remain keep their order.
func (c *Client) learnCluster(cluster Cluster) {
	current := slices.Clone(c.config.Addresses)
	for _, node := range cluster.Nodes {
		// A node that is cut off from the controller cannot tell which nodes are live.
		if node.AdminAddress != "" && (node.IsLive || cluster.IsEstimate()) {
			current = append(current, node.AdminAddress)
		}
	}
	isPending := make(map[string]bool, len(current))
	for _, address := range current {
		isPending[address] = true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var addresses []string
	for _, address := range slices.Concat(c.addresses, current) {
		if isPending[address] {
			addresses, isPending[address] = append(addresses, address), false
		}
	}
	c.addresses, c.clusterID = addresses, cluster.ClusterID
}

// GetLocalReplicas returns the state of the node at address, in one attempt.
func (c *Client) GetLocalReplicas(ctx context.Context, address string) (LocalReplicas, error) {
	var local LocalReplicas
	err := c.CallNode(ctx, address, Request{Method: http.MethodGet, Path: "/v1/local/replicas"}, &local)
	return local, err
}

// WaitUntilReady returns once the node at address is a member and serves requests.
func (c *Client) WaitUntilReady(ctx context.Context, address string) error {
	return c.retry(ctx, func() error {
		return c.CallNode(ctx, address, Request{Method: http.MethodGet, Path: "/readyz"}, &probeResult{})
	})
}
