package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"
)

// addCompletionCommand adds cobra's command with examples, and makes an unknown shell a
// usage error. The output of root must be set, because cobra captures it here.
func addCompletionCommand(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		if command.Name() == "completion" {
			command.Args, command.RunE = cobra.ArbitraryArgs, refuseMissingSubcommand
			command.Example = "  source <(churnlog completion bash)\n  churnlog completion fish > ~/.config/fish/completions/churnlog.fish"
		}
	}
}

// configureCompletions makes the argument completions of command and its descendants read
// environment variables, show no progress and end within completionTimeout.
func configureCompletions(command *cobra.Command, getenv func(string) string) {
	if complete := command.ValidArgsFunction; complete != nil {
		command.ValidArgsFunction = func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
			if applyEnvironment(command.Flags(), getenv) != nil {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
			defer cancel()
			command.SetContext(ctx)
			command.SetErr(io.Discard)
			return complete(command, arguments, prefix)
		}
	}
	for _, subcommand := range command.Commands() {
		configureCompletions(subcommand, getenv)
	}
}
