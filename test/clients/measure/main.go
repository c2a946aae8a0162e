// Command measure runs scenarios with real Kafka clients and prints their delays and
// anomalies. See docs/clients.md.
//
// The exit status is 1 after an error or a violation.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/test/clients"
)

type options struct {
	config          clients.Config
	scenarios       []clients.Scenario
	parentDirectory string
	printsJSON      bool
}

func main() {
	options, err := parseFlags()
	if err == nil {
		err = measureScenarios(options)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "measure:", err)
		os.Exit(1)
	}
}

func parseFlags() (parsed options, err error) {
	parsed.config = clients.DefaultConfig()
	config := &parsed.config
	config.Progress = os.Stderr
	scenarioNames := pflag.StringSlice("scenarios", nil, "scenarios to run, each on a new cluster (default all)")
	clientNames := pflag.StringSlice("clients", nil, "clients to run at the same time (default all)")
	pflag.StringVar(&config.BinaryPath, "binary", "bin/churnlog", "churnlog executable")
	pflag.StringArrayVar(&config.ServeArguments, "serve-argument", nil, "additional argument of every node; may be repeated")
	pflag.StringVar(&config.DriverDirectory, "driver-dir", "bin/clients", "directory of the installed drivers")
	pflag.StringVar(&parsed.parentDirectory, "output-dir", "", "existing directory in which to keep logs and data (default: kept only after a failure)")
	pflag.StringVar(&config.Mechanism, "sasl", "", "SASL mechanism to use, over TLS (default: neither)")
	pflag.DurationVar(&config.MinDuration, "duration", 0, "time for which to repeat each scenario (default: once per node)")
	pflag.DurationVar(&config.Pause, "pause", 0, "time before the change of each node")
	pflag.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of nodes")
	pflag.IntVar(&config.ZoneCount, "zones", 0, "zones of the nodes, which the consumers name as their racks")
	pflag.IntVar(&config.ProducerCount, "producers", config.ProducerCount, "producers per client, which share its rate")
	pflag.IntVar(&config.TopicCount, "topics", config.TopicCount, "topics per client; each producer sends to three, and the group reads all")
	pflag.IntVar(&config.PartitionCount, "partitions", config.PartitionCount, "partitions per topic")
	pflag.IntVar(&config.ConsumerCount, "consumers", config.ConsumerCount, "group members per client")
	pflag.IntVar(&config.RecordsPerSecond, "rate", config.RecordsPerSecond, "records per second and client")
	pflag.BoolVar(&parsed.printsJSON, "json", false, "print one JSON array per scenario")
	pflag.Parse()
	if pflag.NArg() > 0 {
		return parsed, fmt.Errorf("unexpected argument %q", pflag.Arg(0))
	}
	if config.Clients, err = selectByName(config.Clients, *clientNames, func(c clients.Client) string { return c.Name }); err != nil {
		return parsed, fmt.Errorf("--clients: %w", err)
	}
	if parsed.scenarios, err = selectByName(clients.Scenarios, *scenarioNames, func(s clients.Scenario) string { return s.Name }); err != nil {
		return parsed, fmt.Errorf("--scenarios: %w", err)
	}
	return parsed, config.Validate()
}

// selectByName returns all elements if names is empty.
func selectByName[T any](elements []T, names []string, getName func(T) string) ([]T, error) {
	if len(names) == 0 {
		return elements, nil
	}
	var knownNames []string
	for _, element := range elements {
		knownNames = append(knownNames, getName(element))
	}
	var selected []T
	for _, name := range names {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("%q is not one of %q", name, knownNames)
		}
		selected = append(selected, elements[index])
	}
	return selected, nil
}

func measureScenarios(options options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var errs []error
	for _, scenario := range options.scenarios {
		directory, err := os.MkdirTemp(options.parentDirectory, "churnlog-clients-"+scenario.Name+"-")
		if err != nil {
			return err
		}
		options.config.OutputDirectory = directory
		if err := measureScenario(ctx, scenario, options); err != nil {
			errs = append(errs, fmt.Errorf("scenario %s, with logs in %s: %w", scenario.Name, directory, err))
		} else if options.parentDirectory == "" {
			errs = append(errs, os.RemoveAll(directory))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(errs...)
}

func measureScenario(ctx context.Context, scenario clients.Scenario, options options) error {
	results, err := clients.RunScenario(ctx, scenario, options.config)
	if err != nil {
		return err
	}
	if options.printsJSON {
		err = json.NewEncoder(os.Stdout).Encode(results)
	} else {
		err = printResults(results)
	}
	if slices.ContainsFunc(results, func(result clients.Result) bool { return len(result.Violations) > 0 }) {
		return errors.New("a client observed a violation")
	}
	return err
}

func printResults(results []clients.Result) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SCENARIO\tCLIENT\tVERSION\tACKNOWLEDGED\tP50 MS\tP99\tP99.9\tBACKOFFS\tWORST\tSENT AT\tCONSUMED\tP50 MS\tP99\tP99.9\tBACKOFFS\tWORST\tSENT AT")
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", result.Scenario, result.Client, result.Version,
			formatDelays(result.AcknowledgementDelays), formatDelays(result.DeliveryDelays))
	}
	if traffic := results[0].ZoneTraffic; traffic.FetchedBytes > 0 {
		fmt.Fprintf(table, "across zones: %.2f%% of %.0f bytes\n", 100*traffic.CrossZoneBytes/traffic.FetchedBytes, traffic.FetchedBytes)
	}
	for _, result := range results {
		for _, finding := range result.AllowedFindings {
			fmt.Fprintf(table, "allowed: %s: %v\n", result.Client, finding)
		}
		for _, finding := range result.Violations {
			fmt.Fprintf(table, "VIOLATION: %s: %v\n", result.Client, finding)
		}
	}
	return table.Flush()
}

func formatDelays(delays clients.Delays) string {
	roundToMilliseconds := func(delay time.Duration) int64 { return delay.Round(time.Millisecond).Milliseconds() }
	return fmt.Sprintf("%d\t%d\t%d\t%d\t%d\t%d\t%s", delays.SampleCount, roundToMilliseconds(delays.P50), roundToMilliseconds(delays.P99),
		roundToMilliseconds(delays.P999), delays.BackoffCount, roundToMilliseconds(delays.Worst), delays.WorstSendTime.Format(clients.TimeLayout))
}
