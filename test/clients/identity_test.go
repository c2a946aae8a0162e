//go:build clients

package clients

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// listModernClients returns Java, franz-go and librdkafka, with suffix in their names and further variables.
func listModernClients(suffix string, variables ...string) (selected []Client) {
	for _, client := range slices.Concat(defaultClients, configuredClients) {
		if slices.Contains([]string{"java", "franz-go", "confluent-kafka-idempotent"}, client.Name) {
			client.Name, client.variables = client.Name+suffix, variables
			selected = append(selected, client)
		}
	}
	return selected
}

func getScenario(name string) Scenario {
	return Scenarios[slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })]
}

func listCertificateVariables(certificate *authtest.Certificate) []string {
	return []string{"CERTIFICATE_FILE=" + certificate.File, "KEY_FILE=" + certificate.KeyFile, "SASL_PASSWORD=unused"}
}

func listTokenVariables(issuer *authtest.Issuer, userName string) []string {
	return []string{"SASL_MECHANISM=OAUTHBEARER", "TOKEN_URL=" + issuer.TokenURL, "SASL_USER=" + userName, "SASL_PASSWORD=unused"}
}

func newIdentityConfig(t *testing.T, authority *authtest.Certificate, issuer *authtest.Issuer) Config {
	config := newTestConfig(t, "PLAIN")
	config.ServeArguments = []string{
		"--client-ca-file", authority.File,
		"--oauth-key-set", issuer.Config.KeySet, "--oauth-issuer", issuer.Config.Issuer, "--oauth-audience", issuer.Config.Audience,
	}
	return config
}

// The run outlasts the first tokens, and the later ones have another key.
func TestClientsUseCertificatesAndTokensDuringRebuilds(t *testing.T) {
	t.Parallel()
	const tokenLifetime = 20 * time.Second
	authority, issuer := authtest.NewClientAuthority(t, "clients"), authtest.StartIssuer(t, tokenLifetime)
	config := newIdentityConfig(t, authority, issuer)
	config.MinDuration = tokenLifetime + time.Second
	config.Clients = slices.Concat(listModernClients("-certificate", listCertificateVariables(authority.IssueCertificate("write"))...),
		listModernClients("-token", listTokenVariables(issuer, "write")...))
	defer time.AfterFunc(tokenLifetime/2, issuer.AddKey).Stop()
	requireNoViolation(t, getScenario("rebuild"), config)
}

func TestClientsReportRefusedCertificatesAndTokens(t *testing.T) {
	t.Parallel()
	authority, issuer := authtest.NewClientAuthority(t, "clients"), authtest.StartIssuer(t, time.Hour)
	testbed, err := startTestbed(t.Context(), newIdentityConfig(t, authority, issuer))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	foreign := authtest.NewClientAuthority(t, "other").IssueCertificate("write")
	for _, client := range listModernClients("-certificate", listCertificateVariables(foreign)...) {
		requireProducerOutput(t, testbed, client, testbed.login, "bad certificate|SslAuthenticationException")
	}
	for _, client := range listModernClients("-token", listTokenVariables(issuer, "absent")...) {
		requireProducerOutput(t, testbed, client, testbed.login, "no user has that name")
	}
}
