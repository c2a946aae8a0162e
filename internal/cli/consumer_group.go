package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

func newConsumerGroupCommand() *cobra.Command {
	return newParentCommand("consumer-group", "Inspect and delete consumer groups",
		newConsumerGroupListCommand(), newConsumerGroupDescribeCommand(), newConsumerGroupDeleteCommand())
}

func newConsumerGroupListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the consumer groups",
		Example: "  churnlog consumer-group list\n  churnlog consumer-group list --json",
		Args:    requireArguments(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		list, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.ConsumerGroupList, error) {
			return client.ListConsumerGroups(ctx)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, list, formatConsumerGroups(list.ConsumerGroups...))
	}
	return command
}

func newConsumerGroupDescribeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "describe NAME",
		Short: "Show the members of a consumer group, and its offset and lag in each partition",
		Long: `Show the members of a consumer group, and its offset and lag in each partition.

The lag is the number of retained records from the committed offset on. Without a
committed offset, all retained records count.`,
		Example:     "  churnlog consumer-group describe billing\n  churnlog consumer-group describe billing --json | jq .lag",
		Args:        requireArguments("NAME"),
		Annotations: map[string]string{textArgumentsAnnotation: ""},
	}
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listConsumerGroupNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		group, err := callConsumerGroup(command, options, arguments[0], (*admin.Client).DescribeConsumerGroup)
		if err != nil {
			return err
		}
		return options.printResult(command, group, fmt.Sprintf("%s\n%s\n%s\ntotal lag: %s\n",
			formatConsumerGroups(group.ConsumerGroupSummary), formatConsumers(group.Members), formatLags(group.Partitions), formatTotalLag(group)))
	}
	return command
}

func newConsumerGroupDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a consumer group that has no members, and its committed offsets",
		Long: `Delete a consumer group that has no members, and its committed offsets.

The command prints the offsets that it deletes. Records are not affected.`,
		Example:     "  churnlog consumer-group delete billing",
		Args:        requireArguments("NAME"),
		Annotations: map[string]string{textArgumentsAnnotation: ""},
	}
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listConsumerGroupNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		group, err := callConsumerGroup(command, options, arguments[0], (*admin.Client).DeleteConsumerGroup)
		if err != nil {
			return err
		}
		return options.printResult(command, group, fmt.Sprintf("%s\ndeleted consumer group %q\n", formatLags(group.Partitions), group.Name))
	}
	return command
}

// callConsumerGroup validates name and calls method for that group. A name may contain
// any bytes, so surrounding white space is ignored only if no group has the exact name.
func callConsumerGroup(
	command *cobra.Command, options *clientOptions, name string,
	method func(*admin.Client, context.Context, string) (admin.ConsumerGroup, error),
) (admin.ConsumerGroup, error) {
	if err := coordinator.ValidateGroupName(name); err != nil {
		return admin.ConsumerGroup{}, usageError{err}
	}
	return callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.ConsumerGroup, error) {
		group, err := method(client, ctx, name)
		if trimmed := trimInput(name); errors.Is(err, coordinator.ErrGroupNotFound) && trimmed != name && trimmed != "" {
			return method(client, ctx, trimmed)
		}
		return group, err
	})
}

func formatConsumerGroups(groups ...admin.ConsumerGroupSummary) string {
	rows := [][]any{{"NAME", "STATE", "GENERATION", "MEMBERS", "TYPE", "PROTOCOL", "GROUP_PROTOCOL"}}
	for _, group := range groups {
		rows = append(rows, []any{group.Name, group.State, group.Generation, group.MemberCount, group.ProtocolType, group.Protocol, group.Type})
	}
	return formatTable(rows)
}

func formatConsumers(members []admin.ConsumerGroupMember) string {
	rows := [][]any{{"MEMBER", "INSTANCE", "CLIENT", "HOST", "PARTITIONS"}}
	for _, member := range members {
		rows = append(rows, []any{member.MemberID, member.InstanceID, member.ClientID, member.ClientHost, member.PartitionCount})
	}
	return formatTable(rows)
}

func formatOptional(value *int64) any {
	if value == nil {
		return ""
	}
	return *value
}

func formatLags(partitions []admin.ConsumerGroupPartition) string {
	rows := [][]any{{"TOPIC", "PARTITION", "COMMITTED", "END", "LAG", "MEMBER"}}
	for _, p := range partitions {
		rows = append(rows, []any{p.Topic, p.Partition, formatOptional(p.CommittedOffset), formatOptional(p.HighWatermark), formatOptional(p.Lag), p.MemberID})
	}
	return formatTable(rows)
}

func formatTotalLag(group admin.ConsumerGroup) string {
	if slices.ContainsFunc(group.Partitions, func(partition admin.ConsumerGroupPartition) bool { return partition.Lag == nil }) {
		return fmt.Sprint("at least ", group.Lag)
	}
	return fmt.Sprint(group.Lag)
}
