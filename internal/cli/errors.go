package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// exitRefusedCopy is EX_CONFIG of sysexits.h. It tells a supervisor that a restart cannot help.
const exitRefusedCopy = 78

// usageError marks a command line that is invalid, or lacks a confirmation.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

const (
	capacityHint    = "A drain finishes once `churnlog serve --join` adds nodes, or `churnlog topic alter` lowers --replicas or the retention."
	credentialsHint = "Check --user and --password-file, --token-file, or that --secret-file is the current one of this cluster."
	roleHint        = "Use --secret-file, or a --user with a higher role or an ACL for it. Appends need the role write, and other changes the role admin."
)

var errNoAcknowledgement = errors.New("timed out: no record was acknowledged")

// errorHints suggests the next step after a failure. The first match applies.
var errorHints = []struct {
	cause error
	hint  string
}{
	{admin.ErrUnreachable, "Check that a node is running and that --admin is its admin address. `churnlog dev` starts a local cluster."},
	{auth.ErrTLSRequired, "The cluster is secured. Add --secret-file, or --user, --password-file and --ca-file."},
	{auth.ErrTLSDisabled, "The node runs without a secret. Omit --secret-file and --user, and unset their environment variables."},
	{auth.ErrUntrustedServer, "Check that --secret-file, or --ca-file with --user, --token-file or --client-cert-file, is the current one of this cluster."},
	{auth.ErrInvalidCertificate, "Check that --client-cert-file is valid, comes from an authority in the node's --client-ca-file, and has a user as its common name."},
	{auth.ErrInvalidToken, "Check that --token-file holds a current token for the node's --oauth-issuer and --oauth-audience."},
	{auth.ErrInvalidCredentials, credentialsHint},
	{kerr.SaslAuthenticationFailed, credentialsHint},
	{auth.ErrPermissionDenied, roleHint},
	{kerr.TopicAuthorizationFailed, roleHint},
	{kerr.ClusterAuthorizationFailed, roleHint},
	{cluster.ErrAlreadyInitialized, "Run `churnlog status` to see the cluster. Further nodes enter it with `churnlog serve --join`."},
	{metadata.ErrUserNotFound, "Run `churnlog user list` to see the users."},
	{admin.ErrACLNotFound, "Run `churnlog acl list` to see the ACLs."},
	{admin.ErrQuotaNotFound, "Run `churnlog quota list` to see the quotas. The user and the client ID must both match."},
	{metadata.ErrUserExists, "To change the role or password, run `churnlog user delete NAME` first."},
	{metadata.ErrNodeNotFound, "Run `churnlog node list` to see the nodes."},
	{metadata.ErrNodeRemoving, "To add the machine again, run `churnlog serve` with an empty --data-dir after the removal."},
	{metadata.ErrLastNode, "Add a node first, with `churnlog serve --join`."},
	{metadata.ErrTooFewNodes, "Add or undrain a node, or wait for one that is being rebuilt. To patch without a spare node, run `churnlog node maintenance NAME`."},
	{admin.ErrDrainImpossible, capacityHint},
	{controller.ErrQuorumAtRisk, "Run `churnlog status` to see the other nodes. `churnlog node maintenance NAME --wait` waits until a stop is safe."},
	{admin.ErrIneligibleLeader, "Run `churnlog topic describe NAME` to see the voters, and `churnlog node list` for their states."},
	{metadata.ErrTopicNotFound, "Run `churnlog topic list` to see the topics."},
	{coordinator.ErrGroupNotFound, "Run `churnlog consumer-group list` to see the consumer groups."},
	{metadata.ErrTopicExists, "Run `churnlog topic describe NAME` to see it, or `churnlog topic alter NAME` to change it."},
	{metadata.ErrInvalidReplicaCount, "Lower --replicas, or add nodes with `churnlog serve --join`."},
	{placement.ErrInsufficientNodes, "Run `churnlog node list` to see which nodes are live and active."},
	{admin.ErrNoController, "`churnlog status` names the cause. Where --allow-stale exists, it accepts the last state that one node knows."},
	{errUnconfirmedPartitionCount, "Run `churnlog status` to see the controller. --partition needs no count, and `append --allow-stale` uses the last known one."},
	{errNoAcknowledgement, "Run `churnlog status` to see groups without a leader, and disks above `churnlog config get disk-limit`."},
	{syscall.EADDRINUSE, "Another process listens on that port. Stop it or choose another port."},
	{context.DeadlineExceeded, "Raise --timeout to wait longer. A timeout cancels no change in the cluster."},
}

// reportError prints err with a suggestion for the next step, and returns the exit status.
func reportError(command *cobra.Command, err error) int {
	message, details := err.Error(), []string(nil)
	if incomplete, isIncomplete := errors.AsType[*admin.IncompleteError](err); isIncomplete {
		details = incomplete.Progress.Blockers
		message = strings.TrimSuffix(message, "; "+strings.Join(details, "; "))
	}
	if exit, hasExited := errors.AsType[*devcluster.ExitError](err); hasExited {
		message, details = strings.Replace(message, exit.Error(), exit.Summary, 1), strings.Split(exit.LogTail, "\n")
	}
	command.PrintErrf("%s: %s\n", command.CommandPath(), escapeText(message))
	for _, detail := range details {
		command.PrintErrf("  - %s\n", escapeText(detail))
	}
	if _, isUsageError := errors.AsType[usageError](err); isUsageError {
		command.PrintErrf("Run `%s --help` for usage.\n", command.CommandPath())
		return exitUsage
	}
	if errors.Is(err, storage.ErrRefusedCopy) {
		return exitRefusedCopy
	}
	for _, entry := range errorHints {
		if errors.Is(err, entry.cause) {
			command.PrintErrln(entry.hint)
			break
		}
	}
	return exitFailure
}
