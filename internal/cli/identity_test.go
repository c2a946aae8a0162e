package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/node/nodetest"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

func TestCommandsLogInWithCertificatesAndTokens(t *testing.T) {
	t.Parallel()
	authority, issuer := authtest.NewClientAuthority(t, "clients"), authtest.StartIssuer(t, time.Hour)
	config := nodetest.NewConfig(t, "host-0")
	config.SecretFile, config.ClientCAFile, config.Tokens = authtest.GenerateSecretFile(t), authority.File, issuer.Config
	n := nodetest.StartNode(t, config)
	operator, user := newNodeShell(t, n, config.SecretFile), newNodeShell(t, n, "")
	user.environment["CHURNLOG_CA_FILE"] = authtest.ExportCAFile(t, config.SecretFile)
	for _, commandLine := range []string{"init", "topic create events --partitions 1", "topic create private --partitions 1"} {
		operator.requireExit(exitSuccess, commandLine)
	}
	require.Equal(t, "created user billing with the role restricted\n", operator.requireExit(exitSuccess, "user create billing --role restricted --no-password").stdout)
	operator.requireExit(exitSuccess, "acl create billing --operation all --topic events")
	require.Contains(t, operator.requireExit(exitSuccess, "user list --json").stdout, `"no_password": true`)

	formatCertificate := func(c *authtest.Certificate) string {
		return fmt.Sprintf(" --client-cert-file %s --client-key-file %s", c.File, c.KeyFile)
	}
	formatToken := func(token string) string { return " --token-file " + authtest.WriteFile(t, []byte(token+"\r\n")) }
	certificateFlags, tokenFlags := formatCertificate(authority.IssueCertificate("billing")), formatToken(issuer.IssueToken("billing", nil))
	expectedRecords := ""
	for _, flags := range []string{certificateFlags, tokenFlags} {
		expectedRecords += "record\n"
		require.Equal(t, exitSuccess, user.runWithStreams(nodetest.NewContext(t), "append events"+flags, strings.NewReader("record"), io.Discard).exitStatus)
		require.Equal(t, expectedRecords, user.requireExit(exitSuccess, "read events"+flags).stdout)
		user.requireExit(exitSuccess, "topic describe events"+flags)
		require.Contains(t, user.requireExit(exitFailure, "topic describe private"+flags).stderr, "permission denied")
		require.Contains(t, user.requireExit(exitFailure, "read private"+flags).stderr, "TOPIC_AUTHORIZATION_FAILED")
	}
	for flags, expected := range map[string]string{
		formatCertificate(authority.IssueCertificate("absent")):                                "the client certificate is refused",
		formatCertificate(authtest.NewClientAuthority(t, "other").IssueCertificate("billing")): "the client certificate is refused",
		formatToken(issuer.IssueToken("absent", nil)):                                          "no user has that name",
		formatToken(issuer.IssueToken("billing", authtest.Claims{"exp": 1})):                   "it expired at 1970",
		formatToken(`{"access_token": "a.b.c"}`):                                               "expected only a JSON Web Token",
		"--user billing --password 12345678":                                                   "wrong user name or password",
	} {
		for _, commandLine := range []string{"read events", "topic describe events"} {
			require.Contains(t, user.requireExit(exitFailure, commandLine+" "+flags).stderr, expected, commandLine)
		}
	}
	for _, subject := range []string{"system:serviceaccount:billing:default", "spiffe://example.org/billing", "auth0|a+b@example.org"} {
		operator.requireExit(exitUsage, "user create --role restricted "+subject)
		operator.requireExit(exitSuccess, "user create --role restricted --no-password "+subject)
		operator.requireExit(exitSuccess, "acl create --operation read --topic events "+subject)
		flags := formatToken(issuer.IssueToken(subject, nil))
		require.Equal(t, expectedRecords, user.requireExit(exitSuccess, "read events"+flags).stdout)
		operator.requireExit(exitSuccess, "user delete "+subject)
		require.Contains(t, user.requireExit(exitFailure, "read events"+flags).stderr, "no user has that name")
	}
	user.requireExit(exitUsage, "read events"+certificateFlags+tokenFlags)
	operator.requireExit(exitUsage, "user create other --role read --no-password --new-password-file -")
}
