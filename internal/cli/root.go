// Package cli implements the churnlog command, with one file per subcommand.
//
// Results go to standard output. Progress, logs and errors go to standard error.
// Commands reach both only through their cobra.Command, so tests run them in process.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/base/version"
)

// The exit statuses.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// Process is what a command gets from the operating system.
type Process struct {
	// Arguments does not include the program name.
	Arguments      []string
	Getenv         func(name string) string
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// Run executes one command line and returns its exit status. The end of ctx asks the
// command to stop, as SIGINT and SIGTERM do.
func Run(ctx context.Context, process Process) int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	root := newRootCommand()
	root.SetArgs(append([]string{}, process.Arguments...)) // cobra replaces nil with os.Args
	root.SetIn(process.Stdin)
	root.SetOut(process.Stdout)
	root.SetErr(process.Stderr)
	addCompletionCommand(root)
	configureCompletions(root, process.Getenv)
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, arguments []string) error {
		if _, keepsWhiteSpace := command.Annotations[textArgumentsAnnotation]; !keepsWhiteSpace {
			for index, argument := range arguments {
				arguments[index] = trimInput(argument)
			}
		}
		err := cmp.Or(applyEnvironment(command.Flags(), process.Getenv), command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !isParsed {
		err = usageError{err}
	}
	return reportError(command, err)
}

func newRootCommand() *cobra.Command {
	root := newParentCommand("churnlog", "A replicated log for Kafka clients, built for clusters whose machines are rebuilt all day",
		newServeCommand(),
		newInitCommand(),
		newStatusCommand(),
		newTopCommand(),
		newNodeCommand(),
		newMoveCommand(),
		newConfigCommand(),
		newTopicCommand(),
		newPartitionCommand(),
		newConsumerGroupCommand(),
		newTransactionCommand(),
		newAppendCommand(),
		newReadCommand(),
		newVerifyCommand(),
		newRecoverCommand(),
		newForkCommand(),
		newRemoteStorageCommand(),
		newUpgradeCommand(),
		newUserCommand(), newACLCommand(), newQuotaCommand(),
		newSecretCommand(),
		newBenchCommand(),
		newDevCommand(),
		newDemoCommand(),
		newVersionCommand(),
	)
	root.Long = root.Short + `.

Every flag has an environment variable: --data-dir is CHURNLOG_DATA_DIR.
Durations are like 1m30s or 7d, and sizes like 1048576, 10GB or 10GiB.
The exit status is 0 for success, 1 for a failure and 2 for a usage error.`
	root.Example = `  churnlog demo                           # rebuild nodes under load and check every record
  churnlog dev                            # run a local cluster
  echo hello | churnlog append events
  churnlog read events
  churnlog status`
	root.Version = version.GetRelease()
	root.SilenceErrors, root.SilenceUsage = true, true
	normalizeFlags(root)
	return root
}

// newParentCommand returns a command for which a missing or unknown subcommand is a usage error.
// It has the examples of its subcommands.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		Args:                       cobra.ArbitraryArgs,
		SuggestionsMinimumDistance: 2,
		// The flags of a misspelled subcommand must not hide the misspelling.
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE:               refuseMissingSubcommand,
	}
	parent.AddCommand(subcommands...)
	examples := make([]string, len(subcommands))
	for index, subcommand := range subcommands {
		examples[index] = subcommand.Example
	}
	parent.Example = strings.Join(examples, "\n\n")
	return parent
}

func refuseMissingSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		command.PrintErrln(command.UsageString())
		return newUsageError("a command is required")
	}
	message := fmt.Sprintf("unknown command %q", arguments[0])
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		message += fmt.Sprintf("; did you mean %s?", strings.Join(suggestions, " or "))
	}
	return newUsageError("%s", message)
}

// requireArguments accepts exactly one positional argument per name.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < len(names):
			return newUsageError("the argument %s is required", names[len(arguments)])
		case len(arguments) > len(names):
			return newUsageError("unexpected argument %q", arguments[len(names)])
		default:
			return nil
		}
	}
}
