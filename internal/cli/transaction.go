package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/transaction/registry"
)

func newTransactionCommand() *cobra.Command {
	return newParentCommand("transaction", "Inspect transactions", newTransactionListCommand(), newTransactionDescribeCommand())
}

func newTransactionListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the open transactions",
		Example: "  churnlog transaction list\n  churnlog transaction list --all --json",
		Args:    requireArguments(),
	}
	options := addClientFlags(command)
	includesIdle := command.Flags().Bool("all", false, "include the transactional IDs without an open transaction")
	command.RunE = func(command *cobra.Command, _ []string) error {
		list, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.TransactionList, error) {
			return client.ListTransactions(ctx, *includesIdle)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, list, formatTransactions(list.Transactions...))
	}
	return command
}

func newTransactionDescribeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "describe ID",
		Short: "Show a transactional ID, and the partitions of its open transaction",
		Long: `Show a transactional ID, and the partitions of its open transaction.

Consumers with read_committed stop at the last stable offset. The transaction holds
them back in each partition where that is not below its first offset.`,
		Example:     "  churnlog transaction describe billing-1",
		Args:        requireArguments("ID"),
		Annotations: map[string]string{textArgumentsAnnotation: ""},
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id := arguments[0]
		if err := registry.ValidateID(id); err != nil {
			return usageError{err}
		}
		described, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Transaction, error) {
			described, err := client.DescribeTransaction(ctx, id)
			if trimmed := trimInput(id); errors.Is(err, transaction.ErrNotFound) && trimmed != id && trimmed != "" {
				return client.DescribeTransaction(ctx, trimmed)
			}
			return described, err
		})
		if err != nil {
			return err
		}
		return options.printResult(command, described, formatTransactions(described.TransactionSummary)+"\n"+formatParticipants(described.Partitions))
	}
	return command
}

func formatTransactions(summaries ...admin.TransactionSummary) string {
	rows := [][]any{{"ID", "STATE", "AGE", "TIMEOUT", "PRODUCER", "EPOCH"}}
	for _, summary := range summaries {
		age := ""
		if summary.AgeMillis != nil {
			age = (time.Duration(*summary.AgeMillis) * time.Millisecond).String()
		}
		rows = append(rows, []any{summary.ID, summary.State, age, (time.Duration(summary.TimeoutMillis) * time.Millisecond).String(), summary.ProducerID, summary.ProducerEpoch})
	}
	return formatTable(rows)
}

func formatParticipants(partitions []admin.TransactionPartition) string {
	rows := [][]any{{"TOPIC", "PARTITION", "FIRST OFFSET", "LAST STABLE OFFSET", "END OFFSET"}}
	for _, p := range partitions {
		rows = append(rows, []any{p.Topic, p.Partition, formatOptional(p.FirstOffset), formatOptional(p.LastStableOffset), formatOptional(p.HighWatermark)})
	}
	return formatTable(rows)
}
