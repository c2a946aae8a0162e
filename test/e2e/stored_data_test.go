package e2e

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

var newFixturePath = flag.String("new-fixture", "", "create a stored-data fixture at this path")

const (
	storedNodeCount       = 3
	storedRecordCount     = 1200
	storedStartOffset     = 700
	storedCommittedOffset = 900
	storedPassword        = "fixture-password"
)

// The retention time of 100 years keeps the records of a fixture.
var storedTopicConfigs = map[string]string{"retention.ms": "3153600000000", "segment.ms": "31536000000"}

// Each fixture holds the files of a cluster as a release left them, and never changes.
func TestDataOfEveryReleaseOpens(t *testing.T) {
	paths, err := filepath.Glob("testdata/cluster-version-*.zip")
	require.NoError(t, err)
	require.Contains(t, paths, fmt.Sprintf("testdata/cluster-version-%d.zip", version.Supported.Max))
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			fixture, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer fixture.Close()
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, fixture))
			cluster := startStoredCluster(t, directory, storedNodeCount)
			if filepath.Base(path) >= "cluster-version-3.zip" {
				cluster.checkVersion3Content()
			}
			if filepath.Base(path) >= "cluster-version-4.zip" {
				cluster.checkVersion4Content()
			}
			cluster.checkContent()
		})
	}
}

func TestDataOfThisBuildOpens(t *testing.T) {
	directory := t.TempDir()
	writer := startStoredCluster(t, directory, storedNodeCount)
	writer.writeVersion3Content()
	writer.writeVersion4Content()
	writer.writeContent()
	writer.writeConsumers() // last, because its session ends
	writer.stopInThreeWays()
	if *newFixturePath != "" {
		writeArchive(t, *newFixturePath, directory)
	}
	reader := startStoredCluster(t, directory, storedNodeCount)
	reader.checkVersion3Content()
	reader.checkVersion4Content()
	reader.checkContent()
}

type storedCluster struct {
	*devcluster.Cluster
	t          *testing.T
	secretPath string
}

func startStoredCluster(t *testing.T, directory string, nodeCount int) storedCluster {
	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretPath, []byte("the secret of the stored-data fixtures"), 0o600))
	config := devcluster.Config{BinaryPath: binaryPath, Directory: directory, NodeCount: nodeCount, SecretFile: secretPath}
	if filepath.Base(directory) == smallClusterDirectoryName {
		config.ServeArguments = []string{"--zone", "a"}
	}
	cluster, err := devcluster.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, cluster.Start(newTestContext(t)))
	return storedCluster{Cluster: cluster, t: t, secretPath: secretPath}
}

func (c storedCluster) addNode() *devcluster.Node {
	node, err := c.AddNode()
	require.NoError(c.t, err)
	require.NoError(c.t, c.Start(newTestContext(c.t)))
	return node
}

// writeContent leaves partition 0 with a checkpoint and rolled segments, and the records
// of partition 1 in the WAL.
func (c storedCluster) writeContent() {
	// The predecessor raises the first leader epoch of the topic.
	c.runCommand("topic create events --partitions 1", "")
	c.runCommand("topic delete events --yes", "")
	c.runCommand("topic create events --partitions 2 --replicas 3 --retention-bytes 2MiB", "")
	client, err := kgo.NewClient(append(c.Credentials.ListKafkaOptions(), kgo.SeedBrokers(c.ListKafkaAddresses()...),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.ProducerBatchMaxBytes(32<<10))...)
	require.NoError(c.t, err)
	defer client.Close()
	var records []*kgo.Record
	for value := range strings.FieldsSeq(formatStoredRecords(0, storedRecordCount)) {
		records = append(records, &kgo.Record{Topic: "events", Value: []byte(value)})
	}
	require.NoError(c.t, client.ProduceSync(newTestContext(c.t), records...).FirstErr())
	c.runCommand(fmt.Sprint("topic trim events --yes --partition 0 --before-offset ", storedStartOffset), "")
	c.runCommand("user create shipments --role read --new-password-file -", storedPassword)
	c.runCommand("config set transfer-rate 123456789", "")
	offsets := kadm.Offsets{}
	offsets.AddOffset("events", 0, storedCommittedOffset, -1)
	require.NoError(c.t, kadm.NewClient(client).CommitAllOffsets(newTestContext(c.t), "billing", offsets))

	c.runCommand("user create prometheus --role monitor --new-password-file -", storedPassword)
	// A reboot leaves a lineage in the identity, the metadata and the Raft logs.
	require.NoError(c.t, rebootMachine(c.Nodes[1]))
	require.NoError(c.t, c.Start(newTestContext(c.t)))

	c.runCommand("append events --partition 1", formatStoredRecords(0, 10))
	c.runCommand("status --wait-for balanced", "")
}

func (c storedCluster) newKafkaAdmin() *kadm.Client {
	client, err := kadm.NewOptClient(append(c.Credentials.ListKafkaOptions(), kgo.SeedBrokers(c.ListKafkaAddresses()...))...)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// writeVersion3Content leaves a topic with storedTopicConfigs, and the checkpoint copy of its sole replica.
func (c storedCluster) writeVersion3Content() {
	configs := map[string]*string{}
	for name, value := range storedTopicConfigs {
		configs[name] = &value
	}
	_, err := c.newKafkaAdmin().CreateTopic(newTestContext(c.t), 1, 1, configs, "sole")
	require.NoError(c.t, err)
	c.runCommand("append sole", formatStoredRecords(0, 10))
	require.NoError(c.t, poll.WaitUntil(newTestContext(c.t), func() error {
		if paths, err := filepath.Glob(filepath.Join(c.Directory, "*", "*", "checkpoints", "*[0-9]")); err != nil || len(paths) > 0 {
			return err
		}
		return errors.New("no node has a checkpoint copy")
	}))
}

func (c storedCluster) checkVersion3Content() {
	require.Equal(c.t, formatStoredRecords(0, 10), c.runCommand("read sole", ""))
	topics, err := c.newKafkaAdmin().DescribeTopicConfigs(newTestContext(c.t), "sole")
	require.NoError(c.t, err)
	actual := map[string]string{}
	for _, config := range topics[0].Configs {
		actual[config.Key] = config.MaybeValue()
	}
	require.Subset(c.t, actual, storedTopicConfigs)
}

// stopInThreeWays leaves the files of a crash, an exit and a shutdown of the machine.
func (c storedCluster) stopInThreeWays() {
	for index, signal := range []os.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGUSR1} {
		require.NoError(c.t, c.Nodes[index].Signal(signal))
	}
	for _, node := range c.Nodes {
		_, err := node.WaitForExit(newTestContext(c.t))
		require.NoError(c.t, err)
		require.NoError(c.t, os.Remove(node.LogPath))
	}
	require.NoError(c.t, os.RemoveAll(c.Nodes[2].RuntimeDirectory))
}

func (c storedCluster) checkContent() {
	t := c.t
	require.Equal(t, formatStoredRecords(storedStartOffset, storedRecordCount), c.runCommand("read events --partition 0", ""))
	caPath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caPath, []byte(c.runCommand("secret export-ca", "")), 0o600))
	require.Equal(t, formatStoredRecords(0, 10),
		c.runCommand("read events --partition 1 --user shipments", "", "CHURNLOG_PASSWORD="+storedPassword, "CHURNLOG_CA_FILE="+caPath))
	require.Contains(t, c.runCommand("topic describe events --json", ""), `"retention_bytes": 2097152`)
	require.Contains(t, c.runCommand("consumer-group describe billing --json", ""), fmt.Sprint(`"lag": `, storedRecordCount-storedCommittedOffset))
	require.Contains(t, c.runCommand("config get --json", ""), "123456789")
	require.NotContains(t, c.runCommand("node list --json", ""), `"node_id": 4`)

	c.runCommand("upgrade finalize", "")
	c.runCommand("append events --partition 1", formatStoredRecords(10, 20))
	require.Equal(t, formatStoredRecords(0, 20), c.runCommand("read events --partition 1", ""))
	c.runCommand("verify", "")
	requireNoDamageInLogs(t, c.Nodes)
}

// requireNoDamageInLogs detects a file that a node could not read and has repaired from its peers.
func requireNoDamageInLogs(t *testing.T, nodes []*devcluster.Node) {
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.NotRegexp(t, "level=ERROR|damaged", string(log))
	}
}

func (c storedCluster) runCommand(arguments, input string, environment ...string) string {
	c.t.Helper()
	command := exec.CommandContext(newTestContext(c.t), binaryPath, strings.Fields(arguments)...)
	command.Env = append([]string{
		"CHURNLOG_ADMIN=" + strings.Join(c.ListAdminAddresses(), ","),
		"CHURNLOG_BROKERS=" + strings.Join(c.ListKafkaAddresses(), ","),
		"CHURNLOG_SECRET_FILE=" + c.secretPath,
	}, environment...)
	var errorOutput strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	require.NoError(c.t, err, "churnlog %s: %s", arguments, &errorOutput)
	return string(output)
}

func formatStoredRecords(startOffset, endOffset int) string {
	var lines strings.Builder
	for offset := startOffset; offset < endOffset; offset++ {
		fmt.Fprintf(&lines, "%01000d\n", offset)
	}
	return lines.String()
}

func writeArchive(t *testing.T, path, directory string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}
