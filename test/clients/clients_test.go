//go:build clients

package clients

import (
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/testing/poll"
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

func requireNoViolation(t *testing.T, scenario Scenario, config Config) {
	results, err := RunScenario(t.Context(), scenario, config)
	require.NoError(t, err)
	for _, result := range results {
		for _, finding := range result.AllowedFindings {
			t.Logf("%s: allowed: %v", result.Client, finding)
		}
		for _, finding := range result.Violations {
			t.Errorf("%s: VIOLATION: %v", result.Client, finding)
		}
		assert.Positive(t, result.DeliveryDelays.SampleCount, result.Client)
	}
}

func TestClientsSurviveNodeChanges(t *testing.T) {
	t.Parallel()
	for _, scenario := range Scenarios {
		if scenario.Name == steadyScenario.Name {
			continue // TestClientsAuthenticate runs it.
		}
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, scenario, newTestConfig(t, ""))
		})
	}
}

// Each producer sends twice a second, so it has stale leaders and idle connections when a node exits.
func TestClientsSurviveRebuildsAsFleetsOfSlowProducers(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, "")
	config.Clients = slices.DeleteFunc(config.Clients, func(client Client) bool { return !client.supportsFleet })
	config.ProducerCount, config.TopicCount, config.PartitionCount, config.RecordsPerSecond = 12, 6, 2, 24
	requireNoViolation(t, Scenarios[slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == "rebuild" })], config)
}

func TestClientsAuthenticate(t *testing.T) {
	t.Parallel()
	for _, mechanism := range auth.ListMechanisms() {
		t.Run(mechanism, func(t *testing.T) {
			config := newTestConfig(t, mechanism)
			config.Clients = slices.DeleteFunc(slices.Clone(defaultClients), func(client Client) bool { return !supportsMechanism(client, mechanism) })
			requireNoViolation(t, steadyScenario, config)
		})
	}
}

// supportsMechanism is false for SCRAM with librdkafka before 2.6.1, which sends a wrong nonce.
func supportsMechanism(client Client, mechanism string) bool {
	return mechanism == "PLAIN" || (client.Name != "kcat" && client.Name != "confluent-kafka-debian")
}

func TestClientsAreRefused(t *testing.T) {
	t.Parallel()
	testbed, err := startTestbed(t.Context(), newTestConfig(t, "PLAIN"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	require.NoError(t, testbed.createUser(t.Context(), account.RoleRead))

	for _, client := range defaultClients {
		t.Run(client.Name, func(t *testing.T) {
			expectedForPassword, expectedForRole := "wrong user name or password", " failed .*(?i)authoriz"
			switch client.Name {
			case "kafka-python-debian": // Its version of SaslHandshake cannot carry an error.
				expectedForPassword = " failed NoBrokersAvailable"
			case "kafka-go": // It requests no response.
				expectedForRole = " acknowledged "
			}
			require.NoError(t, testbed.createTopic(t.Context(), client.Name))
			wrongRole := testbed.login
			wrongRole.user = account.RoleRead.String()
			requireProducerOutput(t, testbed, client, wrongRole, expectedForRole)
			for _, mechanism := range auth.ListMechanisms() {
				if supportsMechanism(client, mechanism) {
					wrongPassword := testbed.login
					wrongPassword.mechanism, wrongPassword.password = mechanism, "wrong password"
					requireProducerOutput(t, testbed, client, wrongPassword, expectedForPassword)
				}
			}
			log, err := testbed.readLog(t.Context(), client.Name)
			require.NoError(t, err)
			require.Empty(t, slices.Concat(log...))
		})
	}
}

// requireProducerOutput sends one record, and waits until the driver's log matches pattern.
func requireProducerOutput(t *testing.T, testbed *testbed, client Client, login login, pattern string) {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	producer, err := testbed.startProducer(ctx, client, login)
	require.NoError(t, err)
	_, _ = fmt.Fprintln(producer.input, 0, formatValue(0)) // The driver may have failed already.
	producer.input.Close()
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		output, err := os.ReadFile(producer.logPath)
		if err == nil && !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("user %q with %s: %s does not match %q", login.user, login.mechanism, producer.logPath, pattern)
		}
		return err
	}))
	cancel()
	<-producer.exited
}
