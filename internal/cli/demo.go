package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/demo"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Rebuild every node of a local cluster under load, and check every record",
		Long: `Rebuild every node of a local cluster under load, and check every record.

The command starts a cluster on free ports and measures a load as bench does. It measures
the load again while one node after another is drained, removed, wiped and re-added under
its name, for at least --rebuilds and --duration. It then adds --history, and rebuilds one
node before and after that has moved to remote storage. Finally it compares all replicas as
verify does, prints the latencies and stops the cluster. The exit status is 1 if a check
fails or a node crashes.`,
		Example: "  churnlog demo\n  churnlog demo --nodes 8 --partitions 400 --replicas 5 --rate 10000 --preload 1GB",
		Args:    requireArguments(),
	}
	config := demo.Config{Load: bench.DefaultConfig(), StepTimeout: 5 * time.Minute, HistoryBytes: 96 << 20}
	// The servers and clients of this load fit on two cores.
	load := &config.Load
	load.Topic, load.PartitionCount, load.ReplicaCount = devTopicName, 24, 5
	load.RecordsPerSecond, load.ProducerCount, load.ReaderCount, load.Duration = 200, 4, 2, 10*time.Second
	// Producers keep sending to a removed node until they have used each partition that
	// it led. With the 30 s of serve, most of a run can be spent waiting for exits.
	removalGrace := time.Second

	flags := command.Flags()
	flags.IntVar(&config.Cluster.NodeCount, "nodes", 6, "number of nodes, more than --replicas")
	flags.IntVar(&config.RebuildCount, "rebuilds", 0, "minimum number of rebuilds (default: one per node)")
	flags.BoolVar(&config.WaitsForBalance, "wait-balanced", false, "start each drain once the cluster is balanced, not once the previous node has joined")
	flags.Var(newDurationValue(&removalGrace), "removal-grace", "longest time that a removed node keeps answering clients")
	addLoadFlags(flags, load)
	flags.Var(newSizeValue(&config.PreloadBytes), "preload", "data to store on each node before the first measurement")
	flags.Var(newSizeValue(&config.HistoryBytes), "history", "data per node for the rebuilds without and with remote storage; 0, the default with --preload, --local-retention-time or --server-binary, omits them")
	flags.Var(newDurationValue(&config.LocalRetention), "local-retention-time", "give the measured topics remote storage with this local retention")
	flags.StringVar(&config.Store.URL, "store", "", "`URL` of the object store (default: a directory beside the nodes)")
	flags.StringVar(&config.Store.Region, "region", "", "region of an s3:// store")
	flags.StringVar(&config.Store.Endpoint, "endpoint", "", "address of an S3 service other than AWS")
	credentialsPath := flags.String("remote-credentials-file", "", "`file` with the credentials of an s3:// store")
	flags.StringVar(&config.Cluster.Directory, "data-dir", "", "empty directory in which to leave the data and logs (default: a temporary one)")
	flags.IntVar(&config.Cluster.BasePort, "base-port", 0, "Kafka port of the first node (default: any free ports)")
	flags.Var(newDurationValue(&config.StepTimeout), "timeout", "limit on the start of the cluster, each rebuild and the comparison")
	flags.StringVar(&config.Cluster.SecretFile, "secret-file", "", "secure the cluster with the secret in this `file`")
	flags.StringVar(&config.Cluster.BinaryPath, "server-binary", "", "run the nodes from this `file`, such as an earlier release (default: this program)")
	isJSON := flags.Bool("json", false, "print the report as JSON")
	printsFigures := flags.Bool("figures", false, "end the text report with one name=number line per figure")
	page, tables := addHTMLFlag(command), addTimingFlags(flags)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !flags.Changed("rebuilds") {
			config.RebuildCount = config.Cluster.NodeCount
		}
		if !flags.Changed("replicas") {
			load.ReplicaCount = max(min(load.ReplicaCount, config.Cluster.NodeCount-1), 1)
		}
		if !flags.Changed("history") && (config.PreloadBytes > 0 || config.LocalRetention > 0 || config.Cluster.BinaryPath != "") {
			config.HistoryBytes = 0
		}
		if err := checkDemo(&config); err != nil {
			return usageError{err}
		}
		if config.RecordsTimings = tables.form != ""; config.RecordsTimings && *isJSON {
			return newUsageError("--tables is part of the text report, which --json replaces")
		}
		config.Cluster.ServeArguments = []string{"--removal-grace", removalGrace.String()}
		if *credentialsPath != "" {
			config.Cluster.ServeArguments = append(config.Cluster.ServeArguments, "--remote-credentials-file", *credentialsPath)
		}
		if err := page.checkWritable(); err != nil {
			return err
		}
		report, err := runDemo(command, config)
		err = cmp.Or(err, page.writePage(formatDemoReport(&report, false), err, report.ListSections()...))
		if *isJSON {
			return cmp.Or(err, writeJSON(command.OutOrStdout(), report))
		}
		_, writeErr := io.WriteString(command.OutOrStdout(), formatDemoReport(&report, *printsFigures))
		if report.Timings != nil && writeErr == nil {
			writeErr = tables.writeTables(command.OutOrStdout(), report.Timings)
		}
		return cmp.Or(err, writeErr)
	}
	return command
}

func checkDemo(config *demo.Config) error {
	nodeCount, replicaCount := config.Cluster.NodeCount, config.Load.ReplicaCount
	err := cmp.Or(checkLocalCluster(config.Cluster), checkCount("replicas", replicaCount, metadata.MaxReplicaCount),
		checkLoad(&config.Load), checkCount("rebuilds", config.RebuildCount, math.MaxInt32))
	switch {
	case err != nil:
		return err
	case nodeCount <= replicaCount:
		return fmt.Errorf("--nodes is %d and must exceed --replicas, %d, so that a node can be drained", nodeCount, replicaCount)
	case config.StepTimeout == 0:
		return errors.New("--timeout must be positive")
	case config.HistoryBytes > 0 && config.LocalRetention > 0:
		return errors.New("--history compares with local records, so it excludes --local-retention-time")
	case config.Store != (objectstore.Location{}) && config.HistoryBytes == 0 && config.LocalRetention == 0:
		return errors.New("--store needs --history or --local-retention-time")
	case config.Store != (objectstore.Location{}):
		return config.Store.Validate()
	}
	return nil
}

func runDemo(command *cobra.Command, config demo.Config) (report demo.Report, err error) {
	// A directory that cannot be read fails the start of the first node.
	if entries, _ := os.ReadDir(config.Cluster.Directory); len(entries) > 0 {
		return report, fmt.Errorf("--data-dir %q is not empty", config.Cluster.Directory)
	}
	if config.Cluster.BinaryPath == "" {
		if config.Cluster.BinaryPath, err = os.Executable(); err != nil {
			return report, err
		}
	}
	output := command.ErrOrStderr()
	observer := &demoObserver{output: output, display: newProgressDisplay(output)}
	config.Observer = observer
	defer bench.ReserveHeap()()
	report, err = demo.Run(command.Context(), config)
	observer.display.Close()
	fmt.Fprintln(output)
	if err != nil && command.Context().Err() != nil {
		err = errInterrupted
	}
	return report, err
}

func formatDemoReport(report *demo.Report, includesFigures bool) string {
	text := report.FormatText()
	if report.Verification != nil {
		text += formatFindings(report.Verification.Findings)
	}
	if includesFigures {
		text += "\n" + report.FormatFigures()
	}
	return text
}

// demoObserver prints a line per event, and shows the progress since the last one below it.
type demoObserver struct {
	output  io.Writer
	mutex   sync.Mutex
	display progressDisplay
}

func (o *demoObserver) ReportEvent(line string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.display.Close()
	fmt.Fprintln(o.output, escapeText(line))
	o.display = newProgressDisplay(o.output)
}

func (o *demoObserver) ReportProgress(progress admin.Progress) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.display.Update(progress)
}
