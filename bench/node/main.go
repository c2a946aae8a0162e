//go:build linux

// Node saturates one node or a small cluster of churnlog or Apache Kafka on this machine, checks
// every record, and prints the throughput and its cost. docs/benchmark.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

// clientGCPercent keeps the client's garbage collections out of the measurements.
const clientGCPercent = 800

type options struct {
	system                string
	churnlogPath          string
	kafkaLibraryDirectory string
	kafkaProperties       []string
	directory             string
	basePort              int
	nodeCount             int
	coresPerNode          int
	isIndependent         bool
	usesTLS               bool
	roundTripTime         time.Duration

	workloadNames       []string
	connectionCount     int
	partitionCount      int
	readerCount         int
	partitionFetchBytes int32
	duration            time.Duration
	warmUpTime          time.Duration
	maxGigabytes        float64

	countsSystemCalls bool
	profileDirectory  string
}

func parseOptions(arguments []string) (*options, error) {
	o, flags := &options{}, pflag.NewFlagSet("node", pflag.ContinueOnError)
	flags.StringVar(&o.system, "system", churnlogSystem, "churnlog, kafka or kafka-durable")
	flags.StringVar(&o.churnlogPath, "churnlog", "bin/churnlog", "churnlog binary of any release")
	flags.StringVar(&o.kafkaLibraryDirectory, "kafka-libs", "bin/kafka/libs", "jars from bench/cluster/kafka/install.sh")
	flags.StringArrayVar(&o.kafkaProperties, "kafka-property", nil, "NAME=VALUE that overrides a setting of Kafka's brokers; repeatable")
	flags.StringVar(&o.directory, "dir", "/dev/shm", "directory in which the data directories are created and deleted")
	flags.IntVar(&o.basePort, "base-port", 0, "first port; 0 selects free ones")
	flags.IntVar(&o.nodeCount, "nodes", 1, "nodes, each of which has a replica of every partition")
	flags.IntVar(&o.coresPerNode, "cores", 8, "cores of each node; the client gets the remaining ones. 0 pins no process")
	flags.BoolVar(&o.isIndependent, "independent", false, "make each node a cluster of its own, and let all share one set of --cores")
	flags.BoolVar(&o.usesTLS, "tls", false, "use TLS and SASL")
	flags.DurationVar(&o.roundTripTime, "round-trip", 0, "delay between churnlog nodes, through a proxy on the client's cores")
	flags.StringSliceVar(&o.workloadNames, "workloads", []string{"requests", "batches", "bytes", "hot"}, "any of "+strings.Join(listWorkloadNames(), ", "))
	flags.IntVar(&o.connectionCount, "connections", 0, "producer connections in total; 0 selects the workload's number")
	flags.IntVar(&o.partitionCount, "partitions", 0, "partitions in total; 0 selects the workload's number")
	flags.IntVar(&o.readerCount, "readers", 0, "tailing readers of every partition")
	flags.Int32Var(&o.partitionFetchBytes, "partition-fetch-bytes", defaultPartitionFetchBytes, "limit of a Fetch for each partition, which so bounds its bytes per --round-trip")
	flags.DurationVar(&o.duration, "duration", 5*time.Second, "measured time of each workload")
	flags.DurationVar(&o.warmUpTime, "warm-up", time.Second, "unmeasured load before each workload; a JVM needs 20s")
	flags.Float64Var(&o.maxGigabytes, "max-gb", 16, "stored gigabytes, over all replicas, at which a run ends early")
	flags.BoolVar(&o.countsSystemCalls, "syscalls", false, "count system calls with perf, which slows them down")
	flags.StringVar(&o.profileDirectory, "profile-dir", "", "directory for a perf profile of the nodes in each workload")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if flags.NArg() > 0 || o.nodeCount < 1 || o.coresPerNode < 0 || o.duration <= 0 || o.maxGigabytes <= 0 {
		return nil, fmt.Errorf("expected only flags, with positive --nodes, --duration and --max-gb, actual %q", arguments)
	}
	if o.roundTripTime > 0 && o.system != churnlogSystem {
		return nil, fmt.Errorf("--round-trip needs --system %s, actual %q", churnlogSystem, o.system)
	}
	return o, nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	debug.SetGCPercent(clientGCPercent)
	var err error
	if isKafkaServerProcess() {
		err = execKafka(ctx, os.Args[2])
	} else {
		err = runBenchmark(ctx, os.Args[1:], os.Stdout)
	}
	stop()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "node:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, arguments []string, output io.Writer) (err error) {
	o, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	selected, err := selectWorkloads(o.workloadNames)
	if err != nil {
		return err
	}
	running, err := startServers(ctx, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.close()) }()
	var results []result
	defer func() { printResults(output, o, results) }()
	for _, load := range selected {
		measured, err := measureWorkload(ctx, running, load, o)
		if err != nil {
			return fmt.Errorf("workload %s: %w", load.name, errors.Join(err, running.checkRunning()))
		}
		results = append(results, measured)
	}
	return nil
}
