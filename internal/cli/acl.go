package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/acl"
)

func newACLCommand() *cobra.Command {
	return newParentCommand("acl", "Allow and deny users single topics, consumer groups and transactional IDs",
		newACLCreateCommand(), newACLListCommand(), newACLDeleteCommand())
}

func newACLCreateCommand() *cobra.Command {
	return newACLChangeCommand(&cobra.Command{
		Use:   "create USER --operation OPERATIONS",
		Short: "Allow or deny a user operations on resources",
		Long: `Allow or deny a user operations on resources.

It creates one ACL for each operation and resource, or none if one is invalid. The user '*'
is every user, and the name '*' every resource of its type. An ACL that denies wins over
those that allow, and over every role but admin. The role restricted has only what ACLs allow.`,
		Example: `  churnlog acl create billing --operation all --prefix --topic billing- --group billing-
  churnlog acl create billing --operation read --topic shipments
  churnlog acl create '*' --deny --operation all --topic salaries`,
	}, "created", (*admin.Client).CreateACLs)
}

func newACLDeleteCommand() *cobra.Command {
	return newACLChangeCommand(&cobra.Command{
		Use:     "delete USER --operation OPERATIONS",
		Short:   "Delete the ACLs that acl create has made with the same flags",
		Example: "  churnlog acl delete billing --operation read --topic shipments",
	}, "deleted", (*admin.Client).DeleteACLs)
}

// aclFlags describes rules for one user.
type aclFlags struct {
	operations                       []string
	topics, groups, transactionalIDs []string
	hasCluster, isPrefix, isDenial   bool
}

func newACLChangeCommand(command *cobra.Command, verb string, change func(*admin.Client, context.Context, []acl.Rule) error) *cobra.Command {
	var flags aclFlags
	command.Args = requireArguments("USER")
	command.Flags().StringSliceVar(&flags.operations, "operation", nil,
		"comma-separated `operations`: all, read, write, create, delete, alter, describe, describe-configs, alter-configs or idempotent-write (required)")
	command.Flags().StringArrayVar(&flags.topics, "topic", nil, "`name` of a topic; may be repeated")
	command.Flags().StringArrayVar(&flags.groups, "group", nil, "`name` of a consumer group; may be repeated")
	command.Flags().StringArrayVar(&flags.transactionalIDs, "transactional-id", nil, "a transactional `ID`; may be repeated")
	command.Flags().BoolVar(&flags.hasCluster, "cluster", false, "select the cluster")
	command.Flags().BoolVar(&flags.isPrefix, "prefix", false, "select all resources whose names start with the given ones")
	command.Flags().BoolVar(&flags.isDenial, "deny", false, "select ACLs that deny instead of allow")
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listUserNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		rules, err := flags.listRules(arguments[0])
		if err != nil {
			return usageError{err}
		}
		list, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.ACLList, error) {
			return admin.DescribeACLs(rules), change(client, ctx, rules)
		})
		if err != nil {
			return err
		}
		var summary strings.Builder
		for _, rule := range rules {
			fmt.Fprintf(&summary, "%s: %v\n", verb, rule)
		}
		return options.printResult(command, list, summary.String())
	}
	cobra.CheckErr(command.MarkFlagRequired("operation"))
	return command
}

func (f *aclFlags) listRules(user string) (rules []acl.Rule, err error) {
	var patterns []acl.Rule
	for resourceType, names := range map[acl.ResourceType][]string{acl.Topic: f.topics, acl.Group: f.groups, acl.TransactionalID: f.transactionalIDs} {
		for _, name := range names {
			patterns = append(patterns, acl.Rule{ResourceType: resourceType, Name: name, IsPrefix: f.isPrefix})
		}
	}
	if f.hasCluster {
		patterns = append(patterns, acl.Rule{ResourceType: acl.Cluster})
	}
	if len(patterns) == 0 || len(f.operations) == 0 {
		return nil, fmt.Errorf("%w: expected --operation, and --topic, --group, --transactional-id or --cluster", acl.ErrInvalidRule)
	}
	slices.SortFunc(patterns, acl.Rule.Compare)
	for _, rule := range slices.Compact(patterns) {
		for _, text := range f.operations {
			if rule.Operation, err = acl.ParseOperation(text); err != nil {
				return nil, err
			}
			rule.User, rule.IsDenial = user, f.isDenial
			if err := rule.Validate(); err != nil {
				return nil, err
			}
			rules = append(rules, rule)
		}
	}
	return rules, nil
}

func newACLListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list [USER]",
		Short:   "List all ACLs, or those that apply to a user",
		Example: "  churnlog acl list billing",
		Args:    cobra.MaximumNArgs(1),
	}
	options := addClientFlags(command)
	command.ValidArgsFunction = options.completeArguments(listUserNames)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		list, err := callCluster(command, options, func(ctx context.Context, client *admin.Client) (admin.ACLList, error) {
			return client.ListACLs(ctx)
		})
		if err != nil {
			return err
		}
		list.ACLs = slices.DeleteFunc(list.ACLs, func(rule admin.ACL) bool {
			return len(arguments) > 0 && rule.User != arguments[0] && rule.User != acl.Wildcard
		})
		rows := [][]any{{"USER", "EFFECT", "OPERATION", "RESOURCE", "PATTERN", "NAME"}}
		for _, rule := range list.ACLs {
			pattern := "literal"
			if rule.IsPrefix {
				pattern = "prefix"
			}
			rows = append(rows, []any{rule.User, rule.Effect, rule.Operation, rule.ResourceType, pattern, rule.Name})
		}
		return options.printResult(command, list, formatTable(rows))
	}
	return command
}
