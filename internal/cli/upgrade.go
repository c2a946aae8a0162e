package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/version"
)

func newUpgradeCommand() *cobra.Command {
	status := &cobra.Command{
		Use:     "status",
		Short:   "Show the cluster version and the release of each node",
		Example: "  churnlog upgrade status",
	}
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Activate the formats of a new release, once all nodes run it",
		Long: `Activate the formats of a new release, once all nodes run it.

Until then, upgraded nodes write only the earlier formats, and can go back to the earlier
release. Afterwards they cannot. The command is refused while a node is down or runs the
earlier release, and changes nothing if the release has no new format.`,
		Example: "  churnlog upgrade finalize",
	}
	bindUpgradeCall(status, func(ctx context.Context, client *admin.Client) (admin.Upgrade, error) { return client.GetUpgrade(ctx) })
	bindUpgradeCall(finalize, finalizeThisRelease)
	return newParentCommand("upgrade", "Follow and finish a rolling upgrade", status, finalize)
}

// finalizeThisRelease refuses to finalize an earlier release, whose nodes know of no later cluster version.
func finalizeThisRelease(ctx context.Context, client *admin.Client) (admin.Upgrade, error) {
	upgrade, err := client.GetUpgrade(ctx)
	if err == nil && upgrade.HighestVersion >= version.Supported.Max {
		upgrade, err = client.FinalizeUpgrade(ctx)
	}
	if err == nil && upgrade.ClusterVersion < version.Supported.Max {
		err = fmt.Errorf("no node runs this release: it has cluster version %d, and the nodes support at most %d; restart them with the new binary first",
			version.Supported.Max, upgrade.HighestVersion)
	}
	return upgrade, err
}

func bindUpgradeCall(command *cobra.Command, call func(context.Context, *admin.Client) (admin.Upgrade, error)) {
	options := addClientFlags(command)
	command.Args = requireArguments()
	command.RunE = func(command *cobra.Command, _ []string) error {
		upgrade, err := callCluster(command, options, call)
		if err != nil {
			return err
		}
		return options.printResult(command, upgrade, formatUpgrade(upgrade))
	}
}

func formatUpgrade(upgrade admin.Upgrade) string {
	summary := fmt.Sprintf("cluster version %d\n", upgrade.ClusterVersion)
	if upgrade.HighestVersion > upgrade.ClusterVersion {
		summary += fmt.Sprintf("run `churnlog upgrade finalize` once all nodes support version %d\n", upgrade.HighestVersion)
	}
	rows := [][]any{{"NAME", "NODE ID", "RELEASE", "CLUSTER VERSIONS"}}
	for _, node := range upgrade.Nodes {
		if node.Release == "" {
			rows = append(rows, []any{node.Name, node.NodeID, "no answer", "unknown"})
		} else {
			rows = append(rows, []any{node.Name, node.NodeID, node.Release, node.Versions})
		}
	}
	return summary + "\n" + formatTable(rows)
}
