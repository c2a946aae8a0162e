package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/admin"
	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/metadata"
)

func newNodeCommand() *cobra.Command {
	return newParentCommand("node", "List, drain and remove nodes",
		newNodeListCommand(), newNodeDrainCommand(), newNodeUndrainCommand(), newNodeRemoveCommand())
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the current nodes",
		Example: "  churnlog node list\n  churnlog node list --json",
		Args:    requireArguments(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Cluster, error) {
			return client.GetCluster(ctx)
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

func formatNodes(nodes []admin.Node) string {
	rows := [][]any{{"NAME", "ID", "BROKER", "ZONE", "STATE", "LIVE", "REPLICAS", "LEADERS", "DISK", "KAFKA", "PEER", "ADMIN"}}
	for _, node := range nodes {
		diskUsage := ""
		if node.DiskTotalBytes > 0 {
			diskUsage = fmt.Sprintf("%.0f%%", 100*float64(node.DiskUsedBytes)/float64(node.DiskTotalBytes))
		}
		rows = append(rows, []any{
			node.Name, node.NodeID, node.BrokerID, node.Zone, node.State, formatBoolean(node.IsLive),
			node.ReplicaCount, node.LeaderCount, diskUsage, node.KafkaAddress, node.PeerAddress, node.AdminAddress,
		})
	}
	return formatTable(rows)
}

func newNodeDrainCommand() *cobra.Command {
	return nodeChange{
		start:         (*admin.Client).DrainNode,
		startedState:  "draining",
		wait:          (*admin.Client).WaitUntilDrained,
		finishedState: "drained",
	}.configureCommand(&cobra.Command{
		Use:   "drain NAME",
		Short: "Move every leader and replica off a node",
		Long: `Move every leader and replica off a node.

The node stays a member and receives no replica until "churnlog node undrain". No group
loses a voter, so the drain finishes only if enough other nodes are active.`,
		Example: "  churnlog node drain host-3 --wait",
	})
}

func newNodeUndrainCommand() *cobra.Command {
	return nodeChange{
		start:        (*admin.Client).UndrainNode,
		startedState: "active",
	}.configureCommand(&cobra.Command{
		Use:     "undrain NAME",
		Short:   "Cancel a drain, so that the node receives replicas again",
		Example: "  churnlog node undrain host-3\n  churnlog status --wait-for balanced",
	})
}

func newNodeRemoveCommand() *cobra.Command {
	return nodeChange{
		start:         (*admin.Client).RemoveNode,
		startedState:  "being removed",
		wait:          (*admin.Client).WaitUntilRemoved,
		finishedState: removedState,
	}.configureCommand(&cobra.Command{
		Use:   "remove NAME",
		Short: "Drain a node and retire its incarnation",
		Long: `Drain a node and retire its incarnation.

The node may be dead. If it runs, it exits with status 0 afterwards. A removal cannot be
canceled: the machine returns as a new incarnation, with an empty data directory.`,
		Example: `  churnlog node remove host-3 --wait

  # Safe to repeat after host-3 was rebuilt
  churnlog node remove host-3 --node-id 17 --wait`,
	})
}

const removedState = "removed"

// nodeChange is what distinguishes the commands that change the state of a node.
type nodeChange struct {
	start func(*admin.Client, context.Context, admin.NodeSelector) (admin.NodeResult, error)
	// wait is nil if the command has no --wait.
	wait func(*admin.Client, context.Context, identity.NodeID) error
	// startedState and finishedState complete the sentence "the node is ...".
	startedState, finishedState string
}

func (c nodeChange) configureCommand(command *cobra.Command) *cobra.Command {
	nodeID := command.Flags().Uint64("node-id", 0, "act only on the incarnation with this `ID`, and succeed if it is retired; NAME is then optional")
	options := addClientFlags(command)
	if c.wait != nil {
		usage := fmt.Sprintf("wait until the node is %s, for up to %s unless --timeout is set", c.finishedState, formatDuration(defaultWaitTimeout))
		command.Flags().BoolVar(&options.isWaiting, "wait", false, usage)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		selector, err := parseNodeSelector(command, arguments, identity.NodeID(*nodeID))
		if err != nil {
			return err
		}
		return c.run(command, options, selector)
	}
	return command
}

func (c nodeChange) run(command *cobra.Command, options *clientOptions, selector admin.NodeSelector) error {
	state := c.startedState
	result, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.NodeResult, error) {
		result, err := c.start(client, ctx, selector)
		switch {
		case result.IsRetired:
			state = "already " + removedState
		case err == nil && options.isWaiting:
			err = c.wait(client, ctx, result.NodeID)
			state, result.IsRetired = c.finishedState, c.finishedState == removedState
		}
		return result, err
	})
	if err != nil {
		return err
	}
	return options.printResult(command, result, fmt.Sprintf("%s is %s\n", result.NodeSelector, state))
}

func parseNodeSelector(command *cobra.Command, arguments []string, nodeID identity.NodeID) (admin.NodeSelector, error) {
	selector := admin.NodeSelector{NodeID: nodeID}
	if nodeID == 0 && command.Flags().Changed("node-id") {
		return selector, newUsageError("--node-id must be positive")
	}
	if nodeID != 0 && len(arguments) == 0 {
		return selector, nil
	}
	if err := requireArguments("NAME")(command, arguments); err != nil {
		return selector, err
	}
	selector.Name = arguments[0]
	if err := metadata.ValidateNodeName(selector.Name); err != nil {
		return selector, usageError{err}
	}
	return selector, nil
}
