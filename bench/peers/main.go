// Peers runs the same workloads on churnlog and Apache Kafka,
// each as processes on loopback, and compares them. docs/benchmark.md describes the method.
//
// Each measurement gets a new cluster, and the systems take turns. Kafka's servers
// start as this program again: see serve.go.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

const (
	nodeCount    = 6
	replicaCount = 5
)

type options struct {
	churnlogPath string
	// directory is replaced by a temporary subdirectory.
	directory   string
	usesTLS     bool
	secretFile  string // empty without TLS
	systemNames []string
	workloads   []string
	rates       []int
	faultRate   int
	roundCount  int
	// load has no rate yet.
	load                  bench.Config
	kafkaLibraryDirectory string
	kafkaThrottle         uint64 // bytes per second
	// jvmWarmUp replaces load.WarmUp, so that the JIT compiler finishes before the measurement.
	jvmWarmUp time.Duration
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if arguments := os.Args[1:]; len(arguments) > 0 && arguments[0] == "serve" {
		err = runServer(ctx, arguments[1:])
	} else {
		err = compareSystems(ctx, parseOptions(arguments))
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

// parseOptions exits on a usage error.
func parseOptions(arguments []string) *options {
	o := &options{load: bench.DefaultConfig()}
	// Every system gets at most 32,768 unacknowledged records.
	o.load.ProducerBufferBytes = 2 << 20
	flags := pflag.NewFlagSet("peers", pflag.ExitOnError)
	flags.StringVar(&o.churnlogPath, "churnlog", "churnlog", "path of the churnlog executable")
	flags.StringVar(&o.directory, "data-dir", "/var/tmp", "directory on the disk to use")
	flags.BoolVar(&o.usesTLS, "tls", false, "encrypt the client and peer connections of every system")
	flags.StringSliceVar(&o.systemNames, "systems", listSystemNames(), "systems to compare")
	flags.StringSliceVar(&o.workloads, "workloads", defaultWorkloadNames, fmt.Sprint("workloads to run, of ", workloadNames))
	flags.IntSliceVar(&o.rates, "rates", []int{2000, 5000, 10_000, 20_000, 40_000, 60_000, 90_000, 135_000, 200_000, 300_000},
		"increasing appends per second of the ladder, which a system leaves when it saturates")
	flags.IntVar(&o.faultRate, "fault-rate", 2000, "appends per second of the crash and replace workloads")
	flags.IntVar(&o.roundCount, "rounds", 1, "repetitions of everything; the summary has the medians")
	flags.IntVar(&o.load.PartitionCount, "groups", o.load.PartitionCount, "number of Raft groups")
	flags.DurationVar(&o.load.WarmUp, "warm-up", o.load.WarmUp, "unmeasured load before each measurement")
	flags.DurationVar(&o.load.Duration, "duration", 8*time.Second, "length of each measurement")
	flags.StringVar(&o.kafkaLibraryDirectory, "kafka-libs", "bin/kafka/libs", "directory of Kafka's jars")
	flags.Uint64Var(&o.kafkaThrottle, "kafka-throttle", 0, "bytes per second and broker for Kafka's reassignments; 0 is unlimited")
	flags.DurationVar(&o.jvmWarmUp, "jvm-warm-up", 30*time.Second, "replaces --warm-up for Kafka")
	_ = flags.Parse(arguments) // exits on an error
	if err := o.validate(flags.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(2)
	}
	return o
}

func (o *options) validate(arguments []string) error {
	switch {
	case len(arguments) > 0:
		return fmt.Errorf("unexpected argument %q", arguments[0])
	case len(o.rates) == 0 || o.rates[0] < 1 || !slices.IsSorted(o.rates):
		return fmt.Errorf("--rates is %v, expected increasing positive numbers", o.rates)
	case min(o.faultRate, o.roundCount, o.load.PartitionCount) < 1:
		return errors.New("--fault-rate, --rounds and --groups must be positive")
	}
	return cmp.Or(checkNames("--systems", o.systemNames, listSystemNames()), checkNames("--workloads", o.workloads, workloadNames), o.load.Validate())
}

func checkNames(flagName string, names, knownNames []string) error {
	for _, name := range names {
		if !slices.Contains(knownNames, name) {
			return fmt.Errorf("%s has %q, expected any of %v", flagName, name, knownNames)
		}
	}
	return nil
}

func compareSystems(ctx context.Context, o *options) (err error) {
	if o.directory, err = os.MkdirTemp(o.directory, "peers-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	if o.usesTLS {
		o.secretFile = filepath.Join(o.directory, "secret")
		if err := os.WriteFile(o.secretFile, auth.GenerateSecrets().Encode(), 0o600); err != nil {
			return err
		}
	}
	defer bench.ReserveHeap()()
	c := &comparison{options: o, output: os.Stdout}
	fmt.Fprintln(c.output, resultHeader)
	for round := range o.roundCount {
		c.runRound(ctx, round)
	}
	fmt.Fprint(c.output, formatSummary(o, c.results))
	if c.failedCount > 0 {
		return fmt.Errorf("%d measurements failed", c.failedCount)
	}
	return context.Cause(ctx)
}
