package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

// minFaultTolerantReplicaCount is the lowest count that keeps a majority without one replica.
const minFaultTolerantReplicaCount = 3

func newTopicCommand() *cobra.Command {
	return newParentCommand("topic", "Create, inspect, change and delete topics",
		newTopicCreateCommand(), newTopicListCommand(), newTopicDescribeCommand(), newTopicAlterCommand(), newTopicTrimCommand(), newTopicDeleteCommand())
}

func newTopicCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a topic and wait until every partition has a leader",
		Long: `Create a topic and wait until every partition has a leader.

By default a topic has 3 replicas, or one per node until three have joined, keeps
every record, and accepts record batches of up to 1 MiB. ` + "`churnlog config`" + ` changes the defaults.`,
		Example: `  churnlog topic create events --partitions 400 --replicas 5
  churnlog topic create metrics --partitions 12 --retention-time 7d --retention-bytes 10GiB
  churnlog topic create shipments --partitions 12 --cleanup-policy compact --max-compaction-lag 1h`,
		Args: requireArguments("NAME"),
	}
	partitionCount := command.Flags().Int("partitions", 1, "number of partitions, which can later be raised but not lowered; the setting default-partitions replaces the default")
	settingsFlags, options := addTopicSettingsFlags(command.Flags()), addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := settingsFlags.getSettings()
		if err := cmp.Or(metadata.ValidateTopicName(arguments[0]), checkCount("partitions", *partitionCount, metadata.MaxPartitionCount), err); err != nil {
			return usageError{err}
		}
		topic, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Topic, error) {
			request := admin.CreateTopicRequest{Name: arguments[0], PartitionCount: *partitionCount, TopicSettings: settings}
			if !command.Flags().Changed("partitions") {
				// A node without defaults refuses the count 0, which selects the default.
				if defaults, err := client.GetSettings(ctx); errors.Is(err, auth.ErrPermissionDenied) || defaults.DefaultPartitionCount > 0 {
					request.PartitionCount = 0
				} else if err != nil {
					return admin.Topic{}, err
				}
			}
			return client.CreateTopic(ctx, request)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, topic, fmt.Sprintf("created topic %q with %s of %s\n",
			topic.Name, english.Plural(topic.PartitionCount, "partition", ""), english.Plural(topic.ReplicaCount, "replica", "")))
	}
	return command
}

func newTopicListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the topics",
		Example: "  churnlog topic list\n  churnlog topic list --json",
		Args:    requireArguments(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		list, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.TopicList, error) {
			return client.ListTopics(ctx)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, list, formatTopics(list.Topics...))
	}
	return command
}

func newTopicDescribeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "describe NAME",
		Short:   "Show the settings of a topic, and the leader and replicas of each partition",
		Example: "  churnlog topic describe events\n  churnlog topic describe " + metadata.ControllerTopicName,
		Args:    requireArguments("NAME"),
	}
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listTopicNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := metadata.ValidateTopicName(arguments[0]); err != nil && !strings.HasPrefix(arguments[0], "__") {
			return usageError{err}
		}
		topic, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Topic, error) {
			return client.GetTopic(ctx, arguments[0])
		})
		if err != nil {
			return err
		}
		return options.printResult(command, topic, formatTopics(topic)+"\n"+formatPartitions(topic.Partitions))
	}
	return command
}

func newTopicAlterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "alter NAME",
		Short: "Change the settings of a topic",
		Long: `Change the settings of a topic.

A setting without a flag keeps its value. After a change of --replicas the replicas move
in the background, and "churnlog status --wait-healthy" waits for them. Lowering it to
1 or 2 needs --yes, because a partition then depends on every one of its nodes.

--partitions adds empty partitions, and returns when they have leaders. Records do not
move, so most keys then select another partition than the one with their earlier records.`,
		Example: `  churnlog topic alter events --retention-time 30d
  churnlog topic alter events --replicas 5 --retention-bytes 0
  churnlog topic alter events --partitions 24`,
		Args: requireArguments("NAME"),
	}
	partitionCount := command.Flags().Int("partitions", 0, "new number of partitions, which cannot be lowered")
	isConfirmed := command.Flags().Bool("yes", false, "confirm that --replicas is lowered to 1 or 2, which tolerates no node failure")
	settingsFlags, options := addTopicSettingsFlags(command.Flags()), addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listTopicNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := settingsFlags.getSettings()
		request := admin.AlterTopicRequest{TopicSettings: settings}
		if command.Flags().Changed("partitions") {
			request.PartitionCount, err = partitionCount, cmp.Or(err, checkCount("partitions", *partitionCount, metadata.MaxPartitionCount))
		}
		if err := cmp.Or(metadata.ValidateTopicName(arguments[0]), err); err != nil {
			return usageError{err}
		}
		if request == (admin.AlterTopicRequest{}) {
			return newUsageError("one of --partitions, --replicas, --retention-time and the other flags of a setting is required")
		}
		topic, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Topic, error) {
			if request.ReplicaCount != nil && !*isConfirmed {
				if err := checkFaultTolerance(ctx, client, arguments[0], *request.ReplicaCount); err != nil {
					return admin.Topic{}, err
				}
			}
			return client.AlterTopic(ctx, arguments[0], request)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, topic, formatTopics(topic))
	}
	return command
}

// checkFaultTolerance refuses to lower the replica count of a topic below minFaultTolerantReplicaCount.
func checkFaultTolerance(ctx context.Context, client *admin.Client, name string, replicaCount int) error {
	topic, err := client.GetTopic(ctx, name)
	if err != nil || replicaCount >= min(topic.ReplicaCount, minFaultTolerantReplicaCount) {
		return err
	}
	return newUsageError("lowering --replicas of topic %q from %d to %d removes its redundancy: a partition is then unavailable, "+
		"or lost, after the failure of one node; add --yes to confirm", name, topic.ReplicaCount, replicaCount)
}

func newTopicDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete NAME --yes",
		Short:   "Delete a topic with all its records, and wait until its name is free",
		Example: "  churnlog topic delete events --yes",
		Args:    requireArguments("NAME"),
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion, which cannot be undone (required)")
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listTopicNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := metadata.ValidateTopicName(arguments[0]); err != nil {
			return usageError{err}
		}
		if !*isConfirmed {
			return newUsageError("deleting topic %q destroys all its records; add --yes to confirm", arguments[0])
		}
		topic, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Topic, error) {
			return client.DeleteTopic(ctx, arguments[0])
		})
		if err != nil {
			return err
		}
		return options.printResult(command, topic, fmt.Sprintf("deleted topic %q\n", topic.Name))
	}
	return command
}

// topicSettingsFlags holds the flags that `topic create` and `topic alter` share.
type topicSettingsFlags struct {
	flags   *pflag.FlagSet
	values  metadata.TopicSettings
	remote  remoteTopicFlags
	cleanup cleanupFlags
}

func addTopicSettingsFlags(flags *pflag.FlagSet) *topicSettingsFlags {
	f := &topicSettingsFlags{flags: flags}
	flags.IntVar(&f.values.ReplicaCount, "replicas", 0, "number of replicas of each partition")
	flags.Var(newDurationValue(&f.values.RetentionTime), "retention-time", "how long a record is kept after its append; 0 is unlimited")
	flags.Var(newSizeValue(&f.values.RetentionBytes), "retention-bytes", "size that each partition keeps; 0 is unlimited")
	flags.Var(newSizeValue(&f.values.MaxBatchBytes), "max-batch-bytes", "size of the largest record batch that the topic accepts")
	flags.StringVar(&f.values.LeaderZone, "leader-zone", "", "zone whose replicas should lead the partitions; empty for any")
	f.remote.addFlags(flags)
	f.cleanup.addFlags(flags)
	return f
}

// getSettings returns the settings whose flags are set.
func (f *topicSettingsFlags) getSettings() (settings admin.TopicSettings, err error) {
	if f.flags.Changed("replicas") {
		settings.ReplicaCount = &f.values.ReplicaCount
		err = checkCount("replicas", f.values.ReplicaCount, metadata.MaxReplicaCount)
	}
	if f.flags.Changed("retention-time") {
		settings.RetentionMillis = new(f.values.RetentionTime.Milliseconds())
		if f.values.RetentionTime%time.Millisecond != 0 {
			err = fmt.Errorf("--retention-time is %s and must be a multiple of 1ms", f.values.RetentionTime)
		}
	}
	if f.flags.Changed("retention-bytes") {
		settings.RetentionBytes = &f.values.RetentionBytes
	}
	if f.flags.Changed("max-batch-bytes") {
		settings.MaxBatchBytes = &f.values.MaxBatchBytes
		err = cmp.Or(err, checkCount("max-batch-bytes", f.values.MaxBatchBytes, metadata.MaxBatchBytesLimit))
	}
	settings.LeaderZone = getIfChanged(f.flags, "leader-zone", &f.values.LeaderZone)
	remote, remoteErr := f.remote.getSettings(f.flags)
	cleanup, cleanupErr := f.cleanup.getSettings(f.flags)
	settings.RemoteTopicSettings, settings.CleanupSettings = remote, cleanup
	return settings, cmp.Or(err, remoteErr, cleanupErr)
}

func checkCount(flagName string, count, maxCount int) error {
	if count < 1 || count > maxCount {
		return fmt.Errorf("--%s is %d and must be from 1 to %d", flagName, count, maxCount)
	}
	return nil
}

func formatTopics(topics ...admin.Topic) string {
	rows := [][]any{{"NAME", "STATE", "PARTITIONS", "REPLICAS", "RETENTION-TIME", "RETENTION-BYTES", "MAX-BATCH-BYTES"}}
	for _, topic := range topics {
		rows = append(rows, []any{
			topic.Name, topic.State, topic.PartitionCount, topic.ReplicaCount,
			formatRetention(time.Duration(topic.RetentionMillis)*time.Millisecond, formatDuration),
			formatRetention(topic.RetentionBytes, formatSize),
			formatSize(topic.MaxBatchBytes),
		})
	}
	return formatTable(rows) + formatCompactedTopics(topics) + formatRemoteTopics(topics) + formatLeaderZones(topics)
}

// formatLeaderZones returns a further table for those of topics that have a leader zone, or "".
func formatLeaderZones(topics []admin.Topic) string {
	rows := [][]any{{"TOPIC", "LEADER-ZONE"}}
	for _, topic := range topics {
		if topic.LeaderZone != "" {
			rows = append(rows, []any{topic.Name, topic.LeaderZone})
		}
	}
	if len(rows) == 1 {
		return ""
	}
	return "\n" + formatTable(rows)
}

func formatRetention[T ~int64](limit T, format func(T) string) string {
	if limit == 0 {
		return "unlimited"
	}
	return format(limit)
}

func formatPartitions(partitions []admin.Partition) string {
	rows := [][]any{{"PARTITION", "LEADER", "TERM", "VOTERS", "ADDING"}}
	hasAssignment := slices.ContainsFunc(partitions, func(partition admin.Partition) bool { return len(partition.AssignedNodes) > 0 })
	if hasAssignment {
		rows[0] = append(rows[0], "ASSIGNED")
	}
	for _, partition := range partitions {
		var voterNames, addedNames []string
		for _, member := range partition.Members {
			if member.IsVoter {
				voterNames = append(voterNames, member.Name)
			} else {
				addedNames = append(addedNames, member.Name)
			}
		}
		row := []any{partition.Partition, partition.Leader, partition.Term, strings.Join(voterNames, ","), strings.Join(addedNames, ",")}
		if hasAssignment {
			row = append(row, strings.Join(partition.AssignedNodes, ","))
		}
		rows = append(rows, row)
	}
	return formatTable(rows)
}
