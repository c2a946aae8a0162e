package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	historyTopic      = "history"
	historyValueBytes = 4 << 10
	// historySegmentRecordCount makes a segment just large enough to roll for its upload.
	historySegmentRecordCount = 2100
	historyStartMillis        = 1_700_000_000_000
)

// remoteCluster has a partition whose values and timestamps follow from their offsets.
type remoteCluster struct {
	*loadedCluster
	kafka     *kgo.Client
	endOffset int64
}

func startRemoteCluster(t *testing.T, serveArguments ...string) *remoteCluster {
	return startRemoteClusterWith(t, func(_ int, node *devcluster.Node) { node.ServeArguments = serveArguments })
}

func startRemoteClusterWith(t *testing.T, configure func(int, *devcluster.Node)) *remoteCluster {
	c := &remoteCluster{loadedCluster: startClusterWith(t, clusterLayout{nodeCount: 4, partitionCount: 4, replicaCount: 3, configure: configure})}
	c.kafka = c.newKafkaClient()
	c.requireCommand("topic create " + historyTopic)
	c.partitionCount++
	return c
}

func (c *remoteCluster) newKafkaClient(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(c.ListKafkaAddresses()...))...)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *remoteCluster) runCommand(arguments string) (string, error) {
	command := exec.CommandContext(c.ctx, binaryPath, strings.Fields(arguments)...)
	command.Env = []string{"CHURNLOG_ADMIN=" + strings.Join(c.ListAdminAddresses(), ",")}
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *remoteCluster) requireCommand(arguments string) string {
	c.t.Helper()
	output, err := c.runCommand(arguments)
	require.NoError(c.t, err, "churnlog %s: %s", arguments, output)
	return output
}

func (c *remoteCluster) waitForOutput(arguments, expected string) {
	c.t.Helper()
	require.NoError(c.t, poll.WaitUntil(c.ctx, func() error {
		if output, _ := c.runCommand(arguments); !strings.Contains(output, expected) {
			return fmt.Errorf("churnlog %s: expected %q in %s", arguments, expected, output)
		}
		return nil
	}))
}

// enableRemoteStorage does what kafka-configs.sh does.
func (c *remoteCluster) enableRemoteStorage() error {
	configs := []kadm.AlterConfig{{Name: "remote.storage.enable", Value: new("true")}, {Name: "local.retention.ms", Value: new("1000")}}
	responses, err := kadm.NewClient(c.kafka).AlterTopicConfigs(c.ctx, configs, historyTopic)
	require.NoError(c.t, err)
	if responses[0].Err != nil {
		return fmt.Errorf("%w: %s", responses[0].Err, responses[0].ErrMessage)
	}
	return nil
}

func newHistoryValue(offset int64) []byte {
	value := make([]byte, historyValueBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(offset), byte(offset >> 8), byte(offset >> 16)}).Read(value) // never fails
	return value
}

func (c *remoteCluster) appendSegment() { require.NoError(c.t, c.produceSegment()) }

func (c *remoteCluster) produceSegment() error {
	records := make([]*kgo.Record, historySegmentRecordCount)
	for index := range records {
		records[index] = &kgo.Record{Topic: historyTopic, Value: newHistoryValue(c.endOffset), Timestamp: time.UnixMilli(historyStartMillis + c.endOffset)}
		c.endOffset++
	}
	return c.kafka.ProduceSync(c.ctx, records...).FirstErr()
}

// waitUntilUploaded returns when under a segment is left on the replicas.
func (c *remoteCluster) waitUntilUploaded() {
	c.t.Helper()
	require.NoError(c.t, poll.WaitUntil(c.ctx, func() error {
		status, err := c.client.GetRemoteStorage(c.ctx)
		if err == nil && (status.LocalBytes >= 8<<20 || status.LocalBytes+status.RemoteBytes < c.endOffset*historyValueBytes) {
			err = fmt.Errorf("segments are still local: %+v", status)
		}
		return err
	}))
}

func (c *remoteCluster) rebuildEveryNode() {
	for _, node := range c.Nodes {
		c.rebuildNode(node)
	}
}

func (c *remoteCluster) rebuildNode(node *devcluster.Node) {
	c.requireCommand("node remove " + node.Name + " --wait")
	require.NoError(c.t, node.Rejoin(c.ctx))
	c.waitFor(admin.Balanced)
}

// requireHistory reads all records from startOffset on with a default consumer, and finds some by time.
func (c *remoteCluster) requireHistory(startOffset int64) {
	c.t.Helper()
	consumer := c.newKafkaClient(kgo.ConsumeTopics(historyTopic))
	defer consumer.Close()
	for offset := startOffset; offset < c.endOffset; {
		fetches := consumer.PollFetches(c.ctx)
		require.NoError(c.t, fetches.Err())
		for _, record := range fetches.Records() {
			require.Equal(c.t, offset, record.Offset)
			require.Equal(c.t, newHistoryValue(offset), record.Value)
			offset++
		}
	}
	for offset := startOffset + 1; offset < c.endOffset; offset += historySegmentRecordCount / 3 {
		require.NoError(c.t, poll.WaitUntil(c.ctx, func() error {
			listed, err := kadm.NewClient(c.kafka).ListOffsetsAfterMilli(c.ctx, historyStartMillis+offset, historyTopic)
			if err == nil {
				if err = listed.Error(); err == nil {
					require.Equal(c.t, offset, listed[historyTopic][0].Offset)
				}
			}
			return err
		}))
	}
}

func TestUploadedPartitionIsReadThroughRebuildsOfEveryNode(t *testing.T) {
	t.Parallel()
	c, directory := startRemoteCluster(t), filepath.Join(t.TempDir(), "store")
	c.appendSegment()
	require.ErrorContains(t, c.enableRemoteStorage(), "remote-storage set")
	output, err := c.runCommand("remote-storage set file://" + directory)
	require.Error(t, err, "the directory does not exist")
	require.Contains(t, output, directory)
	require.NoError(t, os.Mkdir(directory, 0o755))
	c.requireCommand("remote-storage set --deletion-delay 10s file://" + directory)
	require.NoError(t, c.enableRemoteStorage())
	for range 2 {
		c.waitUntilUploaded()
		c.appendSegment()
	}
	c.waitUntilUploaded()

	c.rebuildEveryNode()
	c.requireHistory(0)
	require.Contains(t, c.requireCommand("remote-storage verify"), "compared 1 partition")

	paths, err := filepath.Glob(filepath.Join(directory, "*", "topics", "*", "0", "*.segment"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(paths), 3)
	require.Contains(t, c.requireCommand("verify --remote "+historyTopic), fmt.Sprintf("read %d objects", len(paths)))
	content, err := os.ReadFile(paths[1])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[1], content, 0o600))
	require.Contains(t, c.requireCommand("verify"), "compared 1 partition with the object store")
	output, err = c.runCommand("verify --remote")
	require.Error(t, err)
	require.Contains(t, output, filepath.Base(paths[1]))
	require.NoError(t, os.Remove(paths[1]))
	_, err = c.runCommand("verify")
	require.Error(t, err)
	output, err = c.runCommand("remote-storage verify")
	require.Error(t, err)
	_, trimCommand, hasCommand := strings.Cut(output, "with: churnlog ")
	require.True(t, hasCommand, output)
	trimCommand, _, _ = strings.Cut(trimCommand, "\n")
	c.waitForOutput("status", trimCommand)
	c.requireCommand(trimCommand)
	var startOffset int64
	_, err = fmt.Sscanf(strings.TrimLeft(filepath.Base(paths[1]), "0"), "%d-", &startOffset)
	require.NoError(t, err)
	c.requireHistory(startOffset)
	require.NoError(t, poll.WaitUntil(c.ctx, func() error {
		if _, err := os.Stat(paths[0]); err == nil {
			return fmt.Errorf("%s is not deleted", paths[0])
		}
		return nil
	}))
	c.finish()
}
