package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the cluster on a running, empty node",
		Long: `Create the cluster on a running, empty node.

Run it once in the life of a cluster. The other nodes then join through their --join
addresses. It is refused if the node or one of its --join nodes already has a cluster.`,
		Example: "  churnlog init --admin host-1:9094",
		Args:    requireArguments(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		result, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.InitResult, error) {
			return client.Init(ctx)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, result, fmt.Sprintf("created cluster %s\n", escapeText(result.ClusterID)))
	}
	return command
}
