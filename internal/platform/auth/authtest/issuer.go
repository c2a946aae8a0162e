package authtest

import (
	"cmp"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/auth"
)

// Claims are those of a token. A nil value omits a default claim.
type Claims = map[string]any

// Issuer is an OAuth 2.0 authorization server on loopback. It grants any client a token whose subject is its client ID.
type Issuer struct {
	// Config makes a node accept the tokens.
	Config   auth.TokenConfig
	TokenURL string
	// IsUnresponsive makes requests for the key set wait until their client disconnects.
	IsUnresponsive                 atomic.Bool
	KeySetRequestCount, TokenCount atomic.Int64

	t        testing.TB
	lifetime time.Duration
	mutex    sync.Mutex
	keys     []jose.JSONWebKey // the last one signs
}

// StartIssuer returns an Issuer with one key, whose tokens expire after lifetime.
func StartIssuer(t testing.TB, lifetime time.Duration) *Issuer {
	i, routes := &Issuer{t: t, lifetime: lifetime}, http.NewServeMux()
	routes.HandleFunc("GET /keys", func(writer http.ResponseWriter, request *http.Request) {
		if i.KeySetRequestCount.Add(1); i.IsUnresponsive.Load() {
			<-request.Context().Done()
			return
		}
		_, _ = writer.Write(i.EncodeKeySet()) // fails only if the client has disconnected
	})
	routes.HandleFunc("POST /token", func(writer http.ResponseWriter, request *http.Request) {
		clientID, _, _ := request.BasicAuth()
		token := i.IssueToken(cmp.Or(clientID, request.FormValue("client_id")), nil)
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(map[string]any{"access_token": token, "token_type": "Bearer", "expires_in": int(lifetime.Seconds())})
	})
	i.AddKey()
	server := httptest.NewServer(routes)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	i.TokenURL = server.URL + "/token"
	i.Config = auth.TokenConfig{KeySet: server.URL + "/keys", Issuer: server.URL, Audience: "churnlog", UserClaim: "sub"}
	return i
}

// AddKey publishes a new key, which signs all later tokens.
func (i *Issuer) AddKey() {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(i.t, err)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.keys = append(i.keys, jose.JSONWebKey{Key: key, KeyID: rand.Text(), Algorithm: string(jose.RS256), Use: "sig"})
}

// WithdrawOldKeys keeps only the key that signs.
func (i *Issuer) WithdrawOldKeys() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.keys = i.keys[len(i.keys)-1:]
}

// EncodeKeySet returns the public keys.
func (i *Issuer) EncodeKeySet() []byte {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	var set jose.JSONWebKeySet
	for _, key := range i.keys {
		set.Keys = append(set.Keys, key.Public())
	}
	encoded, err := json.Marshal(set)
	assert.NoError(i.t, err)
	return encoded
}

// IssueToken returns a valid token for subject, unless overrides changes its claims.
func (i *Issuer) IssueToken(subject string, overrides Claims) string {
	i.TokenCount.Add(1)
	now := time.Now()
	claims := Claims{"iss": i.Config.Issuer, "aud": i.Config.Audience, "sub": subject, "iat": now.Unix(), "exp": now.Add(i.lifetime).Unix()}
	maps.Copy(claims, overrides)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	i.mutex.Lock()
	defer i.mutex.Unlock()
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: i.keys[len(i.keys)-1]}, new(jose.SignerOptions).WithType("JWT"))
	assert.NoError(i.t, err)
	token, err := jwt.Signed(signer).Claims(claims).Serialize()
	assert.NoError(i.t, err)
	return token
}
