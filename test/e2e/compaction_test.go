package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const tableTopic = "shipments"

// tableCluster has a compacted partition, and knows the latest value of each of its keys.
type tableCluster struct {
	*remoteCluster
	random   *rand.Rand
	expected map[string]string
}

// updateKeys ends with a new value of the key "last", by which a reader finds the end.
func (c *tableCluster) updateKeys() {
	records := make([]*kgo.Record, 3000)
	for index := range records {
		key, value := fmt.Sprint(c.random.IntN(2000)>>c.random.IntN(6)), strings.Repeat(fmt.Sprint(c.random.Uint64()), 10)
		if index == len(records)-1 {
			key = "last"
		}
		records[index], c.expected[key] = &kgo.Record{Topic: tableTopic, Key: []byte(key), Value: []byte(value)}, value
		if key != "last" && c.random.IntN(4) == 0 {
			records[index].Value = nil
			delete(c.expected, key)
		}
	}
	require.NoError(c.t, c.kafka.ProduceSync(c.ctx, records...).FirstErr())
}

// requireTable replays the partition, and returns the number of its records.
func (c *tableCluster) requireTable() (recordCount int) {
	consumer, actual := c.newKafkaClient(kgo.ConsumeTopics(tableTopic)), map[string]string{}
	defer consumer.Close()
	for actual["last"] != c.expected["last"] {
		fetches := consumer.PollFetches(c.ctx)
		require.NoError(c.t, fetches.Err())
		for record := range fetches.RecordsAll() {
			if recordCount, actual[string(record.Key)] = recordCount+1, string(record.Value); record.Value == nil {
				delete(actual, string(record.Key))
			}
		}
	}
	require.True(c.t, maps.Equal(c.expected, actual), "expected %d keys, actual %d", len(c.expected), len(actual))
	return recordCount
}

func (c *tableCluster) waitUntilCompacted() {
	require.NoError(c.t, poll.WaitUntil(c.ctx, func() error {
		if recordCount := c.requireTable(); recordCount > len(c.expected) {
			return fmt.Errorf("the partition has %d records for %d keys", recordCount, len(c.expected))
		}
		return nil
	}))
}

func TestCompactedTopicKeepsItsTableThroughKillsAndRebuilds(t *testing.T) {
	t.Parallel()
	c := &tableCluster{remoteCluster: startRemoteCluster(t), random: rand.New(rand.NewPCG(1, 2)), expected: map[string]string{}}
	c.requireCommand("topic create " + tableTopic + " --cleanup-policy Compact --max-compaction-lag 1s --segment-bytes 128KiB --retention-bytes 1")
	c.partitionCount++
	require.Regexp(t, tableTopic+` +compact +1d +0 +1s +0.5 +128KiB`, c.requireCommand("topic describe "+tableTopic))
	require.ErrorIs(t, c.kafka.ProduceSync(c.ctx, &kgo.Record{Topic: tableTopic, Value: []byte("no key")}).FirstErr(), kerr.InvalidRecord)
	for _, node := range c.Nodes[:2] {
		c.updateKeys()
		c.requireCommand("node remove " + node.Name + " --wait")
		c.updateKeys()
		require.NoError(t, node.Rejoin(c.ctx))
		c.requireTable()
	}
	c.waitFor(admin.Balanced)

	// A replica is away until the tombstones of the values that it has are gone.
	topic, err := c.client.GetTopic(c.ctx, tableTopic)
	require.NoError(t, err)
	for _, node := range c.Nodes {
		if node.Name == topic.Partitions[0].Leader {
			node.Kill()
			c.updateKeys()
			c.requireCommand("topic alter " + tableTopic + " --delete-retention-time 0")
			c.waitUntilCompacted()
			require.NoError(t, node.Start())
		}
	}
	c.waitFor(admin.Balanced)
	require.Equal(t, len(c.expected), c.requireTable())
	for _, arguments := range []string{"", " --json", " --start-offset 1"} { // none reports a gap as a deletion
		require.Equal(t, len(c.expected), strings.Count(c.requireCommand("read "+tableTopic+" --brokers "+strings.Join(c.ListKafkaAddresses(), ",")+arguments), "\n"), arguments)
	}
	c.finish()
}
