package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// completionTimeout is how long an unreachable cluster can block the shell.
const completionTimeout = time.Second

// nameLister returns the names that the cluster has for one argument.
type nameLister func(context.Context, *admin.Client) ([]string, error)

// completeArguments completes argument i with listers[i], unless that is nil.
func (o *clientOptions) completeArguments(listers ...nameLister) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) >= len(listers) || listers[len(arguments)] == nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return o.completeEveryArgument(listers[len(arguments)])(command, arguments, prefix)
	}
}

func (o *clientOptions) completeEveryArgument(listNames nameLister) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
		names, _ := callCluster(command, o, listNames) // the command reports the error when it runs
		return selectCompletions(names, prefix)
	}
}

// completeTopic asks --brokers, because append and read have no admin address.
func (o *brokerOptions) completeTopic(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	client, err := o.newClient(command)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer client.Close()
	topics, _ := kadm.NewClient(client).ListTopics(command.Context()) // the command reports the error when it runs
	return selectCompletions(topics.Names(), prefix)
}

// selectCompletions omits names with characters that a shell or terminal interprets,
// which any Kafka client can put into the name of a consumer group.
func selectCompletions(names []string, prefix string) ([]string, cobra.ShellCompDirective) {
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) || !metadata.IsLegalTopicName(name) })
	slices.Sort(names)
	return slices.Compact(names), cobra.ShellCompDirectiveNoFileComp
}

func listNodeNames(ctx context.Context, client *admin.Client) ([]string, error) {
	cluster, err := client.GetCluster(ctx)
	return collectNames(cluster.Nodes, func(node admin.Node) string { return node.Name }), err
}

func listTopicNames(ctx context.Context, client *admin.Client) ([]string, error) {
	list, err := client.ListTopics(ctx)
	return collectNames(list.Topics, func(topic admin.Topic) string { return topic.Name }), err
}

func listUserNames(ctx context.Context, client *admin.Client) ([]string, error) {
	list, err := client.ListUsers(ctx)
	return collectNames(list.Users, func(user admin.User) string { return user.Name }), err
}

func listConsumerGroupNames(ctx context.Context, client *admin.Client) ([]string, error) {
	list, err := client.ListConsumerGroups(ctx)
	return collectNames(list.ConsumerGroups, func(group admin.ConsumerGroupSummary) string { return group.Name }), err
}

func collectNames[Item any](items []Item, getName func(Item) string) []string {
	names := make([]string, len(items))
	for index, item := range items {
		names[index] = getName(item)
	}
	return names
}
