//go:build clients

package clients

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// A client that stays with a failed follower makes no progress. Without followers, half of the bytes would cross zones.
func TestClientsReadInTheirZonesThroughRebuildsAndCrashes(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, "")
	config.ZoneCount, config.Clients = 2, slices.DeleteFunc(slices.Clone(defaultClients), func(client Client) bool {
		return !slices.Contains([]string{"java", "franz-go", "sarama", "confluent-kafka"}, client.Name)
	})
	changeNode := func(r *run, ctx context.Context, node *devcluster.Node) error {
		if slices.Index(r.cluster.Nodes, node) < config.ZoneCount {
			return r.rebuildNode(ctx, node)
		}
		return r.crashNode(ctx, node)
	}
	results, err := RunScenario(t.Context(), Scenario{Name: "crash", changeNode: changeNode}, config)
	require.NoError(t, err)
	for _, result := range results {
		require.Empty(t, result.Violations, result.Client)
	}
	traffic := results[0].ZoneTraffic
	t.Logf("%.0f of %.0f bytes crossed a zone", traffic.CrossZoneBytes, traffic.FetchedBytes)
	require.Less(t, traffic.CrossZoneBytes, traffic.FetchedBytes/3)
}
