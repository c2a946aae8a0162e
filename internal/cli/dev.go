package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
	"github.com/churnlog/churnlog/internal/tool/ports"
)

const (
	devTopicName      = "events"
	devPartitionCount = 12
	devStartTimeout   = 2 * time.Minute
	// maxLocalNodeCount bounds the processes of dev and demo.
	maxLocalNodeCount = 200
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster with the topic \"events\" until interrupted",
		Long: `Run a local cluster with the topic "events" until SIGINT or SIGTERM.

Each node is a serve process on loopback. Node i, from 0, listens on --base-port + 10i
for Kafka clients, on the next port for peers, and on the one after that for admin requests.

With --data-dir, a later run resumes the cluster with at least the nodes that it had.
Without it, all data is deleted on exit.`,
		Example: "  churnlog dev\n  churnlog dev --nodes 3 --data-dir ./cluster --base-port 19092",
		Args:    requireArguments(),
	}
	// All nodes stop together, so leaders and clients have no node to move to.
	config := devcluster.Config{ServeArguments: []string{"--shutdown-timeout", "2s"}}
	flags := command.Flags()
	flags.IntVar(&config.NodeCount, "nodes", 6, "number of nodes")
	flags.StringVar(&config.Directory, "data-dir", "", "directory for the data and logs of all nodes (default: a temporary one)")
	flags.IntVar(&config.BasePort, "base-port", 9092, "Kafka port of the first node, or 0 for any free ports")
	flags.StringVar(&config.SecretFile, "secret-file", "", "secure the cluster with the secret in this `file`")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Directory != "" {
			if storedCount := devcluster.CountStoredNodes(config.Directory); storedCount > 0 && !flags.Changed("nodes") {
				config.NodeCount = storedCount
			} else if storedCount > max(config.NodeCount, 0) {
				return fmt.Errorf("--nodes is %d, but %q holds a cluster of %d nodes", config.NodeCount, config.Directory, storedCount)
			}
		}
		if err := checkLocalCluster(config); err != nil {
			return usageError{err}
		}
		if config.BinaryPath, err = os.Executable(); err != nil {
			return err
		}
		return runDevCluster(command, config)
	}
	return command
}

func checkLocalCluster(config devcluster.Config) error {
	if err := checkCount("nodes", config.NodeCount, maxLocalNodeCount); err != nil || config.BasePort == 0 {
		return err
	}
	return checkCount("base-port", config.BasePort, math.MaxUint16+1-ports.BlockSize*config.NodeCount)
}

func runDevCluster(command *cobra.Command, config devcluster.Config) (err error) {
	cluster, err := devcluster.New(config)
	if errors.Is(err, ports.ErrInUse) {
		return fmt.Errorf("%w; stop the other process or choose another --base-port", err)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	ctx := command.Context()
	if err := startDevCluster(command, cluster); ctx.Err() != nil {
		return nil // Close kills the nodes
	} else if err != nil {
		return err
	}
	if _, err := fmt.Fprint(command.OutOrStdout(), formatDevCluster(cluster, config.SecretFile)); err != nil {
		return err
	}
	reportNodeExits(command, cluster)
	switch {
	case ctx.Err() == nil:
		return errors.New("every node has exited")
	case config.Directory == "":
		return nil // no data is kept, so Close may kill the nodes
	default:
		return cluster.Stop()
	}
}

func startDevCluster(command *cobra.Command, cluster *devcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(command.Context(), devStartTimeout)
	defer cancel()
	removed, err := cluster.Resume(ctx)
	if err != nil {
		return err
	}
	for _, node := range removed {
		command.PrintErrf("%s was removed from the cluster; to add it again, delete %q before the next run\n", node.Name, node.DataDirectory)
	}
	client := cluster.NewAdminClient()
	defer client.Close()
	_, err = client.CreateTopic(ctx, admin.CreateTopicRequest{Name: devTopicName, PartitionCount: devPartitionCount})
	if errors.Is(err, metadata.ErrTopicExists) {
		return nil
	}
	return err
}

// reportNodeExits returns when the command is interrupted or no node is left. It
// restarts none, so that users can kill or remove a node and observe the others.
func reportNodeExits(command *cobra.Command, cluster *devcluster.Cluster) {
	var watchers sync.WaitGroup
	var outputMutex sync.Mutex
	for _, node := range cluster.Nodes {
		watchers.Go(func() {
			if _, err := node.WaitForExit(command.Context()); err == nil {
				outputMutex.Lock()
				defer outputMutex.Unlock()
				command.PrintErrf("%s has exited; its log is %s\n", node.Name, escapeText(node.LogPath))
			}
		})
	}
	watchers.Wait()
}

func formatDevCluster(cluster *devcluster.Cluster, secretFile string) string {
	rows := [][]any{{"NAME", "PID", "KAFKA", "PEER", "ADMIN", "LOG"}}
	for _, node := range cluster.Nodes {
		rows = append(rows, []any{node.Name, node.GetProcessID(), node.KafkaAddress, node.PeerAddress, node.AdminAddress, node.LogPath})
	}
	var brokersFlag, adminFlag string
	if first := cluster.Nodes[0]; first.KafkaAddress != defaultKafkaAddress {
		brokersFlag, adminFlag = " --brokers "+first.KafkaAddress, " --admin "+first.AdminAddress
	}
	if secretFile != "" {
		secretFlag := fmt.Sprintf(" --secret-file %q", secretFile)
		brokersFlag, adminFlag = brokersFlag+secretFlag, adminFlag+secretFlag
	}
	return formatTable(rows) + fmt.Sprintf(`
Dashboard: %[4]s

The cluster is ready. Ctrl-C stops it. In another terminal, try:
  echo hello | churnlog append %[1]s%[2]s
  churnlog read %[1]s%[2]s
  churnlog status%[3]s
`, devTopicName, brokersFlag, adminFlag, cluster.GetDashboardURL(cluster.Nodes[0]))
}
