package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
)

const trustDiskRisk = `Risk: nothing is lost if the reachable nodes only rebooted. If one of their disks was
restored from a backup or an image, or lost synced writes, then acknowledged records and
metadata that only the missing nodes still have are lost for good, and offsets are reused.
The same can happen later, if volume snapshots from before this command are restored while
a missing node returns. Discard those snapshots, or delete their file "shutdown".
`

func newRecoverCommand() *cobra.Command {
	return newParentCommand("recover", "Restart groups that cannot elect a leader",
		newRecoverPlanCommand(), newRecoverApplyCommand(), newTrustDiskCommand())
}

func newTrustDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trust-disk",
		Short: "Proceed without nodes that did not return after a majority rebooted",
		Long: `Proceed without nodes that did not return after a majority rebooted.

A node cannot tell a reboot from a restored backup, so a group in which a majority has
rebooted waits for all its voters. After an orderly reboot, a group of four or more waits
for all but one. This command declares the disks of the reachable voters current. It
changes only groups that wait for an unreachable node, and needs no controller leader.
Starting the missing nodes is always safer.

` + trustDiskRisk + `
The exit status is 1 if a group has lost its majority, which needs "recover apply".`,
		Example: `  churnlog recover trust-disk --dry-run
  churnlog recover trust-disk --yes
  churnlog status --wait-for available
  churnlog node remove host-3 --wait`,
		Args: requireArguments(),
	}
	var request admin.TrustDiskRequest
	command.Flags().BoolVar(&request.IsDryRun, "dry-run", false, "show the groups and nodes, and change nothing")
	isConfirmed := command.Flags().Bool("yes", false, "confirm that no reachable disk was restored, and that no earlier snapshot will be")
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !request.IsDryRun && !*isConfirmed {
			command.PrintErr(trustDiskRisk)
			return newUsageError("trusting an old disk loses records; review --dry-run, and add --yes to confirm")
		}
		result, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.TrustDiskResult, error) {
			return client.TrustDisks(ctx, request)
		})
		if err != nil {
			return err
		}
		if lostCount := countLostGroups(result); lostCount > 0 {
			err = fmt.Errorf("no majority of voters is left in %s: start the missing nodes, or run `churnlog recover plan`",
				english.Plural(lostCount, "group", ""))
		}
		return cmp.Or(options.printResult(command, result, formatTrustResult(result)), err)
	}
	return command
}

func countLostGroups(result admin.TrustDiskResult) (lostCount int) {
	for _, group := range result.Groups {
		if len(group.TrustedNodes) == 0 {
			lostCount++
		}
	}
	return lostCount
}

func formatTrustResult(result admin.TrustDiskResult) string {
	if len(result.Groups) == 0 {
		return "no reachable replica waits for an unreachable node; nothing was changed\n"
	}
	rows := [][]any{{"TOPIC", "PARTITION", "MISSING NODES", "TRUSTED NODES"}}
	for _, group := range result.Groups {
		rows = append(rows, []any{group.Topic, group.Partition, joinNodeNames(group.MissingNodes, group.SilentPeers...), joinNodeNames(group.TrustedNodes)})
	}
	trustedCount := len(result.Groups) - countLostGroups(result)
	groups := english.Plural(trustedCount, "group", "")
	var summary string
	switch {
	case trustedCount == 0:
		summary = "Nothing was changed.\n"
	case result.IsDryRun:
		summary = trustDiskRisk + fmt.Sprintf("With --yes instead of --dry-run, %s would proceed. Nothing was changed.\n", groups)
	default:
		summary = trustDiskRisk + fmt.Sprintf("%s can elect a leader now. Retire each missing node with `churnlog node remove NAME`.\n", groups)
	}
	return formatTable(rows) + "\n" + summary
}

func joinNodeNames(nodes []admin.NodeSelector, otherNames ...string) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = fmt.Sprintf("%s (ID %d)", node.Name, node.NodeID)
	}
	return cmp.Or(strings.Join(slices.Concat(names, otherNames), ", "), "none")
}
