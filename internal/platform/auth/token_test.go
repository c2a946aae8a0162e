package auth_test

import (
	"context"
	"encoding/base64"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func startAuthenticator(t testing.TB, config auth.KeyringConfig) (*auth.Authenticator, *authtest.Directory) {
	config.SecretFile, config.Logger = authtest.GenerateSecretFile(t), slog.New(slog.DiscardHandler)
	keyring, err := auth.OpenKeyring(config)
	require.NoError(t, err)
	var watcher sync.WaitGroup
	watcher.Go(func() { keyring.WatchFiles(t.Context()) })
	t.Cleanup(watcher.Wait)
	directory := authtest.NewDirectory(t)
	return auth.NewAuthenticator(keyring, directory), directory
}

func writeKeySetFile(t *testing.T, issuer *authtest.Issuer) auth.TokenConfig {
	config := issuer.Config
	config.KeySet = authtest.WriteFile(t, append([]byte("\ufeff"), issuer.EncodeKeySet()...))
	return config
}

func TestTokenIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	issuer, other := authtest.StartIssuer(t, time.Hour), authtest.StartIssuer(t, time.Hour)
	authenticator, _ := startAuthenticator(t, auth.KeyringConfig{Tokens: writeKeySetFile(t, issuer)})
	parts, adminParts := strings.Split(issuer.IssueToken("read", nil), "."), strings.Split(issuer.IssueToken("admin", nil), ".")
	symmetricSigner, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: issuer.EncodeKeySet()}, nil)
	require.NoError(t, err)
	symmetric, err := jwt.Signed(symmetricSigner).Claims(jwt.Claims{Subject: "admin"}).Serialize()
	require.NoError(t, err)
	for token, expected := range map[string]string{
		issuer.IssueToken("read", authtest.Claims{"exp": time.Now().Unix()}):                "it expired at",
		issuer.IssueToken("read", authtest.Claims{"exp": nil}):                              `lacks the claim "exp"`,
		issuer.IssueToken("read", authtest.Claims{"exp": "never"}):                          "wrong type",
		issuer.IssueToken("read", authtest.Claims{"nbf": time.Now().Add(time.Hour).Unix()}): "not valid before",
		issuer.IssueToken("read", authtest.Claims{"iss": "https://other.example"}):          `its issuer is "https://other.example"`,
		issuer.IssueToken("read", authtest.Claims{"aud": []string{"a", "b"}}):               `its audience is "a,b"`,
		issuer.IssueToken("read", authtest.Claims{"aud": nil}):                              `its audience is ""`,
		issuer.IssueToken("read", authtest.Claims{"sub": nil}):                              `"sub" is absent`,
		issuer.IssueToken("absent", nil):                                                    `"absent", and no user has that name`,
		issuer.IssueToken("", nil):                                                          "no user has that name",
		issuer.IssueToken("__secret", nil):                                                  "no user has that name",
		other.IssueToken("read", authtest.Claims{"iss": issuer.Config.Issuer}):              "matches its signature",
		parts[0] + "." + adminParts[1] + "." + parts[2]:                                     "matches its signature",

		base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".": "expected a JSON Web Token",
		symmetric: "expected a JSON Web Token",
		"opaque":  "expected a JSON Web Token",
	} {
		principal, err := authenticator.CheckToken(t.Context(), token)
		require.ErrorIs(t, err, auth.ErrInvalidToken, expected)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), token)
		require.Zero(t, principal)
	}
}

func TestTokenIdentifiesTheUserOfItsClaim(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t, time.Hour)
	config, expiresAt := writeKeySetFile(t, issuer), time.Unix(time.Now().Unix()+100, 0)
	config.UserClaim = "client_id"
	authenticator, directory := startAuthenticator(t, auth.KeyringConfig{Tokens: config})
	directory.PutUser("new", account.RoleWrite, authtest.Password)
	token := issuer.IssueToken("admin", authtest.Claims{"client_id": "new", "aud": []string{"other", config.Audience}, "exp": expiresAt.Unix()})
	answer := func(message string) (auth.Principal, error) {
		_, principal, err := authenticator.StartExchange(auth.MechanismOAuthBearer)(t.Context(), message)
		return principal, err
	}
	var principal auth.Principal
	for _, format := range []string{"n,,\x01auth=Bearer TOKEN\x01\x01", "n,a=new,\x01host=h\x01auth=bearer TOKEN\x01trace=1\x01\x01"} {
		var err error
		principal, err = answer(strings.Replace(format, "TOKEN", token, 1))
		require.NoError(t, err)
		require.Equal(t, []any{"new", account.RoleWrite, expiresAt}, []any{principal.Name, principal.Role, principal.ExpiresAt})
	}
	for _, format := range []string{"n,a=admin,\x01auth=Bearer TOKEN\x01\x01", "TOKEN", "n,,\x01auth=Basic TOKEN\x01\x01"} {
		refused, err := answer(strings.Replace(format, "TOKEN", token, 1))
		require.Error(t, err)
		require.Zero(t, refused)
	}
	require.False(t, authenticator.IsRevoked(principal))
	directory.DeleteUser("new")
	require.NoError(t, directory.SyncUsers(t.Context()))
	require.True(t, authenticator.IsRevoked(principal))
}

func TestKeysOfAFileAndOfAURLRotate(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"file", "URL"} {
		issuer := authtest.StartIssuer(t, time.Hour)
		config, publishKeys := issuer.Config, func() {}
		if source == "file" {
			config = writeKeySetFile(t, issuer)
			publishKeys = func() { require.NoError(t, os.WriteFile(config.KeySet, issuer.EncodeKeySet(), 0o600)) }
		}
		authenticator, _ := startAuthenticator(t, auth.KeyringConfig{Tokens: config})
		checkToken := func(token string) error {
			_, err := authenticator.CheckToken(t.Context(), token)
			return err
		}
		oldToken := issuer.IssueToken("read", nil)
		require.NoError(t, checkToken(oldToken), source)
		issuer.AddKey()
		issuer.WithdrawOldKeys()
		publishKeys()
		require.NoError(t, checkToken(issuer.IssueToken("read", nil)), source)
		require.ErrorIs(t, checkToken(oldToken), auth.ErrInvalidToken, source)
	}
}

func TestUnresponsiveIssuerDelaysOnlyUnknownKeys(t *testing.T) {
	t.Parallel()
	issuer := authtest.StartIssuer(t, time.Hour)
	authenticator, _ := startAuthenticator(t, auth.KeyringConfig{Tokens: issuer.Config})
	knownToken := issuer.IssueToken("read", nil)
	_, err := authenticator.CheckToken(t.Context(), knownToken)
	require.NoError(t, err)
	issuer.IsUnresponsive.Store(true)
	issuer.AddKey()
	unknownToken, requestCount := issuer.IssueToken("read", nil), issuer.KeySetRequestCount.Load()
	var logins sync.WaitGroup
	for range 100 {
		logins.Go(func() {
			_, err := authenticator.CheckToken(t.Context(), unknownToken)
			assert.ErrorIs(t, err, auth.ErrKeySetUnavailable)
			assert.True(t, errcode.IsRetryable(err))
		})
	}
	logins.Wait()
	require.LessOrEqual(t, issuer.KeySetRequestCount.Load(), requestCount+1)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = authenticator.CheckToken(expired, knownToken)
	require.NoError(t, err, "a known key needs no wait")
}

func TestInvalidTokenSettingsAreRefused(t *testing.T) {
	for keySet, isValid := range map[string]bool{
		"keys.json": true, "https://issuer.example/keys": true, "http://127.0.0.1:1/keys": true, "HTTP://LOCALHOST/keys": true,
		"http://issuer.example/keys": false, "ftp://127.0.0.1/keys": false, "https://": false, "": false,
	} {
		err := auth.TokenConfig{KeySet: keySet, Issuer: "issuer", Audience: "audience", UserClaim: "sub"}.Validate()
		require.Equal(t, isValid, err == nil, "%q: %v", keySet, err)
	}
	require.ErrorContains(t, auth.TokenConfig{KeySet: "keys.json", Issuer: "issuer", UserClaim: "sub"}.Validate(), "--oauth-audience")
	for content, expected := range map[string]string{`{"issuer":"x"}`: "expected a JSON Web Key Set", `{"keys":[{"kty":"oct","k":"c2VjcmV0"}]}`: "none of the 1 keys"} {
		_, err := auth.OpenKeyring(auth.KeyringConfig{SecretFile: authtest.GenerateSecretFile(t), Tokens: auth.TokenConfig{KeySet: authtest.WriteFile(t, []byte(content))}})
		require.ErrorContains(t, err, expected)
	}
}
