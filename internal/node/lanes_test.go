package node_test

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/node/nodetest"
)

// goroutineForker gives every part a goroutine, so that the race detector sees all pairs of lanes.
type goroutineForker struct{ forkCount atomic.Int64 }

func (*goroutineForker) CanFork() bool { return true }

func (f *goroutineForker) Fork(partCount int, runPart func(index int)) {
	f.forkCount.Add(1)
	var parts sync.WaitGroup
	for index := range partCount {
		parts.Go(func() { runPart(index) })
	}
	parts.Wait()
}

func TestParallelLanesKeepEveryRecordInOrderWhileANodeLeaves(t *testing.T) {
	t.Parallel()
	const nodeCount, partitionCount, roundCount = 3, 48, 60
	ctx, forker := nodetest.NewContext(t), &goroutineForker{}
	var nodes []*nodetest.Node
	for index := range nodeCount {
		config := nodetest.NewConfig(t, fmt.Sprintf("host-%d", index))
		config.Instrumentation.Forker, config.Instrumentation.MinForkInputCount = forker, 1
		if index > 0 {
			config.JoinAddresses = []string{nodes[0].PeerListenAddress}
		}
		nodes = append(nodes, nodetest.StartNode(t, config))
	}
	adminClient := nodes[0].NewClient()
	_, err := adminClient.Init(ctx)
	require.NoError(t, err)
	for _, started := range nodes {
		require.NoError(t, adminClient.WaitUntilReady(ctx, started.AdminListenAddress))
	}
	_, err = adminClient.WaitForCondition(ctx, admin.Healthy)
	require.NoError(t, err)
	client, err := kgo.NewClient(kgo.SeedBrokers(nodes[0].KafkaListenAddress), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))
	require.NoError(t, err)
	defer client.Close()
	_, err = kadm.NewClient(client).CreateTopic(ctx, partitionCount, nodeCount, nil, "events")
	require.NoError(t, err)
	client.AddConsumeTopics("events")

	var stopping sync.WaitGroup
	defer stopping.Wait()
	for round := range roundCount {
		if round == roundCount/2 {
			stopping.Go(nodes[2].Stop)
		}
		var records []*kgo.Record
		for partition := range int32(partitionCount) {
			// The values are on both sides of the size from which buffers reference them.
			records = append(records, &kgo.Record{Topic: "events", Partition: partition, Key: []byte(strconv.Itoa(round)), Value: make([]byte, round%2*1000)})
		}
		require.NoError(t, client.ProduceSync(ctx, records...).FirstErr())
	}
	var readCounts [partitionCount]int
	for totalCount := 0; totalCount < partitionCount*roundCount; {
		fetches := client.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		for _, record := range fetches.Records() {
			require.Equal(t, strconv.Itoa(readCounts[record.Partition]), string(record.Key))
			require.EqualValues(t, readCounts[record.Partition], record.Offset)
			readCounts[record.Partition]++
			totalCount++
		}
	}
	require.Greater(t, forker.forkCount.Load(), int64(roundCount))
}
