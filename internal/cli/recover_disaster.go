package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
)

func newRecoverPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan",
		Short: "Show how groups that have lost their majority would recover, and what may be lost",
		Long: `Show how groups that have lost their majority would recover, and what may be lost.

The command asks every node, needs no controller leader and changes nothing. --admin must
name a node that has kept its data. A node that is unreachable counts as lost, so first
start every node that still has its disk.`,
		Example: `  churnlog recover plan
  churnlog recover plan --json`,
		Args: requireArguments(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		plan, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.RecoveryPlan, error) {
			return client.PlanRecovery(ctx)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, plan, formatRecoveryPlan(plan,
			"Nothing was changed. Starting the lost nodes on their disks would lose nothing. If they are gone\n"+
				"for good, and not just cut off, run `churnlog recover apply --accept-data-loss`.\n"))
	}
	return command
}

func newRecoverApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply --accept-data-loss",
		Short: "Restart the groups that have lost their majority for good",
		Long: `Restart the groups that have lost their majority for good, the controller included.

Each such group continues from its best surviving replica, or empty if it has none.
Acknowledged records and metadata that only the lost nodes have are lost, and their offsets
are reused. The lost nodes can never return, except with an empty data directory. Groups
that have a quorum lose nothing. This cannot be undone: run "churnlog recover plan" first.

Never run it because of a network partition. The nodes on the other side would be declared
lost, with everything that they have acknowledged since. If a lost node does not even refuse
connections, or has no known address, the command therefore needs --lost-nodes-are-off.

The command returns when every group has a leader. Repeat it after an interruption. The
cluster then rebuilds its replicas by itself.`,
		Example: `  churnlog recover plan
  churnlog recover apply --accept-data-loss
  churnlog status --wait-healthy`,
		Args: requireArguments(),
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "consent to the loss that the plan describes")
	areLostNodesOff := command.Flags().Bool("lost-nodes-are-off", false, "confirm that the lost nodes are powered off or destroyed, and not just cut off")
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*acceptsDataLoss {
			return newUsageError("a recovery can lose acknowledged records; review `churnlog recover plan`, then add --accept-data-loss")
		}
		plan, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.RecoveryPlan, error) {
			plan, err := client.PlanRecovery(ctx)
			if err != nil {
				return plan, err
			}
			return plan, client.ApplyConfirmedRecovery(ctx, plan, *areLostNodesOff)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, plan, formatRecoveryPlan(plan,
			"Every group has a leader again. Start a node with an empty data directory in place of each lost\n"+
				"one, and run `churnlog status --wait-healthy`.\n"))
	}
	return command
}

// formatRecoveryPlan ends with nextStep unless plan is empty.
func formatRecoveryPlan(plan admin.RecoveryPlan, nextStep string) string {
	if plan.IsEmpty() {
		return "every group has a quorum; there is nothing to recover\n"
	}
	rows, emptyCount := [][]any{{"TOPIC", "PARTITION", "LOST MEMBERS", "BEST SURVIVOR", "MAY BE LOST"}}, 0
	for _, group := range plan.Groups {
		rows = append(rows, []any{group.Topic, group.Partition, joinNames(group.LostNodes), describeBestSurvivor(group), group.PossibleLoss})
		if group.Action == recovery.ActionRestartEmpty {
			emptyCount++
		}
	}
	groups := english.Plural(len(plan.Groups), "group", "")
	if emptyCount > 0 {
		groups += fmt.Sprintf(", %d with NO SURVIVOR and the loss of all data", emptyCount)
	}
	summary := [][]any{
		{"Without a quorum:", groups},
		{"Surviving nodes:", joinNodeNames(plan.SurvivingNodes)},
		{"Lost nodes:", joinNodeNames(plan.LostNodes)},
	}
	if len(plan.SilentNodes) > 0 {
		summary = append(summary, []any{"May still run:", joinNodeNames(plan.SilentNodes) + "; this needs --lost-nodes-are-off"})
	}
	return formatTable(rows) + "\n" + formatTable(summary) + "\n" + nextStep
}

func describeBestSurvivor(group admin.GroupRecovery) string {
	switch {
	case group.Action == recovery.ActionRestartFromView:
		return "newest view"
	case len(group.Survivors) == 0:
		return "none"
	default:
		return group.Survivors[0].Name
	}
}

func joinNames(nodes []admin.NodeSelector) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return strings.Join(names, ",")
}
