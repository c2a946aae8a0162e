package cli

import (
	"cmp"
	"context"
	"errors"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/bench"
	"github.com/churnlog/churnlog/internal/demo"
	"github.com/churnlog/churnlog/internal/metadata"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load, check every record and report the latencies",
		Long: `Generate load, check every record and report the latencies.

Records have Zipf keys and incompressible values, and are due at a fixed rate. Latency
counts from that time, so a stall delays every record that was due during it. Each reader
must receive every acknowledged record once, intact and at its acknowledged offset, or
the exit status is 1.

The topic is created unless it exists. SIGINT ends the measurement early, with a report.`,
		Example: "  churnlog bench --rate 20000 --duration 1m\n  churnlog bench --topic events --client default --json",
		Args:    requireArguments(),
	}
	config := bench.DefaultConfig()
	config.CreatesTopic = true
	flags := command.Flags()
	flags.Var(newAddressListValue(&config.Brokers), "brokers", "comma-separated Kafka addresses of any nodes")
	flags.StringVar(&config.Topic, "topic", config.Topic, "name of the topic")
	addLoadFlags(flags, &config)
	flags.Var(newDurationValue(&config.Timeout), "timeout", "limit on each wait without progress")
	isJSON := flags.Bool("json", false, "print the report as JSON")
	var options credentialOptions
	options.addCredentialFlags(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := checkLoad(&config); err != nil {
			return usageError{err}
		}
		if config.Credentials, err = options.loadCredentials(); err != nil {
			return err
		}
		if err := addAdvertisedBrokers(command, &config); err != nil {
			return err
		}
		report, err := runBench(command, config)
		switch {
		case err != nil && !errors.Is(err, bench.ErrCheckFailed):
			return err
		case *isJSON:
			return cmp.Or(writeJSON(command.OutOrStdout(), report), err)
		default:
			return cmp.Or(report.WriteText(command.OutOrStdout()), err)
		}
	}
	return command
}

// addAdvertisedBrokers lets the clients that a run creates late start even if the nodes
// in --brokers have been removed by then.
func addAdvertisedBrokers(command *cobra.Command, config *bench.Config) error {
	client, err := kgo.NewClient(append(config.Credentials.ListKafkaOptions(), kgo.SeedBrokers(config.Brokers...))...)
	if err != nil {
		return err
	}
	defer client.Close()
	options := brokerOptions{topic: config.Topic, addresses: config.Brokers, timeout: config.Timeout}
	return options.retryRequest(command, func(ctx context.Context) error {
		brokers, err := kadm.NewClient(client).ListBrokers(ctx)
		for _, broker := range brokers {
			config.Brokers = append(config.Brokers, net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port))))
		}
		return err
	})
}

func runBench(command *cobra.Command, config bench.Config) (bench.Report, error) {
	display := newProgressDisplay(command.ErrOrStderr())
	defer display.Close()
	// An interrupt cancels the run until its first progress, and later only ends the schedule.
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(command.Context()))
	defer cancel(nil)
	stopCanceling := context.AfterFunc(command.Context(), func() { cancel(errInterrupted) })
	defer stopCanceling()
	config.Stop = command.Context().Done()
	config.OnProgress = func(progress bench.Progress) {
		stopCanceling()
		display.Update(demo.DescribeLoad(progress, config.WarmUp+config.Duration))
	}
	return bench.Run(ctx, config)
}

// addLoadFlags adds the flags that bench and demo share. config holds their defaults.
func addLoadFlags(flags *pflag.FlagSet, config *bench.Config) {
	flags.IntVar(&config.PartitionCount, "partitions", config.PartitionCount, "number of partitions of a new topic")
	flags.IntVar(&config.ReplicaCount, "replicas", config.ReplicaCount, "replicas per partition of a new topic")
	flags.Var(newDurationValue(&config.RetentionTime), "retention-time", "how long a new topic keeps records; 0 is unlimited")
	flags.IntVar(&config.RecordsPerSecond, "rate", config.RecordsPerSecond, "appends per second, of all producers together")
	flags.Var(newSizeValue(&config.ValueBytes), "value-size", "size of each value")
	flags.Var(newDurationValue(&config.WarmUp), "warm-up", "time of checked but unmeasured load before a measurement")
	flags.Var(newDurationValue(&config.Duration), "duration", "length of a measurement")
	flags.IntVar(&config.ProducerCount, "producers", config.ProducerCount, "number of idempotent producers")
	flags.IntVar(&config.ReaderCount, "readers", config.ReaderCount, "number of tailing readers, each of which reads every record")
	flags.BoolVar(&config.HasBacklogReader, "backlog-reader", config.HasBacklogReader, "add a reader that replays the topic from its start")
	flags.Var(newClientProfileValue(&config.UsesClientDefaults), "client", "franz-go options: tuned (no linger, fast retries) or default")
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the keys and values")
}

func newClientProfileValue(usesClientDefaults *bool) pflag.Value {
	names := map[bool]string{false: "tuned", true: "default"}
	parse := func(text string) (bool, error) {
		for value, name := range names {
			if strings.EqualFold(text, name) {
				return value, nil
			}
		}
		return false, errors.New("expected tuned or default")
	}
	return parsedValue[bool]{usesClientDefaults, "profile", parse, func(value bool) string { return names[value] }}
}

func checkLoad(config *bench.Config) error {
	return cmp.Or(
		metadata.ValidateTopicName(config.Topic),
		checkCount("partitions", config.PartitionCount, metadata.MaxPartitionCount),
		checkCount("replicas", cmp.Or(config.ReplicaCount, metadata.DefaultReplicaCount), metadata.MaxReplicaCount),
		config.Validate())
}
