//go:build clients

package clients

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// librdkafka treats OUT_OF_ORDER_SEQUENCE_NUMBER as fatal, and keeps its sequences in both events.
func TestClientsSurviveTopicRecreationAndDisasterRecovery(t *testing.T) {
	t.Parallel()
	for _, client := range defaultClients {
		if slices.Contains(client.command, "confluent_kafka_driver.py") {
			client.producerSettings = []string{"enable.idempotence=true"}
			t.Run(client.Name, func(t *testing.T) { requireProducerOutlivesItsLog(t, client) })
		}
	}
}

func requireProducerOutlivesItsLog(t *testing.T, client Client) {
	const recordsPerStep = 40
	config := newTestConfig(t, "")
	config.NodeCount = 3
	testbed, err := startTestbed(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	require.NoError(t, testbed.createTopic(ctx, client.Name))
	producer, err := testbed.startProducer(ctx, client, testbed.login)
	require.NoError(t, err)

	sendRecords(ctx, t, producer, recordsPerStep)
	_, err = testbed.admin.DeleteTopic(ctx, client.Name)
	require.NoError(t, err)
	require.NoError(t, testbed.createTopic(ctx, client.Name))
	recreatedKeys := sendRecords(ctx, t, producer, recordsPerStep)
	log, err := testbed.readLog(ctx, client.Name)
	require.NoError(t, err)
	require.ElementsMatch(t, recreatedKeys, slices.Concat(log...))

	survivor, lostNodes := testbed.cluster.Nodes[0], testbed.cluster.Nodes[1:]
	require.NoError(t, survivor.Stop())
	lostKeys := sendRecords(ctx, t, producer, recordsPerStep)
	for _, node := range lostNodes {
		node.Kill()
	}
	require.NoError(t, survivor.Start())
	require.NoError(t, survivor.WaitUntilListening(ctx))
	plan, err := testbed.admin.PlanRecovery(ctx)
	require.NoError(t, err)
	require.NoError(t, testbed.admin.ApplyRecovery(ctx, plan))
	recoveredKeys := sendRecords(ctx, t, producer, recordsPerStep)
	log, err = testbed.readLog(ctx, client.Name)
	require.NoError(t, err)
	require.Subset(t, slices.Concat(log...), recoveredKeys)
	require.NotSubset(t, slices.Concat(log...), lostKeys, "the recovery left no gap")
}
