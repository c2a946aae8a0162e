package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of the cluster, or wait for a condition",
		Long: `Show the state of the cluster, or wait for a condition. The line "Writes" says whether
every partition accepts appends.

  available  Every group has a leader.
  healthy    Every group also has its full count of live, caught-up voters, no
             partition refuses appends for lack of disk space, and no change is in progress.
  balanced   Placement also plans no move.

A wait lasts up to 1h unless --timeout is set. On timeout it names what blocks the
condition and exits with status 1. Without a wait, the status is 0 in any condition that
the controller has confirmed, and with --allow-stale in any other too.`,
		Example: `  churnlog status
  churnlog status --wait-healthy --timeout 10m
  churnlog status --wait-for balanced --json`,
		Args: requireArguments(),
	}
	var condition admin.Condition
	command.Flags().Var(newConditionValue(&condition), "wait-for", "wait until the cluster is available, healthy or balanced")
	conditions := []string{string(admin.Available), string(admin.Healthy), string(admin.Balanced)}
	cobra.CheckErr(command.RegisterFlagCompletionFunc("wait-for", cobra.FixedCompletions(conditions, cobra.ShellCompDirectiveNoFileComp)))
	waitsForHealth := command.Flags().Bool("wait-healthy", false, "the same as --wait-for healthy")
	options, allowsStale := addClientFlags(command), addAllowStaleFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *waitsForHealth && condition != admin.Balanced {
			condition = admin.Healthy
		}
		options.isWaiting = condition != ""
		cluster, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Cluster, error) {
			if options.isWaiting {
				return client.WaitForCondition(ctx, condition)
			}
			return client.GetCluster(ctx)
		})
		if cluster.ClusterID == "" {
			return err
		}
		if err == nil && cluster.IsEstimate() && !*allowsStale {
			err = admin.ErrNoController
		}
		return cmp.Or(err, options.printResult(command, cluster, formatCluster(cluster)))
	}
	return command
}

func newConditionValue(target *admin.Condition) pflag.Value {
	parse := func(text string) (admin.Condition, error) {
		condition := admin.Condition(strings.ToLower(text))
		if !slices.Contains([]admin.Condition{admin.Available, admin.Healthy, admin.Balanced}, condition) {
			return "", errors.New("expected available, healthy or balanced")
		}
		return condition, nil
	}
	return parsedValue[admin.Condition]{target, "condition", parse, func(condition admin.Condition) string { return string(condition) }}
}

func formatCluster(cluster admin.Cluster) string {
	rows := [][]any{
		{"Cluster:", cluster.ClusterID},
		{"Controller:", cmp.Or(cluster.ControllerLeader, "unreachable; this is the last state that one node knows")},
		{"Writes:", formatWrites(cluster.Writes)},
		{"Available:", formatBoolean(cluster.IsAvailable)},
		{"Healthy:", formatBoolean(cluster.IsHealthy)},
		{"Balanced:", formatBoolean(cluster.IsBalanced)},
		{"Groups:", fmt.Sprintf("%d (%d leaderless, %d under-replicated, %d reconfiguring)",
			cluster.GroupCount, cluster.LeaderlessGroupCount, cluster.UnderReplicatedGroupCount, cluster.ReconfiguringGroupCount)},
	}
	for _, blocker := range cluster.Blockers {
		rows = append(rows, []any{"Blocker:", blocker})
	}
	for _, warning := range cluster.Warnings {
		rows = append(rows, []any{"Warning:", warning})
	}
	return formatTable(rows) + "\n" + formatNodes(cluster.Nodes)
}

func formatWrites(writes admin.Writes) string {
	if writes.IsWorking {
		return "working: " + writes.Summary
	}
	return "FAILING: " + writes.Summary
}
