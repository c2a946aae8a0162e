package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
)

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest topics, partitions, users and nodes, and what makes appends slow",
		Long: `Show the busiest topics, partitions, users and nodes, and what makes appends slow.

The period is widened to steps of 10s, or of 2m once it is older than that. It ends up to 20s ago,
and the cluster keeps 30m. The last table has the mean milliseconds that appends spent in each
stage: the typical ones, the slowest 1%, and each node's part of those. WAITING is the mean
number of a throttled user's connections that waited.`,
		Example: "  churnlog top\n  churnlog top --last 5m --limit 3\n  churnlog top --last 20s --until 2027-01-08T06:30:00Z --json",
		Args:    requireArguments(),
	}
	duration := admin.DefaultTopDuration
	var endTime time.Time
	command.Flags().Var(newDurationValue(&duration), "last", "length of the period")
	command.Flags().Var(newTimeValue(&endTime), "until", "end of the period (default: now)")
	rowCount := command.Flags().Int("limit", 5, "rows in each table")
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkCount("limit", *rowCount, telemetry.MaxRowCount); err != nil {
			return usageError{err}
		}
		if duration < time.Millisecond || duration > telemetry.Retention {
			return newUsageError("--last is %s, expected 1ms to %s", formatDuration(duration), formatDuration(telemetry.Retention))
		}
		top, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (telemetry.Top, error) {
			return client.GetTop(ctx, duration, endTime)
		})
		if err != nil {
			return err
		}
		for _, rows := range []*[]telemetry.Traffic{&top.Topics, &top.Partitions, &top.Users, &top.Nodes} {
			*rows = (*rows)[:min(len(*rows), *rowCount)]
		}
		top.SlowNodes, top.Throttled = top.SlowNodes[:min(len(top.SlowNodes), *rowCount)], top.Throttled[:min(len(top.Throttled), *rowCount)]
		return options.printResult(command, top, formatTop(&top))
	}
	return command
}

func formatTop(top *telemetry.Top) string {
	period := fmt.Sprintf("%s until %s", formatDuration(time.Duration(top.EndUnixMillis-top.StartUnixMillis)*time.Millisecond),
		formatTime(time.UnixMilli(top.EndUnixMillis)))
	if len(top.Nodes) == 0 {
		return "No node has reported records in the " + period + ".\n"
	}
	sections := []string{fmt.Sprintf("%s: %s appended, %s fetched, %s Produce requests\n", period,
		formatByteRate(top.Total.AppendedBytesPerSecond), formatByteRate(top.Total.FetchedBytesPerSecond), humanize.Comma(int64(top.AppendCount)))}
	sections = append(sections, formatTraffic("TOPIC", top.Topics, top.Total), formatTraffic("PARTITION", top.Partitions, top.Total),
		formatTraffic("USER", top.Users, top.Total), formatTraffic("NODE", top.Nodes, top.Total))
	if len(top.Throttled) > 0 {
		sections = append(sections, formatThrottled(top.Throttled))
	}
	if top.AppendCount > 0 {
		sections = append(sections, formatAppendStages(top))
	}
	return strings.Join(sections, "\n")
}

func formatByteRate(bytesPerSecond float64) string {
	return strings.ReplaceAll(humanize.IBytes(uint64(bytesPerSecond)), " ", "") + "/s"
}

func formatShare(fraction float64) string { return fmt.Sprintf("%.0f%%", 100*fraction) }

func formatTraffic(title string, traffic []telemetry.Traffic, total telemetry.Traffic) string {
	rows := [][]any{{title, "APPENDED", "FETCHED", "SHARE"}}
	for _, row := range traffic {
		name := cmp.Or(row.Name, "(anonymous)")
		if row.Partition != nil {
			name = fmt.Sprintf("%s/%d", row.Name, *row.Partition)
		}
		share := (row.AppendedBytesPerSecond + row.FetchedBytesPerSecond) / max(total.AppendedBytesPerSecond+total.FetchedBytesPerSecond, 1e-9)
		rows = append(rows, []any{name, formatByteRate(row.AppendedBytesPerSecond), formatByteRate(row.FetchedBytesPerSecond), formatShare(share)})
	}
	return formatTable(rows)
}

func formatThrottled(throttled []telemetry.Throttled) string {
	rows := [][]any{{"THROTTLED", "CAUSE", "CLIENT_ID", "TOPIC", "WAITING"}}
	for _, row := range throttled {
		rows = append(rows, []any{cmp.Or(row.User, "(anonymous)"), row.Cause, row.ClientID, row.Topic, fmt.Sprintf("%.2f", row.WaitingConnections)})
	}
	return formatTable(rows)
}

func formatAppendStages(top *telemetry.Top) string {
	header := []any{"APPENDS", "SHARE", "LATENCY_MS", "LONGEST"}
	for _, selected := range stage.Produce.ListStages() {
		header = append(header, strings.ToUpper(selected.String()))
	}
	rows := [][]any{header}
	addRow := func(name, share string, stages telemetry.Stages) {
		row := []any{name, share, fmt.Sprintf("%.2f", 1e3*stages.LatencySeconds), stages.LongestStage}
		for _, selected := range stage.Produce.ListStages() {
			row = append(row, fmt.Sprintf("%.2f", 1e3*cmp.Or(stages.Seconds, new(stage.Seconds))[selected]))
		}
		rows = append(rows, row)
	}
	addRow("(typical)", "", top.TypicalAppend)
	addRow("(slowest-1%)", "100%", top.SlowAppend)
	for _, node := range top.SlowNodes {
		addRow(node.Name, formatShare(node.Share), node.Stages)
	}
	return formatTable(rows)
}
