package auth_test

import (
	"bytes"
	"encoding/pem"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// FuzzExchange checks that a SASL exchange ends within two messages, that only the
// password authenticates, and that no error quotes it.
func FuzzExchange(f *testing.F) {
	// The server's nonce is random, so the second message has a placeholder for it.
	const noncePlaceholder = "$NONCE"
	authenticator, _ := newAuthenticator(f)
	f.Add("read\x00read\x00"+authtest.Password, "")
	f.Add("\x00__secret\x00password", "")
	f.Add("n,,n=read,r=nonce", "c=biws,"+noncePlaceholder+",p="+strings.Repeat("A", 43)+"=")
	f.Add("y,a=a=2C,n=a=2C,r=nonce,x=1", "c=eSws,"+noncePlaceholder+",p="+authtest.Password)
	f.Fuzz(func(t *testing.T, firstMessage, secondMessage string) {
		for _, mechanism := range auth.ListMechanisms() {
			exchange := authenticator.StartExchange(mechanism)
			reply, principal, err := exchange(t.Context(), firstMessage)
			if err == nil && principal.Role == account.RoleNone {
				nonceField, _, _ := strings.Cut(reply, ",")
				_, principal, err = exchange(t.Context(), strings.Replace(secondMessage, noncePlaceholder, nonceField, 1))
			}
			if err != nil {
				require.Zero(t, principal)
				require.NotContains(t, err.Error(), authtest.Password)
				continue
			}
			require.Equal(t, "PLAIN", mechanism)
			require.Equal(t, "\x00"+principal.Role.String()+"\x00"+authtest.Password, strings.TrimPrefix(firstMessage, principal.Name))
		}
	})
}

// FuzzSecretFile checks that an accepted secret is long enough, that a binary one is not
// altered, and that a file keeps its secrets when a rotation rewrites it.
func FuzzSecretFile(f *testing.F) {
	secrets, err := auth.ReadSecrets(authtest.WriteFile(f, []byte(textSecret)))
	require.NoError(f, err)
	block := string(secrets.Encode())
	for _, text := range []string{textSecret, block, block + strings.ReplaceAll(block, "SECRET", "NEXT SECRET")} {
		for _, variant := range listVariants(f, text) {
			f.Add([]byte(variant))
		}
	}
	f.Add(bytes.Repeat([]byte{0x80}, 32))
	f.Add([]byte("\xff\xfe\x00\xfc\xfc2\x003\x004\x005\x006\x007\x0089\xff\x7f\xf5b"))
	f.Fuzz(func(t *testing.T, content []byte) {
		expected, err := auth.ReadSecrets(authtest.WriteFile(t, content))
		if err != nil {
			require.NotContains(t, err.Error(), textSecret)
			return
		}
		current, _ := pem.Decode(expected.Encode())
		require.GreaterOrEqual(t, len(current.Bytes), 32)
		if isPEM := bytes.Count(content, []byte("-")) >= 20; !isPEM && !utf8.Valid(content) && bytes.ContainsRune(current.Bytes, utf8.RuneError) {
			require.Equal(t, content, current.Bytes, "a binary secret was altered")
		}
		actual, err := auth.ReadSecrets(authtest.WriteFile(t, expected.Encode()))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

// FuzzPasswordFile checks that an accepted password is read back from every variant of its file.
func FuzzPasswordFile(f *testing.F) {
	for _, variant := range listVariants(f, authtest.Password) {
		f.Add(variant)
	}
	f.Fuzz(func(t *testing.T, content string) {
		expected, err := auth.ReadPassword(strings.NewReader(content))
		if err != nil {
			require.NotContains(t, err.Error(), authtest.Password)
			return
		}
		for _, variant := range listVariants(t, expected) {
			actual, err := auth.ReadPassword(strings.NewReader(variant))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
