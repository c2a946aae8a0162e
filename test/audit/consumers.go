package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/testing/poll"
	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
)

const maxScanDuration = 8 * time.Second

// consumer reads one topic from its start, and records its reads.
type consumer struct {
	*session
	// template has the fields that all its reads share. Start is that of the session, because libraries fetch ahead.
	template  history.Read
	positions []atomic.Int64
}

func (r *run) openConsumer(library client.Library, options client.Options) (*consumer, error) {
	c := &consumer{template: history.Read{Partition: history.Partition{Topic: options.Topic}, Group: options.Group, IsReadCommitted: options.IsReadCommitted}}
	c.template.Start, c.positions = r.getTime(), make([]atomic.Int64, getPartitionCount(options.Topic))
	var err error
	if c.session, err = r.openSession(library, options); options.Group == "" {
		c.template.Reader = c.name
	}
	return c, err
}

func (c *consumer) pollRecords() ([]history.Record, error) {
	ctx, cancel := newTimeoutContext()
	defer cancel()
	records, err := c.Poll(ctx)
	reads, all := map[int32]history.Read{}, []history.Record(nil)
	for _, record := range records {
		read, exists := reads[record.Partition]
		if !exists {
			read = c.template
			read.Partition.Index, read.FromOffset, read.End = record.Partition, c.positions[record.Partition].Load(), c.run.getTime()
		}
		if record.Key == forkKey && read.BackupTime != 0 { // the fork has no later record of the original
			read.ToOffset = math.MaxInt64
		} else {
			all = append(all, identifyRecord(record))
			read.ToOffset, read.Records = record.Offset+1, append(read.Records, all[len(all)-1])
		}
		reads[record.Partition] = read
	}
	for index, read := range reads {
		c.positions[index].Store(read.ToOffset)
		c.run.addRead(c.library, read)
	}
	return all, err
}

// checkPositions fails unless the consumer has reached endOffsets.
func (c *consumer) checkPositions(endOffsets []int64) error {
	for index, endOffset := range endOffsets {
		if position := c.positions[index].Load(); position < endOffset {
			return fmt.Errorf("%s (read_committed=%t) is at offset %d of %s/%d, expected %d",
				c.name, c.template.IsReadCommitted, position, c.template.Partition.Topic, index, endOffset)
		}
	}
	return nil
}

// readUntil polls until the consumer has reached endOffsets, or ctx ends.
func (c *consumer) readUntil(ctx context.Context, endOffsets []int64) error {
	for ctx.Err() == nil && c.checkPositions(endOffsets) != nil {
		c.pollStrictly()
	}
	return c.checkPositions(endOffsets)
}

// pollStrictly is for a consumer without a group, which has no reason to get an error.
func (c *consumer) pollStrictly() {
	if _, err := c.pollRecords(); err != nil {
		c.run.addViolation("client-error", "%s reads %s: %v", c.name, c.template.Partition.Topic, err)
		time.Sleep(100 * time.Millisecond)
	}
}

func (r *run) listEndOffsets(topicName string) []int64 {
	endOffsets := make([]int64, getPartitionCount(topicName))
	for index := range endOffsets {
		endOffsets[index] = r.getEndOffset(history.Partition{Topic: topicName, Index: int32(index)})
	}
	return endOffsets
}

// startConsumers returns the tailing consumers, which end with readers. Scans and groups end with writers.
func (r *run) startConsumers(readers, writers *workers) (tails []*consumer) {
	for index := range 2 * len(topics) {
		library := r.libraries[(index+int(r.Seed%4))%len(r.libraries)]
		tail, err := r.openConsumer(library, client.Options{Topic: topics[index/2].name, IsReadCommitted: index%3 != 0})
		if err != nil {
			r.addViolation("client-error", "open a consumer of %s: %v", library.GetName(), err)
			continue
		}
		tails = append(tails, tail)
		readers.start(func(stop context.Context) {
			defer tail.Close()
			for sleepRandomly(stop, 50*time.Millisecond) {
				tail.pollStrictly()
			}
		})
	}
	writers.start(func(stop context.Context) {
		for sleepRandomly(stop, time.Second) {
			ctx, cancel := context.WithTimeout(stop, maxScanDuration)
			_ = r.scanTopic(ctx, chooseOne(r.libraries), client.Options{Topic: chooseOne(topics).name, IsReadCommitted: rand.IntN(4) != 0}) // a fault may delay it
			cancel()
		}
	})
	for index := range 2 * len(r.libraries) {
		writers.start(func(stop context.Context) {
			for sleepRandomly(stop, time.Second) {
				if err := r.consumeInGroup(stop, r.libraries[index/2], topics[(index/2+int(r.Seed%100))%len(topics)].name); err != nil {
					r.countError(r.libraries[index/2].GetName()+" group", err)
				}
			}
		})
	}
	return tails
}

func (r *run) scanTopic(ctx context.Context, library client.Library, options client.Options) error {
	scanner, err := r.openConsumer(library, options)
	if err != nil {
		return err
	}
	defer scanner.Close()
	return scanner.readUntil(ctx, r.listEndOffsets(options.Topic))
}

// consumeInGroup leaves the group after about 100 polls.
func (r *run) consumeInGroup(stop context.Context, library client.Library, topicName string) error {
	member, err := r.openConsumer(library, client.Options{Topic: topicName, Group: "readers-" + library.GetName(), IsReadCommitted: true})
	if err != nil {
		return err
	}
	defer member.Close()
	for err == nil && rand.IntN(100) != 0 && sleepRandomly(stop, 400*time.Millisecond) {
		var records []history.Record
		if records, err = member.pollRecords(); err == nil && len(records) > 0 {
			err = callWithTimeout(member.CommitOffsets)
		}
	}
	return err
}

// appendLastRecords appends one record to each partition of a topic, by which its readers recognize the end.
func (r *run) appendLastRecords(topicName string) error {
	producer, err := r.openSession(r.libraries[0], client.Options{})
	if err != nil {
		return err
	}
	defer producer.Close()
	var templates []history.Append
	for index := range getPartitionCount(topicName) {
		templates = append(templates, history.Append{Partition: history.Partition{Topic: topicName, Index: index}})
	}
	return producer.sendRecords(templates)
}

// readFinalState requires that every reader reaches the end of every partition, so no transaction may hang.
func (r *run) readFinalState(ctx context.Context, pipeline *workers, tails []*consumer) error {
	err := r.endRetention(ctx)
	topicNames := []string{outputTopic}
	for _, appended := range topics {
		err, topicNames = errors.Join(err, r.appendLastRecords(appended.name)), append(topicNames, appended.name)
	}
	if r.HasTransactions {
		err = errors.Join(err, r.waitForPipeline(ctx))
	}
	pipeline.stop()
	if err := errors.Join(err, r.appendLastRecords(outputTopic)); err != nil {
		return err
	}
	readContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for _, tail := range tails {
		err = errors.Join(err, poll.WaitUntil(readContext, func() error { return tail.checkPositions(r.listEndOffsets(tail.template.Partition.Topic)) }))
	}
	scanContext, cancelScans := context.WithTimeout(ctx, operationTimeout)
	defer cancelScans()
	scanners := newWorkers(scanContext)
	for _, topicName := range topicNames {
		for index, library := range r.libraries {
			scanners.start(func(ctx context.Context) {
				if err := r.scanTopic(ctx, library, client.Options{Topic: topicName, IsReadCommitted: index != 1}); err != nil {
					r.addViolation("stalled-reader", "%v", err)
				}
			})
		}
	}
	scanners.group.Wait()
	return errors.Join(err, r.testbed.runCommands(ctx, "status --wait-healthy", "verify", "remote-storage verify"))
}
