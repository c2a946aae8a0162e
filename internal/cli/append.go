package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	// The bounds on what append has read and the cluster has not acknowledged.
	maxUnacknowledgedBytes       = 32 << 20
	maxUnacknowledgedRecordCount = 100_000

	// batchOverheadBytes exceeds what the framing of a batch and its only record add to
	// the key, value and headers.
	batchOverheadBytes = 100
	minBatchBytes      = 512 // franz-go's lowest limit
	// maxJSONExpansion bounds the size of a JSON line relative to its record. The worst
	// case is a list of empty headers.
	maxJSONExpansion = 12
	// batchLimitTimeout exceeds a node's wait for the controller, which append does not need.
	batchLimitTimeout = 2 * time.Second
)

type appendOptions struct {
	brokerOptions
	key           []byte // nil without --key
	headers       []kgo.RecordHeader
	isSpread      bool
	isRaw         bool
	isJSON        bool
	allowsStale   bool
	maxBatchBytes int
}

func newAppendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "append TOPIC",
		Short: "Append each line of standard input as a record",
		Long: `Append each line of standard input as a record.

A key selects the partition, so records with equal keys keep their order. Records without
a key go to partition 0, so read returns them in their order. Keys need a partition count
that the controller has confirmed, unless --allow-stale is set.

With --json each line is an object as "churnlog read --json" prints it, such as
{"key":"k","value":"v","headers":[{"key":"source","value":"depot-4"}]}. It may also have
partition, timestamp_ms, and key_base64 or value_base64 for binary data.

Line endings may be LF or CRLF. Empty lines and a byte order mark are skipped, and spaces
are kept. The exit status is 0 once every record is durable on a majority of its replicas.`,
		Example: `  echo hello | churnlog append events
  churnlog append events --key-separator tab < shipments.tsv
  echo delivered | churnlog append events --key S-1001 --header source=depot-4
  churnlog append events --spread < large.log
  churnlog read events --json | churnlog append archive --json`,
		Args: requireArguments("TOPIC"),
	}
	options := &appendOptions{}
	flags := command.Flags()
	flags.Int32Var(&options.partition, "partition", 0, "partition of every record")
	var key string
	flags.Var(newTextValue(&key), "key", "key of every record")
	flags.Var(newSeparatorValue(&options.keySeparator), "key-separator", `split each line into a key and a value at this text, or at "tab" or "space"`)
	flags.Var(newHeaderListValue(&options.headers), "header", "add the header `NAME=VALUE` to every record; may be repeated")
	flags.BoolVar(&options.isJSON, "json", false, "read each line as a JSON object with the parts of a record")
	flags.BoolVar(&options.isSpread, "spread", false, "distribute the lines evenly over all partitions, which loses their order")
	flags.BoolVar(&options.isRaw, "raw", false, "keep empty lines, carriage returns and a byte order mark")
	flags.BoolVar(&options.allowsStale, allowStaleFlag, false, "without a controller, hash keys over the last known partition count")
	flags.Var(newSizeValue(&options.maxBatchBytes), "max-batch-bytes", "limit on a record batch and thus on a record (default: the topic's limit)")
	options.addBrokerFlags(flags)
	command.ValidArgsFunction = options.completeTopic
	command.MarkFlagsMutuallyExclusive("spread", "partition")
	command.MarkFlagsMutuallyExclusive("spread", "key", "key-separator", "json")
	command.MarkFlagsMutuallyExclusive("json", "raw")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if flags.Changed("max-batch-bytes") && (options.maxBatchBytes < minBatchBytes || options.maxBatchBytes > metadata.MaxBatchBytesLimit) {
			return newUsageError("--max-batch-bytes is %d, expected %d to %d", options.maxBatchBytes, minBatchBytes, metadata.MaxBatchBytesLimit)
		}
		if flags.Changed("key") {
			options.key = []byte(key)
		}
		return runAppend(command, arguments[0], options)
	}
	return command
}

// newHeaderListValue returns a flag for NAME=VALUE. Each use extends the list.
func newHeaderListValue(target *[]kgo.RecordHeader) pflag.Value {
	parse := func(text string) ([]kgo.RecordHeader, error) {
		name, value, hasValue := strings.Cut(text, "=")
		if strings.TrimSpace(name) == "" || !hasValue {
			return nil, errors.New("expected NAME=VALUE")
		}
		return append(*target, kgo.RecordHeader{Key: name, Value: []byte(value)}), nil
	}
	return parsedValue[[]kgo.RecordHeader]{target, textType, parse, func([]kgo.RecordHeader) string { return "" }}
}

func runAppend(command *cobra.Command, topic string, options *appendOptions) error {
	partitioner := kgo.ManualPartitioner()
	if options.isSpread {
		partitioner = kgo.RoundRobinPartitioner()
	}
	client, err := options.connectToTopic(command, topic,
		kgo.RecordPartitioner(partitioner),
		kgo.ProducerBatchMaxBytesFn(func(string) int32 { return int32(max(options.maxBatchBytes, minBatchBytes)) }),
		kgo.MaxBufferedBytes(maxUnacknowledgedBytes),
		kgo.MaxBufferedRecords(maxUnacknowledgedRecordCount))
	if err != nil {
		return err
	}
	if options.maxBatchBytes == 0 {
		options.maxBatchBytes = max(options.fetchBatchLimit(command.Context(), client), minBatchBytes)
	}
	appender := newLineAppender(options, client, command.ErrOrStderr())
	err = appender.appendInput(command.Context(), command.InOrStdin())
	client.Close()
	acknowledgedCount, sentCount := appender.acknowledgedCount.Load(), appender.sentCount.Load()
	summary := fmt.Sprintf("appended %s to %q", english.Plural(int(acknowledgedCount), "record", ""), topic)
	if sentCount > acknowledgedCount {
		summary += fmt.Sprintf("; no acknowledgement for %d more", sentCount-acknowledgedCount)
	}
	command.PrintErrln(summary)
	return err
}

// fetchBatchLimit returns the topic's limit on a batch, or the default limit if the
// node does not answer. producer must have received a response.
func (o *appendOptions) fetchBatchLimit(ctx context.Context, producer *kgo.Client) int {
	client, err := o.newSecondaryClient(producer, kgo.SoftwareNameAndVersion(clientprofile.AppendSoftware, "1"))
	if err != nil {
		return metadata.DefaultMaxBatchBytes
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, batchLimitTimeout)
	defer cancel()
	resources, _ := kadm.NewClient(client).DescribeTopicConfigs(ctx, o.topic) // empty after a failure
	for _, resource := range resources {
		for _, entry := range resource.Configs {
			if limit, err := strconv.Atoi(entry.MaybeValue()); err == nil && entry.Key == "max.message.bytes" {
				return limit
			}
		}
	}
	return metadata.DefaultMaxBatchBytes
}
