package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
)

const (
	defaultKafkaAddress = "127.0.0.1:9092"
	defaultPeerAddress  = "127.0.0.1:9093"
	defaultAdminAddress = "127.0.0.1:9094"

	// allowStaleFlag accepts a result that the controller has not confirmed.
	allowStaleFlag = "allow-stale"

	defaultTimeout = 30 * time.Second
	// defaultWaitTimeout applies to commands whose duration depends on the amount of data.
	defaultWaitTimeout = time.Hour
)

// clientOptions holds the flags of every command that uses the admin API.
type clientOptions struct {
	credentialOptions
	addresses []string
	timeout   time.Duration
	isJSON    bool
	// isWaiting selects defaultWaitTimeout if --timeout is absent.
	isWaiting bool
	// display is set during callCluster, and then owns standard error.
	display progressDisplay
}

// addClientFlags adds --admin, --timeout, --json and the credential flags to command.
func addClientFlags(command *cobra.Command) *clientOptions {
	options := &clientOptions{addresses: []string{defaultAdminAddress}, timeout: defaultTimeout}
	flags := command.Flags()
	flags.Var(newAddressListValue(&options.addresses), "admin", "comma-separated admin addresses of any nodes")
	flags.Var(newDurationValue(&options.timeout), "timeout", "limit on the whole command, including retries and waits")
	flags.BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	options.addCredentialFlags(flags)
	return options
}

// addWaitFlag adds --wait, whose condition completes the phrase "wait until".
func (o *clientOptions) addWaitFlag(command *cobra.Command, condition string) {
	usage := fmt.Sprintf("wait until %s, for up to %s unless --timeout is set", condition, formatDuration(defaultWaitTimeout))
	command.Flags().BoolVar(&o.isWaiting, "wait", false, usage)
}

func addAllowStaleFlag(command *cobra.Command) *bool {
	return command.Flags().Bool(allowStaleFlag, false, "without a controller, accept the last state that one node knows")
}

// callCluster runs operation under --timeout, and shows its progress on standard error.
func callCluster[Result any](
	command *cobra.Command, options *clientOptions, operation func(context.Context, *admin.Client) (Result, error),
) (Result, error) {
	var noResult Result
	timeout := options.timeout
	switch {
	case len(options.addresses) == 0:
		return noResult, newUsageError("--admin needs at least one address")
	case timeout == 0:
		return noResult, newUsageError("--timeout must be positive")
	case options.isWaiting && !command.Flags().Changed("timeout"):
		timeout = defaultWaitTimeout
	}
	credentials, err := options.loadCredentials()
	if err != nil {
		return noResult, err
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	options.display = newProgressDisplay(command.ErrOrStderr())
	defer options.display.Close()
	client := admin.NewClient(admin.ClientConfig{Addresses: options.addresses, Credentials: credentials, OnProgress: options.display.Update})
	defer client.Close()
	return operation(ctx, client)
}

// printResult prints document if --json is set, and otherwise text.
func (o *clientOptions) printResult(command *cobra.Command, document any, text string) error {
	if o.isJSON {
		return writeJSON(command.OutOrStdout(), document)
	}
	_, err := io.WriteString(command.OutOrStdout(), text)
	return err
}
