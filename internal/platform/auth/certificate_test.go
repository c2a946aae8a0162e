package auth_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func TestCertificateIsRefusedWithItsCause(t *testing.T) {
	authority := authtest.NewClientAuthority(t, "clients")
	authenticator, _ := startAuthenticator(t, auth.KeyringConfig{ClientCAFile: authority.File})
	for certificate, expected := range map[*authtest.Certificate]string{
		authtest.NewClientAuthority(t, "clients").IssueCertificate("read"): "unknown authority",
		authority.IssueCertificate("read").IssueCertificate("admin"):       "unknown authority",
		authority.IssueCertificate("absent"):                               `"absent", and no user has that name`,
		authority.IssueCertificate("__secret"):                             "no user has that name",

		authority.IssueCertificate("read", func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Minute) }):     "has expired",
		authority.IssueCertificate("read", func(c *x509.Certificate) { c.ExtKeyUsage[0] = x509.ExtKeyUsageServerAuth }): "incompatible key usage",

		{Chain: []*x509.Certificate{authenticator.GetPeerTLSConfig().Certificates[0].Leaf}}: "unknown authority",
	} {
		principal, err := authenticator.CheckCertificate(t.Context(), certificate.Chain)
		require.ErrorIs(t, err, auth.ErrInvalidCertificate, expected)
		require.ErrorContains(t, err, expected)
		require.Zero(t, principal)
	}
}

func TestCertificateEndsWithItsAuthority(t *testing.T) {
	authority := authtest.NewClientAuthority(t, "clients")
	authenticator, _ := startAuthenticator(t, auth.KeyringConfig{ClientCAFile: authority.File})
	certificate := authority.IssueAuthority("team").IssueCertificate("write", func(c *x509.Certificate) { c.NotAfter = time.Now().Add(time.Hour) })
	principal, err := authenticator.CheckCertificate(t.Context(), certificate.Chain)
	require.NoError(t, err)
	require.Equal(t, []any{"write", account.RoleWrite, certificate.Chain[0].NotAfter}, []any{principal.Name, principal.Role, principal.ExpiresAt})
	require.False(t, authenticator.IsRevoked(principal))

	require.NoError(t, os.Rename(authtest.NewClientAuthority(t, "next").File, authority.File))
	authenticator.ReloadFiles()
	require.True(t, authenticator.IsRevoked(principal))
}

func TestClientAuthorityIsSeparateFromTheSecret(t *testing.T) {
	secretFile, authority := authtest.GenerateSecretFile(t), authtest.NewClientAuthority(t, "clients")
	for path, expected := range map[string]string{
		authtest.ExportCAFile(t, secretFile): "an authority of their own", authority.KeyFile: "is no certificate", authtest.WriteFile(t, nil): "no PEM certificate",
	} {
		_, err := auth.OpenKeyring(auth.KeyringConfig{SecretFile: secretFile, ClientCAFile: path})
		require.ErrorContains(t, err, expected)
	}

	node, _ := startAuthenticator(t, auth.KeyringConfig{ClientCAFile: authority.File})
	peerConfig := node.GetPeerTLSConfig().Clone()
	require.NoError(t, connectWithConfig(t, node.GetPeerTLSConfig(), peerConfig))
	certificate := authority.IssueCertificate("admin", func(c *x509.Certificate) { c.DNSNames = []string{peerConfig.ServerName} })
	keyPair, err := tls.LoadX509KeyPair(certificate.File, certificate.KeyFile)
	require.NoError(t, err)
	peerConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &keyPair, nil }
	require.ErrorContains(t, connectWithConfig(t, node.GetPeerTLSConfig(), peerConfig), "unknown authority")
}

func TestOnlyAnAgreedClusterTimeRefusesCredentialsForTheirDates(t *testing.T) {
	authority, issuer := authtest.NewClientAuthority(t, "clients"), authtest.StartIssuer(t, time.Hour)
	chain, token := authority.IssueCertificate("read").Chain, issuer.IssueToken("read", authtest.Claims{"nbf": time.Now().Unix()})
	var offset time.Duration
	var isAgreed bool
	authenticator, _ := startAuthenticator(t, auth.KeyringConfig{
		ClientCAFile: authority.File, Tokens: writeKeySetFile(t, issuer), GetTime: func() (time.Time, bool) { return time.Now().Add(offset), isAgreed },
	})
	for _, offset = range []time.Duration{-48 * time.Hour, 0, 48 * time.Hour} {
		for _, isAgreed = range []bool{false, true} {
			_, certificateErr := authenticator.CheckCertificate(t.Context(), chain)
			_, tokenErr := authenticator.CheckToken(t.Context(), token)
			for _, err := range []error{certificateErr, tokenErr} {
				require.Equal(t, offset != 0, err != nil, err)
				require.Equal(t, offset != 0 && !isAgreed, errors.Is(err, auth.ErrUnknownTime), err)
			}
		}
	}
}

func TestSlowClockAcceptsNoExpiredCredentialsWhileTheClusterTimeIsPending(t *testing.T) {
	authority, issuer := authtest.NewClientAuthority(t, "clients"), authtest.StartIssuer(t, time.Hour)
	chain, token := authority.IssueCertificate("read").Chain, issuer.IssueToken("read", nil)
	pendingPollCount := 0
	authenticator, _ := startAuthenticator(t, auth.KeyringConfig{
		ClientCAFile: authority.File, Tokens: writeKeySetFile(t, issuer),
		IsTimePending: func() bool { pendingPollCount--; return pendingPollCount > 0 },
		GetTime: func() (time.Time, bool) {
			if pendingPollCount > 0 {
				return time.Now(), false
			}
			return time.Now().Add(48 * time.Hour), true
		},
	})
	for refusal, checkCredentials := range map[error]func(context.Context) (auth.Principal, error){
		auth.ErrInvalidCertificate: func(ctx context.Context) (auth.Principal, error) { return authenticator.CheckCertificate(ctx, chain) },
		auth.ErrInvalidToken:       func(ctx context.Context) (auth.Principal, error) { return authenticator.CheckToken(ctx, token) },
	} {
		pendingPollCount = 2
		_, err := checkCredentials(t.Context())
		require.ErrorIs(t, err, refusal)

		pendingPollCount = math.MaxInt
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = checkCredentials(ctx)
		require.ErrorIs(t, err, auth.ErrUnknownTime)
	}
}
