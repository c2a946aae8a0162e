package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/remotegc"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

func newRemoteStorageCommand() *cobra.Command {
	return newParentCommand("remote-storage", "Keep the old segments of topics in an object store",
		newRemoteSetCommand(), newRemoteStatusCommand(), newRemoteVerifyCommand(), newRemoteClearOwnersCommand())
}

func newRemoteSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set [URL]",
		Short: "Set the cluster's object store, or change its settings",
		Long: `Set the cluster's object store, or change its settings.

URL is s3://BUCKET/PREFIX, or file:///PATH for a directory on a volume that all nodes share.
The command succeeds only if every live node can write, read, list and delete there. Nodes get
their credentials from "churnlog serve --remote-credentials-file" or "--remote-cloud-role".

Once a topic uses the store, another URL needs paused uploads and a copy of all objects.`,
		Example: `  churnlog remote-storage set s3://logs/production --region eu-west-1
  churnlog remote-storage set s3://logs --region us-east-1 --endpoint https://minio.internal:9000
  churnlog remote-storage set --default-for-new-topics --deletion-delay 7d`,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 1 {
				return requireArguments("URL")(command, arguments)
			}
			return nil
		},
	}
	var change admin.RemoteStoreChange
	flags, deletionDelay := command.Flags(), metadata.DefaultDeletionDelay
	flags.StringVar(&change.Region, "region", "", "region of the bucket (required for s3://)")
	flags.StringVar(&change.Endpoint, "endpoint", "", "address of an S3 service other than AWS")
	flags.Var(newDurationValue(&deletionDelay), "deletion-delay", "how long an object outlives its last record, which keeps backups complete")
	isDefault := flags.Bool("default-for-new-topics", false, "give new topics remote storage, unless they are compacted or decline it")
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		change.URL, change.IsDefault = strings.Join(arguments, ""), getIfChanged(flags, "default-for-new-topics", isDefault)
		change.DeletionDelayMillis = getIfChanged(flags, "deletion-delay", new(deletionDelay.Milliseconds()))
		if change == (admin.RemoteStoreChange{}) {
			return newUsageError("one of URL, --deletion-delay and --default-for-new-topics is required")
		}
		if err := change.Validate(); err != nil && change.Location != (objectstore.Location{}) {
			return usageError{err}
		}
		store, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.RemoteStore, error) {
			return client.SetRemoteStore(ctx, change)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, store, formatRemoteStore(store))
	}
	return command
}

func newRemoteStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the store, the local and remote bytes, and the problems of each node",
		Long: `Show the store, the local and remote bytes, and the problems of each node.

Each partition counts once, on its leader. DUE is the part of LOCAL that waits for its upload.
INHERITED is the part of REMOTE that a fork reads from the objects of its original cluster.`,
		Example: "  churnlog remote-storage status",
		Args:    requireArguments(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.RemoteStorage, error) {
			return client.GetRemoteStorage(ctx)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, status, formatRemoteStorage(status))
	}
	return command
}

func newRemoteVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify",
		Short:   "Check that the store lists an object of the expected size for every remote segment",
		Example: "  churnlog remote-storage verify",
		Args:    requireArguments(),
	}
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		verification, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.RemoteVerification, error) {
			return client.VerifyRemoteStorage(ctx)
		})
		if err != nil {
			return err
		}
		text := fmt.Sprintf("compared %s with the store\n%s", english.Plural(verification.PartitionCount, "partition", ""), formatLostObjects(verification.LostObjects))
		if err := options.printResult(command, verification, text); err != nil || len(verification.LostObjects) == 0 {
			return err
		}
		return fmt.Errorf("the store lacks objects of %s", english.Plural(len(verification.LostObjects), "partition", ""))
	}
	return command
}

func newRemoteClearOwnersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clear-owners --yes",
		Short: "Resume the deletion of objects after a copy or a restore of the cluster",
		Long: `Resume the deletion of objects after a copy or a restore of the cluster.

A cluster deletes no objects once it finds that another history with its ID has used the store.
Run this only in the cluster that is to remain, after every copy was stopped or forked.
Deletions resume after one deletion delay.`,
		Example: "  churnlog remote-storage clear-owners --yes",
		Args:    requireArguments(),
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm that no other cluster with this ID needs its objects (required)")
	options := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isConfirmed {
			return newUsageError("this cluster will delete objects that another with its ID may need; add --yes to confirm that there is none")
		}
		cleared, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.ClearedOwners, error) {
			return client.ClearRemoteOwners(ctx)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, cleared, fmt.Sprintf("removed %s\n", english.Plural(cleared.ForeignOwnerCount, "foreign owner token", "")))
	}
	return command
}

func getIfChanged[T any](flags *pflag.FlagSet, name string, value *T) *T {
	if flags.Changed(name) {
		return value
	}
	return nil
}

// remoteTopicFlags is the part of topicSettingsFlags for remote storage.
type remoteTopicFlags struct {
	isEnabled, isPaused bool
	retentionTime       time.Duration
	retentionBytes      int64
}

func (f *remoteTopicFlags) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.isEnabled, "remote-storage", false, "move old segments to the cluster's object store, which cannot be undone")
	flags.BoolVar(&f.isPaused, "pause-uploads", false, "keep all further segments local; --pause-uploads=false resumes")
	flags.Var(newDurationValue(&f.retentionTime), "local-retention-time", "age at which a segment moves to remote storage; 1m unless set, and 0 is unlimited")
	flags.Var(newSizeValue(&f.retentionBytes), "local-retention-bytes", "size of a partition beyond which segments move to remote storage; 0 is unlimited")
}

func (f *remoteTopicFlags) getSettings(flags *pflag.FlagSet) (settings admin.RemoteTopicSettings, err error) {
	if f.retentionTime%time.Millisecond != 0 {
		err = errors.New("--local-retention-time must be a multiple of 1ms")
	}
	return admin.RemoteTopicSettings{
		HasRemoteStorage: getIfChanged(flags, "remote-storage", &f.isEnabled), IsUploadPaused: getIfChanged(flags, "pause-uploads", &f.isPaused),
		LocalRetentionMillis: getIfChanged(flags, "local-retention-time", new(f.retentionTime.Milliseconds())),
		LocalRetentionBytes:  getIfChanged(flags, "local-retention-bytes", &f.retentionBytes),
	}, err
}

// formatRemoteTopics returns a further table for those of topics that have remote storage, or "".
func formatRemoteTopics(topics []admin.Topic) string {
	rows := [][]any{{"REMOTE-STORAGE", "LOCAL-RETENTION-TIME", "LOCAL-RETENTION-BYTES", "UPLOADS-PAUSED"}}
	for _, topic := range topics {
		if topic.HasRemoteStorage != nil && *topic.HasRemoteStorage {
			rows = append(rows, []any{
				topic.Name, formatRetention(time.Duration(*topic.LocalRetentionMillis)*time.Millisecond, formatDuration),
				formatRetention(*topic.LocalRetentionBytes, formatSize), formatBoolean(*topic.IsUploadPaused),
			})
		}
	}
	if len(rows) == 1 {
		return ""
	}
	return "\n" + formatTable(rows)
}

func formatRemoteStore(store admin.RemoteStore) string {
	rows := [][]any{{"url", store.URL}}
	if store.Region != "" {
		rows = append(rows, []any{"region", store.Region})
	}
	if store.Endpoint != "" {
		rows = append(rows, []any{"endpoint", store.Endpoint})
	}
	return formatTable(append(rows, []any{"key prefix", store.KeyPrefix},
		[]any{"deletion delay", formatDuration(time.Duration(store.DeletionDelayMillis) * time.Millisecond)},
		[]any{"default for new topics", formatBoolean(store.IsDefault)}))
}

func formatRemoteStorage(status admin.RemoteStorage) string {
	if status.URL == "" {
		return "the cluster has no object store; see `churnlog remote-storage set --help`\n"
	}
	newRow := func(name string, usage admin.RemoteUsage) []any {
		row := []any{name, usage.PartitionCount}
		for _, sizeBytes := range []int64{usage.LocalBytes, usage.DueBytes, usage.RemoteBytes, usage.InheritedBytes} {
			row = append(row, humanize.Bytes(uint64(sizeBytes)))
		}
		return row
	}
	var problems strings.Builder
	rows := [][]any{{"NODE", "PARTITIONS", "LOCAL", "DUE", "REMOTE", "INHERITED"}}
	for _, node := range status.Nodes {
		if rows = append(rows, newRow(node.Name, node.RemoteUsage)); node.Problem != "" && node.Problem != remotegc.ForeignOwnerWarning {
			fmt.Fprintf(&problems, "%s: %s\n", node.Name, escapeText(node.Problem))
		}
	}
	if problems.WriteString(formatLostObjects(status.LostObjects)); status.HasForeignOwner {
		problems.WriteString(remotegc.ForeignOwnerWarning + "\n")
	}
	text := formatRemoteStore(status.RemoteStore) + "\n" + formatTable(append(rows, newRow("(all)", status.RemoteUsage)))
	if problems.Len() > 0 {
		text += "\n" + problems.String()
	}
	return text
}

func formatLostObjects(objects []admin.LostObject) string {
	var text strings.Builder
	for _, lost := range objects {
		fmt.Fprintf(&text, "%s/%d: %s\n  restore it, or accept the loss with: churnlog topic trim %s --partition %d --before-offset %d --yes\n",
			lost.Topic, lost.Partition, escapeText(lost.Cause), lost.Topic, lost.Partition, lost.EndOffset)
	}
	return text.String()
}
