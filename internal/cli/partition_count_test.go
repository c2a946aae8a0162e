package cli

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/node/nodetest"
)

// startStaleBroker stores one record in each of 4 partitions. The broker's Metadata then has only
// partition 0, until a request for another partition synchronizes its view, which needs hasController.
func startStaleBroker(t *testing.T, hasController func() bool) testShell {
	return startBrokerWithStaleTopic(t, hasController, func(topic *kmsg.MetadataResponseTopic) {
		topic.Partitions = slices.DeleteFunc(topic.Partitions, func(p kmsg.MetadataResponseTopicPartition) bool { return p.Partition > 0 })
	})
}

// startBrokerWithDeletedTopic is like startStaleBroker, but the outdated Metadata has a topic of 7 partitions.
func startBrokerWithDeletedTopic(t *testing.T) testShell {
	return startBrokerWithStaleTopic(t, func() bool { return true }, func(topic *kmsg.MetadataResponseTopic) {
		topic.TopicID[0]++
		for added := topic.Partitions[0]; len(topic.Partitions) < 7; {
			added.Partition = int32(len(topic.Partitions))
			topic.Partitions = append(topic.Partitions, added)
		}
	})
}

func startBrokerWithStaleTopic(t *testing.T, hasController func() bool, editTopic func(*kmsg.MetadataResponseTopic)) testShell {
	cluster, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(4, "events"))
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	address := cluster.ListenAddrs()[0]
	shell := newTestShell(t, address)
	shell.environment["CHURNLOG_BROKERS"] = address
	shell.requireAppend(exitSuccess, "--spread", "a\na\na\na\n")
	client, err := kgo.NewClient(kgo.SeedBrokers(address))
	require.NoError(t, err)
	defer client.Close()
	stale, err := (&kmsg.MetadataRequest{}).RequestWith(nodetest.NewContext(t), client.SeedBrokers()[0])
	require.NoError(t, err)
	editTopic(&stale.Topics[0])

	var isCurrent atomic.Bool
	cluster.Control(func(request kmsg.Request) (kmsg.Response, error, bool) {
		cluster.KeepControl()
		switch request := request.(type) {
		case *kmsg.MetadataRequest:
			response := *stale
			response.Version = request.Version
			return &response, nil, !isCurrent.Load()
		case *kmsg.ListOffsetsRequest:
			if partition := request.Topics[0].Partitions[0].Partition; partition > 0 {
				isCurrent.Store(hasController())
				refused := []kmsg.ListOffsetsResponseTopicPartition{{Partition: partition, ErrorCode: kerr.NotLeaderForPartition.Code}}
				topics := []kmsg.ListOffsetsResponseTopic{{Topic: "events", Partitions: refused}}
				return &kmsg.ListOffsetsResponse{Version: request.Version, Topics: topics}, nil, !isCurrent.Load()
			}
		}
		return nil, nil, false
	})
	return shell
}

func TestReadThroughAStaleNodePrintsAddedPartitions(t *testing.T) {
	t.Parallel()
	for ctx := nodetest.NewContext(t); ; { // a busy machine can exceed partitionCountTimeout
		var stdout strings.Builder
		shell, startedAt := startStaleBroker(t, func() bool { return true }), time.Now()
		outcome := shell.runWithStreams(ctx, "read events", strings.NewReader(""), &stdout)
		if !strings.Contains(outcome.stderr, "read it again") || time.Since(startedAt) < partitionCountTimeout {
			require.Equal(t, exitSuccess, outcome.exitStatus, outcome.stderr)
			require.Equal(t, "a\na\na\na\n", stdout.String())
			return
		}
	}
}

func TestReadFailsIfItFindsPartitionsAfterItsFirstRecord(t *testing.T) {
	t.Parallel()
	var hasController atomic.Bool
	stdout := &callbackWriter{beforeFirstWrite: func() { hasController.Store(true) }}
	outcome := startStaleBroker(t, hasController.Load).runWithStreams(nodetest.NewContext(t), "read events", strings.NewReader(""), stdout)
	require.Equal(t, "a\n", stdout.written.String())
	require.Equal(t, exitFailure, outcome.exitStatus)
	require.Contains(t, outcome.stderr, "partitions [1 2 3]")
}

func TestReadFailsWithoutAConfirmedPartitionCount(t *testing.T) {
	t.Parallel()
	startStaleBroker(t, func() bool { return false }).requireExit(exitFailure, "read events --timeout 1s")
}

func TestAppendThroughAStaleNodeRoutesKeysToAddedPartitions(t *testing.T) {
	t.Parallel()
	shell := startStaleBroker(t, func() bool { return true })
	shell.requireAppend(exitSuccess, "--key-separator =", "a=b\nb=b\nc=b\nd=b\ne=b\nf=b\ng=b\nh=b\n")
	require.Greater(t, strings.Count(shell.requireExit(exitSuccess, "read events --tail 1").stdout, "b"), 1)
}

func TestAppendWithoutAControllerHashesKeysOnlyIfStaleDataIsAllowed(t *testing.T) {
	t.Parallel()
	shell := startStaleBroker(t, func() bool { return false })
	for flags, input := range map[string]string{"--key k": "b\n", "--key-separator =": "k=b\n", "--json": `{"key": "k", "value": "b"}`} {
		require.Contains(t, shell.requireAppend(exitFailure, flags+" --timeout 1s", input), "--allow-stale")
	}
	require.NotContains(t, shell.requireExit(exitSuccess, "read events --partition 0").stdout, "b")

	shell.requireAppend(exitSuccess, "--json", `{"key": "k", "value": "b", "partition": 0}`+"\n"+`{"value": "c"}`)
	require.Contains(t, shell.requireAppend(exitSuccess, "--key k --allow-stale", "d\n"), "may have partitions above 0")
	require.Equal(t, "a\nb\nc\nd\n", shell.requireExit(exitSuccess, "read events --partition 0").stdout)
}

func TestAppendIgnoresThePartitionCountOfADeletedTopic(t *testing.T) {
	t.Parallel()
	const keys = "abcdefgh"
	shell := startBrokerWithDeletedTopic(t)
	shell.requireAppend(exitSuccess, "--key-separator =", strings.Join(strings.Split(keys, ""), "=b\n")+"=b\n")
	partitioner := kgo.StickyKeyPartitioner(nil).ForTopic("events")
	for _, key := range []byte(keys) {
		command := fmt.Sprint("read events --key-separator = --partition ", partitioner.Partition(&kgo.Record{Key: []byte{key}}, 4))
		require.Contains(t, shell.requireExit(exitSuccess, command).stdout, string(key)+"=b")
	}
}

func TestReadIgnoresThePartitionCountOfADeletedTopic(t *testing.T) {
	t.Parallel()
	for ctx := nodetest.NewContext(t); ; { // a busy machine can exceed partitionCountTimeout
		var stdout strings.Builder
		shell, startedAt := startBrokerWithDeletedTopic(t), time.Now()
		outcome := shell.runWithStreams(ctx, "read events --timeout 5s", strings.NewReader(""), &stdout)
		if outcome.exitStatus == exitSuccess || time.Since(startedAt) < partitionCountTimeout {
			require.Equal(t, exitSuccess, outcome.exitStatus, outcome.stderr)
			require.Equal(t, "a\na\na\na\n", stdout.String())
			return
		}
		require.NoError(t, ctx.Err(), outcome.stderr)
	}
}
