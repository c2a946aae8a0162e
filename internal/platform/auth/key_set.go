package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/time/rate"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// keySetRefreshInterval bounds the time for which a node trusts a key that a reachable issuer has withdrawn.
	keySetRefreshInterval = time.Minute
	// minKeySetRequestInterval limits the requests that tokens with unknown keys cause.
	minKeySetRequestInterval = time.Second
	keySetRequestTimeout     = 10 * time.Second
)

// ErrKeySetUnavailable marks a token whose key may be newer than the node's key set.
var ErrKeySetUnavailable = errcode.NewRetryable("key_set_unavailable", "the node does not know the key of the token, and cannot read --oauth-key-set")

// keySet has the public signature keys of an issuer. A nil keySet is empty.
type keySet struct{ keys []jose.JSONWebKey }

// parseKeySet skips the keys that it cannot use, as RFC 7517 recommends. An empty list withdraws all keys.
func parseKeySet(contents [][]byte) (*keySet, error) {
	var document struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if json.Unmarshal(contents[0], &document) != nil || document.Keys == nil {
		return nil, errors.New(`expected a JSON Web Key Set, which is a JSON object with the array "keys"`)
	}
	parsed := &keySet{}
	for _, encoded := range document.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil && (key.Use == "" || key.Use == "sig") {
			if public := key.Public(); public.Valid() {
				parsed.keys = append(parsed.keys, public)
			}
		}
	}
	if len(parsed.keys) == 0 && len(document.Keys) > 0 {
		return nil, fmt.Errorf("none of the %d keys is an RSA, ECDSA or Ed25519 signature key", len(document.Keys))
	}
	return parsed, nil
}

func (s *keySet) hasSigned(token *jwt.JSONWebToken) bool {
	if s == nil {
		return false
	}
	header := token.Headers[0]
	for _, key := range s.keys {
		isSelected := (header.KeyID == "" || header.KeyID == key.KeyID) && (key.Algorithm == "" || key.Algorithm == header.Algorithm)
		if isSelected && token.Claims(key.Key) == nil {
			return true
		}
	}
	return false
}

// keySource follows the changes of a key set. After a failure it keeps the last valid one. It is safe for concurrent use.
type keySource interface {
	getKeys() *keySet
	// refreshKeys returns nil once getKeys is at least as new as the source was at the call.
	refreshKeys(ctx context.Context) error
}

type keySetFile struct{ *fileValue[keySet] }

func (f keySetFile) getKeys() *keySet { return f.current.Load() }

func (f keySetFile) refreshKeys(context.Context) error {
	_, err := f.reload()
	return err
}

func isURL(location string) bool { return strings.Contains(location, "://") }

// validateKeySetURL permits plaintext only on loopback, because whoever can change the response can log in as any user.
func validateKeySetURL(location string) error {
	parsed, err := url.Parse(location)
	if err != nil {
		return fmt.Errorf("--oauth-key-set: %w", err)
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	isLoopback := address.IsLoopback() || strings.EqualFold(parsed.Hostname(), "localhost")
	if parsed.Host == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !isLoopback) {
		return fmt.Errorf("--oauth-key-set %q: expected a path, an https URL, or an http URL on loopback", parsed.Redacted())
	}
	return nil
}

// keySetEndpoint is a keySource whose requests are all sent by watchKeys, one at a time.
type keySetEndpoint struct {
	url     string
	logger  *slog.Logger
	client  *http.Client
	current atomic.Pointer[keySet]
	// next is the request that has not started yet.
	next      atomic.Pointer[keySetRequest]
	requested wakeup.Signal
	warnings  rate.Sometimes
}

type keySetRequest struct {
	finished chan struct{}
	err      error
}

func newKeySetEndpoint(location string, logger *slog.Logger) *keySetEndpoint {
	e := &keySetEndpoint{url: location, logger: logger, requested: wakeup.NewSignal(), client: &http.Client{
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       keySetRequestTimeout,
	}}
	e.warnings.Interval = minWarningInterval
	e.next.Store(&keySetRequest{finished: make(chan struct{})})
	return e
}

func (e *keySetEndpoint) getKeys() *keySet { return e.current.Load() }

func (e *keySetEndpoint) refreshKeys(ctx context.Context) error {
	request := e.next.Load()
	e.requested.Notify()
	select {
	case <-request.finished:
		return request.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// watchKeys returns when ctx ends.
func (e *keySetEndpoint) watchKeys(ctx context.Context) {
	for ctx.Err() == nil {
		request := e.next.Swap(&keySetRequest{finished: make(chan struct{})})
		if request.err = e.fetchKeys(ctx); request.err != nil && ctx.Err() == nil {
			e.warnings.Do(func() { e.logger.Warn("keeping the last valid keys of --oauth-key-set", "error", request.err) })
		}
		close(request.finished)
		if wakeup.Sleep(ctx, minKeySetRequestInterval) {
			waitCtx, cancel := context.WithTimeout(ctx, keySetRefreshInterval-minKeySetRequestInterval)
			e.requested.Wait(waitCtx)
			cancel()
		}
	}
}

func (e *keySetEndpoint) fetchKeys(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url, nil)
	if err != nil {
		return err
	}
	response, err := e.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the response has HTTP status %d, expected 200 without a redirection", response.StatusCode)
	}
	content, err := readContent(response.Body)
	if err != nil {
		return err
	}
	keys, err := parseKeySet([][]byte{content})
	if err == nil {
		e.current.Store(keys)
	}
	return err
}
