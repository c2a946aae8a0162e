package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/time/rate"
)

const (
	// readFetchWait bounds how long a partition whose leader changed waits for a long poll to end.
	readFetchWait = 250 * time.Millisecond
	// topicCheckInterval is how often read looks for added partitions and, while it gets no
	// record, for deleted records.
	topicCheckInterval = time.Second
)

type readOptions struct {
	brokerOptions
	isFollowing   bool
	isJSON        bool
	isUncommitted bool
	startOffset   int64
	startTime     time.Time
	tailCount     int64
}

func newReadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "read TOPIC",
		Short: "Print the records of a topic, one per line",
		Long: `Print the records of a topic, one per line, from its start to its current end.

The records of a partition keep their order, and partitions are interleaved. A pipe or
file receives the exact bytes of each value. On a terminal, control characters are escaped.

It prints only committed transactions, and ends before the oldest open one.

The output of --json has every part of a record, and "churnlog append --json" accepts it.`,
		Example: `  churnlog read events
  churnlog read events --follow --tail 0
  churnlog read events --start-time 15m
  churnlog read events --partition 3 --start-offset 1200 --json`,
		Args: requireArguments("TOPIC"),
	}
	options := &readOptions{}
	flags := command.Flags()
	flags.BoolVarP(&options.isFollowing, "follow", "f", false, "keep printing new records until interrupted")
	flags.Int32Var(&options.partition, "partition", 0, "read only this partition")
	flags.Int64Var(&options.startOffset, "start-offset", 0, "skip the records of each partition before this offset")
	flags.Var(newTimeValue(&options.startTime), "start-time", "start at this record timestamp: 2027-01-08T06:30:00Z, or a duration before now")
	flags.Int64Var(&options.tailCount, "tail", 0, "start this many offsets before the end of each partition")
	flags.Var(newSeparatorValue(&options.keySeparator), "key-separator", `print the key and this text, or "tab" or "space", before each value`)
	flags.BoolVar(&options.isJSON, "json", false, "print each record as a JSON object, with its partition, offset, timestamp, key and headers")
	flags.BoolVar(&options.isUncommitted, "uncommitted", false, "also print the records of open and aborted transactions")
	options.addBrokerFlags(flags)
	command.ValidArgsFunction = options.completeTopic
	command.MarkFlagsMutuallyExclusive("start-offset", "start-time", "tail")
	command.MarkFlagsMutuallyExclusive("json", "key-separator")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if lowest := min(options.startOffset, options.tailCount); lowest < 0 {
			return newUsageError("--start-offset and --tail must not be negative, and one is %d", lowest)
		}
		err := runRead(command, arguments[0], options)
		if options.isFollowing && errors.Is(err, errInterrupted) {
			return nil
		}
		return err
	}
	return command
}

// errOutdatedTopicID marks a read that has printed nothing, and whose client has the ID of a deleted topic.
var errOutdatedTopicID = errors.New("a node has described a deleted topic")

// runRead replaces a client with an outdated topic ID, because a client keeps the first one that it gets.
func runRead(command *cobra.Command, topic string, options *readOptions) error {
	for deadline := time.Now().Add(options.timeout); ; {
		if err := readWithNewClient(command, topic, options); !errors.Is(err, errOutdatedTopicID) || time.Now().After(deadline) {
			return err
		}
	}
}

func readWithNewClient(command *cobra.Command, topic string, options *readOptions) error {
	// A marker is often the last record of a partition, and so shows its end.
	client, err := options.connectToTopic(command, topic, kgo.FetchMaxWait(readFetchWait), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()),
		kgo.FetchIsolationLevel(options.getIsolationLevel()), kgo.KeepControlRecords())
	if err != nil {
		return err
	}
	defer client.Close()
	reader := &topicReader{
		readOptions:  options,
		command:      command,
		client:       client,
		printer:      newRecordPrinter(command.OutOrStdout(), options),
		unread:       map[int32]offsetRange{},
		fetchOffsets: map[int32]int64{},
	}
	if !options.hasPartition && !options.isFollowing {
		err = reader.printAllPartitions()
	} else if err = reader.assignPartitions(); err == nil {
		err = reader.printRecords()
	}
	if errors.Is(err, kerr.UnknownTopicID) && !reader.hasFetchedRecords && !options.isFollowing {
		return fmt.Errorf("%w: %w", errOutdatedTopicID, err)
	}
	return err
}

// printAllPartitions fixes the end of every partition before it prints the first record.
// Without a controller it prints the known partitions, and then waits for the confirmation.
func (r *topicReader) printAllPartitions() error {
	countErr := r.confirmPartitionCount(r.command.Context(), r.client, min(partitionCountTimeout, r.timeout))
	if countErr != nil && !errors.Is(countErr, errUnconfirmedPartitionCount) {
		return countErr
	}
	if err := r.assignPartitions(); err != nil {
		return err
	}
	if err := r.printRecords(); err != nil || countErr == nil {
		return err
	}
	if err := r.assignConfirmedPartitions(r.timeout); err != nil || len(r.unread) == 0 {
		return err
	}
	return fmt.Errorf("partitions %v of topic %q were found after the command had started, and were not printed; read it again",
		slices.Sorted(maps.Keys(r.unread)), r.topic)
}

// assignConfirmedPartitions assigns the partitions from r.assignedCount on, once their count is confirmed.
func (r *topicReader) assignConfirmedPartitions(timeout time.Duration) error {
	if err := r.confirmPartitionCount(r.command.Context(), r.client, timeout); err != nil || r.assignedCount >= r.partitionCount {
		return err
	}
	return r.assignPartitions()
}

type topicReader struct {
	*readOptions
	command *cobra.Command
	client  *kgo.Client
	printer *recordPrinter
	// unread has the partitions with offsets left to print.
	unread map[int32]offsetRange
	// finishedPartitions have left unread since the last poll.
	finishedPartitions []int32
	// fetchOffsets has the offset of the next record that the client should return.
	fetchOffsets map[int32]int64
	// assignedCount is the number of partitions that assignPartitions has seen.
	assignedCount     int32
	hasFetchedRecords bool
	// startsAfterPoll has the start offsets, once a gap in the current fetches has needed them.
	startsAfterPoll map[int32]kadm.ListedOffset
}

func (r *topicReader) printRecords() error {
	partitionCheck := rate.Sometimes{Interval: topicCheckInterval}
	for lastProgressTime := time.Now(); len(r.unread) > 0; {
		if r.isFollowing && !r.hasPartition {
			partitionCheck.Do(r.assignAddedPartitions)
		}
		r.pauseFinishedPartitions()
		ctx, cancel := context.WithTimeout(r.command.Context(), topicCheckInterval)
		fetches := r.client.PollFetches(ctx)
		cancel()
		r.startsAfterPoll = nil
		var printErr error
		for _, fetch := range fetches {
			for _, topic := range fetch.Topics {
				if printErr == nil {
					printErr = r.printTopic(topic)
				}
			}
		}
		if err := cmp.Or(r.printer.flush(), printErr, r.checkFetches(fetches)); err != nil {
			return err
		}
		if fetches.NumRecords() > 0 {
			lastProgressTime = time.Now()
			continue
		}
		if err := r.skipDeletedRecords(); err != nil {
			return err
		}
		if !r.isFollowing && r.skipAbortedRecords() {
			lastProgressTime = time.Now()
		}
		if !r.isFollowing && len(r.unread) > 0 && time.Since(lastProgressTime) >= r.timeout {
			return fmt.Errorf("timed out: partitions %v of topic %q returned no record for %s", slices.Sorted(maps.Keys(r.unread)), r.topic, r.timeout)
		}
	}
	return nil
}

// checkFetches ignores the errors from which the client recovers by itself.
func (r *topicReader) checkFetches(fetches kgo.Fetches) error {
	if r.command.Context().Err() != nil {
		return errInterrupted
	}
	for _, failure := range fetches.Errors() {
		// An unknown ID means that the topic was deleted, even if its name is in use again.
		if isPermanentRefusal(failure.Err) || errors.Is(failure.Err, kerr.UnknownTopicID) {
			return fmt.Errorf("read partition %d of topic %q: %w", failure.Partition, r.topic, failure.Err)
		}
	}
	return nil
}

func (r *topicReader) printTopic(topic kgo.FetchTopic) (err error) {
	if r.isJSON {
		if err := r.restoreTimestamps(topic); err != nil {
			return err
		}
	}
	for _, fetched := range topic.Partitions {
		err = cmp.Or(err, r.printPartition(fetched.Partition, fetched.Records))
	}
	return err
}

func (r *topicReader) printPartition(partition int32, records []*kgo.Record) error {
	if len(records) == 0 {
		return nil
	}
	r.hasFetchedRecords = true
	if records[0].Offset < r.fetchOffsets[partition] {
		if err := r.rewindToOffset(partition, records[0].Offset); err != nil {
			return err
		}
	}
	r.fetchOffsets[partition] = records[len(records)-1].Offset + 1
	if err := r.skipGap(partition, records[0].Offset); err != nil {
		return err
	}
	unread := r.unread[partition]
	r.printer.printRecords(slices.DeleteFunc(records, func(record *kgo.Record) bool {
		return record.Offset < unread.start || record.Offset >= unread.end || record.Attrs.IsControl()
	}))
	r.advanceToOffset(partition, max(unread.start, r.fetchOffsets[partition]))
	return nil
}

// rewindToOffset follows the client, which goes back only after a truncation.
func (r *topicReader) rewindToOffset(partition int32, offset int64) error {
	message := fmt.Sprintf("partition %d was truncated before offset %d by a recovery or a restore", partition, r.fetchOffsets[partition])
	if !r.isFollowing {
		return errors.New(message + "; read it again")
	}
	r.command.PrintErrf("%s; continuing at offset %d\n", message, offset)
	r.advanceToOffset(partition, max(offset, r.startOffset))
	return nil
}

// skipDeletedRecords finishes the partitions that retention or a trim has emptied, for which no fetch returns.
func (r *topicReader) skipDeletedRecords() error {
	starts, err := r.listOffsets((*kadm.Client).ListStartOffsets)
	if err != nil {
		return err
	}
	for partition, unread := range r.unread {
		if starts[partition].Offset >= unread.end {
			r.skipToOffset(partition, unread.end)
		}
	}
	return nil
}

// skipGap reports the unread offsets before offset that precede the start offset. Compaction has removed the others.
func (r *topicReader) skipGap(partition int32, offset int64) (err error) {
	if unread, exists := r.unread[partition]; !exists || offset <= unread.start {
		return nil
	}
	if r.startsAfterPoll == nil {
		if r.startsAfterPoll, err = r.listOffsets((*kadm.Client).ListStartOffsets); err != nil {
			return err
		}
	}
	r.skipToOffset(partition, min(offset, r.startsAfterPoll[partition].Offset))
	return nil
}

// skipToOffset reports the unread records before offset as deleted.
func (r *topicReader) skipToOffset(partition int32, offset int64) {
	if unread, exists := r.unread[partition]; exists && offset > unread.start {
		r.command.PrintErrf("partition %d: offsets %d to %d were deleted before they were read\n", partition, unread.start, min(offset, unread.end)-1)
		r.advanceToOffset(partition, offset)
	}
}

func (r *topicReader) advanceToOffset(partition int32, offset int64) {
	if end := r.unread[partition].end; offset < end {
		r.unread[partition] = offsetRange{start: offset, end: end}
		return
	}
	delete(r.unread, partition)
	r.finishedPartitions = append(r.finishedPartitions, partition)
}

// pauseFinishedPartitions runs once per poll, because each pause copies the set of all paused partitions.
func (r *topicReader) pauseFinishedPartitions() {
	if len(r.finishedPartitions) > 0 {
		r.client.PauseFetchPartitions(map[string][]int32{r.topic: r.finishedPartitions})
		r.finishedPartitions = nil
	}
}
