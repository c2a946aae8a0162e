package auth_test

import (
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"hash"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xdg-go/scram"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/testing/knownbug"
)

func newAuthenticator(t testing.TB) (*auth.Authenticator, *authtest.Directory) {
	directory := authtest.NewDirectory(t)
	return auth.NewAuthenticator(authtest.OpenKeyring(t, authtest.GenerateSecretFile(t)), directory), directory
}

func runExchange(t *testing.T, authenticator *auth.Authenticator, mechanism, userName, password string) (auth.Principal, error) {
	exchange := authenticator.StartExchange(mechanism)
	if mechanism == "PLAIN" {
		_, principal, err := exchange(t.Context(), "\x00"+userName+"\x00"+password)
		return principal, err
	}
	client, err := map[string]scram.HashGeneratorFcn{"SCRAM-SHA-256": scram.SHA256, "SCRAM-SHA-512": scram.SHA512}[mechanism].NewClient(userName, password, "")
	require.NoError(t, err)
	var reply string
	var principal auth.Principal
	for conversation := client.NewConversation(); ; {
		message, err := conversation.Step(reply)
		require.NoError(t, err)
		if conversation.Valid() {
			return principal, nil
		}
		if reply, principal, err = exchange(t.Context(), message); err != nil {
			return principal, err
		}
	}
}

func TestEveryMechanismFollowsChangesOfUsers(t *testing.T) {
	for _, mechanism := range auth.ListMechanisms() {
		t.Run(mechanism, func(t *testing.T) {
			authenticator, directory := newAuthenticator(t)
			requireLogin := func(userName, password string, expectedRole account.Role, expectedErr error) auth.Principal {
				t.Helper()
				principal, err := runExchange(t, authenticator, mechanism, userName, password)
				require.Equal(t, expectedErr, err)
				require.Equal(t, expectedRole, principal.Role)
				return principal
			}
			first := requireLogin("write", authtest.Password, account.RoleWrite, nil)
			require.False(t, authenticator.IsRevoked(first))
			requireLogin("write", "wrong password", account.RoleNone, auth.ErrInvalidCredentials)
			for _, userName := range []string{"absent", "Write", "__secret"} {
				requireLogin(userName, authtest.Password, account.RoleNone, auth.ErrInvalidCredentials)
				requireLogin(userName, "", account.RoleNone, auth.ErrInvalidCredentials)
			}

			directory.PutUser("new", account.RoleRead, "new password")
			directory.SetSyncError(errcode.ErrUnavailable)
			requireLogin("admin", authtest.Password, account.RoleAdmin, nil)
			requireLogin("admin", "wrong password", account.RoleNone, auth.ErrUnconfirmedCredentials)
			requireLogin("new", "new password", account.RoleNone, auth.ErrUnconfirmedCredentials)
			directory.SetSyncError(nil)
			requireLogin("new", "new password", account.RoleRead, nil)

			directory.PutUser("write", account.RoleWrite, "new password")
			second := requireLogin("write", "new password", account.RoleWrite, nil)
			require.True(t, authenticator.IsRevoked(first))
			directory.DeleteUser("write")
			requireLogin("write", authtest.Password, account.RoleNone, auth.ErrInvalidCredentials)
			requireLogin("write", "new password", account.RoleNone, auth.ErrInvalidCredentials)
			require.True(t, authenticator.IsRevoked(second))
		})
	}
}

func TestCredentialOfAClientReplacesThePassword(t *testing.T) {
	for name, mechanism := range map[string]account.Mechanism{"SCRAM-SHA-256": account.SHA256, "SCRAM-SHA-512": account.SHA512} {
		authenticator, directory := newAuthenticator(t)
		previous, err := runExchange(t, authenticator, "PLAIN", "write", authtest.Password)
		require.NoError(t, err)
		newHash, salt := map[account.Mechanism]func() hash.Hash{account.SHA256: sha256.New, account.SHA512: sha512.New}[mechanism], []byte("s\x00\xfft")
		saltedPassword, err := pbkdf2.Key(newHash, "new", salt, 5000, newHash().Size())
		require.NoError(t, err)
		credential, err := auth.NewCredential(mechanism, 5000, salt, saltedPassword)
		require.NoError(t, err)
		directory.ChangeCredentials("write", credential)

		_, err = runExchange(t, authenticator, name, "write", "new")
		require.Equal(t, auth.ErrUnconfirmedCredentials, err, "an outdated salt is no reason for a final refusal")
		require.True(t, authenticator.IsRevoked(previous))
		for _, used := range auth.ListMechanisms() {
			_, err := runExchange(t, authenticator, used, "write", authtest.Password)
			require.Equal(t, auth.ErrInvalidCredentials, err, used)
			principal, _ := runExchange(t, authenticator, used, "write", "new")
			require.Equal(t, used == name || used == "PLAIN", principal.Role == account.RoleWrite, used)
		}
		directory.ChangeCredentials("write", account.Credential{Mechanism: mechanism})
		require.NoError(t, directory.SyncUsers(t.Context()))
		for _, used := range auth.ListMechanisms() {
			_, err := runExchange(t, authenticator, used, "write", "new")
			require.Equal(t, auth.ErrInvalidCredentials, err, used)
		}
	}
}

func getKeyFactors(t *testing.T, authenticator *auth.Authenticator, userName string) string {
	reply, _, err := authenticator.StartExchange("SCRAM-SHA-256")(t.Context(), "n,,n="+userName+",r=nonce")
	require.NoError(t, err)
	_, factors, _ := strings.Cut(reply, ",")
	return factors
}

func TestSCRAMSaltDoesNotRevealWhetherUserExists(t *testing.T) {
	authenticator, directory := newAuthenticator(t)
	expected := getKeyFactors(t, authenticator, "read")
	directory.DeleteUser("read")
	require.NoError(t, directory.SyncUsers(t.Context()))
	require.Equal(t, expected, getKeyFactors(t, authenticator, "read"))
	require.NotEqual(t, expected, getKeyFactors(t, authenticator, "write"))
}

func TestSCRAMSaltChangesWithThePassword(t *testing.T) {
	authenticator, directory := newAuthenticator(t)
	previous := getKeyFactors(t, authenticator, "read")
	directory.DeleteUser("read")
	directory.PutUser("read", account.RoleRead, "new password")
	require.NoError(t, directory.SyncUsers(t.Context()))
	actual := getKeyFactors(t, authenticator, "read")
	knownbug.ExpectFailure(t, "certificate-for-any-name", "Should not be", func(t require.TestingT) { require.NotEqual(t, previous, actual) })
}

func TestInvalidSASLMessagesAreRefusedAndNotQuoted(t *testing.T) {
	authenticator, _ := newAuthenticator(t)
	require.Nil(t, authenticator.StartExchange("GSSAPI"))
	for _, test := range []struct{ mechanism, messages, expectedMessage string }{
		{"PLAIN", "read\x00" + authtest.Password, "malformed"},
		{"PLAIN", "admin\x00read\x00" + authtest.Password, "authorization ID"},
		{"SCRAM-SHA-256", "", "malformed"},
		{"SCRAM-SHA-256", "n,," + authtest.Password + ",r=nonce", "malformed"},
		{"SCRAM-SHA-256", "n,a=admin,n=read,r=nonce", "authorization ID"},
		{"SCRAM-SHA-256", "n,,n=read,r=nonce|c=biws,r=noncenonce,p=AAAA", "librdkafka before 2.6.1"},
	} {
		exchange := authenticator.StartExchange(test.mechanism)
		var err error
		for message := range strings.SplitSeq(test.messages, "|") {
			require.NoError(t, err)
			_, _, err = exchange(t.Context(), message)
		}
		require.ErrorContains(t, err, test.expectedMessage)
		require.NotContains(t, err.Error(), authtest.Password)
	}
}

func TestKnownPasswordNeedsNoKeyDerivation(t *testing.T) {
	authenticator, _ := newAuthenticator(t)
	// No derivation starts for a context that has ended.
	endedCtx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := authenticator.CheckPassword(endedCtx, "read", authtest.Password)
	require.ErrorIs(t, err, auth.ErrUnconfirmedCredentials)
	for _, ctx := range []context.Context{t.Context(), endedCtx} {
		_, err = authenticator.CheckPassword(ctx, "read", authtest.Password)
		require.NoError(t, err)
	}
}

func TestReplacedSecretIsRevokedButInvalidFileIsIgnored(t *testing.T) {
	secretFile := authtest.GenerateSecretFile(t)
	authenticator := auth.NewAuthenticator(authtest.OpenKeyring(t, secretFile), nil)
	credentials, err := auth.LoadSecretCredentials(secretFile)
	require.NoError(t, err)
	userName, password := credentials.GetLogin()
	principal, err := authenticator.CheckPassword(t.Context(), userName, password)
	require.NoError(t, err)
	for _, content := range []string{"", textSecret} {
		require.NoError(t, os.WriteFile(secretFile, []byte(content), 0o600))
		authenticator.ReloadFiles()
		require.Equal(t, content != "", authenticator.IsRevoked(principal))
	}
}

func TestUserIsPrintedWithoutVerifiers(t *testing.T) {
	user, _ := authtest.NewDirectory(t).GetUser("read")
	require.Equal(t, "{read read [redacted] 3 0 { 0} { 0}}", fmt.Sprint(user))
	encoded, err := json.Marshal(user)
	require.NoError(t, err)
	require.JSONEq(t, `{"Name": "read", "Role": 1, "Version":3}`, string(encoded))
}

func BenchmarkCheckPassword(b *testing.B) {
	authenticator, _ := newAuthenticator(b)
	for name, password := range map[string]string{"correct": authtest.Password, "wrong": "wrong password"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := authenticator.CheckPassword(b.Context(), "read", password); (err == nil) != (name == "correct") {
					b.Fatalf("%s password: error %v", name, err)
				}
			}
		})
	}
}
