package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func newNodeCommand() *cobra.Command {
	return newParentCommand("node", "List, drain and remove nodes, and prepare them for a stop",
		newNodeListCommand(), newNodeDrainCommand(), newNodeUndrainCommand(), newNodeRemoveCommand(),
		newNodeCheckStopCommand(), newNodeMaintenanceCommand(), newNodeWaitCommand())
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the current nodes",
		Example: "  churnlog node list\n  churnlog node list --json",
		Args:    requireArguments(),
	}
	options, allowsStale := addClientFlags(command), addAllowStaleFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Cluster, error) {
			if *allowsStale {
				return client.GetCluster(ctx)
			}
			return client.GetConfirmedCluster(ctx)
		})
		if err != nil {
			return err
		}
		if cluster.IsEstimate() {
			command.PrintErrln("warning: the controller is unreachable; this is the last state that one node knows")
		}
		return options.printResult(command, admin.NodeList{Nodes: cluster.Nodes}, formatNodes(cluster.Nodes))
	}
	return command
}

func newNodeWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait NAME",
		Short: "Wait until a new, rebuilt or restarted node is a live member",
		Long: `Wait until a new, rebuilt or restarted node is a live member, for up to 1h unless --timeout is set.

Unlike "churnlog status --wait-healthy", --caught-up does not wait for other nodes that are down.`,
		Example: "  churnlog node wait host-3 --timeout 10m\n  churnlog node wait host-3 --caught-up",
	}
	waitsForReplicas := command.Flags().Bool("caught-up", false, "also wait until no replica is moving to the node, and all its replicas are caught up")
	options := bindNodeCommand(command, func(call nodeCall) error {
		return call.runChange(func(ctx context.Context, client *admin.Client) (admin.NodeResult, string, error) {
			if *waitsForReplicas {
				result, err := client.WaitUntilCaughtUp(ctx, call.selector)
				return result, "caught up", err
			}
			result, err := client.WaitUntilLive(ctx, call.selector)
			return result, "live", err
		})
	})
	options.isWaiting = true
	return command
}

func formatNodes(nodes []admin.Node) string {
	rows := [][]any{{"NAME", "ID", "BROKER", "ZONE", "STATE", "LIVE", "REPLICAS", "LEADERS", "DISK", "KAFKA", "PEER", "ADMIN", "PROBLEMS"}}
	for _, node := range nodes {
		diskUsage := ""
		if node.DiskTotalBytes > 0 {
			diskUsage = fmt.Sprintf("%.0f%%", 100*float64(node.DiskUsedBytes)/float64(node.DiskTotalBytes))
		}
		rows = append(rows, []any{
			node.Name, node.NodeID, node.BrokerID, node.Zone, node.State, formatBoolean(node.IsLive),
			node.ReplicaCount, node.LeaderCount, diskUsage, node.KafkaAddress, node.PeerAddress, node.AdminAddress,
			strings.Join(node.Problems, ","),
		})
	}
	return formatTable(rows)
}
