package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func newTopicTrimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trim NAME --partition N --before-offset OFFSET --yes",
		Short: "Delete the records of a partition before an offset",
		Long: `Delete the records of a partition before an offset.

The remaining records keep their offsets. The offset may be the end offset, which empties
the partition. Disk space is freed in whole segment files.`,
		Example: "  churnlog topic trim events --partition 3 --before-offset 1200 --yes",
		Args:    requireArguments("NAME"),
	}
	flags := command.Flags()
	partition := flags.Int32("partition", 0, "partition to trim (required)")
	beforeOffset := flags.Int64("before-offset", 0, "offset of the first record to keep (required)")
	addFlagAliases(flags, "before-offset", "before", "offset")
	isConfirmed := flags.Bool("yes", false, "confirm the deletion, which cannot be undone (required)")
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listTopicNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch err := metadata.ValidateTopicName(arguments[0]); {
		case err != nil:
			return usageError{err}
		case !flags.Changed("partition") || !flags.Changed("before-offset"):
			return newUsageError("--partition and --before-offset are required")
		case *partition < 0 || *beforeOffset < 0:
			return newUsageError("--partition is %d and --before-offset is %d, and neither may be negative", *partition, *beforeOffset)
		case !*isConfirmed:
			return newUsageError("the trim destroys the records of partition %d before offset %d; add --yes to confirm", *partition, *beforeOffset)
		}
		result, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.TrimResult, error) {
			return client.TrimTopic(ctx, arguments[0], *partition, *beforeOffset)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, result,
			fmt.Sprintf("partition %d of topic %q starts at offset %d\n", result.Partition, result.Topic, result.LogStartOffset))
	}
	return command
}
