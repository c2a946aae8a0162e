//go:build strace

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// A partition with two replicas commits nothing without both. One node's syncs are delayed, and
// it leads one partition and follows the other. So a response precedes that node's sync if the
// node acknowledges too early in either role.
func TestNoAcknowledgementPrecedesItsSync(t *testing.T) {
	const recordCount = 40
	ctx := newTestContext(t)
	cluster, err := devcluster.New(devcluster.Config{Directory: t.TempDir(), NodeCount: 2})
	require.NoError(t, err)
	defer cluster.Close()
	traceDirectories := []string{
		traceNode(t, cluster.Nodes[0], ""),
		traceNode(t, cluster.Nodes[1], "--inject=fdatasync:delay_enter=30ms"),
	}
	require.NoError(t, cluster.Start(ctx))
	client := cluster.NewAdminClient()
	defer client.Close()
	_, err = client.CreateTopic(ctx, admin.CreateTopicRequest{Name: topicName, PartitionCount: 2, TopicSettings: admin.TopicSettings{ReplicaCount: new(2)}})
	require.NoError(t, err)
	_, err = client.WaitForCondition(ctx, admin.Balanced)
	require.NoError(t, err)

	producer, err := kgo.NewClient(kgo.SeedBrokers(cluster.ListKafkaAddresses()...),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
	require.NoError(t, err)
	var keys []string
	for index := range recordCount {
		key := fmt.Sprintf("traced-record-%03d", index)
		// Together the values exceed the first WAL file, so some commits change or extend a file.
		record := &kgo.Record{Topic: topicName, Partition: int32(index % 2), Key: []byte(key), Value: make([]byte, 16<<10)}
		require.NoError(t, producer.ProduceSync(ctx, record).FirstErr())
		keys = append(keys, key)
	}
	producer.Close()
	require.NoError(t, cluster.Stop())

	traces := []trace{readTrace(t, traceDirectories[0]), readTrace(t, traceDirectories[1])}
	responseCounts := make([]int, len(traces))
	for _, key := range keys {
		for leaderIndex, leader := range cluster.Nodes {
			response, exists := traces[leaderIndex].findResponse(leader.KafkaAddress, key)
			if !exists {
				continue
			}
			responseCounts[leaderIndex]++
			for index, node := range cluster.Nodes {
				sync, exists := traces[index].findSync(key)
				require.True(t, exists, "%s never synced %s", node.Name, key)
				require.Less(t, sync.endTime, response.startTime, "%s acknowledged %s before %s had synced it", leader.Name, key, node.Name)
			}
		}
	}
	require.Equal(t, []int{recordCount / 2, recordCount / 2}, responseCounts)
}

// traceNode makes node run under strace, and returns the directory of the output.
func traceNode(t *testing.T, node *devcluster.Node, options string) string {
	directory := t.TempDir()
	node.BinaryPath = filepath.Join(directory, "churnlog")
	script := fmt.Sprintf("#!/bin/sh\nexec strace -D -ff -ttt -T -yy -s 16384 -e trace=read,write,writev,pwrite64,fdatasync %s -o %q %q \"$@\"\n",
		options, filepath.Join(directory, "thread"), binaryPath)
	require.NoError(t, os.WriteFile(node.BinaryPath, []byte(script), 0o700))
	return directory
}

// systemCall is a call that succeeded. Its times count from the Unix epoch.
type systemCall struct {
	name, descriptor, arguments string
	startTime, endTime          time.Duration
}

// trace holds the calls of one process by their start time.
type trace []systemCall

var systemCallPattern = regexp.MustCompile(`(?m)^([\d.]+) (\w+)\((\d+<.*?>)(, .*)?\) += \d+ .*<([\d.]+)>$`)

func readTrace(t *testing.T, directory string) (calls trace) {
	parseSeconds := func(text string) time.Duration {
		duration, err := time.ParseDuration(text + "s")
		require.NoError(t, err)
		return duration
	}
	paths, err := filepath.Glob(filepath.Join(directory, "thread.*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range systemCallPattern.FindAllStringSubmatch(string(content), -1) {
			startTime := parseSeconds(match[1])
			calls = append(calls, systemCall{
				name: match[2], descriptor: match[3], arguments: match[4], startTime: startTime, endTime: startTime + parseSeconds(match[5]),
			})
		}
	}
	slices.SortFunc(calls, func(left, right systemCall) int { return int(left.startTime - right.startTime) })
	return calls
}

// findResponse returns the first write to a Kafka connection after the read of key from it.
func (t trace) findResponse(kafkaAddress, key string) (systemCall, bool) {
	return t.findSuccessor("read", "["+kafkaAddress+"->", key, "write", "writev")
}

// findSync returns the first sync of a WAL file after the write of key to it.
func (t trace) findSync(key string) (systemCall, bool) {
	return t.findSuccessor("pwrite64", ".wal>", key, "fdatasync")
}

// findSuccessor finds the first call of name that transfers key through a descriptor whose
// description contains descriptorPart. It returns the next call of successorNames on that descriptor.
func (t trace) findSuccessor(name, descriptorPart, key string, successorNames ...string) (systemCall, bool) {
	var transfer *systemCall
	for _, call := range t {
		if transfer == nil && call.name == name && strings.Contains(call.descriptor, descriptorPart) && strings.Contains(call.arguments, key) {
			transfer = &call
		}
		if transfer != nil && call.descriptor == transfer.descriptor && call.startTime >= transfer.endTime && slices.Contains(successorNames, call.name) {
			return call, true
		}
	}
	return systemCall{}, false
}
