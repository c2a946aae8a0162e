package e2e

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

const (
	refusalMessage     = "copy of the data directory is refused"
	drillRecord        = "appended-in-the-drill"
	drillPartitionFlag = "--partition=0"
)

// outage makes a node unreachable, and reachable again with its own data directory.
type outage struct{ start, end func(*devcluster.Node) error }

var outages = map[string]outage{
	"paused": {
		start: func(node *devcluster.Node) error { return node.Signal(syscall.SIGSTOP) },
		end:   func(node *devcluster.Node) error { return node.Signal(syscall.SIGCONT) },
	},
	"restarting": {start: (*devcluster.Node).Stop, end: (*devcluster.Node).Start},
	"rebooting":  {start: powerOffNode, end: (*devcluster.Node).Start},
}

func powerOffNode(node *devcluster.Node) error {
	node.Kill()
	return os.RemoveAll(node.RuntimeDirectory)
}

func startThreeNodes(t *testing.T) *loadedCluster {
	return startClusterWith(t, clusterLayout{nodeCount: 3, partitionCount: 6, replicaCount: 3})
}

// copyNodes kills, copies and restarts one of originals after another. It starts no copy.
func (c *loadedCluster) copyNodes(originals ...*devcluster.Node) *devcluster.Cluster {
	t := c.t
	copies, err := c.NewCopies(t.TempDir(), originals...)
	require.NoError(t, err)
	t.Cleanup(func() {
		(&loadedCluster{t: t, Cluster: copies}).printLogsAfterFailure()
		require.NoError(t, copies.Close())
	})
	for index, original := range originals {
		original.Kill()
		require.NoError(t, devcluster.ReplaceDirectory(copies.Nodes[index].DataDirectory, original.DataDirectory))
		require.NoError(t, original.Start())
		require.NoError(t, original.WaitUntilReady(c.ctx))
	}
	return copies
}

func (c *loadedCluster) requireRefusal(node *devcluster.Node) {
	c.t.Helper()
	exitStatus, err := node.WaitForExit(c.ctx)
	require.NoError(c.t, err)
	require.Positive(c.t, exitStatus)
	require.ErrorContains(c.t, node.CheckRunning(), refusalMessage)
}

// runClient runs `append` or `read` through the nodes of cluster, and returns its output.
func (c *loadedCluster) runClient(cluster *devcluster.Cluster, input string, arguments ...string) (string, error) {
	arguments = append(arguments, topicName, "--brokers", strings.Join(cluster.ListKafkaAddresses(), ","))
	command := exec.CommandContext(c.ctx, binaryPath, arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *loadedCluster) appendDrillRecord(drill *devcluster.Cluster, timeout string) error {
	_, err := c.runClient(drill, drillRecord, "append", drillPartitionFlag, "--timeout", timeout)
	return err
}

// tryDrillAppend lasts longer than a copy waits for its original. A drill may be refused.
func (c *loadedCluster) tryDrillAppend(drill *devcluster.Cluster) {
	c.t.Logf("result of the append to the drill: %v", c.appendDrillRecord(drill, "4s"))
}

// countOccurrences searches the JSON lines that `read` prints with arguments.
func (c *loadedCluster) countOccurrences(cluster *devcluster.Cluster, text string, arguments ...string) int {
	c.t.Helper()
	output, err := c.runClient(cluster, "", append([]string{"read", "--json"}, arguments...)...)
	require.NoError(c.t, err)
	return strings.Count(output, text)
}

func (c *loadedCluster) requireNoTraceOfDrill() {
	c.t.Helper()
	c.waitForAppends()
	var memberAddresses []string
	for _, member := range c.waitFor(admin.Healthy).Nodes {
		memberAddresses = append(memberAddresses, member.PeerAddress)
	}
	require.Equal(c.t, c.ListPeerAddresses(), memberAddresses)
	require.Zero(c.t, c.countOccurrences(c.Cluster, drillRecord, drillPartitionFlag))
}

func requireOnAll(t *testing.T, nodes []*devcluster.Node, operations ...func(*devcluster.Node) error) {
	t.Helper()
	for _, operate := range operations {
		for _, node := range nodes {
			require.NoError(t, operate(node))
		}
	}
}

func TestCopyBesideItsRunningOriginalStaysRefused(t *testing.T) {
	t.Parallel()
	c := startThreeNodes(t)
	original := c.Nodes[0]
	clone := c.copyNodes(original).Nodes[0]
	clone.JoinAddresses = c.ListPeerAddresses()
	require.NoError(t, clone.Start())
	c.requireRefusal(clone)
	c.waitForAppends()

	require.NoError(t, original.Stop())
	require.NoError(t, clone.Start())
	c.requireRefusal(clone)
	requireOnAll(t, []*devcluster.Node{clone}, powerOffNode, (*devcluster.Node).Start)
	c.requireRefusal(clone)
	require.NoError(t, original.Start())
	c.finish()
}

func TestOneProcessRemainsIfACopyStartsDuringAnOutageOfItsOriginal(t *testing.T) {
	t.Parallel()
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startThreeNodes(t)
			// The first original returns at once, and the second after its copy has recovered.
			for index, waitsForRecovery := range []bool{false, true} {
				copies := c.copyNodes(c.Nodes[index])
				original, clone := c.Nodes[index], copies.Nodes[0]
				clone.JoinAddresses = c.ListPeerAddresses()
				require.NoError(t, errors.Join(outage.start(original), clone.Start()))
				if waitsForRecovery {
					c.waitForAppends()
					c.waitFor(admin.Healthy)
				}
				require.NoError(t, outage.end(original))
				require.NoError(t, poll.WaitUntil(c.ctx, func() error {
					if original.IsRunning() && clone.IsRunning() {
						return errors.New("the original and its copy both run")
					}
					return nil
				}))
				if clone.IsRunning() {
					c.Nodes[index], copies.Nodes[0] = clone, original
				}
				c.requireRefusal(copies.Nodes[0])
				require.NoError(t, c.Nodes[index].WaitUntilReady(c.ctx))
				c.waitFor(admin.Healthy)
			}
			c.finish()
		})
	}
}

func TestDrillLeavesProductionAloneAndWorksAfterAFork(t *testing.T) {
	t.Parallel()
	c := startThreeNodes(t)
	drill := c.copyNodes(c.Nodes...)
	requireOnAll(t, drill.Nodes, (*devcluster.Node).Start)
	c.tryDrillAppend(drill)
	c.requireNoTraceOfDrill()

	for _, node := range drill.Nodes {
		c.requireRefusal(node)
		require.NoError(t, exec.CommandContext(c.ctx, binaryPath, "fork", "drill", "--data-dir", node.DataDirectory, "--yes").Run())
	}
	require.NoError(t, drill.Start(c.ctx))
	require.NoError(t, c.appendDrillRecord(drill, "1m"))
	require.Equal(t, 1, c.countOccurrences(drill, drillRecord, drillPartitionFlag))
	c.requireNoTraceOfDrill()
	c.finish()
}

func TestDrillFencesNoProductionNodeDuringItsOutage(t *testing.T) {
	t.Parallel()
	runTest := func(name string, outage outage, absentCount int) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startThreeNodes(t)
			drill := c.copyNodes(c.Nodes...)
			requireOnAll(t, c.Nodes[:absentCount], outage.start)
			requireOnAll(t, drill.Nodes, (*devcluster.Node).Start)
			c.tryDrillAppend(drill)
			requireOnAll(t, c.Nodes[:absentCount], outage.end)
			c.requireNoTraceOfDrill()
			c.finish()
		})
	}
	for name, outage := range outages {
		runTest(name, outage, 1)
	}
	runTest("all rebooting", outages["rebooting"], 3)
}

func TestRestoresInPlaceAndNewAddressesNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := startThreeNodes(t)
	first, start, changePorts := c.Nodes[:1], (*devcluster.Node).Start, (*devcluster.Node).ChangePorts
	createBackup := func(node *devcluster.Node) error {
		return devcluster.ReplaceDirectory(node.DataDirectory+".backup", node.DataDirectory)
	}
	restoreBackup := func(node *devcluster.Node) error {
		return devcluster.ReplaceDirectory(node.DataDirectory, node.DataDirectory+".backup")
	}
	changes := [][]func(*devcluster.Node) error{
		{(*devcluster.Node).Stop, changePorts},
		{powerOffNode, changePorts},
		{(*devcluster.Node).Stop, restoreBackup},
		{powerOffNode, restoreBackup, changePorts},
	}
	requireOnAll(t, first, powerOffNode, createBackup, start, func(node *devcluster.Node) error { return node.WaitUntilReady(c.ctx) })
	for _, operations := range changes {
		requireOnAll(t, first, operations...)
		require.NoError(t, c.Start(c.ctx))
	}
	c.finish()

	requireOnAll(t, c.Nodes, createBackup)
	require.NoError(t, c.Start(c.ctx))
	for _, operations := range changes {
		requireOnAll(t, c.Nodes, operations...)
		require.NoError(t, c.Start(c.ctx))
		require.EqualValues(t, c.report.Check.AcknowledgedCount, c.countOccurrences(c.Cluster, `{"partition":`))
	}
}
