// Command churnlog-faults runs a local churnlog cluster under faults and load, checks
// what the clients observed, and prints a JSON summary. See docs/testing.md.
//
// The exit status is 0 if the run passes, 1 if it does not, and 2 for a usage error.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/testing/faulttest"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

func main() {
	config, err := parseFlags()
	exitOnError(err, exitUsage)
	exitOnError(runTest(config), exitFailure)
}

func exitOnError(err error, exitStatus int) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "churnlog-faults:", err)
		os.Exit(exitStatus)
	}
}

func parseFlags() (faulttest.Config, error) {
	config := faulttest.DefaultConfig()
	config.Progress = os.Stderr
	pflag.StringVar(&config.BinaryPath, "binary", "bin/churnlog", "churnlog executable under test")
	pflag.StringVar(&config.ParentDirectory, "output-dir", os.TempDir(), "existing directory for the history, logs and data, which are kept after a failure")
	pflag.DurationVar(&config.Duration, "duration", config.Duration, "time after which no further round of faults starts")
	pflag.Uint64Var(&config.Seed, "seed", 0, "seed of the fault schedule (default random)")
	pflag.StringSliceVar(&config.FaultNames, "faults", config.FaultNames, "faults to inject")
	pflag.IntVar(&config.ChangingTopicCount, "changing-topics", 0, "number of topics to alter, extend, trim and re-create during the faults")
	pflag.BoolVar(&config.HasRemoteStorage, "remote-storage", false, "move the segments of the checked topics to a directory as their object store")
	pflag.IntVar(&config.StaleRejoinCount, "stale-rejoins", 0, "run this many group rejoins with stale acknowledgements, instead of --faults for --duration")
	pflag.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of nodes")
	pflag.IntVar(&config.PartitionCount, "partitions", config.PartitionCount, "number of partitions")
	pflag.IntVar(&config.ReplicaCount, "replicas", config.ReplicaCount, "replicas per partition: 3 or 5")
	pflag.Parse()
	if !pflag.CommandLine.Changed("seed") {
		config.Seed = uint64(rand.Uint32())
	}
	if pflag.NArg() > 0 {
		return config, fmt.Errorf("unexpected argument %q", pflag.Arg(0))
	}
	if _, err := exec.LookPath(config.BinaryPath); err != nil {
		return config, fmt.Errorf("%w; run `make build` or set --binary", err)
	}
	return config, config.Validate()
}

func runTest(config faulttest.Config) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	summary, err := faulttest.Run(ctx, config)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(summary); err != nil {
		return err
	}
	if !summary.HasPassed {
		return fmt.Errorf("seed %d failed; the history and logs are in %s", summary.Seed, summary.Directory)
	}
	return nil
}
