package monitoring

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	topicName = "events"
	// readerName is a user with the role monitor. The example configuration of Prometheus names it.
	readerName = "prometheus"
)

// securedCluster has one zone per node, and a topic with 2 partitions of 3 replicas.
type securedCluster struct {
	*devcluster.Cluster
	t          *testing.T
	ctx        context.Context
	secretFile string
	admin      *admin.Client
	kafka      *kgo.Client
}

// newSecuredCluster starts no node.
func newSecuredCluster(t *testing.T, nodeCount int) *securedCluster {
	c := &securedCluster{t: t, ctx: newTestContext(t), secretFile: authtest.GenerateSecretFile(t)}
	var err error
	c.Cluster, err = devcluster.New(devcluster.Config{BinaryPath: binaryPath, NodeCount: nodeCount, SecretFile: c.secretFile})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	for index, node := range c.Nodes {
		node.ServeArguments = []string{"--zone", "zone-" + string(rune('a'+index)), "--log-format", "json"}
	}
	return c
}

func startSecuredCluster(t *testing.T, nodeCount int) *securedCluster {
	c := newSecuredCluster(t, nodeCount)
	require.NoError(t, c.Start(c.ctx))

	c.admin = c.NewAdminClient()
	t.Cleanup(c.admin.Close)
	_, err := c.admin.CreateUser(c.ctx, admin.CreateUserRequest{Name: readerName, Role: "monitor", Password: authtest.Password})
	require.NoError(t, err)
	_, err = c.admin.CreateTopic(c.ctx, admin.CreateTopicRequest{Name: topicName, PartitionCount: 2, TopicSettings: admin.TopicSettings{ReplicaCount: new(3)}})
	require.NoError(t, err)

	userName, password := c.Credentials.GetLogin()
	c.kafka, err = kgo.NewClient(kgo.SeedBrokers(c.ListKafkaAddresses()...), kgo.Dialer(c.Credentials.DialTLS),
		kgo.SASL(plain.Auth{User: userName, Pass: password}.AsMechanism()),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
	require.NoError(t, err)
	t.Cleanup(c.kafka.Close)
	return c
}

// appendRecords appends recordCount records of 1 KiB to each partition.
func (c *securedCluster) appendRecords(recordCount int) {
	records := make([]*kgo.Record, 2*recordCount)
	for index := range records {
		records[index] = &kgo.Record{Topic: topicName, Partition: int32(index % 2), Value: make([]byte, 1024)}
	}
	require.NoError(c.t, c.kafka.ProduceSync(c.ctx, records...).FirstErr())
}

// startLoad sends about 20 records per second until the test ends.
func (c *securedCluster) startLoad() {
	var load sync.WaitGroup
	c.t.Cleanup(load.Wait)
	load.Go(func() {
		for wakeup.Sleep(c.ctx, 50*time.Millisecond) {
			c.kafka.Produce(c.ctx, &kgo.Record{Topic: topicName}, nil)
		}
	})
}

func (c *securedCluster) findNode(name string) *devcluster.Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return node.Name == name })]
}

func (c *securedCluster) changeSetting(name, value string) {
	output, err := exec.CommandContext(c.ctx, binaryPath, "config", "set", name, value,
		"--admin", strings.Join(c.ListAdminAddresses(), ","), "--secret-file", c.secretFile).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
}
