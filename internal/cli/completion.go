package cli

import "github.com/spf13/cobra"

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
