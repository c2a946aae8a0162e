package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func newPartitionCommand() *cobra.Command {
	return newParentCommand("partition", "Operate on one partition", newTransferLeaderCommand())
}

func newTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer-leader TOPIC PARTITION [NODE]",
		Short: "Move the leadership of a partition to another voter",
		Long: `Move the leadership of a partition to another voter, and wait until that one leads.

Without NODE, it is the voter that leads the fewest groups. The leader is then pinned:
rebalancing keeps it until --unpin, or until a drain, repair, move or maintenance takes
the leadership off its node.`,
		Example: `  churnlog partition transfer-leader events 3 host-2
  churnlog partition transfer-leader events --partition 3 --to host-2
  churnlog partition transfer-leader events/3 --unpin`,
	}
	flags := command.Flags()
	flags.String("topic", "", "instead of the argument TOPIC")
	flags.Int32("partition", 0, "instead of the argument PARTITION")
	flags.String("to", "", "instead of the argument NODE")
	addFlagAliases(flags, "to", "node")
	nodeID := flags.Uint64("node-id", 0, "accept only the incarnation with this `ID` as the leader; NODE is then optional")
	isUnpinned := flags.Bool("unpin", false, "let rebalancing move the leader again, and end a manual assignment")
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listTopicNames, nil, listNodeNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		topicName, request, err := parseLeaderTransfer(command, arguments, identity.NodeID(*nodeID))
		if err != nil {
			return err
		}
		request.IsUnpinned = *isUnpinned
		result, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.TransferLeaderResult, error) {
			return client.TransferLeader(ctx, topicName, request)
		})
		if err != nil {
			return err
		}
		text := fmt.Sprintf("node %q leads %s/%d\n", result.Leader, result.Topic, result.Partition)
		if !result.IsPinned {
			text = fmt.Sprintf("the leader of %s/%d is not pinned\n", result.Topic, result.Partition)
		}
		return options.printResult(command, result, text)
	}
	return command
}

func parseLeaderTransfer(command *cobra.Command, arguments []string, nodeID identity.NodeID) (topicName string, request admin.TransferLeaderRequest, err error) {
	arguments = mergeLeaderTransferFlags(command, arguments)
	if err := requireArguments("TOPIC", "PARTITION")(command, arguments[:min(len(arguments), 2)]); err != nil {
		return "", request, err
	}
	if !metadata.IsLegalTopicName(arguments[0]) {
		return "", request, usageError{metadata.ValidateTopicName(arguments[0])}
	}
	partition, err := strconv.ParseUint(arguments[1], 10, 31)
	if err != nil {
		return "", request, newUsageError("PARTITION is %q and must be a number from 0", arguments[1])
	}
	request.Partition = new(int32(partition))
	if len(arguments) > 2 || command.Flags().Changed("node-id") {
		request.NodeSelector, err = parseNodeSelector(command, arguments[2:], nodeID)
	}
	return arguments[0], request, err
}

// mergeLeaderTransferFlags rewrites the flags, and TOPIC/PARTITION as `status` prints it, to separate arguments.
func mergeLeaderTransferFlags(command *cobra.Command, arguments []string) []string {
	if len(arguments) > 0 {
		arguments = append(strings.SplitN(arguments[0], "/", 2), arguments[1:]...)
	}
	for index, name := range []string{"topic", "partition", "to"} {
		if flag := command.Flag(name); flag.Changed && index <= len(arguments) {
			arguments = slices.Insert(arguments, index, flag.Value.String())
		}
	}
	return arguments
}
