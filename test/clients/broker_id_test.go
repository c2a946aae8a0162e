//go:build clients

package clients

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// An idle Java producer dials the old address of a broker ID, and keeps that connection after its metadata refresh.
func TestClientsSurviveSwappedBrokerIDs(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, "")
	config.NodeCount, config.PartitionCount = 6, 12
	testbed, err := startTestbed(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	require.NoError(t, testbed.createTopic(ctx, javaClient.Name))
	getBrokerIDs := func() map[string]identity.BrokerID {
		cluster, err := testbed.admin.WaitForCondition(ctx, admin.Balanced)
		require.NoError(t, err)
		ids := map[string]identity.BrokerID{}
		for _, node := range cluster.Nodes {
			ids[node.Name] = node.BrokerID
		}
		return ids
	}
	oldIDs := getBrokerIDs()
	producer, err := testbed.startProducer(ctx, javaClient, testbed.login)
	require.NoError(t, err)
	sendRecords(ctx, t, producer, 1)

	var idleNodes []*devcluster.Node // a disconnect would make the producer refresh its metadata
	for _, node := range testbed.cluster.Nodes {
		metrics, err := testbed.admin.GetMetrics(ctx, node.AdminAddress)
		require.NoError(t, err)
		require.Contains(t, metrics, "churnlog_kafka_connections")
		if metrics["churnlog_kafka_connections"] == 0 {
			idleNodes = append(idleNodes, node)
		}
	}
	require.GreaterOrEqual(t, len(idleNodes), 2)
	higher, lower := idleNodes[0], idleNodes[1]
	if oldIDs[higher.Name] < oldIDs[lower.Name] {
		higher, lower = lower, higher
	}
	for _, node := range []*devcluster.Node{higher, lower} {
		_, err := testbed.admin.RemoveNode(ctx, admin.NodeSelector{Name: node.Name})
		require.NoError(t, err)
		_, err = node.WaitForExit(ctx)
		require.NoError(t, err)
	}
	require.NoError(t, higher.Rejoin(ctx))
	require.NoError(t, lower.Rejoin(ctx))
	require.Equal(t, oldIDs[lower.Name], getBrokerIDs()[higher.Name])
	sendRecords(ctx, t, producer, 100)
}

// sendRecords sends the next count keys, and waits for their acknowledgements.
func sendRecords(ctx context.Context, t *testing.T, producer *driver, count int) (keys []int) {
	firstKey := len(producer.getEvents())
	for key := firstKey; key < firstKey+count; key++ {
		_, err := fmt.Fprintln(producer.input, key, formatValue(key))
		require.NoError(t, err)
		keys = append(keys, key)
	}
	require.NoError(t, poll.WaitUntil(ctx, func() error {
		events := producer.getEvents()
		for _, event := range events {
			require.Equal(t, acknowledged, event.kind, event.message)
		}
		if len(events) < firstKey+count {
			return fmt.Errorf("expected %d acknowledgements, actual %d", firstKey+count, len(events))
		}
		return nil
	}))
	return keys
}
