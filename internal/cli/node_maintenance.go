package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func newNodeMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "maintenance NAME",
		Short: "Prepare a node for a stop that keeps its disk",
		Long: `Prepare a node for a stop that keeps its disk.

The node's leaders move to other nodes, and its replicas are not rebuilt elsewhere until
the maintenance ends or expires. Once the command succeeds, the node may be stopped.

It is refused if a group would have no quorum without this node and those already in
maintenance, so concurrent scripts need no lock. Repeating it starts --ttl again.`,
		Example: `  churnlog node maintenance host-3 --ttl 1h --wait
  # Patch and reboot host-3.
  churnlog node maintenance host-3 --end`,
	}
	ttl := admin.DefaultMaintenanceTTL
	command.Flags().Var(newDurationValue(&ttl), "ttl", "time after which the maintenance ends by itself")
	isEnding := command.Flags().Bool("end", false, "end the maintenance now")
	options := bindNodeCommand(command, func(call nodeCall) error {
		if ttl < time.Second || ttl > admin.MaxMaintenanceTTL {
			return newUsageError("--ttl is %s and must be from 1s to %s", formatDuration(ttl), formatDuration(admin.MaxMaintenanceTTL))
		}
		return call.runChange(func(ctx context.Context, client *admin.Client) (admin.NodeResult, string, error) {
			if *isEnding {
				result, err := client.EndMaintenance(ctx, call.selector)
				return result, "not in maintenance", err
			}
			result, err := client.StartMaintenance(ctx, call.selector, ttl, call.isWaiting)
			if err == nil {
				err = client.WaitUntilLeaderless(ctx, result.NodeID)
			}
			return result, "in maintenance for " + formatDuration(ttl), err
		})
	})
	options.addWaitFlag(command, "no quorum needs the node")
	return command
}

func newNodeCheckStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-stop NAME...",
		Short: "Check that every group keeps a quorum without some nodes",
		Long: `Check that every group keeps a quorum without some nodes.

Voters that are unreachable, catching up or in maintenance do not count. If a group would
have no quorum, the command lists it and exits with status 1. It reserves nothing, so
scripts that run concurrently need "churnlog node maintenance".`,
		Example: "  churnlog node check-stop host-3 host-4",
	}
	var nodeIDs []identity.NodeID
	command.Flags().Var(newNodeIDListValue(&nodeIDs), "node-id", "check these incarnations, one for each NAME; the names are then optional")
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeEveryArgument(listNodeNames)
	command.RunE = func(command *cobra.Command, names []string) error {
		selectors, err := parseNodeSelectors(names, nodeIDs)
		if err != nil {
			return err
		}
		check, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.StopCheck, error) {
			return client.CheckStop(ctx, selectors)
		})
		if err != nil {
			return err
		}
		return cmp.Or(options.printResult(command, check, formatStopCheck(check)), check.Check())
	}
	return command
}

// newNodeIDListValue returns a flag for comma-separated node IDs. Each use extends the list.
func newNodeIDListValue(target *[]identity.NodeID) pflag.Value {
	parse := func(text string) ([]identity.NodeID, error) {
		nodeIDs := *target
		for field := range strings.SplitSeq(text, ",") {
			nodeID, err := strconv.ParseUint(strings.TrimSpace(field), 10, 64)
			if err != nil || nodeID == 0 {
				return nil, fmt.Errorf("node ID %q is not a positive decimal integer", field)
			}
			nodeIDs = append(nodeIDs, identity.NodeID(nodeID))
		}
		return nodeIDs, nil
	}
	return parsedValue[[]identity.NodeID]{target, "IDs", parse, func(nodeIDs []identity.NodeID) string { return strings.Trim(fmt.Sprint(nodeIDs), "[]") }}
}

func parseNodeSelectors(names []string, nodeIDs []identity.NodeID) ([]admin.NodeSelector, error) {
	for _, name := range names {
		if err := metadata.ValidateNodeName(name); err != nil {
			return nil, usageError{err}
		}
	}
	selectors, err := admin.PairNodeSelectors(names, nodeIDs)
	if err != nil {
		return nil, usageError{err}
	}
	return selectors, nil
}

func formatStopCheck(check admin.StopCheck) string {
	if check.IsSafe {
		return "every group keeps a quorum\n"
	}
	rows := [][]any{{"TOPIC", "PARTITION", "GROUP"}}
	for _, group := range check.Groups {
		rows = append(rows, []any{group.Topic, group.Partition, group.ID})
	}
	return formatTable(rows)
}
