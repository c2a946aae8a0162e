// Command churnlog-soak tests a local churnlog cluster for bloat after many membership
// changes, or for recovery from a restart of all nodes, and prints a JSON report. See
// docs/testing.md.
//
// The exit status is 0 if the run passes, 1 if it does not, and 2 for a usage error.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/testing/soak"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

var errRunFailed = errors.New("the run failed")

func main() {
	root := &cobra.Command{Use: "churnlog-soak", Short: "Long-running tests of a local churnlog cluster", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.SetErrPrefix("churnlog-soak:")
	root.AddCommand(newBloatCommand(), newStormCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if errors.Is(err, errRunFailed) {
		os.Exit(exitFailure)
	} else if err != nil {
		os.Exit(exitUsage)
	}
}

// newCommand returns a command with the flags of environment.
func newCommand(name, summary string, environment *soak.Environment, validate func() error, run func(context.Context) error) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := exec.LookPath(environment.BinaryPath); err != nil {
			return fmt.Errorf("%w; run `make build` or set --binary", err)
		}
		if err := validate(); err != nil {
			return err
		}
		if err := run(command.Context()); err != nil {
			return fmt.Errorf("%w: %w", errRunFailed, err)
		}
		return nil
	}
	environment.Progress = os.Stderr
	flags := command.Flags()
	flags.StringVar(&environment.BinaryPath, "binary", "bin/churnlog", "churnlog executable under test")
	flags.StringVar(&environment.ParentDirectory, "output-dir", os.TempDir(), "existing directory for logs and data, which are kept after a failure")
	flags.IntVar(&environment.BasePort, "base-port", 0, "first of 10 ports per node (default free ports)")
	return command
}

func newBloatCommand() *cobra.Command {
	config, plotPath := soak.DefaultBloatConfig(), ""
	command := newCommand("bloat", "Check that resource use does not grow with membership changes", &config.Environment, config.Validate,
		func(ctx context.Context) error {
			report, err := soak.RunBloat(ctx, config)
			if err != nil {
				return err
			}
			if plotPath != "" {
				err = os.WriteFile(plotPath, report.RenderPlot(), 0o644)
			}
			return errors.Join(err, printReport(report, report.Result))
		})
	flags := command.Flags()
	flags.IntVar(&config.EventCount, "events", config.EventCount, "number of node removals and additions, and of changes of one group")
	flags.BoolVar(&config.ChurnsNodes, "node-churn", config.ChurnsNodes, "remove and add nodes")
	flags.BoolVar(&config.ChangesGroup, "group-changes", config.ChangesGroup, "add and remove replicas of one group")
	flags.BoolVar(&config.UsesFeatures, "features", config.UsesFeatures, "use TLS, ACLs, transactions, a consumer group, compaction and remote storage")
	flags.DurationVar(&config.TimeLimit, "time-limit", 0, "end at the first sample after this time (default none)")
	flags.IntVar(&config.BaselineEventCount, "baseline", config.BaselineEventCount, "number of events before the first sample")
	flags.IntVar(&config.SampleCount, "samples", config.SampleCount, "number of samples after the first")
	flags.DurationVar(&config.SettleTime, "settle-time", config.SettleTime, "time without events before each sample")
	flags.IntVar(&config.RestartCount, "restarts", config.RestartCount, "number of timed restarts per sample")
	flags.StringVar(&plotPath, "plot", "", "SVG file to write")
	return command
}

func newStormCommand() *cobra.Command {
	config := soak.DefaultStormConfig()
	command := newCommand("restart-storm", "Check the recovery from a restart of all nodes", &config.Environment, config.Validate,
		func(ctx context.Context) error {
			report, err := soak.RunStorm(ctx, config)
			if err != nil {
				return err
			}
			return printReport(report, report.Result)
		})
	flags := command.Flags()
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of nodes")
	flags.IntVar(&config.PartitionCount, "partitions", config.PartitionCount, "number of partitions")
	flags.IntVar(&config.ReplicaCount, "replicas", config.ReplicaCount, "replicas per partition")
	flags.IntVar(&config.EventCount, "events", config.EventCount, "number of node removals and additions before the first storm")
	flags.StringSliceVar(&config.Methods, "methods", config.Methods, "how each storm ends the processes")
	flags.DurationVar(&config.LagTime, "lag-time", config.LagTime, "time for which a minority of each group is down before a storm")
	flags.DurationVar(&config.WritableLimit, "writable-limit", config.WritableLimit, "longest time until every partition is writable; 0 disables all time limits")
	return command
}

// printReport returns the failures of result as an error.
func printReport(report any, result soak.Result) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(report); err != nil || result.HasPassed {
		return err
	}
	return errors.New(strings.Join(result.Failures, "; "))
}
