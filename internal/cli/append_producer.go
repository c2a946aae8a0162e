package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const stallCheckInterval = 100 * time.Millisecond

// lineAppender sends the records of an input stream and counts their acknowledgements.
type lineAppender struct {
	options                      *appendOptions
	client                       *kgo.Client
	keyPartitioner               kgo.TopicPartitioner
	maxRecordBytes               int
	warnings                     io.Writer
	hasRequestedPartitionCount   bool
	sentCount, acknowledgedCount atomic.Int64
}

func newLineAppender(options *appendOptions, client *kgo.Client, warnings io.Writer) *lineAppender {
	return &lineAppender{
		options:        options,
		client:         client,
		warnings:       warnings,
		keyPartitioner: kgo.StickyKeyPartitioner(nil).ForTopic(options.topic), // the hash of the Java client
		maxRecordBytes: options.maxBatchBytes - batchOverheadBytes,
	}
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
				return fmt.Errorf("%w for %s", errNoAcknowledgement, a.options.timeout)
			}
		}
	}
}

// produceRecords waits for its acknowledgements also after an invalid line, so that
// exactly the lines before that one are appended.
func (a *lineAppender) produceRecords(ctx context.Context, abort context.CancelCauseFunc, input io.Reader) error {
	options := a.options
	format := lineFormat{isRaw: options.isRaw, isJSON: options.isJSON, keySeparator: options.keySeparator, maxLineBytes: options.maxBatchBytes}
	if options.isJSON {
		format.maxLineBytes *= maxJSONExpansion
	}
	scanErr := format.scanRecords(input, func(lineNumber int64, record *kgo.Record) error {
		if err := cmp.Or(ctx.Err(), a.completeRecord(ctx, record)); err != nil {
			return err
		}
		a.sentCount.Add(1)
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

// completeRecord applies the flags to the record of a line, and checks that the topic accepts it.
func (a *lineAppender) completeRecord(ctx context.Context, record *kgo.Record) error {
	options := a.options
	record.Topic, record.Headers = options.topic, append(record.Headers, options.headers...)
	if options.key != nil {
		record.Key = options.key
	}
	isHashed := record.Key != nil && record.Partition == noPartition
	if !options.hasPartition && !a.hasRequestedPartitionCount && (isHashed || record.Partition >= options.partitionCount) {
		a.hasRequestedPartitionCount = true
		if err := a.confirmPartitionCount(ctx); err != nil {
			return err
		}
	}
	if record.Partition = a.selectPartition(record); record.Partition >= options.partitionCount {
		return fmt.Errorf("partition is %d, and topic %q has partitions 0 to %d; remove the field or use --partition",
			record.Partition, options.topic, options.partitionCount-1)
	}
	if sizeBytes := measureRecord(record); sizeBytes > a.maxRecordBytes {
		return fmt.Errorf("the record has %d bytes, and the batch limit of %d allows %d", sizeBytes, options.maxBatchBytes, a.maxRecordBytes)
	}
	return nil
}

// confirmPartitionCount precedes the first record that depends on the count. With an outdated
// count, records with equal keys would go to different partitions and lose their order.
func (a *lineAppender) confirmPartitionCount(ctx context.Context) error {
	if !a.options.allowsStale {
		return a.options.confirmPartitionCount(ctx, a.client, a.options.timeout)
	}
	err := a.options.confirmPartitionCount(ctx, a.client, partitionCountTimeout)
	if errors.Is(err, errUnconfirmedPartitionCount) {
		_, err = fmt.Fprintln(a.warnings, "warning:", err)
	}
	return err
}

func (a *lineAppender) selectPartition(record *kgo.Record) int32 {
	switch {
	case a.options.hasPartition:
		return a.options.partition
	case record.Partition != noPartition:
		return record.Partition
	case record.Key != nil:
		return int32(a.keyPartitioner.Partition(record, int(a.options.partitionCount)))
	default:
		return 0
	}
}

// measureRecord returns the size of the key, the value and the encoded headers.
func measureRecord(record *kgo.Record) int {
	sizeBytes := len(record.Key) + len(record.Value)
	for _, header := range record.Headers {
		for _, fieldBytes := range []int{len(header.Key), len(header.Value)} {
			sizeBytes += kbin.VarintLen(int32(fieldBytes)) + fieldBytes
		}
	}
	return sizeBytes
}
