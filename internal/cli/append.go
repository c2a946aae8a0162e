package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/metadata"
)

const (
	// The bounds on what append has read and the cluster has not acknowledged.
	maxUnacknowledgedBytes       = 32 << 20
	maxUnacknowledgedRecordCount = 100_000

	// batchOverheadBytes exceeds what the framing of a batch and its only record add to a line.
	batchOverheadBytes = 100
	minBatchBytes      = 512 // franz-go's lowest limit
	stallCheckInterval = 100 * time.Millisecond
)

type appendOptions struct {
	brokerOptions
	isSpread      bool
	isRaw         bool
	maxBatchBytes int
}

func newAppendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "append TOPIC",
		Short: "Append each line of standard input as a record",
		Long: `Append each line of standard input as a record.

Lines go to one partition, 0 by default, so read returns them in their order. With
--key-separator the key selects the partition, and lines with equal keys keep their order.

Line endings may be LF or CRLF. Empty lines and a byte order mark are skipped, and spaces
are kept. The exit status is 0 once every record is durable on a majority of its replicas.`,
		Example: `  echo hello | churnlog append events
  churnlog append events --key-separator tab < shipments.tsv
  churnlog append events --spread < large.log`,
		Args: requireArguments("TOPIC"),
	}
	options := &appendOptions{maxBatchBytes: metadata.DefaultMaxBatchBytes}
	flags := command.Flags()
	flags.Int32Var(&options.partition, "partition", 0, "partition to append to")
	flags.Var(newSeparatorValue(&options.keySeparator), "key-separator", `split each line into a key and a value at this text, or at "tab" or "space"`)
	flags.BoolVar(&options.isSpread, "spread", false, "distribute the lines evenly over all partitions, which loses their order")
	flags.BoolVar(&options.isRaw, "raw", false, "keep empty lines, carriage returns and a byte order mark")
	flags.Var(newSizeValue(&options.maxBatchBytes), "max-batch-bytes", "the topic's limit on a record batch, which also limits a line")
	options.addBrokerFlags(flags)
	command.MarkFlagsMutuallyExclusive("spread", "partition")
	command.MarkFlagsMutuallyExclusive("spread", "key-separator")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.maxBatchBytes < minBatchBytes || options.maxBatchBytes > metadata.MaxBatchBytesLimit {
			return newUsageError("--max-batch-bytes is %d, expected %d to %d", options.maxBatchBytes, minBatchBytes, metadata.MaxBatchBytesLimit)
		}
		return runAppend(command, arguments[0], options)
	}
	return command
}

func runAppend(command *cobra.Command, topic string, options *appendOptions) error {
	partitioner := kgo.ManualPartitioner()
	if options.isSpread {
		partitioner = kgo.RoundRobinPartitioner()
	} else if options.keySeparator != "" && !command.Flags().Changed("partition") {
		partitioner = kgo.StickyKeyPartitioner(nil) // the hash of the Java client
	}
	client, err := options.connectToTopic(command, topic,
		kgo.RecordPartitioner(partitioner),
		kgo.ProducerBatchMaxBytes(int32(options.maxBatchBytes)),
		kgo.MaxBufferedBytes(maxUnacknowledgedBytes),
		kgo.MaxBufferedRecords(maxUnacknowledgedRecordCount))
	if err != nil {
		return err
	}
	appender := &lineAppender{options: options, client: client}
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

type lineAppender struct {
	options                      *appendOptions
	client                       *kgo.Client
	sentCount, acknowledgedCount atomic.Int64
}

// appendInput reads on a goroutine of its own, because a read of standard input cannot
// be canceled. After an error, that goroutine ends with its read.
func (a *lineAppender) appendInput(commandCtx context.Context, input io.Reader) error {
	ctx, abort := context.WithCancelCause(context.WithoutCancel(commandCtx))
	defer abort(nil)
	result := make(chan error, 1)
	go func() { result <- a.produceRecords(ctx, abort, input) }()

	lastCount, lastProgressTime := int64(0), time.Now()
	for ticks := time.Tick(stallCheckInterval); ; {
		select {
		case err := <-result:
			return cmp.Or(context.Cause(ctx), err)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-commandCtx.Done():
			return errInterrupted
		case now := <-ticks:
			if count := a.acknowledgedCount.Load(); count > lastCount || count == a.sentCount.Load() {
				lastCount, lastProgressTime = count, now
			} else if now.Sub(lastProgressTime) >= a.options.timeout {
				return fmt.Errorf("timed out: no record was acknowledged for %s", a.options.timeout)
			}
		}
	}
}

// produceRecords waits for its acknowledgements also after an invalid line, so that
// exactly the lines before that one are appended.
func (a *lineAppender) produceRecords(ctx context.Context, abort context.CancelCauseFunc, input io.Reader) error {
	options := a.options
	format := lineFormat{isRaw: options.isRaw, keySeparator: options.keySeparator, maxLineBytes: options.maxBatchBytes - batchOverheadBytes}
	scanErr := format.scanRecords(input, func(lineNumber int64, key, value []byte) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		a.sentCount.Add(1)
		record := &kgo.Record{Topic: options.topic, Partition: options.partition, Key: key, Value: value}
		a.client.Produce(ctx, record, func(_ *kgo.Record, err error) {
			switch {
			case err == nil:
				a.acknowledgedCount.Add(1)
			case errors.Is(err, kerr.MessageTooLarge):
				abort(fmt.Errorf("line %d: the topic's batch limit is below --max-batch-bytes, %d: %w", lineNumber, options.maxBatchBytes, err))
			default:
				abort(fmt.Errorf("line %d: %w", lineNumber, err))
			}
		})
		return nil
	})
	return cmp.Or(a.client.Flush(ctx), scanErr)
}
