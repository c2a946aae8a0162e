package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
)

func newMoveCommand() *cobra.Command {
	list := &cobra.Command{
		Use:     "list",
		Short:   "List the replica moves, with bytes, rate, time left and what blocks them",
		Example: "  churnlog move list\n  churnlog move list --json",
		Args:    requireArguments(),
	}
	options := addClientFlags(list)
	list.RunE = func(command *cobra.Command, _ []string) error {
		moves, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.MoveList, error) {
			return client.ListMoves(ctx)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, moves, formatMoves(moves))
	}
	return newParentCommand("move", "Follow the moves of replicas between nodes", list)
}

func formatMoves(list admin.MoveList) string {
	if len(list.Moves) == 0 {
		return "no moves\n"
	}
	rows := [][]any{{"TOPIC", "PARTITION", "SOURCE", "TARGET", "REASON", "STATE", "SIZE", "REMAINING", "RATE", "TIME-LEFT", "BLOCKED"}}
	for _, move := range list.Moves {
		rate, timeLeft := formatRateAndTimeLeft(move.CopyProgress)
		rows = append(rows, []any{
			move.Topic, move.Partition, move.Source, move.Target, move.Reason, move.State,
			formatRoundedSize(move.TotalBytes), formatRoundedSize(move.RemainingBytes), rate, timeLeft, move.BlockedReason,
		})
	}
	return fmt.Sprintf("%s\n%s, %s\n", formatTable(rows), english.Plural(len(list.Moves), "move", ""), formatCopyProgress(list.CopyProgress))
}

// formatCopyProgress returns a phrase such as "1.2GiB to copy, 6s left at 200MiB/s".
func formatCopyProgress(progress admin.CopyProgress) string {
	text := formatRoundedSize(progress.RemainingBytes) + " to copy"
	if rate, timeLeft := formatRateAndTimeLeft(progress); rate != "" {
		text += fmt.Sprintf(", %s left at %s", timeLeft, rate)
	}
	return text
}

// formatRateAndTimeLeft returns empty strings while the rate is unknown.
func formatRateAndTimeLeft(progress admin.CopyProgress) (rate, timeLeft string) {
	if progress.RemainingMillis == nil {
		return "", ""
	}
	remainingTime := time.Duration(*progress.RemainingMillis) * time.Millisecond
	return formatRoundedSize(progress.BytesPerSecond) + "/s", remainingTime.Round(time.Second).String()
}

// formatRoundedSize omits the space before the unit, so that scripts can split a row at spaces.
func formatRoundedSize(sizeBytes int64) string {
	return strings.ReplaceAll(humanize.IBytes(uint64(sizeBytes)), " ", "")
}
