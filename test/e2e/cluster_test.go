package e2e

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	nodeCount        = 8
	partitionCount   = 400
	replicaCount     = 5
	topicName        = "events"
	recordsPerSecond = 1000
	logTailBytes     = 4 << 10
)

// clusterLayout describes the initial state of a loadedCluster.
type clusterLayout struct {
	nodeCount, partitionCount, replicaCount int
	// secretFile, if set, secures the cluster.
	secretFile string
	// configure, if set, is called with each node before its first start.
	configure func(index int, node *devcluster.Node)
}

// loadedCluster is a cluster under a skewed, checked load with tailing readers.
type loadedCluster struct {
	*devcluster.Cluster
	clusterLayout
	t      *testing.T
	ctx    context.Context
	client *admin.Client

	load       sync.WaitGroup
	cancelLoad context.CancelFunc
	progress   chan bench.Progress // closed when the load has ended
	stopLoad   chan struct{}
	report     bench.Report
	loadErr    error
}

func startLoadedCluster(t *testing.T) *loadedCluster {
	return startClusterWith(t, clusterLayout{nodeCount: nodeCount, partitionCount: partitionCount, replicaCount: replicaCount})
}

func startClusterWith(t *testing.T, layout clusterLayout) *loadedCluster {
	cluster, err := devcluster.New(devcluster.Config{BinaryPath: binaryPath, Directory: t.TempDir(), NodeCount: layout.nodeCount, SecretFile: layout.secretFile})
	require.NoError(t, err)
	if layout.configure != nil {
		for index, node := range cluster.Nodes {
			layout.configure(index, node)
		}
	}
	c := &loadedCluster{
		Cluster:       cluster,
		clusterLayout: layout,
		t:             t,
		ctx:           newTestContext(t),
		client:        cluster.NewAdminClient(),
	}
	t.Cleanup(func() {
		c.load.Wait()
		c.client.Close()
		c.printLogsAfterFailure()
		require.NoError(t, cluster.Close())
	})
	require.NoError(t, cluster.Start(c.ctx))
	_, err = c.client.CreateTopic(c.ctx, admin.CreateTopicRequest{
		Name:           topicName,
		PartitionCount: layout.partitionCount,
		TopicSettings:  admin.TopicSettings{ReplicaCount: new(layout.replicaCount)},
	})
	require.NoError(t, err)
	c.waitFor(admin.Balanced)
	c.startLoad()
	return c
}

func (c *loadedCluster) startLoad() {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.ctx)
	c.progress, c.stopLoad, c.cancelLoad = make(chan bench.Progress), make(chan struct{}), cancel
	c.load.Go(func() { c.runLoad(ctx) })
	c.waitForAppends()
}

func (c *loadedCluster) runLoad(ctx context.Context) {
	defer close(c.progress)
	config := bench.DefaultConfig()
	config.Brokers, config.Topic, config.Credentials = c.ListKafkaAddresses(), topicName, c.Credentials
	config.RecordsPerSecond, config.ProducerCount, config.ReaderCount = recordsPerSecond, 4, 2
	config.WarmUp, config.Duration, config.Stop, config.Timeout = 0, 0, c.stopLoad, 2*time.Minute
	config.OnProgress = func(progress bench.Progress) {
		select {
		case c.progress <- progress:
		default:
		}
	}
	c.report, c.loadErr = bench.Run(ctx, config)
}

// waitForAppends waits until two seconds' worth of records that are sent after the
// call have been acknowledged and read.
func (c *loadedCluster) waitForAppends() {
	c.t.Helper()
	require.NoError(c.t, c.awaitAppends())
}

// awaitAppends is waitForAppends for any goroutine.
func (c *loadedCluster) awaitAppends() error {
	targetCount := (<-c.progress).SentCount + 2*recordsPerSecond
	for progress := range c.progress {
		if min(progress.AcknowledgedCount, progress.ReadCount) >= targetCount {
			return nil
		}
	}
	return fmt.Errorf("the load ended early: %w", c.loadErr)
}

func (c *loadedCluster) waitFor(condition admin.Condition) admin.Cluster {
	c.t.Helper()
	status, err := c.client.WaitForCondition(c.ctx, condition)
	require.NoError(c.t, err)
	return status
}

func (c *loadedCluster) getLocalReplicas(node *devcluster.Node) admin.LocalReplicas {
	c.t.Helper()
	local, err := c.client.GetLocalReplicas(c.ctx, node.AdminAddress)
	require.NoError(c.t, err)
	return local
}

// listReplicaIDs returns the ReplicaIDs of all nodes, in node order.
func (c *loadedCluster) listReplicaIDs() []identity.ReplicaID {
	c.t.Helper()
	var replicaIDs []identity.ReplicaID
	for _, node := range c.Nodes {
		for _, replica := range c.getLocalReplicas(node).Replicas {
			replicaIDs = append(replicaIDs, replica.ReplicaID)
		}
	}
	return replicaIDs
}

// finish requires that the cluster recovers fully, that its replicas are equal, that
// every record was acknowledged and read exactly once at its offset, and that no
// client saw a non-retriable error.
func (c *loadedCluster) finish() {
	c.t.Helper()
	c.finishWithout()
}

// finishWithout is finish for a cluster from which the named nodes were removed.
func (c *loadedCluster) finishWithout(removedNames ...string) {
	t := c.t
	t.Helper()
	members := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *devcluster.Node) bool { return slices.Contains(removedNames, node.Name) })
	require.Len(t, c.waitFor(admin.Balanced).Nodes, len(members))
	c.waitForAppends()
	verification, err := c.client.Verify(c.ctx, admin.VerifyRequest{})
	require.NoError(t, err)
	require.NoError(t, verification.Check())
	internalGroupCount := verification.GroupCount - c.partitionCount
	require.Positive(t, internalGroupCount)
	expectedReplicaCount := c.partitionCount*c.replicaCount + internalGroupCount*min(len(members), metadata.InternalReplicaCount)
	require.Equal(t, expectedReplicaCount, verification.VerifiedReplicaCount)

	close(c.stopLoad)
	for isOpen := true; isOpen; {
		_, isOpen = <-c.progress
	}
	require.NoError(t, c.loadErr, "violations: %+v", c.report.Check.Violations)
	t.Logf("%d records acknowledged, %d reads checked; append latency %s",
		c.report.Check.AcknowledgedCount, c.report.Check.ReadCount, c.report.AppendLatency)
	for _, node := range members {
		require.NoError(t, node.CheckRunning())
	}
	require.NoError(t, c.Stop())
}

func (c *loadedCluster) printLogsAfterFailure() {
	if !c.t.Failed() {
		return
	}
	for _, node := range c.Nodes {
		if log, err := os.ReadFile(node.LogPath); err == nil {
			c.t.Logf("end of the log of %s:\n%s", node.Name, log[max(0, len(log)-logTailBytes):])
		}
	}
}
