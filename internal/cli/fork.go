package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/platform/osfs"
)

type forkResult struct {
	Name              string          `json:"name"`
	NodeID            identity.NodeID `json:"node_id"`
	ClusterID         string          `json:"cluster_id"`
	PreviousClusterID string          `json:"previous_cluster_id"`
}

func newForkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fork LABEL --data-dir DIR --yes",
		Short: "Turn a copy of a data directory into a node of a separate cluster",
		Long: `Turn a copy of a data directory into a node of a separate cluster.

Run it on each copy before its start, as the user who owns the directory. It needs no
network. Copies with the same LABEL form one cluster, so use a new LABEL for each restore.
That cluster has the records, users and settings of the original, but another cluster ID
and none of its addresses. It starts once all its nodes have found each other through --join.

The directory can never return to the original cluster. Repeating the command changes nothing.`,
		Example: `  churnlog fork drill-2027-03-01 --data-dir /var/lib/churnlog --yes`,
		Args:    requireArguments("LABEL"),
	}
	dataDirectory := command.Flags().String("data-dir", "", "`directory` of a copy that no process uses (required)")
	isConfirmed := command.Flags().Bool("yes", false, "confirm the fork, which cannot be undone (required)")
	var options clientOptions
	command.Flags().BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		label := strings.ToLower(arguments[0])
		switch {
		case label == "":
			return newUsageError("the argument LABEL is empty")
		case *dataDirectory == "":
			return newUsageError("--data-dir is required")
		case !*isConfirmed:
			return newUsageError("forking %q removes it from its cluster for good; check that it is a copy, and add --yes to confirm", *dataDirectory)
		}
		previous, forked, err := storage.Fork(osfs.FS, *dataDirectory, label)
		if err != nil {
			return err
		}
		result := forkResult{Name: forked.Name, NodeID: forked.NodeID, ClusterID: forked.ClusterID.String(), PreviousClusterID: previous.ClusterID.String()}
		return options.printResult(command, result, formatForkResult(result))
	}
	return command
}

func formatForkResult(result forkResult) string {
	node := fmt.Sprintf("%s (ID %d)", escapeText(result.Name), result.NodeID)
	if result.ClusterID == result.PreviousClusterID {
		return fmt.Sprintf("%s was already forked with this label, into cluster %s; nothing was changed\n", node, result.ClusterID)
	}
	return fmt.Sprintf("forked %s from cluster %s into cluster %s\n", node, result.PreviousClusterID, result.ClusterID)
}
