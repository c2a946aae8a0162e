//go:build clients

package clients

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/auth"
	"github.com/churnlog/churnlog/internal/poll"
)

var (
	binaryPath      = flag.String("binary", "../../bin/churnlog", "churnlog executable")
	driverDirectory = flag.String("driver-dir", "../../bin/clients", "directory of the installed drivers")
)

func newTestConfig(t *testing.T, mechanism string) Config {
	directory, err := os.MkdirTemp("", "churnlog-clients-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs of the nodes and clients are in %s", directory)
			return
		}
		require.NoError(t, os.RemoveAll(directory))
	})
	config := DefaultConfig()
	config.BinaryPath, config.DriverDirectory, config.OutputDirectory = *binaryPath, *driverDirectory, directory
	config.Mechanism, config.Progress = mechanism, t.Output()
	return config
}

func requireNoViolation(t *testing.T, scenario Scenario, mechanism string) {
	results, err := RunScenario(t.Context(), scenario, newTestConfig(t, mechanism))
	require.NoError(t, err)
	for _, result := range results {
		assert.Empty(t, result.Violations, result.Client)
		assert.Positive(t, result.DeliveryDelays.SampleCount, result.Client)
	}
}

func TestClientsPassScenarios(t *testing.T) {
	for _, scenario := range Scenarios {
		t.Run(scenario.Name, func(t *testing.T) { requireNoViolation(t, scenario, "") })
	}
}

func TestClientsAuthenticate(t *testing.T) {
	for _, mechanism := range auth.ListMechanisms() {
		t.Run(mechanism, func(t *testing.T) { requireNoViolation(t, Scenarios[0], mechanism) })
	}
}

func TestClientsAreRefused(t *testing.T) {
	testbed, err := startTestbed(t.Context(), newTestConfig(t, "PLAIN"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	require.NoError(t, testbed.createUser(t.Context(), auth.RoleRead))

	for _, client := range Clients {
		t.Run(client.Name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, testbed.createTopic(t.Context(), client.Name))
			for _, mechanism := range auth.ListMechanisms() {
				wrongPassword := testbed.login
				wrongPassword.mechanism, wrongPassword.password = mechanism, "wrong password"
				assert.Regexp(t, "(?i)authenticat", sendRefusedRecord(t, testbed, client, wrongPassword), mechanism)
			}
			wrongRole := testbed.login
			wrongRole.user = auth.RoleRead.String()
			assert.Regexp(t, "(?i)authoriz", sendRefusedRecord(t, testbed, client, wrongRole))

			log, err := testbed.readLog(t.Context(), client.Name)
			require.NoError(t, err)
			require.Empty(t, slices.Concat(log...))
		})
	}
}

// sendRefusedRecord returns the error that the client reports for one record.
func sendRefusedRecord(t *testing.T, testbed *testbed, client Client, login login) string {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout/8)
	defer cancel()
	producer, err := testbed.startProducer(ctx, client, login)
	require.NoError(t, err)
	_, _ = fmt.Fprintln(producer.input, 0, formatValue(0)) // The driver may have failed already.
	producer.input.Close()
	_ = filepath.Join
	if !assert.NoError(t, poll.WaitUntil(ctx, func() error {
		if len(producer.getEvents()) == 0 {
			return fmt.Errorf("no result for user %q with %s", login.user, login.mechanism)
		}
		return nil
	})) {
		return ""
	}
	result := producer.getEvents()[0]
	assert.Equal(t, failed, result.kind)
	t.Log(result.message)
	return result.message
}
