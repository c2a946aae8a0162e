package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/testing/poll"
)

const (
	// The names of three directories beside those of the nodes.
	storeDirectoryName        = "store"
	smallClusterDirectoryName = "small-cluster"
	forkDirectoryName         = "fork"

	indexedRecordCount = 400
	storedTable        = "b=1\na=2\nc=\nd=1\n"
)

var storedAssignment = []int32{3, 2, 1}

func (c storedCluster) writeVersion4Content() {
	c.writeCompactedContent()
	c.writeTransactions()
	c.writeRemoteContent()
	c.writeIndexObject()
	c.writeSmallCluster()
	c.writeFork()
	c.runCommand("user create importer@example.com --role write --no-password", "")
	c.runCommand("user create team --role restricted --new-password-file -", storedPassword)
	c.runCommand("acl create team --operation read --prefix --topic tab --topic arch", "")
	c.runCommand("acl create * --operation read --deny --topic archive", "")
	c.runCommand("quota set team --client-id importer --producer-rate 10MB", "")
	c.writeTopicSettings()
	c.writeToolChanges()
}

func (c storedCluster) checkVersion4Content() {
	c.checkConsumers()
	c.checkRemoteContent()
	c.checkIndexObject()
	c.checkCompactedContent()
	c.checkTransactions()
	c.checkSmallCluster()
	c.checkFork()
	require.Regexp(c.t, `importer@example.com +write`, c.runCommand("user list", ""))
	c.checkACLs()
	require.Regexp(c.t, `team +importer +10MB/s +-`, c.runCommand("quota list", ""))
	c.checkTopicSettings()
	c.checkToolChanges()
}

// writeTopicSettings leaves a topic with record settings, the name of a deleted topic, and cluster settings.
func (c storedCluster) writeTopicSettings() {
	_, err := c.newKafkaAdmin().CreateTopic(newTestContext(c.t), 1, 3, map[string]*string{
		"compression.type": new("lz4"), "message.timestamp.type": new("LogAppendTime"), "message.timestamp.after.max.ms": new("60000"),
	}, "__stamped")
	require.NoError(c.t, err)
	c.runCommand("append __stamped", "a\n")
	c.runCommand("topic create short-lived", "")
	_, err = c.newKafkaAdmin().DeleteTopic(newTestContext(c.t), "short-lived")
	require.NoError(c.t, err)
	c.runCommand("config set auto-create-topics off", "")
	c.runCommand("config set default-replicas 3", "")
	c.runCommand("config set refill-delay 1ms", "")
}

func (c storedCluster) checkTopicSettings() {
	require.Equal(c.t, "a\n", c.runCommand("read __stamped", ""))
	require.Regexp(c.t, `(?s)auto-create-topics +off.*default-replicas +3`, c.runCommand("config get", ""))
	require.Equal(c.t, "1ms\n", c.runCommand("config get refill-delay", ""))
	resources, err := c.newKafkaAdmin().DescribeTopicConfigs(newTestContext(c.t), "__stamped")
	require.NoError(c.t, err)
	values := map[string]string{}
	for _, config := range resources[0].Configs {
		values[config.Key] = config.MaybeValue()
	}
	require.Subset(c.t, values, map[string]string{"compression.type": "lz4", "message.timestamp.type": "LogAppendTime", "message.timestamp.after.max.ms": "60000"})
}

// writeToolChanges leaves a manual assignment, and a password with a client's salt.
func (c storedCluster) writeToolChanges() {
	ctx, client := newTestContext(c.t), c.newKafkaAdmin()
	reassigned, err := client.AlterPartitionAssignments(ctx, kadm.AlterPartitionAssignmentsReq{"table": {0: storedAssignment}})
	require.NoError(c.t, errors.Join(err, reassigned.Error()))
	altered, err := client.AlterUserSCRAMs(ctx, nil, []kadm.UpsertSCRAM{{User: "team", Mechanism: kadm.ScramSha512, Iterations: 5000, Password: storedPassword}})
	require.NoError(c.t, errors.Join(err, altered.Error()))
	c.runCommand("status --wait-for balanced", "")
}

// checkToolChanges leaves the login to checkACLs.
func (c storedCluster) checkToolChanges() {
	ctx, client := newTestContext(c.t), c.newKafkaAdmin()
	topics, err := client.ListTopics(ctx, "table")
	require.NoError(c.t, err)
	require.Equal(c.t, storedAssignment, topics["table"].Partitions[0].Replicas)
	users, err := client.DescribeUserSCRAMs(ctx, "team")
	require.NoError(c.t, err)
	require.Equal(c.t, []kadm.CredInfo{{Mechanism: kadm.ScramSha512, Iterations: 5000}}, users["team"].CredInfos)
}

func (c storedCluster) checkACLs() {
	caPath := filepath.Join(c.t.TempDir(), "ca.pem")
	require.NoError(c.t, os.WriteFile(caPath, []byte(c.runCommand("secret export-ca", "")), 0o600))
	require.Equal(c.t, storedTable, c.runCommand("read table --key-separator = --user team", "", "CHURNLOG_PASSWORD="+storedPassword, "CHURNLOG_CA_FILE="+caPath))
	require.Regexp(c.t, `\* +deny +read +topic +literal +archive\nteam +allow +read +topic +prefix +arch\n`, c.runCommand("acl list team", ""))
}

// writeCompactedContent leaves a rewritten segment with an empty batch, a sparse batch and a tombstone, which expires after 100 years.
func (c storedCluster) writeCompactedContent() {
	c.runCommand("topic create table --replicas 3 --cleanup-policy compact --max-compaction-lag 1s --min-dirty-ratio 0.25 --delete-retention-time 876000h", "")
	c.runCommand("append table --key-separator =", "a=0\n")
	c.runCommand("append table --key-separator =", "a=1\nb=1\nc=1\na=2\n")
	c.runCommand("append table --json", `{"key":"c"}`)
	// The last record of a partition stays in any case, so a further one follows the tombstone.
	c.runCommand("append table --key-separator =", "d=1\n")
	require.NoError(c.t, poll.WaitUntil(newTestContext(c.t), func() error {
		if actual := c.runCommand("read table --key-separator =", ""); actual != storedTable {
			return fmt.Errorf("expected %q, actual %q", storedTable, actual)
		}
		return nil
	}))
}

func (c storedCluster) checkCompactedContent() {
	require.Equal(c.t, storedTable, c.runCommand("read table --key-separator =", ""))
	require.Regexp(c.t, `"offset":5,"timestamp_ms":\d+,"key":"c"}`, c.runCommand("read table --json", ""))
	require.Contains(c.t, c.runCommand("topic describe table --json", ""), `"min_dirty_ratio": 0.25`)
}

// writeRemoteContent leaves two remote segments, a local one and paused uploads. The topic has no retention limit, so no object ever expires.
func (c storedCluster) writeRemoteContent() {
	directory := filepath.Join(c.Directory, storeDirectoryName)
	require.NoError(c.t, os.Mkdir(directory, 0o755))
	c.runCommand("remote-storage set --deletion-delay 48h file://"+directory, "")
	_, err := c.newKafkaAdmin().CreateTopic(newTestContext(c.t), 1, 3, map[string]*string{
		"remote.storage.enable": new("true"), "local.retention.ms": new("1"), "segment.ms": new("1000"), "segment.bytes": new("8192"),
	}, "archive")
	require.NoError(c.t, err)
	c.runCommand("append archive", formatStoredRecords(0, 10))
	remoteBytes := c.waitForRemoteBytesAbove(0)
	c.runCommand("append archive", formatStoredRecords(10, 20))
	c.waitForRemoteBytesAbove(remoteBytes)
	c.runCommand("topic alter archive --pause-uploads", "")
	c.runCommand("append archive", formatStoredRecords(20, 30))
}

// writeIndexObject leaves a segment list with a summary, which needs 385 remote segments of one batch each.
func (c storedCluster) writeIndexObject() {
	c.runCommand("topic create indexed --replicas 3 --remote-storage --local-retention-time 1ms --segment-bytes 1KiB", "")
	client, err := kgo.NewClient(append(c.Credentials.ListKafkaOptions(), kgo.SeedBrokers(c.ListKafkaAddresses()...), kgo.ProducerLinger(0),
		kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.ProducerBatchMaxBytes(1500))...)
	require.NoError(c.t, err)
	defer client.Close()
	var records []*kgo.Record
	for value := range strings.FieldsSeq(formatStoredRecords(0, indexedRecordCount)) {
		records = append(records, &kgo.Record{Topic: "indexed", Value: []byte(value)})
	}
	require.NoError(c.t, client.ProduceSync(newTestContext(c.t), records...).FirstErr())
	require.NoError(c.t, poll.WaitUntil(newTestContext(c.t), func() error {
		if paths, err := filepath.Glob(filepath.Join(c.Directory, storeDirectoryName, "*", "topics", "*", "0", "*.index")); err != nil || len(paths) > 0 {
			return err
		}
		return errors.New("the store has no index object")
	}))
	c.runCommand("topic alter indexed --pause-uploads", "")
}

// checkIndexObject reads through the summary, and after a trim into its range.
func (c storedCluster) checkIndexObject() {
	require.Equal(c.t, formatStoredRecords(0, indexedRecordCount), c.runCommand("read indexed", ""))
	c.runCommand("topic trim indexed --yes --partition 0 --before-offset 200", "")
	require.Equal(c.t, formatStoredRecords(200, indexedRecordCount), c.runCommand("read indexed", ""))
}

func (c storedCluster) waitForRemoteBytesAbove(previousBytes int64) (remoteBytes int64) {
	client := c.NewAdminClient()
	defer client.Close()
	require.NoError(c.t, poll.WaitUntil(newTestContext(c.t), func() error {
		status, err := client.GetRemoteStorage(newTestContext(c.t))
		if remoteBytes = status.RemoteBytes; err == nil && remoteBytes <= previousBytes {
			err = fmt.Errorf("expected over %d remote bytes: %+v", previousBytes, status)
		}
		return err
	}))
	return remoteBytes
}

// checkRemoteContent completes the move to another bucket of docs/remote-storage.md, because the stored URL is that of the writer.
func (c storedCluster) checkRemoteContent() {
	directory := filepath.Join(c.t.TempDir(), storeDirectoryName)
	require.NoError(c.t, os.Rename(filepath.Join(c.Directory, storeDirectoryName), directory))
	c.runCommand("remote-storage set file://"+directory, "")
	require.Equal(c.t, formatStoredRecords(0, 30), c.runCommand("read archive", ""))
	require.Regexp(c.t, `deletion delay +2d`, c.runCommand("remote-storage status", ""))
	require.Contains(c.t, c.runCommand("topic describe archive --json", ""), `"segment_bytes": 8192`)

	remoteBytes := c.waitForRemoteBytesAbove(0)
	c.runCommand("topic alter archive --pause-uploads=false", "")
	c.runCommand("append archive", formatStoredRecords(30, 40))
	c.waitForRemoteBytesAbove(remoteBytes)
	require.Equal(c.t, formatStoredRecords(0, 40), c.runCommand("read archive", ""))
	require.Contains(c.t, c.runCommand("remote-storage verify", ""), "compared 2 partitions")
}

// writeSmallCluster leaves a second cluster of one node, with a topic that follows the number of nodes and
// with the released broker ID 2. The topic's record is the Kafka address that has released that ID.
func (c storedCluster) writeSmallCluster() {
	small := startStoredCluster(c.t, filepath.Join(c.Directory, smallClusterDirectoryName), 1)
	small.runCommand("topic create growing --leader-zone a", "")
	removed := small.addNode()
	small.runCommand("append growing", removed.KafkaAddress)
	small.runCommand("status --wait-for balanced", "")
	small.runCommand("node remove "+removed.Name+" --wait", "")
	_, err := removed.WaitForExit(newTestContext(c.t))
	require.NoError(c.t, errors.Join(err, small.Stop()))
	require.NoError(c.t, os.RemoveAll(filepath.Join(small.Directory, removed.Name)))
	require.NoError(c.t, os.Remove(small.Nodes[0].LogPath))
}

func (c storedCluster) checkSmallCluster() {
	small := startStoredCluster(c.t, filepath.Join(c.Directory, smallClusterDirectoryName), 1)
	releasingAddress := strings.TrimSpace(small.runCommand("read growing", ""))
	require.Contains(c.t, small.runCommand("topic describe growing --json", ""), `"replica_count": 1`)
	require.Contains(c.t, small.runCommand("topic describe growing --json", ""), `"leader_zone": "a"`)
	added := small.addNode()
	require.NoError(c.t, poll.WaitUntil(newTestContext(c.t), func() error {
		if actual := small.runCommand("topic describe growing --json", ""); !strings.Contains(actual, `"replica_count": 2`) {
			return fmt.Errorf("expected 2 replicas: %s", actual)
		}
		return nil
	}))

	client := small.NewAdminClient()
	defer client.Close()
	status, err := client.WaitForCondition(newTestContext(c.t), admin.Healthy)
	require.NoError(c.t, err)
	hasReleasedID := slices.ContainsFunc(status.Nodes, func(node admin.Node) bool { return node.BrokerID == 2 })
	require.Equal(c.t, added.KafkaAddress == releasingAddress, hasReleasedID, "only %s may take the broker ID 2", releasingAddress)
	requireNoDamageInLogs(c.t, small.Nodes)
	require.NoError(c.t, small.Stop())
}

// writeFork leaves a forked cluster of one node, which has skipped terms. Its second record is the leader epoch after the fork.
func (c storedCluster) writeFork() {
	fork := startStoredCluster(c.t, filepath.Join(c.Directory, forkDirectoryName), 1)
	fork.runCommand("topic create history", "")
	fork.runCommand("append history", "original\n")
	require.NoError(c.t, fork.Stop())
	fork.runCommand("fork stored --yes --data-dir "+fork.Nodes[0].DataDirectory, "")
	require.NoError(c.t, fork.Start(newTestContext(c.t)))
	fork.runCommand("append history", fmt.Sprintln(fork.getLeaderEpoch("history")))
	require.NoError(c.t, errors.Join(fork.Stop(), os.Remove(fork.Nodes[0].LogPath)))
}

func (c storedCluster) checkFork() {
	fork := startStoredCluster(c.t, filepath.Join(c.Directory, forkDirectoryName), 1)
	var storedEpoch int32
	_, err := fmt.Sscanf(fork.runCommand("read history", ""), "original\n%d\n", &storedEpoch)
	require.NoError(c.t, err)
	require.GreaterOrEqual(c.t, fork.getLeaderEpoch("history"), storedEpoch)
	requireNoDamageInLogs(c.t, fork.Nodes)
	require.NoError(c.t, fork.Stop())
}

func (c storedCluster) getLeaderEpoch(topicName string) (epoch int32) {
	client := c.newKafkaAdmin()
	require.NoError(c.t, poll.WaitUntil(newTestContext(c.t), func() error {
		offsets, err := client.ListEndOffsets(newTestContext(c.t), topicName)
		epoch = offsets[topicName][0].LeaderEpoch
		return errors.Join(err, offsets.Error())
	}))
	return epoch
}
