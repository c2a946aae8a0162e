// Command churnlog-sim runs the deterministic simulation of whole clusters.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/testing/simulation"
)

func main() {
	debug.SetGCPercent(simulation.GCPercent)
	if newRootCommand().Execute() != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "churnlog-sim",
		Short: "Check churnlog's promises in simulated clusters under faults and churn",
		Long: "Each seed determines one cluster, workload and sequence of faults.\n" +
			"Every command prints a JSON summary, and exits with status 1 if a check failed.",
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(newRunCommand(), newReplayCommand(), newMergeCommand())
	return root
}

type runOptions struct {
	campaign          simulation.Campaign
	duration          time.Duration
	maxViolationCount int
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:     "run",
		Short:   "Run a range of seeds",
		Example: "  churnlog-sim run --seeds 1000\n  churnlog-sim run --first-seed 1000000 --duration 8h > summary.json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runSeeds(command, options) },
	}
	flags := command.Flags()
	flags.Uint64Var(&options.campaign.FirstSeed, "first-seed", 1, "first seed of the range")
	flags.Uint64Var(&options.campaign.SeedCount, "seeds", 100, "number of seeds; unlimited if only --duration is given")
	flags.IntVar(&options.campaign.WorkerCount, "parallel", runtime.GOMAXPROCS(0), "number of seeds that run at once")
	flags.DurationVar(&options.duration, "duration", 0, "start no seed after this time")
	flags.DurationVar(&options.campaign.SeedTimeout, "seed-timeout", 2*time.Minute, "real time after which a seed fails as hung")
	flags.IntVar(&options.maxViolationCount, "max-violations", 100, "start no seed after this many have failed")
	return command
}

func runSeeds(command *cobra.Command, options runOptions) error {
	if c := options.campaign; c.SeedCount < 1 || c.WorkerCount < 1 || c.SeedTimeout <= 0 || options.maxViolationCount < 1 || options.duration < 0 {
		return errors.New("--seeds, --parallel, --seed-timeout, --max-violations and --duration must be positive")
	}
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if options.duration > 0 {
		defer time.AfterFunc(options.duration, stop).Stop()
		if !command.Flags().Changed("seeds") {
			options.campaign.SeedCount = math.MaxUint64
		}
	}
	violationCount := 0
	options.campaign.OnViolation = func(violation *simulation.Violation) {
		command.PrintErrf("%v\n  to see its logs: churnlog-sim replay %d\n", violation, violation.Seed)
		if violationCount++; violationCount == options.maxViolationCount {
			stop()
		}
	}
	return printSummary(command, options.campaign.Run(ctx))
}

func newReplayCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "replay SEED",
		Short:   "Run one seed and write its logs to standard error",
		Long:    "Run one seed and write its logs to standard error. A seed repeats exactly with the same source code.",
		Example: "  churnlog-sim replay 42 2> seed-42.log",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("parse seed: %w", err)
			}
			return printSummary(command, simulation.Run(seed, command.ErrOrStderr()).Summarize())
		},
	}
}

func newMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "merge SUMMARY...",
		Short:   "Add up the summaries of different seed ranges",
		Example: "  churnlog-sim merge machine-a.json machine-b.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			total := simulation.NewSummary()
			for _, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				var summary simulation.Summary
				if err := json.Unmarshal(content, &summary); err != nil {
					return fmt.Errorf("parse summary %q: %w", path, err)
				}
				total.Merge(&summary)
			}
			return printSummary(command, total)
		},
	}
}

// printSummary returns an error if summary has a violation.
func printSummary(command *cobra.Command, summary *simulation.Summary) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(summary); err != nil {
		return err
	}
	if count := len(summary.Violations); count > 0 {
		return fmt.Errorf("%d of %d seeds failed; the first: %w", count, summary.SeedCount, summary.Violations[0])
	}
	return nil
}
