package kafka

import (
	"crypto/x509"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// identityHarness also accepts certificates and tokens.
type identityHarness struct {
	securedHarness
	authority *authtest.Certificate
	issuer    *authtest.Issuer
	caFile    string
}

func newIdentityHarness(t *testing.T) identityHarness {
	secretFile, users := authtest.GenerateSecretFile(t), authtest.NewDirectory(t)
	h := identityHarness{authority: authtest.NewClientAuthority(t, "clients"), issuer: authtest.StartIssuer(t, time.Hour), caFile: authtest.ExportCAFile(t, secretFile)}
	tokens := h.issuer.Config
	tokens.KeySet = authtest.WriteFile(t, h.issuer.EncodeKeySet())
	keyring, err := auth.OpenKeyring(auth.KeyringConfig{SecretFile: secretFile, ClientCAFile: h.authority.File, Tokens: tokens, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	h.securedHarness = securedHarness{
		newHarness(t, Config{Authenticator: auth.NewAuthenticator(keyring, users)}), users, authtest.LoadUser(t, secretFile, "admin", authtest.Password),
	}
	h.createTopic("events", 1)
	return h
}

func (h identityHarness) connectWithCertificate(certificate *authtest.Certificate) *rawClient {
	var err error
	h.credentials, err = auth.LoadCertificateCredentials(certificate.File, certificate.KeyFile, h.caFile)
	require.NoError(h.t, err)
	return h.connectTLS()
}

func (c *rawClient) sendToken(token string) *kmsg.SASLAuthenticateResponse {
	requireCode(c.t, nil, c.selectMechanism(1, auth.MechanismOAuthBearer))
	return c.callAPI(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte("n,,\x01auth=Bearer " + token + "\x01\x01")}).(*kmsg.SASLAuthenticateResponse)
}

func (c *rawClient) requireProduceCode(expected error) {
	c.t.Helper()
	requireCode(c.t, expected, c.produceBatch("events", newSizedBatch(64<<10)).ErrorCode)
}

func TestCertificateAndTokenHaveTheRoleOfTheirUserUntilItIsDeleted(t *testing.T) {
	h := newIdentityHarness(t)
	var writers []*rawClient
	for userName, expected := range map[string]error{"write": nil, "read": kerr.TopicAuthorizationFailed} {
		bearer := h.connectTLS()
		requireCode(t, nil, bearer.sendToken(h.issuer.IssueToken(userName, authtest.Claims{"groups": strings.Repeat("x", 5000)})).ErrorCode)
		for _, client := range []*rawClient{bearer, h.connectWithCertificate(h.authority.IssueCertificate(userName))} {
			if client.requireProduceCode(expected); expected == nil {
				writers = append(writers, client)
			}
		}
	}
	h.users.DeleteUser("write")
	require.NoError(t, h.users.SyncUsers(t.Context()))
	for _, client := range writers {
		client.requireClosed()
	}
}

func TestSASLReplacesTheUserOfACertificateOnlyBeforeItsFirstRequest(t *testing.T) {
	h := newIdentityHarness(t)
	certificate := h.authority.IssueCertificate("write")
	fresh, used := h.connectWithCertificate(certificate), h.connectWithCertificate(certificate)
	requireCode(t, nil, fresh.selectMechanism(1, "PLAIN"))
	requireCode(t, nil, fresh.sendPassword("read", authtest.Password))
	fresh.requireProduceCode(kerr.TopicAuthorizationFailed)
	used.requireProduceCode(nil)
	requireCode(t, kerr.SaslAuthenticationFailed, used.sendToken(h.issuer.IssueToken("admin", nil)).ErrorCode)
	used.requireReadError(io.EOF)
}

func TestRefusedCertificateGetsAnAlertAndUnconfirmedOneAReset(t *testing.T) {
	h := newIdentityHarness(t)
	for _, certificate := range []*authtest.Certificate{h.authority.IssueCertificate("absent"), authtest.NewClientAuthority(t, "other").IssueCertificate("admin")} {
		_, err := h.connectWithCertificate(certificate).input.ReadByte()
		require.ErrorContains(t, err, "bad certificate")
	}
	h.users.SetSyncError(errcode.ErrUnavailable)
	h.connectWithCertificate(h.authority.IssueCertificate("absent")).requireReadError(syscall.ECONNRESET)
}

func TestSessionEndsWithItsTokenOrCertificateUnlessItReauthenticates(t *testing.T) {
	t.Parallel()
	h := newIdentityHarness(t)
	expiresAt := time.Unix(time.Now().Unix()+3, 0)
	token := h.issuer.IssueToken("write", authtest.Claims{"exp": expiresAt.Unix()})
	certified := h.connectWithCertificate(h.authority.IssueCertificate("write", func(c *x509.Certificate) { c.NotAfter = expiresAt }))
	certified.requireProduceCode(nil)
	lapsed, renewed, replayed, changed := h.connectTLS(), h.connectTLS(), h.connectTLS(), h.connectTLS()
	for _, client := range []*rawClient{lapsed, renewed, replayed, changed} {
		maxLifetime := time.Until(expiresAt)
		lifetime := time.Duration(client.sendToken(token).SessionLifetimeMillis) * time.Millisecond
		require.True(t, lifetime > 0 && lifetime <= maxLifetime, "lifetime %s, expected at most %s", lifetime, maxLifetime)
		client.callAPI(kmsg.NewPtrMetadataRequest())
	}
	time.Sleep(time.Until(expiresAt))

	for _, client := range []*rawClient{lapsed, certified} {
		client.sendRequest(newProduceRequest("events", newSizedBatch(1)))
		client.requireReadError(syscall.ECONNRESET)
	}
	require.Contains(t, *replayed.sendToken(token).ErrorMessage, "expired at")
	require.Contains(t, *changed.sendToken(h.issuer.IssueToken("admin", nil)).ErrorMessage, "cannot change its user")
	for range 2 * maxLoginRequestCount {
		require.Greater(t, renewed.sendToken(h.issuer.IssueToken("write", nil)).SessionLifetimeMillis, int64(60_000))
	}
	require.EqualValues(t, 1, renewed.produceBatch("events", newSizedBatch(1)).BaseOffset)
}
