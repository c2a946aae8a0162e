//go:build clients

package clients

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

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
	first, second := idleNodes[0], idleNodes[1]
	require.NoError(t, first.Stop())
	require.NoError(t, second.Stop())
	first.KafkaAddress, second.KafkaAddress = second.KafkaAddress, first.KafkaAddress
	for _, node := range []*devcluster.Node{first, second} {
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(ctx))
	}
	require.Equal(t, oldIDs, getBrokerIDs())
	sendRecords(ctx, t, producer, 100)
}

// franz-go dials the address that it has cached for a broker ID, such as that of a coordinator, and refreshes only for an unknown ID.
func TestClientsReachANodeThatJoinsAfterARemoval(t *testing.T) {
	t.Parallel()
	testbed, err := startTestbed(t.Context(), newTestConfig(t, ""))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	client, err := kgo.NewClient(kgo.SeedBrokers(testbed.cluster.ListKafkaAddresses()...))
	require.NoError(t, err)
	defer client.Close()
	_, err = kadm.NewClient(client).ListBrokers(ctx)
	require.NoError(t, err)

	node := testbed.cluster.Nodes[0]
	_, err = testbed.admin.RemoveNode(ctx, admin.NodeSelector{Name: node.Name})
	require.NoError(t, err)
	_, err = node.WaitForExit(ctx)
	require.NoError(t, err)
	require.NoError(t, node.ChangePorts())
	require.NoError(t, node.Rejoin(ctx))
	cluster, err := testbed.admin.WaitForCondition(ctx, admin.Balanced)
	require.NoError(t, err)
	joined := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(member admin.Node) bool { return member.Name == node.Name })]
	_, err = client.Broker(int(joined.BrokerID)).Request(ctx, kmsg.NewPtrMetadataRequest())
	require.NoError(t, err)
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
