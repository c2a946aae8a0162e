package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

const noQuota = "none"

func newQuotaCommand() *cobra.Command {
	return newParentCommand("quota", "Limit the rates at which users and client IDs append and read",
		newQuotaSetCommand(), newQuotaListCommand(), newQuotaDeleteCommand())
}

func newQuotaSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set [USER]",
		Short: "Set the bytes per second that a user or client ID may append or read on each node",
		Long: `Set the bytes per second that a user or client ID may append or read on each node.

All connections that match share the rate. A default gives each user or client ID the rate for
itself. The quota with the most specific user applies, and among those that with the most
specific client ID. A client above its rate is slowed down, and gets no error.`,
		Example: `  churnlog quota set billing --producer-rate 10MB --consumer-rate 30MB
  churnlog quota set --default-user --producer-rate 5MB
  churnlog quota set billing --client-id backfill --consumer-rate 2MB`,
	}
	var change admin.Quota
	command.Flags().Var(newQuotaRateValue(&change.ProducerByteRate), "producer-rate", "appended bytes per second, or none to delete that rate")
	command.Flags().Var(newQuotaRateValue(&change.ConsumerByteRate), "consumer-rate", "read bytes per second, or none to delete that rate")
	command.MarkFlagsOneRequired("producer-rate", "consumer-rate")
	return addQuotaChange(command, "set", &change, func(ctx context.Context, client *admin.Client) error { return client.ChangeQuotas(ctx, change) })
}

func newQuotaDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete [USER]",
		Short:   "Delete the quota that quota set has made for the same user and client ID",
		Example: "  churnlog quota delete billing --client-id backfill",
	}
	var change admin.Quota
	return addQuotaChange(command, "deleted", &change, func(ctx context.Context, client *admin.Client) error {
		return client.DeleteQuota(ctx, change.QuotaEntity)
	})
}

// addQuotaChange makes command select the entity of change, and then call submit.
func addQuotaChange(command *cobra.Command, verb string, change *admin.Quota, submit func(context.Context, *admin.Client) error) *cobra.Command {
	command.Args = cobra.MaximumNArgs(1)
	command.Flags().BoolVar(&change.IsDefaultUser, "default-user", false, "select each user that has no quota of its own")
	command.Flags().StringVar(&change.ClientID, "client-id", "", "select a client `ID`")
	command.Flags().BoolVar(&change.IsDefaultClientID, "default-client-id", false, "select each client ID that has no quota of its own")
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listUserNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		change.User = strings.Join(arguments, "")
		if len(arguments) > 0 && change.User == "" || command.Flags().Changed("client-id") && change.ClientID == "" {
			return newUsageError("USER and --client-id must not be empty")
		}
		if change.QuotaEntity == (admin.QuotaEntity{}) {
			return newUsageError("expected USER, --default-user, --client-id or --default-client-id")
		}
		entity, err := change.Parse()
		if err != nil {
			return usageError{err}
		}
		result, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.Quota, error) {
			return *change, submit(ctx, client)
		})
		if err != nil {
			return err
		}
		return options.printResult(command, result, escapeText(fmt.Sprintf("%s the quota of %v", verb, entity))+"\n")
	}
	return command
}

// newQuotaRateValue returns a flag whose target stays nil unless it is used.
func newQuotaRateValue(target **int64) parsedValue[*int64] {
	parse := func(text string) (*int64, error) {
		if strings.EqualFold(text, noQuota) {
			return new(int64), nil
		}
		rate, err := parseSize[int64](strings.TrimSuffix(text, "/s"))
		if err == nil && rate == 0 {
			err = errors.New("a rate must be at least 1 byte per second")
		}
		if err != nil {
			return nil, fmt.Errorf("%w; %q deletes the rate", err, noQuota)
		}
		return &rate, nil
	}
	return parsedValue[*int64]{target, "size", parse, formatQuotaRate}
}

func formatQuotaRate(rate *int64) string {
	if rate == nil {
		return ""
	}
	return formatSize(*rate) + "/s"
}

// formatQuotaName quotes a name that equals the table's text for the default or for an omitted name.
func formatQuotaName(name string, isDefault bool) string {
	const defaultText = "(default)"
	switch {
	case isDefault:
		return defaultText
	case name == defaultText || name == "-":
		return strconv.Quote(name)
	}
	return name
}

func newQuotaListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list [USER]",
		Short:   "List all quotas, or those that may apply to a user",
		Example: "  churnlog quota list billing",
		Args:    cobra.MaximumNArgs(1),
	}
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listUserNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		list, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.QuotaList, error) {
			if len(arguments) > 0 {
				// A user may read the quotas without the right to list users.
				if _, err := client.FindUser(ctx, arguments[0]); err != nil && !errors.Is(err, auth.ErrPermissionDenied) {
					return admin.QuotaList{}, err
				}
			}
			return client.ListQuotas(ctx)
		})
		if err != nil {
			return err
		}
		list.Quotas = slices.DeleteFunc(list.Quotas, func(q admin.Quota) bool { return len(arguments) > 0 && q.User != "" && q.User != arguments[0] })
		rows := [][]any{{"USER", "CLIENT_ID", "PRODUCER_RATE", "CONSUMER_RATE"}}
		for _, q := range list.Quotas {
			rows = append(rows, []any{
				formatQuotaName(q.User, q.IsDefaultUser), formatQuotaName(q.ClientID, q.IsDefaultClientID),
				formatQuotaRate(q.ProducerByteRate), formatQuotaRate(q.ConsumerByteRate),
			})
		}
		return options.printResult(command, list, formatTable(rows))
	}
	return command
}
