package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

const (
	transactionPartitionCount = 10
	transactionValueBytes     = 1024
	// transactionInterval lets a coordinator record the end of one transaction before the next starts.
	transactionInterval = 10 * time.Millisecond
	// maxTransactionWait turns a hang into an error.
	maxTransactionWait = time.Minute
)

// transactionTimes has one element per measured transaction: from its start until its commit is acknowledged, and until a reader has all its records.
type transactionTimes struct{ commits, deliveries []time.Duration }

func (t *transactionTimes) format() string {
	formatQuantiles := func(samples []time.Duration) string {
		slices.Sort(samples)
		getMillis := func(percent int) float64 { return samples[(len(samples)-1)*percent/100].Seconds() * 1000 }
		return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms", getMillis(50), getMillis(99))
	}
	return fmt.Sprintf("%d transactions; delivered: %s; committed: %s", len(t.commits), formatQuantiles(t.deliveries), formatQuantiles(t.commits))
}

// measureTransactions runs one transaction at a time, with one record for each of ten partitions. versions selects Kafka's protocol.
func measureTransactions(ctx context.Context, load bench.Config, versions *kversion.Versions) (*transactionTimes, error) {
	ctx, cancel := context.WithTimeout(ctx, load.WarmUp+load.Duration+maxTransactionWait)
	defer cancel()
	// Kafka refuses the next transaction until it has written the markers. The client's default delays before a retry would dominate its times.
	options := slices.Clip(append(load.Credentials.ListKafkaOptions(), kgo.SeedBrokers(load.Brokers...), kgo.MetadataMinAge(10*time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return time.Millisecond }), kgo.ConcurrentTransactionsBackoff(time.Millisecond)))
	producer, producerErr := kgo.NewClient(append(options, kgo.MaxVersions(versions), kgo.TransactionalID("bench"),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))...)
	reader, readerErr := kgo.NewClient(append(options, kgo.ConsumeTopics(load.Topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()))...)
	if err := errors.Join(producerErr, readerErr); err != nil {
		return nil, err
	}
	defer producer.Close()
	defer reader.Close()

	times, measuredFrom := &transactionTimes{}, time.Now().Add(load.WarmUp)
	for number := uint64(0); len(times.commits) == 0 || time.Since(measuredFrom) < load.Duration; number++ {
		time.Sleep(transactionInterval)
		records := newTransactionRecords(load, number)
		var deliveredAt time.Time
		startedAt, delivery := time.Now(), make(chan error, 1)
		go func() {
			err := receiveTransaction(ctx, reader, number)
			deliveredAt = time.Now()
			delivery <- err
		}()
		if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(ctx, records...).FirstErr(), producer.EndTransaction(ctx, kgo.TryCommit)); err != nil {
			return nil, err
		}
		commitTime := time.Since(startedAt)
		if err := <-delivery; err != nil {
			return nil, err
		}
		if startedAt.After(measuredFrom) {
			times.commits, times.deliveries = append(times.commits, commitTime), append(times.deliveries, deliveredAt.Sub(startedAt))
		}
	}
	return times, nil
}

// newTransactionRecords takes the next ten partitions of the topic. Each value starts with number.
func newTransactionRecords(load bench.Config, number uint64) []*kgo.Record {
	records := make([]*kgo.Record, transactionPartitionCount)
	for index := range records {
		value := make([]byte, transactionValueBytes)
		_, _ = rand.Read(value) // never fails
		binary.LittleEndian.PutUint64(value, number)
		records[index] = &kgo.Record{Topic: load.Topic, Partition: int32((int(number)*len(records) + index) % load.PartitionCount), Value: value}
	}
	return records
}

func receiveTransaction(ctx context.Context, reader *kgo.Client, number uint64) error {
	for count := 0; count < transactionPartitionCount; {
		fetches := reader.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for record := range fetches.RecordsAll() {
			if actual := binary.LittleEndian.Uint64(record.Value); actual != number || count == transactionPartitionCount {
				return fmt.Errorf("expected %d records of transaction %d, and record %d is of transaction %d", transactionPartitionCount, number, count, actual)
			}
			count++
		}
	}
	return nil
}
