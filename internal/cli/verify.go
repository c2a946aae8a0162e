package cli

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/service/verify"
)

type verifyResult struct {
	verify.Report
	Objects *objectReport `json:"remote,omitempty"`
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [TOPIC]",
		Short: "Compare the committed contents of all replicas of each partition",
		Long: `Compare the committed contents of all replicas of each partition.

Every replica reads and checksums all that it retains, while appends and moves continue.
Without TOPIC, all topics and the cluster metadata are compared. The command lasts up to
1h unless --timeout is set. It names each replica that is not shown to equal the others:

  diverged    Its contents differ from those of the other replicas.
  damaged     One of its files is missing, truncated or fails a checksum.
  unverified  It is a voter and could not be compared, for example on a dead node.
  skipped     It is still being copied, has left its group, or its topic was deleted.

The exit status is 1 for any of these but skipped.

For a topic with remote storage, the store must also list every object with its size.
--remote reads each object instead, and compares its digest.`,
		Example: "  churnlog verify\n  churnlog verify events --json",
		Args:    cobra.MaximumNArgs(1),
	}
	retryTimeout := admin.DefaultVerifyRetryTimeout
	command.Flags().Var(newDurationValue(&retryTimeout), "retry-timeout", "how long to retry unverified replicas, at most half of --timeout")
	readsDigests := command.Flags().Bool("remote", false, "read every object of remote storage, and compare its digest")
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listTopicNames)
	options.isWaiting = true
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var request admin.VerifyRequest
		if len(arguments) == 1 {
			if request.Topic = arguments[0]; request.Topic == "" {
				return newUsageError("the argument TOPIC is empty")
			}
		}
		var objectErr error
		result, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (result verifyResult, err error) {
			// The report, unlike a timeout, names the unverified replicas.
			deadline, _ := ctx.Deadline()
			request.RetryTimeoutMillis = new(min(retryTimeout, time.Until(deadline)/2).Milliseconds())
			// A failed comparison may lack the controller leader that lists the topics.
			if result.Report, err = client.Verify(ctx, request); err == nil && result.Check() == nil {
				if result.Objects, objectErr = verifyObjects(ctx, client, request.Topic, *readsDigests); objectErr != nil {
					result.Objects = nil
				}
			}
			return result, err
		})
		if err != nil {
			return err
		}
		text := formatFindings(result.Findings) + result.FormatSummary() + "\n" + result.Objects.formatText()
		return cmp.Or(options.printResult(command, result, text), result.Check(), objectErr, result.Objects.check())
	}
	return command
}

func formatFindings(findings []verify.Finding) string {
	var text strings.Builder
	for _, finding := range findings {
		text.WriteString(escapeText(finding.String()) + "\n")
	}
	return text.String()
}
