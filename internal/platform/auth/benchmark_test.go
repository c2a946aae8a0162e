package auth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func BenchmarkLogin(b *testing.B) {
	authority, issuer := authtest.NewClientAuthority(b, "clients"), authtest.StartIssuer(b, time.Hour)
	authenticator, _ := startAuthenticator(b, auth.KeyringConfig{ClientCAFile: authority.File, Tokens: issuer.Config})
	chain, token := authority.IssueCertificate("read").Chain, issuer.IssueToken("read", nil)
	b.Run("certificate", func(b *testing.B) {
		for b.Loop() {
			_, err := authenticator.CheckCertificate(b.Context(), chain)
			require.NoError(b, err)
		}
	})
	b.Run("token", func(b *testing.B) {
		for b.Loop() {
			_, err := authenticator.CheckToken(b.Context(), token)
			require.NoError(b, err)
		}
	})
}
