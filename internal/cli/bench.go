package cli

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/demo"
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

The topic is created unless it exists. SIGINT ends the measurement early, with a report.

To divide a run among N machines, give each the same flags, the same --start-at and its own
--share from 1/N to N/N. Then pass their --json reports to "churnlog bench merge".`,
		Example: "  churnlog bench --rate 20000 --duration 1m --html report.html\n  churnlog bench --topic events --client default --json",
		Args:    requireArguments(),
	}
	config := bench.DefaultConfig()
	config.CreatesTopic = true
	flags := command.Flags()
	flags.Var(newAddressListValue(&config.Brokers), "brokers", "comma-separated Kafka addresses of any nodes")
	flags.StringVar(&config.Topic, "topic", config.Topic, "name of the topic")
	addLoadFlags(flags, &config)
	flags.StringSliceVar(&config.Racks, "racks", nil, "comma-separated `zones` that the consumers name as their rack, in turn")
	flags.IntVar(&config.SkippedKeyCount, "skip-hot-keys", 0, "omit this many of the most frequent keys; 60 leaves the next with 0.27% of the records")
	flags.BoolVar(&config.Rereads, "reread", false, "after the run, check again all records that --retention-time keeps")
	flags.Var(newDurationValue(&config.Timeout), "timeout", "limit on each wait without progress")
	flags.Var(newDurationValue(&config.RequestTimeout), "request-timeout", "limit on the wait for a Produce or Fetch response; 0 keeps franz-go's 20s and 15s")
	flags.Var(newDurationValue(&config.DialTimeout), "dial-timeout", "limit on opening a connection; 0 keeps franz-go's 10s")
	flags.Var(newShareValue(&config.Share), "share", "carry only this part of the run, such as 2/4; needs --start-at")
	flags.Var(newTimeValue(&config.StartTime), "start-at", "when the warm-up begins, such as 2027-01-08T06:30:00Z (default: at once)")
	var adminAddresses []string
	flags.Var(newAddressListValue(&adminAddresses), "admin", "admin addresses from which to learn node events (default: use Kafka metadata)")
	output := addBenchOutputFlags(command)
	var options credentialOptions
	options.addCredentialFlags(flags)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := checkLoad(&config); err != nil {
			return usageError{err}
		}
		if config.Credentials, err = options.loadCredentials(); err != nil {
			return err
		}
		if err := output.page.checkWritable(); err != nil {
			return err
		}
		report, err := runWatchedBench(command, config, adminAddresses)
		if err != nil && !errors.Is(err, bench.ErrCheckFailed) {
			return err
		}
		return output.writeReport(command, &report)
	}
	command.AddCommand(newBenchMergeCommand(), newBenchRecordCommand())
	return command
}

// runWatchedBench adds the changes of the cluster's nodes to the report.
func runWatchedBench(command *cobra.Command, config bench.Config, adminAddresses []string) (bench.Report, error) {
	client, err := kgo.NewClient(append(config.Credentials.ListKafkaOptions(), kgo.SeedBrokers(config.Brokers...))...)
	if err != nil {
		return bench.Report{}, err
	}
	defer client.Close()
	if err := addAdvertisedBrokers(command, client, &config); err != nil {
		return bench.Report{}, err
	}
	listNodes := newBrokerLister(client)
	if len(adminAddresses) > 0 {
		adminClient := admin.NewClient(admin.ClientConfig{Addresses: adminAddresses, Credentials: config.Credentials})
		defer adminClient.Close()
		ctx, cancel := context.WithTimeout(command.Context(), config.Timeout)
		defer cancel()
		if _, err := adminClient.GetCluster(ctx); err != nil {
			return bench.Report{}, err
		}
		listNodes = newMemberLister(adminClient)
	}
	stopWatching := bench.WatchNodes(listNodes)
	report, err := runBench(command, config)
	report.Events = stopWatching()
	return report, err
}

// addAdvertisedBrokers lets the clients that a run creates late start even if the nodes
// in --brokers have been removed by then.
func addAdvertisedBrokers(command *cobra.Command, client *kgo.Client, config *bench.Config) error {
	options := brokerOptions{topic: config.Topic, addresses: config.Brokers, timeout: config.Timeout}
	return options.retryRequest(command, func(ctx context.Context) error {
		addresses, err := listBrokerAddresses(ctx, client)
		config.Brokers = append(config.Brokers, addresses...)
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
	defer bench.ReserveHeap()()
	return bench.Run(ctx, config)
}

// addLoadFlags adds the flags that bench and demo share. config holds their defaults.
func addLoadFlags(flags *pflag.FlagSet, config *bench.Config) {
	flags.IntVar(&config.PartitionCount, "partitions", config.PartitionCount, "number of partitions of each new topic")
	flags.IntVar(&config.TopicCount, "topics", config.TopicCount, "number of topics; several get the suffixes -0, -1 and so on")
	flags.IntVar(&config.TopicsPerProducer, "topics-per-producer", 0, "number of topics to which one producer writes (default: all)")
	flags.IntVar(&config.ReplicaCount, "replicas", config.ReplicaCount, "replicas per partition of a new topic")
	flags.Var(newDurationValue(&config.RetentionTime), "retention-time", "how long a new topic keeps records; 0 is unlimited")
	flags.IntVar(&config.RecordsPerSecond, "rate", config.RecordsPerSecond, "appends per second, of all producers together")
	flags.Var(newDurationValue(&config.BurstInterval), "burst-interval", "send the records of each such interval within its first --burst-length; 0 sends evenly")
	flags.Var(newDurationValue(&config.BurstLength), "burst-length", "length of each burst; 0 sends its records at once")
	flags.Var(newSizeValue(&config.ValueBytes), "value-size", "size of each value")
	flags.IntVar(&config.CompressiblePercent, "compressible", 0, "`percentage` of each value that is text instead of random bytes")
	flags.Func("compression", "`codec` of the producers: "+strings.Join(bench.ListCompressions(), ", ")+" (default snappy)", func(text string) error {
		config.Compression = strings.ToLower(trimInput(text))
		return nil
	})
	flags.Func("linger", "how long producers wait to fill a batch, as a `duration` (default: that of --client)", func(text string) error {
		config.Linger = new(time.Duration)
		return newDurationValue(config.Linger).Set(text)
	})
	flags.Var(newDurationValue(&config.WarmUp), "warm-up", "time of checked but unmeasured load before a measurement")
	flags.Var(newDurationValue(&config.Duration), "duration", "length of a measurement")
	flags.IntVar(&config.ProducerCount, "producers", config.ProducerCount, "number of idempotent producers")
	flags.IntVar(&config.ReaderCount, "readers", config.ReaderCount, "number of tailing readers, each of which reads every record")
	flags.IntVar(&config.ConsumerCount, "consumers", config.ConsumerCount, "number of clients that divide the partitions of each reader")
	flags.IntVar(&config.TopicsPerGroup, "topics-per-group", 0, "divide each reader into consumer groups of this many topics, with --consumers members each")
	flags.BoolVar(&config.UsesGroups, "consumer-groups", false, "make each reader a consumer group with --consumers members")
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

func newShareValue(share *bench.Share) pflag.Value {
	parse := func(text string) (bench.Share, error) {
		numberText, countText, _ := strings.Cut(text, "/")
		number, numberErr := strconv.Atoi(strings.TrimSpace(numberText))
		count, countErr := strconv.Atoi(strings.TrimSpace(countText))
		if numberErr != nil || countErr != nil || number < 1 || number > count {
			return bench.Share{}, errors.New("expected I/N with I from 1 to N, such as 2/4")
		}
		return bench.Share{Number: number, Count: count}, nil
	}
	return parsedValue[bench.Share]{share, "I/N", parse, bench.Share.String}
}

func checkLoad(config *bench.Config) error {
	if err := checkCount("topics", config.TopicCount, bench.MaxTopicCount); err != nil {
		return err
	}
	return cmp.Or(
		metadata.ValidateTopicName(config.ListTopics()[config.TopicCount-1]),
		checkCount("partitions", config.PartitionCount, metadata.MaxPartitionCount),
		checkCount("replicas", cmp.Or(config.ReplicaCount, metadata.DefaultReplicaCount), metadata.MaxReplicaCount),
		config.Validate())
}
