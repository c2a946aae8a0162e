package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
)

const settingsHelp = `

  rebalancing           on or off. While it is off, only drains, removals, repairs and
                        changes of a replica count move anything, and new nodes stay empty.
  transfer-rate         Bytes per second that each node may copy, or unlimited.
  transfer-concurrency  Replicas that each node copies at a time.
  disk-limit            Disk usage in percent at which appends are refused.
  refill-delay          How long a node that has joined waits for the replicas of the next
                        drain. That saves copies while nodes are rebuilt one after another.
  auto-create-topics    on or off. While it is on, a Kafka client that may create a topic
                        does so by using its name.
  default-partitions, default-replicas, default-retention-time
                        What a new topic gets unless its creation chooses. Existing topics
                        keep their settings.`

func newConfigCommand() *cobra.Command {
	return newParentCommand("config", "Show and change the settings of the cluster", newConfigGetCommand(), newConfigSetCommand())
}

func newConfigGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "get [NAME]",
		Short:     "Print all settings, or the value of one",
		Long:      "Print all settings, or the value of one." + settingsHelp,
		Example:   "  churnlog config get\n  churnlog config get transfer-rate",
		Args:      cobra.MaximumNArgs(1),
		ValidArgs: listSettingNames(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		format := formatSettings
		if len(arguments) > 0 {
			selected, err := findSetting(arguments[0])
			if err != nil {
				return err
			}
			format = selected.format
		}
		settings, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Settings, error) {
			return client.GetSettings(ctx)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, settings, format(settings)+"\n")
	}
	return command
}

func newConfigSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "set NAME VALUE...",
		Short:     "Change settings on all nodes, without a restart",
		Long:      "Change settings on all nodes, without a restart." + settingsHelp,
		Example:   "  churnlog config set rebalancing off\n  churnlog config set transfer-rate=100MB transfer-concurrency=2",
		Args:      cobra.ArbitraryArgs,
		ValidArgs: listSettingNames(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		change, err := parseSettingsChange(arguments)
		if err != nil {
			return err
		}
		settings, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Settings, error) {
			return client.ChangeSettings(ctx, change)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, settings, formatSettings(settings)+"\n")
	}
	return command
}

// parseSettingsChange accepts each assignment as NAME VALUE or as NAME=VALUE.
func parseSettingsChange(arguments []string) (admin.SettingsChange, error) {
	var change admin.SettingsChange
	if len(arguments) == 0 {
		return change, newUsageError("the arguments NAME and VALUE are required")
	}
	for index := 0; index < len(arguments); index++ {
		name, value, hasValue := strings.Cut(arguments[index], "=")
		selected, err := findSetting(name)
		if err != nil {
			return change, err
		}
		if !hasValue {
			if index++; index == len(arguments) {
				return change, newUsageError("the setting %s needs a VALUE", selected.name)
			}
			value = arguments[index]
		}
		if err := selected.parse(strings.ToLower(strings.TrimSpace(value)), &change); err != nil {
			return change, newUsageError("invalid value %q for %s: %w", value, selected.name, err)
		}
	}
	if _, err := change.Convert(); err != nil {
		return change, usageError{err}
	}
	return change, nil
}

// formatSettings returns a table without a final newline.
func formatSettings(settings admin.Settings) string {
	rows := [][]any{{"NAME", "VALUE"}}
	for _, entry := range clusterSettings {
		rows = append(rows, []any{entry.name, entry.format(settings)})
	}
	return strings.TrimSuffix(formatTable(rows), "\n")
}
